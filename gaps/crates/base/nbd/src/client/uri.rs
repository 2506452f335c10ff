//! Where an export is. Invariant: what parses is something that this client can connect to.

use std::fmt;
use std::path::PathBuf;
use std::str::FromStr;

const DEFAULT_PORT: u16 = 10809;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Address {
    Unix(PathBuf),
    Tcp { host: String, port: u16 },
}

/// `nbd+unix:///EXPORT?socket=PATH` or `nbd://HOST[:PORT]/EXPORT`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Uri {
    pub address: Address,
    pub export: String,
    text: String,
}

#[derive(Debug, thiserror::Error)]
#[error(
    "`{text}` is not an NBD URI: {reason}. Write nbd+unix:///EXPORT?socket=PATH or \
     nbd://HOST:PORT/EXPORT"
)]
pub struct UriError {
    text: String,
    reason: &'static str,
}

impl FromStr for Uri {
    type Err = UriError;

    fn from_str(text: &str) -> Result<Self, UriError> {
        parse(text).map_err(|reason| UriError { text: text.into(), reason })
    }
}

impl fmt::Display for Uri {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.text)
    }
}

fn parse(text: &str) -> Result<Uri, &'static str> {
    let (scheme, rest) = text.split_once("://").ok_or("it has no scheme")?;
    let (rest, query) = rest.split_once('?').unwrap_or((rest, ""));
    let (authority, export) = rest.split_once('/').unwrap_or((rest, ""));
    let address = match scheme.to_ascii_lowercase().as_str() {
        "nbd+unix" if authority.is_empty() => {
            let socket = query.split('&').find_map(|pair| pair.strip_prefix("socket="));
            let socket = socket.filter(|path| !path.is_empty()).ok_or("it names no socket")?;
            Address::Unix(unescape(socket)?.into())
        }
        "nbd+unix" => return Err("three slashes must follow nbd+unix:"),
        "nbd" | "nbd+tcp" => parse_authority(authority)?,
        _ => return Err("its scheme is not supported"),
    };
    Ok(Uri { address, export: unescape(export)?, text: text.into() })
}

fn parse_authority(authority: &str) -> Result<Address, &'static str> {
    let (host, port) = match authority.rsplit_once(':') {
        Some((host, port)) if !authority.ends_with(']') => {
            (host, port.parse().map_err(|_| "its port is not a number up to 65535")?)
        }
        _ => (authority, DEFAULT_PORT),
    };
    let host = if host.is_empty() { "localhost" } else { host.trim_matches(['[', ']']) };
    Ok(Address::Tcp { host: host.into(), port })
}

fn unescape(text: &str) -> Result<String, &'static str> {
    let mut parts = text.split('%');
    let mut bytes = parts.next().unwrap_or_default().as_bytes().to_vec();
    for part in parts {
        let byte = part.get(..2).and_then(|hex| u8::from_str_radix(hex, 16).ok());
        bytes.push(byte.ok_or("two hexadecimal digits must follow each %")?);
        bytes.extend(&part.as_bytes()[2..]);
    }
    String::from_utf8(bytes).map_err(|_| "it is not UTF-8")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn both_transports_parse() {
        let tcp = |host: &str, port| Address::Tcp { host: host.into(), port };
        for (text, address, export) in [
            ("nbd+unix:///db?socket=/run/a.sock", Address::Unix("/run/a.sock".into()), "db"),
            ("nbd+unix://?x=1&socket=a%20b", Address::Unix("a b".into()), ""),
            ("nbd://example.com/db%40monday", tcp("example.com", 10809), "db@monday"),
            ("nbd://[::1]:99/a/b", tcp("::1", 99), "a/b"),
            ("NBD+TCP://a:1", tcp("a", 1), ""),
            ("nbd://[::1]", tcp("::1", 10809), ""),
        ] {
            let uri: Uri = text.parse().unwrap();
            assert_eq!((uri.address, uri.export.as_str()), (address, export), "{text}");
        }
    }

    #[test]
    fn nonsense_is_refused() {
        for text in
            ["", "/dev/sda", "nbds://a", "nbd://a:b", "nbd+unix:///a", "nbd://a/%é", "nbd://a/%"]
        {
            assert!(text.parse::<Uri>().is_err(), "{text}");
        }
    }
}
