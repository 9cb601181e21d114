//! Where a profile says that an edge is.

use std::fmt;
use std::net::SocketAddr;
use std::str::FromStr;

use rustls::pki_types::DnsName;
use serde::{Deserialize, Serialize};

/// An entry of a profile's `edges`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub enum EdgeAddress {
    /// One edge.
    Ip(SocketAddr),
    /// A host name and a port. Each of the name's addresses is an edge.
    Name(String, u16),
}

/// A text that is no [`EdgeAddress`].
#[derive(Debug, thiserror::Error)]
#[error(
    "{0:?} is not a host and a port, as in edges.example.net:4433, 192.0.2.1:4433 or [2001:db8::1]:4433"
)]
pub struct InvalidEdgeAddress(String);

impl EdgeAddress {
    /// The address, unless it takes a lookup.
    pub fn ip(&self) -> Option<SocketAddr> {
        match self {
            Self::Ip(address) => Some(*address),
            Self::Name(..) => None,
        }
    }
}

impl FromStr for EdgeAddress {
    type Err = InvalidEdgeAddress;

    fn from_str(text: &str) -> Result<Self, InvalidEdgeAddress> {
        let name = || {
            let (host, port) = text.rsplit_once(':')?;
            // This also turns down a mistyped IPv4 address, whose last label is a number.
            DnsName::try_from(host).ok()?;
            Some(Self::Name(host.to_owned(), port.parse().ok().filter(|port| *port != 0)?))
        };
        let address = text.parse().ok().map(Self::Ip).or_else(name);
        address.ok_or_else(|| InvalidEdgeAddress(text.to_owned()))
    }
}

impl TryFrom<String> for EdgeAddress {
    type Error = InvalidEdgeAddress;

    fn try_from(text: String) -> Result<Self, InvalidEdgeAddress> {
        text.parse()
    }
}

impl From<EdgeAddress> for String {
    fn from(address: EdgeAddress) -> Self {
        address.to_string()
    }
}

impl From<SocketAddr> for EdgeAddress {
    fn from(address: SocketAddr) -> Self {
        Self::Ip(address)
    }
}

impl fmt::Display for EdgeAddress {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Ip(address) => address.fmt(f),
            Self::Name(host, port) => write!(f, "{host}:{port}"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_host_and_a_port_are_both_needed() {
        for text in ["localhost:4433", "edges.example.net.:1", "192.0.2.1:4433", "[::1]:4433"] {
            assert_eq!(text.parse::<EdgeAddress>().unwrap().to_string(), text);
        }
        for text in
            ["edges.example", "a:0", ":1", "a b:1", "192.0.2.300:1", "::1:4433", "https://a:1"]
        {
            assert!(text.parse::<EdgeAddress>().is_err(), "{text}");
        }
    }
}
