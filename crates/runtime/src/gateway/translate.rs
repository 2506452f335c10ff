//! Between NBD's words and the volume core's.
//!
//! Invariant: no error is passed on as one that invites the client to reconnect and try again.

use holdfast_nbd::server::{Segment, Session, Ticket};
use holdfast_nbd::{Command, Errno, Extent};
use holdfast_volume::{Answer, Error, Request, Span};

pub fn request(command: Command) -> Request {
    match command {
        Command::Read { offset, length } => Request::Read { offset, length },
        Command::Write { offset, data, fua } => Request::Write { offset, data, fua },
        Command::Flush => Request::Flush,
        // The stores never overwrite in place, so keeping a zeroed range allocated would not spare
        // a later write from running out of space.
        Command::Trim { offset, length, fua }
        | Command::WriteZeroes { offset, length, fua, no_hole: _ } => {
            Request::Zero { offset, length, fua }
        }
        Command::BlockStatus { offset, length } => Request::Status { offset, length },
    }
}

pub fn reply(session: &mut Session, ticket: Ticket, result: Result<Answer, Error>) {
    match result {
        Ok(Answer::Done) => session.reply_done(ticket),
        Ok(Answer::Data(data)) => session.reply_data(ticket, &[Segment::Data(data)]),
        Ok(Answer::Status(spans)) => {
            let extent = |Span { length, hole }| match hole {
                true => Extent::hole(length),
                false => Extent::data(length),
            };
            session.reply_extents(ticket, &[spans.into_iter().map(extent).collect::<Vec<_>>()]);
        }
        Err(error) => session.reply_error(ticket, errno(error), &error.to_string()),
    }
}

fn errno(error: Error) -> Errno {
    match error {
        Error::Malformed | Error::OutOfRange => Errno::Invalid,
        Error::NoSpace => Errno::NoSpace,
        Error::Damaged | Error::Releasing | Error::Revoked | Error::WritesLost => Errno::Io,
    }
}
