//! The folder of `tidecast archive`. Its certificate has no role, and it has no key to the entries.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use rustls::ServerConfig;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer};
use rustls::sign::{CertifiedKey, SingleCertAndKey};
use serde::{Deserialize, Serialize};

use crate::files::{folder_of, read_text, read_toml, write_toml};
use crate::key_file::load_key;
use crate::{Authority, Error, KeyAndCertificate, Revocations, Version, authority, tls};

/// An `archive.toml`. Paths in the file are relative to it, and here they are absolute.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ArchiveConfig {
    version: Version,
    /// Where it listens for edges and commands, over TCP.
    pub listen: SocketAddr,
    /// The folder that it serves.
    pub archive_dir: PathBuf,
    certificate: PathBuf,
    key: PathBuf,
    authority: Authority,
}

/// The name in the server's certificate.
pub const ARCHIVE_SERVER_NAME: &str = "archive";

impl ArchiveConfig {
    /// The config's name in the server's folder.
    pub const FILE_NAME: &str = "archive.toml";

    pub(crate) fn create(
        folder: &Path,
        listen: SocketAddr,
        authority: Authority,
        identity: &KeyAndCertificate,
    ) -> Result<Self, Error> {
        let [archive_dir, certificate, key] = ["data", "server.pem", "server.key"].map(Into::into);
        let config = Self { version: Version, listen, archive_dir, certificate, key, authority };
        identity.write(&folder.join(&config.certificate), &folder.join(&config.key))?;
        write_toml(&folder.join(Self::FILE_NAME), &config)?;
        Self::load(folder.join(Self::FILE_NAME))
    }

    /// Reads a config, and checks the files that it names.
    pub fn load(path: impl AsRef<Path>) -> Result<Self, Error> {
        let (mut config, folder) = (read_toml::<Self>(&path)?, folder_of(path.as_ref())?);
        for path in [&mut config.archive_dir, &mut config.certificate, &mut config.key] {
            *path = folder.join(&path);
        }
        config.tls().and(config.revocations())?;
        Ok(config)
    }

    /// TLS that demands a certificate of the fleet. It does not check expiry or revocation.
    pub fn tls(&self) -> Result<ServerConfig, Error> {
        let certificate = CertificateDer::from_pem_slice(read_text(&self.certificate)?.as_bytes())
            .map_err(|cause| Error::invalid(&self.certificate, cause))?;
        let key = PrivatePkcs8KeyDer::from(load_key(&self.key)?.serialize_der()).into();
        let shown =
            CertifiedKey::from_der(vec![certificate], key, &tidecast_profile::tls::provider())
                .map_err(|cause| Error::invalid(&self.key, cause))?;
        Ok(tls::server(Arc::new(SingleCertAndKey::from(shown)), Some(&self.authority)))
    }

    pub(crate) fn authority_fingerprint(&self) -> String {
        authority::fingerprint(&self.authority)
    }

    /// The revoked certificates that the server has been told of.
    pub fn revocations(&self) -> Result<Revocations, Error> {
        Revocations::load(&self.archive_dir, &self.authority)
    }

    /// The lists in `heard`, if the authority signed them.
    pub fn parse_revocations(&self, heard: &str) -> Revocations {
        Revocations::parse(heard, &self.authority).unwrap_or_default()
    }

    /// Syncs the revoked certificates to disk.
    pub fn save_revocations(&self, revoked: &Revocations) -> Result<(), Error> {
        revoked.save(&self.archive_dir)
    }
}
