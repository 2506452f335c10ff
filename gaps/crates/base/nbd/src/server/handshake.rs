//! Fixed newstyle negotiation.
//!
//! Invariant: an option that is unknown, malformed or too long is refused and the negotiation goes
//! on. Only a broken frame, or an option that has no way to be refused, ends it.

use bytes::{Buf, BufMut};

use super::{Context, Export, Exports, ProtocolError, Terms};
use crate::buffers::{Inbox, Outbox};
use crate::protocol::{
    GREETING_MAGIC, MAXIMUM_STRING_BYTES, OPTION_HEADER_BYTES, OPTION_MAGIC, OPTION_REPLY_MAGIC,
    handshake_flag, info, option, option_reply as reply,
};
use crate::{MAXIMUM_PAYLOAD, MINIMUM_BLOCK, PREFERRED_BLOCK};

const MAXIMUM_OPTION_BYTES: usize = 64 << 10;
const FLAGS: u16 = handshake_flag::FIXED_NEWSTYLE | handshake_flag::NO_ZEROES;

/// A client that does not know that TLS is needed tries a few options before it finds out.
const MOST_OPTIONS_BEFORE_TLS: u8 = 16;

pub enum Outcome {
    NeedsInput,
    Continues,
    Chosen(Choice),
    Aborted,
}

/// A client has chosen an export, and waits to hear whether it may have it.
pub struct Choice {
    pub export: Export,
    option: u32,
    wants_name: bool,
}

impl Choice {
    /// The oldest way to choose cannot be told why.
    pub fn refuse(self, outbox: &mut Outbox, why: &str) {
        if self.option != option::EXPORT_NAME {
            let why = &why[..why.floor_char_boundary(MAXIMUM_STRING_BYTES)];
            Replies { option: self.option, outbox }.send(reply::POLICY, &[why.as_bytes()]);
        }
    }

    fn describe(&self, replies: &mut Replies) {
        let export = &self.export;
        if self.wants_name {
            replies.send(reply::INFO, &[&info::NAME.to_be_bytes(), export.name.as_bytes()]);
        }
        let sizes = [MINIMUM_BLOCK, PREFERRED_BLOCK, MAXIMUM_PAYLOAD].map(u32::to_be_bytes);
        replies.send(reply::INFO, &[&info::BLOCK_SIZE.to_be_bytes(), sizes.as_flattened()]);
        let (size, flags) = (export.size.to_be_bytes(), export.flags().to_be_bytes());
        replies.send(reply::INFO, &[&info::EXPORT.to_be_bytes(), &size, &flags]);
    }
}

#[derive(Clone, Copy)]
enum Stage {
    ClientFlags,
    Options,
    AwaitingTls,
    SkippingOption { option: u32, remaining: usize },
}

pub struct Handshake {
    stage: Stage,
    /// Until it has begun, nothing is told or opened.
    pub needs_tls: bool,
    options_before_tls: u8,
    no_zeroes: bool,
    structured: bool,
    /// An export's name, and the contexts that were selected for it.
    selected: Option<(String, Vec<Context>)>,
}

/// An error reply's code and message.
struct Rejection(u32, String);

fn malformed<T>(_: T) -> Rejection {
    Rejection(reply::INVALID, "the option's contents do not match its length".into())
}

impl Handshake {
    pub fn greet(outbox: &mut Outbox) -> Self {
        let out = outbox.header();
        out.put_u64(GREETING_MAGIC);
        out.put_u64(OPTION_MAGIC);
        out.put_u16(FLAGS);
        Self {
            stage: Stage::ClientFlags,
            needs_tls: false,
            options_before_tls: 0,
            no_zeroes: false,
            structured: false,
            selected: None,
        }
    }

    pub fn awaits_tls(&self) -> bool {
        matches!(self.stage, Stage::AwaitingTls)
    }

    pub fn resume_in_tls(&mut self) {
        (self.stage, self.needs_tls) = (Stage::Options, false);
    }

    /// Gives the client the export that it has chosen.
    pub fn conclude(self, choice: Choice, outbox: &mut Outbox) -> Terms {
        let export = &choice.export;
        if choice.option == option::EXPORT_NAME {
            let out = outbox.header();
            out.put_u64(export.size);
            out.put_u16(export.flags());
            out.put_bytes(0, if self.no_zeroes { 0 } else { 124 });
        } else {
            let mut replies = Replies { option: choice.option, outbox };
            choice.describe(&mut replies);
            replies.send(reply::ACK, &[]);
        }
        let selected = self.selected.filter(|(name, _)| *name == export.name);
        Terms {
            size: export.size,
            read_only: export.read_only,
            structured: self.structured,
            contexts: selected.map(|(_, contexts)| contexts).unwrap_or_default(),
        }
    }

    pub fn step(
        &mut self,
        inbox: &mut Inbox,
        outbox: &mut Outbox,
        exports: &(impl Exports + ?Sized),
    ) -> Result<Outcome, ProtocolError> {
        match self.stage {
            Stage::ClientFlags => {
                let Some(mut bytes) = inbox.take(4) else { return Ok(Outcome::NeedsInput) };
                let flags = bytes.get_u32();
                if flags & !u32::from(FLAGS) != 0 {
                    return Err(ProtocolError::ClientFlags(flags));
                }
                self.no_zeroes = flags & u32::from(handshake_flag::NO_ZEROES) != 0;
                self.stage = Stage::Options;
            }
            Stage::AwaitingTls => return Ok(Outcome::NeedsInput),
            Stage::Options => return self.next_option(inbox, outbox, exports),
            Stage::SkippingOption { option, remaining } => {
                let remaining = remaining - inbox.skip(remaining);
                self.stage = Stage::SkippingOption { option, remaining };
                if remaining > 0 {
                    return Ok(Outcome::NeedsInput);
                }
                Replies { option, outbox }.send(reply::TOO_BIG, &[b"options may be up to 64 KiB"]);
                self.stage = Stage::Options;
            }
        }
        Ok(Outcome::Continues)
    }

    fn next_option(
        &mut self,
        inbox: &mut Inbox,
        outbox: &mut Outbox,
        exports: &(impl Exports + ?Sized),
    ) -> Result<Outcome, ProtocolError> {
        let Some(mut header) = inbox.peek(OPTION_HEADER_BYTES) else {
            return Ok(Outcome::NeedsInput);
        };
        let (magic, option, length) = (header.get_u64(), header.get_u32(), header.get_u32());
        let length = length as usize;
        if magic != OPTION_MAGIC {
            return Err(ProtocolError::OptionMagic(magic));
        }
        if option == option::EXPORT_NAME && self.needs_tls {
            return Err(ProtocolError::NoTls);
        }
        if option == option::EXPORT_NAME && length > MAXIMUM_STRING_BYTES {
            return Err(ProtocolError::UnknownExport(format!("({length} bytes)")));
        }
        // Otherwise a stranger could have a megabyte of refusals kept for each of its connections.
        if self.needs_tls && self.options_before_tls >= MOST_OPTIONS_BEFORE_TLS {
            return Err(ProtocolError::NoTls);
        }
        if length > MAXIMUM_OPTION_BYTES {
            self.options_before_tls += u8::from(self.needs_tls);
            inbox.skip(OPTION_HEADER_BYTES);
            self.stage = Stage::SkippingOption { option, remaining: length };
            return Ok(Outcome::Continues);
        }
        let Some(message) = inbox.take(OPTION_HEADER_BYTES + length) else {
            return Ok(Outcome::NeedsInput);
        };
        self.options_before_tls += u8::from(self.needs_tls);
        let body = &message[OPTION_HEADER_BYTES..];
        if option == option::EXPORT_NAME {
            let name = String::from_utf8_lossy(body);
            let export = exports.find(&name).ok_or(ProtocolError::UnknownExport(name.into()))?;
            return Ok(Outcome::Chosen(Choice { export, option, wants_name: false }));
        }
        let mut replies = Replies { option, outbox };
        Ok(match self.answer(body, &mut replies, exports) {
            Ok(chosen @ Outcome::Chosen(_)) => chosen,
            Ok(outcome) => {
                replies.send(reply::ACK, &[]);
                outcome
            }
            Err(Rejection(code, message)) => {
                replies.send(code, &[message.as_bytes()]);
                Outcome::Continues
            }
        })
    }

    fn answer(
        &mut self,
        body: &[u8],
        replies: &mut Replies,
        exports: &(impl Exports + ?Sized),
    ) -> Result<Outcome, Rejection> {
        match replies.option {
            option::ABORT => return Ok(Outcome::Aborted),
            option::STARTTLS if self.needs_tls && !body.is_empty() => Err(malformed(()))?,
            option::STARTTLS if self.needs_tls => self.stage = Stage::AwaitingTls,
            _ if self.needs_tls => {
                Err(Rejection(reply::TLS_REQUIRED, "use TLS, with a client certificate".into()))?;
            }
            option::GO => return choose(body, option::GO, exports).map(Outcome::Chosen),
            option::INFO => choose(body, option::INFO, exports)?.describe(replies),
            option::LIST | option::STRUCTURED_REPLY if !body.is_empty() => Err(malformed(()))?,
            option::LIST => {
                for name in exports.names() {
                    let length = (name.len() as u32).to_be_bytes();
                    replies.send(reply::SERVER, &[&length, name.as_bytes()]);
                }
            }
            option::STRUCTURED_REPLY => self.structured = true,
            option::LIST_META_CONTEXT => drop(match_contexts(body, replies, exports)?),
            option::SET_META_CONTEXT if !self.structured => {
                Err(Rejection(reply::INVALID, "negotiate structured replies first".into()))?;
            }
            option::SET_META_CONTEXT => {
                // Even a refused selection replaces the one before it.
                self.selected = None;
                self.selected = Some(match_contexts(body, replies, exports)?);
            }
            other => Err(Rejection(reply::UNSUPPORTED, format!("option {other} is not offered")))?,
        }
        Ok(Outcome::Continues)
    }
}

fn choose(
    mut body: &[u8],
    option: u32,
    exports: &(impl Exports + ?Sized),
) -> Result<Choice, Rejection> {
    let name = take_string(&mut body)?;
    let requests = body.try_get_u16().map_err(malformed)?;
    if body.len() != 2 * usize::from(requests) {
        return Err(malformed(()));
    }
    let wants_name = body.chunks(2).any(|request| request == info::NAME.to_be_bytes());
    Ok(Choice { export: find(exports, name)?, option, wants_name })
}

/// Lists or selects contexts. A selected context's id is its position, counted from one.
fn match_contexts(
    mut body: &[u8],
    replies: &mut Replies,
    exports: &(impl Exports + ?Sized),
) -> Result<(String, Vec<Context>), Rejection> {
    let name = take_string(&mut body)?;
    let count = body.try_get_u32().map_err(malformed)?;
    let queries = (0..count).map(|_| take_string(&mut body)).collect::<Result<Vec<_>, _>>()?;
    if !body.is_empty() {
        return Err(malformed(()));
    }
    let Export { name, mut contexts, .. } = find(exports, name)?;
    let listing = replies.option == option::LIST_META_CONTEXT;
    contexts.retain(|Context { name: context, .. }| {
        let is_prefix = |query: &&str| query.ends_with(':') && context.starts_with(query);
        queries.contains(&context.as_str())
            || listing && (queries.is_empty() || queries.iter().any(is_prefix))
    });
    for (id, context) in (1u32..).zip(&contexts) {
        let id = if listing { 0 } else { id };
        replies.send(reply::META_CONTEXT, &[&id.to_be_bytes(), context.name.as_bytes()]);
    }
    Ok((name, contexts))
}

fn find(exports: &(impl Exports + ?Sized), name: &str) -> Result<Export, Rejection> {
    exports.find(name).ok_or_else(|| {
        let shown: String = name.chars().take(128).collect();
        Rejection(reply::UNKNOWN, format!("no export here is called {shown:?}"))
    })
}

fn take_string<'a>(body: &mut &'a [u8]) -> Result<&'a str, Rejection> {
    let length = body.try_get_u32().map_err(malformed)?;
    let bytes = body.split_off(..length as usize).ok_or(()).map_err(malformed)?;
    str::from_utf8(bytes).map_err(|_| Rejection(reply::INVALID, "names must be UTF-8".into()))
}

/// The replies to one option.
struct Replies<'a> {
    option: u32,
    outbox: &'a mut Outbox,
}

impl Replies<'_> {
    fn send(&mut self, code: u32, parts: &[&[u8]]) {
        let out = self.outbox.header();
        out.put_u64(OPTION_REPLY_MAGIC);
        out.put_u32(self.option);
        out.put_u32(code);
        out.put_u32(parts.iter().map(|part| part.len() as u32).sum());
        parts.iter().for_each(|part| out.put_slice(part));
    }
}
