//! Between NBD's words and the volume core's.
//!
//! Invariant: no error is passed on as one that invites the client to reconnect and try again.

use holdfast_block::LayerId;
use holdfast_gateway::{Answer, Asked, Error, Request, Span};
use holdfast_map::{AttachmentId, VolumeSpec};
use holdfast_nbd::server::{self, Context, Export, Exports, Segment, Session, Ticket};
use holdfast_nbd::{DIRTY_BITMAP, Errno, Extent};
use smallvec::SmallVec;

/// What a client that will get only errors is told. It is more than any volume has, because QEMU
/// aborts if it reconnects to a disk that has shrunk.
pub const DEPARTED_BYTES: u64 = 1 << 62;

/// An NBD request that the lane is working on.
pub struct Unanswered {
    ticket: Ticket,
    /// Block status asks the lane about one of the selected contexts after another.
    survey: Option<Box<Survey>>,
}

struct Survey {
    offset: u64,
    length: u32,
    lists: Vec<Vec<Extent>>,
}

impl Survey {
    fn next(&self, session: &Session) -> Option<Request> {
        let Self { offset, length, .. } = *self;
        let context = session.contexts().get(self.lists.len())?;
        Some(match context.name.starts_with(DIRTY_BITMAP) {
            true => Request::Changes { offset, length, since: LayerId(context.id) },
            false => Request::Status { offset, length },
        })
    }

    fn add(&mut self, session: &Session, spans: Vec<Span>) {
        let is_bitmap = session.contexts()[self.lists.len()].name.starts_with(DIRTY_BITMAP);
        let extent = |Span { length, hole }| match (is_bitmap, hole) {
            (true, _) => Extent { length, flags: if hole { 0 } else { Extent::DIRTY } },
            (false, true) => Extent::hole(length),
            (false, false) => Extent::data(length),
        };
        self.lists.push(spans.into_iter().map(extent).collect());
    }
}

pub fn export(volume: &VolumeSpec) -> Export {
    Export { read_only: volume.is_export(), ..Export::new(&volume.name, volume.size_bytes) }
}

/// Stands in for a volume that has left. QEMU insists that a disk is no worse than it was when it
/// reconnects, so this is writable, and [huge](DEPARTED_BYTES).
pub fn departed(name: &str) -> Export {
    Export::new(name, DEPARTED_BYTES)
}

pub fn is_departed(export: &Export) -> bool {
    export.size == DEPARTED_BYTES
}

pub fn asked(export_name: &str) -> Asked {
    let id_in = |name| AttachmentId::split(name).1;
    let alone = export_name.strip_suffix(AttachmentId::ALONE).and_then(id_in).map(Asked::Alone);
    alone.or(id_in(export_name).map(Asked::Attachment)).unwrap_or(Asked::Bare)
}

/// Offers the same exports by any full name too. Whether it is the right one, their lane decides.
pub struct ByFullName<'a>(pub &'a dyn Exports);

impl Exports for ByFullName<'_> {
    fn find(&self, asked: &str) -> Option<Export> {
        let (name, attachment) =
            AttachmentId::split(asked.strip_suffix(AttachmentId::ALONE).unwrap_or(asked));
        let export = self.0.find(name)?;
        Some(if attachment.is_some() {
            Export { name: asked.to_owned(), ..export }
        } else {
            export
        })
    }

    fn names(&self) -> Vec<String> {
        self.0.names()
    }
}

/// What block status can answer, for an export that can be compared with these snapshots.
pub fn contexts(baselines: &[(LayerId, String)]) -> Vec<Context> {
    let bitmaps = baselines.iter().map(|(id, name)| Context::dirty_bitmap(name, id.0));
    [Context::allocation()].into_iter().chain(bitmaps).collect()
}

pub fn request(session: &Session, taken: server::Request) -> (Unanswered, Request) {
    let server::Request { command, ticket } = taken;
    let Request::Status { offset, length } = command else {
        return (Unanswered { ticket, survey: None }, command);
    };
    let survey = Box::new(Survey { offset, length, lists: Vec::new() });
    let first = survey.next(session).expect("the session refuses block status without a context");
    (Unanswered { ticket, survey: Some(survey) }, first)
}

/// Answers the client, or returns what the lane must be asked first.
pub fn reply(
    session: &mut Session,
    Unanswered { ticket, survey }: Unanswered,
    result: Result<Answer, Error>,
) -> Option<(Unanswered, Request)> {
    match result {
        Ok(Answer::Done) => session.reply_done(ticket),
        Ok(Answer::Data(data)) => {
            let segments: SmallVec<[_; 4]> = data.into_iter().map(Segment::Data).collect();
            session.reply_data(ticket, &segments);
        }
        Ok(Answer::Status(spans)) => {
            let mut survey = survey.expect("only block status is answered with spans");
            survey.add(session, spans);
            match survey.next(session) {
                Some(next) => return Some((Unanswered { ticket, survey: Some(survey) }, next)),
                None => session.reply_extents(ticket, &survey.lists),
            }
        }
        Err(error) => session.reply_error(ticket, errno(error), &error.to_string()),
    }
    None
}

fn errno(error: Error) -> Errno {
    match error {
        Error::Malformed | Error::OutOfRange | Error::NoBaseline => Errno::Invalid,
        Error::NoSpace => Errno::NoSpace,
        Error::ReadOnly => Errno::Permission,
        Error::Damaged | Error::Revoked | Error::Barred => Errno::Io,
    }
}
