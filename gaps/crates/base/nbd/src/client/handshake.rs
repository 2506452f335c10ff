//! The client's half of fixed newstyle negotiation, on a blocking socket.
//!
//! Invariant: it reads no byte beyond the handshake's last.

use std::io::{Read, Write};

use bytes::{Buf, BufMut};

use super::{Error, Options};
use crate::protocol::{
    GREETING_MAGIC, OPTION_MAGIC, OPTION_REPLY_MAGIC, export_flag, handshake_flag, info, option,
    option_reply as reply,
};
use crate::{MAXIMUM_PAYLOAD, PREFERRED_BLOCK};

const MAXIMUM_REPLY_BYTES: usize = 64 << 10;
const MAXIMUM_REPLIES: usize = 256;

/// What the server said of the export.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ExportInfo {
    pub size: u64,
    pub read_only: bool,
    pub can_flush: bool,
    pub can_fua: bool,
    pub can_trim: bool,
    pub can_write_zeroes: bool,
    pub can_multi_conn: bool,
    pub can_block_status: bool,
    pub minimum_block: u32,
    pub preferred_block: u32,
    pub maximum_payload: u32,
}

/// An option's answer: the replies before its acknowledgement, or the server's reason to refuse.
type Replies = Result<Vec<(u32, Vec<u8>)>, String>;

pub fn greet(socket: &mut (impl Read + Write)) -> Result<(), Error> {
    let mut greeting = [0; 18];
    socket.read_exact(&mut greeting)?;
    let mut greeting = &greeting[..];
    if greeting.get_u64() != GREETING_MAGIC
        || greeting.get_u64() != OPTION_MAGIC
        || greeting.get_u16() & handshake_flag::FIXED_NEWSTYLE == 0
    {
        return Err(Error::Protocol("its greeting is not that of fixed newstyle NBD"));
    }
    Ok(socket.write_all(&u32::from(handshake_flag::FIXED_NEWSTYLE).to_be_bytes())?)
}

/// For a proxy to give its own client. It offers only what [`greet`] has agreed to.
pub fn plainest_greeting() -> Vec<u8> {
    let magics = [GREETING_MAGIC, OPTION_MAGIC].map(u64::to_be_bytes).concat();
    [&magics[..], &handshake_flag::FIXED_NEWSTYLE.to_be_bytes()].concat()
}

pub fn ask_for_tls(socket: &mut (impl Read + Write)) -> Result<(), Error> {
    ask(socket, option::STARTTLS, &[])?.map(drop).map_err(Error::Refused)
}

pub fn negotiate(
    socket: &mut (impl Read + Write),
    export: &str,
    options: &Options,
) -> Result<ExportInfo, Error> {
    let mut can_block_status = false;
    if options.structured && ask(socket, option::STRUCTURED_REPLY, &[])?.is_ok() {
        let query =
            [string(export), 1u32.to_be_bytes().to_vec(), string(&options.context)].concat();
        let selected = ask(socket, option::SET_META_CONTEXT, &query)?;
        can_block_status = selected.is_ok_and(|contexts| contexts.len() == 1);
    }

    let mut go = string(export);
    go.put_u16(1);
    go.put_u16(info::BLOCK_SIZE);
    let (mut size_and_flags, mut sizes) = (None, [1, PREFERRED_BLOCK, MAXIMUM_PAYLOAD]);
    for (code, body) in ask(socket, option::GO, &go)?.map_err(Error::Refused)? {
        let mut body = &body[..];
        match (code, body.try_get_u16(), body.len()) {
            (reply::INFO, Ok(info::EXPORT), 10) => {
                size_and_flags = Some((body.get_u64(), body.get_u16()));
            }
            (reply::INFO, Ok(info::BLOCK_SIZE), 12) => sizes = sizes.map(|_| body.get_u32()),
            _ => {}
        }
    }
    let (size, flags) = size_and_flags.ok_or(Error::Protocol("it gave no size for the export"))?;
    let [minimum_block, preferred_block, maximum_payload] = sizes;
    Ok(ExportInfo {
        size,
        read_only: flags & export_flag::READ_ONLY != 0,
        can_flush: flags & export_flag::FLUSH != 0,
        can_fua: flags & export_flag::FUA != 0,
        can_trim: flags & export_flag::TRIM != 0,
        can_write_zeroes: flags & export_flag::WRITE_ZEROES != 0,
        can_multi_conn: flags & export_flag::MULTI_CONN != 0,
        can_block_status,
        minimum_block,
        preferred_block,
        maximum_payload,
    })
}

fn string(text: &str) -> Vec<u8> {
    [&(text.len() as u32).to_be_bytes(), text.as_bytes()].concat()
}

fn ask(socket: &mut (impl Read + Write), option: u32, body: &[u8]) -> Result<Replies, Error> {
    let mut message = Vec::new();
    message.put_u64(OPTION_MAGIC);
    message.put_u32(option);
    message.put_u32(body.len() as u32);
    message.put_slice(body);
    socket.write_all(&message)?;
    socket.flush()?;

    let mut replies = Vec::new();
    while replies.len() < MAXIMUM_REPLIES {
        let mut header = [0; 20];
        socket.read_exact(&mut header)?;
        let mut header = &header[..];
        let in_step = header.get_u64() == OPTION_REPLY_MAGIC && header.get_u32() == option;
        let (code, length) = (header.get_u32(), header.get_u32() as usize);
        if !in_step || length > MAXIMUM_REPLY_BYTES {
            return Err(Error::Protocol("its reply to an option is malformed"));
        }
        let mut body = vec![0; length];
        socket.read_exact(&mut body)?;
        match code {
            reply::ACK => return Ok(Ok(replies)),
            _ if code & reply::ERROR == 0 => replies.push((code, body)),
            _ if body.is_empty() => return Ok(Err(format!("error {}", code & !reply::ERROR))),
            _ => return Ok(Err(String::from_utf8_lossy(&body).into())),
        }
    }
    Err(Error::Protocol("its replies to an option never end"))
}
