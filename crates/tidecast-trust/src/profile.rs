use std::net::SocketAddr;
use std::path::Path;

use serde::{Deserialize, Serialize};
use tidecast_net::Network;

use crate::files::{read_toml, write_toml};
use crate::{Authority, Error, Version, tls};

/// What a console must know to reach a fleet. It is one file, and holds no secret.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ConsoleProfile {
    pub(crate) version: Version,
    /// Edges to try. Any one that is up will do.
    pub edges: Vec<SocketAddr>,
    pub(crate) authority: Authority,
    /// How this console reaches the network.
    pub network: Network,
}

impl ConsoleProfile {
    /// Reads and checks a profile.
    pub fn load(path: impl AsRef<Path>) -> Result<Self, Error> {
        let profile: Self = read_toml(&path)?;
        if profile.edges.is_empty() {
            return Err(Error::invalid(path.as_ref(), "`edges` is empty"));
        }
        Ok(profile)
    }

    /// Writes the profile.
    pub fn save(&self, path: impl AsRef<Path>) -> Result<(), Error> {
        write_toml(path.as_ref(), self)
    }

    /// TLS that accepts only this fleet's edges.
    pub fn tls(&self) -> rustls::ClientConfig {
        tls::client(&self.authority, None)
    }
}
