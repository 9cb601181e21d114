//! The `archive` key of `fleet.toml` and `edge.toml`.

use std::fmt;
use std::path::PathBuf;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::EdgeAddress;

/// Where a fleet's history is kept.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub enum ArchiveAddress {
    /// A folder that every edge has at this path.
    Folder(PathBuf),
    /// `s3://BUCKET/PREFIX`.
    Bucket {
        /// The bucket's name.
        name: String,
        /// What every object's name starts with. It may be empty.
        prefix: String,
    },
    /// `tidecast://HOST:PORT`, where `tidecast archive` listens.
    Server(EdgeAddress),
}

impl FromStr for ArchiveAddress {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let is_name = |name: &str| {
            !name.is_empty() && name.chars().all(|c| c.is_ascii_alphanumeric() || "-._".contains(c))
        };
        let address = match text.split_once("://") {
            None => (!text.is_empty()).then(|| Self::Folder(text.into())),
            Some(("s3", rest)) => {
                let (name, prefix) = rest.split_once('/').unwrap_or((rest, ""));
                let prefix = prefix.trim_matches('/').to_owned();
                is_name(name).then(|| Self::Bucket { name: name.to_owned(), prefix })
            }
            Some(("tidecast", host)) => host.trim_end_matches('/').parse().ok().map(Self::Server),
            Some(_) => None,
        };
        address.ok_or("an archive is a folder, s3://BUCKET/PREFIX or tidecast://HOST:PORT".into())
    }
}

impl fmt::Display for ArchiveAddress {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Folder(path) => path.display().fmt(f),
            Self::Bucket { name, prefix } => write!(f, "s3://{name}/{prefix}"),
            Self::Server(address) => write!(f, "tidecast://{address}"),
        }
    }
}

impl TryFrom<String> for ArchiveAddress {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

impl From<ArchiveAddress> for String {
    fn from(address: ArchiveAddress) -> Self {
        address.to_string()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_kind_is_read_back_as_it_is_written_and_no_other_is_taken_for_a_folder() {
        for text in ["/mnt/a b", "s3://logs/", "s3://logs/a/b", "tidecast://[::1]:4436"] {
            assert_eq!(text.parse::<ArchiveAddress>().unwrap().to_string(), text);
        }
        for text in ["", "s3://", "s3://key:secret@logs", "tidecast://host", "https://host:1"] {
            assert!(text.parse::<ArchiveAddress>().is_err(), "{text}");
        }
    }
}
