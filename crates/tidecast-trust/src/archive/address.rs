//! The `archive` key of `fleet.toml` and `edge.toml`.

use std::fmt;
use std::net::IpAddr;
use std::path::PathBuf;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::EdgeAddress;
use crate::edge_config::check_reachable;

const UNREACHABLE: &str = "no edge can reach a server at that address";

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

impl ArchiveAddress {
    /// Refuses what an operator can't have meant. An address that is stored already must still open.
    pub fn check(&self) -> Result<(), &'static str> {
        match self {
            Self::Folder(path) => {
                let first = path.iter().next().unwrap_or_default().to_string_lossy();
                let is_slip =
                    first.contains(':') || first == "~" || first.parse::<IpAddr>().is_ok();
                (!is_slip).then_some(()).ok_or(
                    "give a server as tidecast://HOST:PORT, a bucket as s3://BUCKET/PREFIX, or a folder by its full path",
                )
            }
            Self::Server(EdgeAddress::Name(_, 0)) => Err(UNREACHABLE),
            Self::Server(EdgeAddress::Ip(address)) => {
                check_reachable(*address).or(Err(UNREACHABLE))
            }
            Self::Server(_) | Self::Bucket { .. } => Ok(()),
        }
    }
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
    fn a_slip_is_refused() {
        let check = |text: &str| text.parse::<ArchiveAddress>().is_ok_and(|it| it.check().is_ok());
        for slip in [
            "host:4436",
            "s3:logs/a",
            "s3:/logs",
            "nas:/export",
            "192.0.2.1",
            "~/a",
            "tidecast://0.0.0.0:1",
            "tidecast://host:0",
        ] {
            assert!(!check(slip), "{slip}");
        }
        assert!(["./host:4436", "/mnt/a:b", "archive", "tidecast://host:1"].into_iter().all(check));
    }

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
