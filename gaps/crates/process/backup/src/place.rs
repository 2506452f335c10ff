//! What people type to say where backups go.
//!
//! Invariant: text that was meant for another machine, or for a shell to expand, never becomes a folder here.

use std::path::PathBuf;

use anyhow::{Result, anyhow};
use object_store::path::Path;
use url::{ParseError, Url};

const QUOTES: [char; 7] = ['"', '\'', '`', '“', '”', '‘', '’'];
const REMOTE: &str = "it seems to name another machine, whose folder must first be mounted here";

pub(crate) enum Place {
    Folder(PathBuf),
    S3 { bucket: String, prefix: Path },
}

impl Place {
    pub fn parse(text: &str) -> Result<Self> {
        Self::read(text).map_err(|why| {
            anyhow!(
                "{text:?} is no place for backups: {why}. Write file:///DIR or s3://BUCKET/PREFIX, \
                 with %XX for any odd character that you do mean"
            )
        })
    }

    fn read(text: &str) -> Result<Self, &'static str> {
        let names_a_variable =
            |rest: &str| rest.starts_with(|it: char| it.is_alphabetic() || "_{(".contains(it));
        if text.trim().starts_with(QUOTES) || text.trim().ends_with(QUOTES) {
            return Err("it has kept its quotes");
        } else if text.split('$').skip(1).any(names_a_variable) {
            return Err("a variable in it has not been expanded");
        } else if text.starts_with('~') || text.starts_with("file:///~") {
            return Err("its ~ has not been expanded");
        }
        let url = match Url::parse(text) {
            Err(ParseError::RelativeUrlWithoutBase) => return Self::read_path(text),
            url => url.or(Err("it is not a well-formed URL"))?,
        };
        match url.scheme() {
            _ if url.query().or(url.fragment()).is_some() => Err("it has a ? or a #"),
            "file" if !text.contains(":/") => Err("its path does not begin with a slash"),
            "file" => url.to_file_path().map(Self::Folder).or(Err(REMOTE)),
            "s3" if url.host_str() == Some(url.authority()) => Ok(Self::S3 {
                bucket: url.authority().to_owned(),
                prefix: Path::from_url_path(url.path())
                    .or(Err("its prefix is not a plain path"))?,
            }),
            "s3" => Err("a bucket's name alone must follow s3://"),
            _ => Err(REMOTE),
        }
    }

    fn read_path(text: &str) -> Result<Self, &'static str> {
        let first_step = text.split('/').next().unwrap_or_default();
        let is_invisible = |it: char| it.is_control() || ['\u{feff}', '\u{200b}'].contains(&it);
        if text.is_empty() {
            Err("it is empty")
        } else if text.trim() != text || text.contains(is_invisible) {
            Err("it has an invisible character, or a space at one end")
        } else if first_step.contains([':', '\\']) || text.starts_with("//") || text.contains("://")
        {
            Err(REMOTE)
        } else {
            Ok(Self::Folder(text.into()))
        }
    }
}
