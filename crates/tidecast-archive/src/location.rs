//! An archive's whole address. That of a bucket leaves its server to the environment.

use std::fmt;
use std::str::FromStr;

use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey};
use tidecast_trust::ArchiveAddress;

use crate::store::Error;

const SERVER: &str = " (AWS_ENDPOINT_URL=";

/// Where an archive is. Its text names a bucket's server only if that is not this process's own.
#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Location {
    /// What a config says.
    pub address: ArchiveAddress,
    /// A bucket's server. It is empty for Amazon's, and for other stores.
    server: String,
}

impl Location {
    /// What an address means to this process.
    pub fn here(address: &ArchiveAddress) -> Self {
        let server = AmazonS3Builder::from_env().get_config_value(&AmazonS3ConfigKey::Endpoint);
        Self::on(address.clone(), &server.unwrap_or_default())
    }

    /// Its text, for a process that uses the archive at `reader`.
    pub fn seen_from(&self, reader: &Self) -> String {
        match self.is_bucket() && reader.is_bucket() && self.server != reader.server {
            true => format!("{}{SERVER}{})", self.address, self.server),
            false => self.address.to_string(),
        }
    }

    /// The place that such a text in this archive names.
    pub fn follow(&self, text: &str) -> Result<Self, String> {
        let named = text.strip_suffix(')').and_then(|text| text.rsplit_once(SERVER));
        Ok(match named {
            Some((address, server)) => Self::on(address.parse()?, server),
            None if self.is_bucket() => Self::on(text.parse()?, &self.server),
            None => Self::here(&ArchiveAddress::from_str(text)?),
        })
    }

    pub(crate) fn bucket_settings(&self) -> Result<AmazonS3Builder, Error> {
        match (*self == Self::here(&self.address), self.server.as_str()) {
            (true, _) => Ok(AmazonS3Builder::from_env()),
            (false, "") => Err(Error(format!("can't use the archive at {self} while that is set"))),
            (false, server) => Ok(AmazonS3Builder::from_env().with_endpoint(server)),
        }
    }

    fn on(address: ArchiveAddress, server: &str) -> Self {
        let place = Self { address, server: String::new() };
        let server = if place.is_bucket() { server.trim_end_matches('/') } else { "" };
        Self { server: server.into(), ..place }
    }

    fn is_bucket(&self) -> bool {
        matches!(self.address, ArchiveAddress::Bucket { .. })
    }
}

impl fmt::Display for Location {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.seen_from(&Self::here(&self.address)).fmt(f)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_bucket_of_the_same_name_on_another_server_is_another_place() {
        let on = |server| Location::on("s3://history/fleet".parse().unwrap(), server);
        for (old, new) in [("http://one", "http://two"), ("", "http://two"), ("http://one", "")] {
            assert_ne!(on(old), on(new));
            assert_eq!(on(old).follow(&on(new).seen_from(&on(old))), Ok(on(new)));
        }
        assert_eq!(on("http://one/").seen_from(&on("http://one")), "s3://history/fleet");
    }
}
