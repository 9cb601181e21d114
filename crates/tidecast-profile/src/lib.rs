//! What a console must know to reach a Tidecast fleet. It builds for any system, and can check
//! certificates but not make them.

mod authority;
mod edge_address;
mod network;
mod outage;
mod text;
pub mod tls;
pub mod units;
mod version;

use std::net::IpAddr;
use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::{fs, io};

use ipnet::IpNet;
use serde::{Deserialize, Serialize};

pub use authority::Authority;
pub use edge_address::{EdgeAddress, InvalidEdgeAddress};
pub use network::{Attachment, Network};
pub use outage::Outage;
pub use text::decode_text;
pub use version::Version;

/// The name in every edge's certificate, which consoles verify. Short, as each handshake has it.
pub const FLEET_SERVER_NAME: &str = "tidecast";

/// A fleet's edges and authority. It is one TOML text, and holds no secret.
///
/// Fields that it does not know are skipped, since launchers of many ages are given the same profile.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ConsoleProfile {
    version: Version,
    /// Edges to try. Any one that is up will do. The first one's address family is tried first.
    pub edges: Vec<EdgeAddress>,
    authority: Authority,
    /// The public addresses of the provider's customers. With none, the profile is for any address.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub prefixes: Vec<IpNet>,
    /// How this console reaches the network.
    #[serde(deserialize_with = "network::leniently")]
    pub network: Network,
    /// What a newcomer may take from its mirror in an outage, if not the default.
    pub outage: Option<Outage>,
}

/// What is wrong with a profile's text, with the line where there is one.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct InvalidProfile(String);

/// Why a profile's file can't be used.
#[derive(Debug, thiserror::Error)]
#[error("{}: {cause}", path.display())]
pub struct LoadError {
    /// The file.
    pub path: PathBuf,
    /// What the system said, or an [`InvalidProfile`].
    pub cause: io::Error,
}

impl ConsoleProfile {
    /// The profile of a fleet.
    pub fn new(edges: Vec<EdgeAddress>, authority: Authority, network: Network) -> Self {
        Self { version: Version, edges, authority, prefixes: Vec::new(), network, outage: None }
    }

    /// Reads and checks a profile. For one that is not in a file, use [`str::parse`].
    pub fn load(path: impl AsRef<Path>) -> Result<Self, LoadError> {
        let parse = |text: String| {
            text.parse().map_err(|cause| io::Error::new(io::ErrorKind::InvalidData, cause))
        };
        let profile = fs::read(&path).and_then(|bytes| decode_text(&bytes)).and_then(parse);
        profile.map_err(|cause| LoadError { path: path.as_ref().to_owned(), cause })
    }

    /// The length of the longest of its prefixes that holds a public address, or 0 if it has no prefixes.
    pub fn match_length(&self, address: IpAddr) -> Option<u8> {
        let holders = self.prefixes.iter().filter(|it| it.contains(&address.to_canonical()));
        holders.map(IpNet::prefix_len).max().or(self.prefixes.is_empty().then_some(0))
    }

    /// The certificate that its edges are checked against, which tells its fleet from any other.
    pub fn authority(&self) -> &Authority {
        &self.authority
    }

    /// TLS that accepts only this fleet's edges.
    pub fn tls(&self) -> rustls::ClientConfig {
        tls::client(&self.authority)
    }
}

impl FromStr for ConsoleProfile {
    type Err = InvalidProfile;

    fn from_str(text: &str) -> Result<Self, InvalidProfile> {
        let profile: Self = toml::from_str(text)
            .map_err(|cause| InvalidProfile(cause.to_string().trim_end().to_owned()))?;
        if profile.edges.is_empty() {
            return Err(InvalidProfile("`edges` is empty".to_owned()));
        }
        Ok(profile)
    }
}
