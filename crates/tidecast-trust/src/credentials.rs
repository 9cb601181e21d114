//! A running edge's certificate and the revocations that it knows of. Both change during service.
//!
//! An edge can't write to its config's folder, so it keeps both in its `data_dir`. A renewed
//! certificate names the configured one that it stands in for, and so gives way to any that the
//! operator installs by hand.

use std::path::Path;
use std::sync::{Arc, Mutex, RwLock};

use rustls::{ClientConfig, ServerConfig};
use zeroize::Zeroizing;

use crate::files::{folder_of, read_text, write_private};
use crate::revocations::{self, ForeignList};
use crate::tls::{self, Identity, Shown};
use crate::{Certificate, EdgeConfig, Error, KeyAndCertificate, Revocations, Role};

const RENEWED: &str = "renewed.pem";

/// One edge's standing with the fleet's authority.
#[derive(Debug)]
pub struct Credentials {
    config: EdgeConfig,
    shown: Arc<Shown>,
    revoked: RwLock<Revocations>,
    /// The revocations that are on disk.
    stored: RwLock<Revocations>,
    writing: Mutex<()>,
}

impl Credentials {
    /// Reads them. A damaged file in `data_dir` is passed over, as the config and the other edges
    /// make up for it.
    pub fn open(config: &EdgeConfig) -> Result<Self, Error> {
        let configured = config.identity()?;
        let renewed = renewed(config, &configured.certificate).unwrap_or_else(pass_over);
        let stored =
            Revocations::load(&config.data_dir, &config.authority).unwrap_or_else(pass_over);
        let mut revoked = Revocations::load(&folder_of(&config.certificate)?, &config.authority)?;
        revoked.merge(&Revocations::load_appended(&config.certificate, &config.authority)?);
        revoked.merge(&stored);
        Ok(Self {
            config: config.clone(),
            shown: Shown::new(renewed.unwrap_or(configured)),
            revoked: revoked.into(),
            stored: stored.into(),
            writing: Mutex::default(),
        })
    }

    /// The config that they were read for.
    pub fn config(&self) -> &EdgeConfig {
        &self.config
    }

    /// Mutual TLS among edges, and from admin commands. It does not check expiry or revocation.
    pub fn peer_tls(&self) -> (ServerConfig, ClientConfig) {
        let authority = &self.config.authority;
        (
            tls::server(self.shown.clone(), Some(authority)),
            tls::client(authority, self.shown.clone()),
        )
    }

    /// TLS towards consoles, which show a token and no certificate.
    pub fn console_tls(&self) -> ServerConfig {
        tls::server(self.shown.clone(), None)
    }

    /// The certificate that it shows.
    pub fn certificate(&self) -> Certificate {
        self.shown.certificate()
    }

    /// Syncs a new key and certificate to disk, and shows them in every later handshake.
    pub fn install(&self, new: &KeyAndCertificate) -> Result<(), Error> {
        let path = self.config.data_dir.join(RENEWED);
        let identity = check(&self.config, new, &path)?;
        if self.is_revoked(&identity.certificate) {
            return Err(Error::invalid(&path, "the new certificate is revoked"));
        }
        let _writing = self.writing.lock().unwrap();
        let heading = heading(&self.config.identity()?.certificate);
        write_private(
            &path,
            &Zeroizing::new([&heading, &new.certificate, &*new.key].map(String::as_str).concat()),
        )?;
        self.shown.replace(identity);
        Ok(())
    }

    /// Whether a certificate is known to be revoked.
    pub fn is_revoked(&self, certificate: &Certificate) -> bool {
        self.revoked.read().unwrap().contains(certificate)
    }

    /// The revocations that it knows of, in PEM.
    pub fn revocations(&self) -> String {
        self.revoked.read().unwrap().to_pem()
    }

    /// Those of them that would outlast a restart.
    pub fn stored_revocations(&self) -> String {
        self.stored.read().unwrap().to_pem()
    }

    /// Takes in revocations in PEM, and returns whether any is news. They hold at once.
    pub fn learn(&self, text: &str) -> Result<bool, ForeignList> {
        if text == self.revocations() {
            return Ok(false);
        }
        let heard = Revocations::parse(text, &self.config.authority)?;
        Ok(self.revoked.write().unwrap().merge(&heard))
    }

    /// Syncs the revocations to disk, unless they are there already.
    pub fn store_revocations(&self) -> Result<(), Error> {
        let _writing = self.writing.lock().unwrap();
        let revoked = self.revoked.read().unwrap().clone();
        if revoked != *self.stored.read().unwrap() {
            write_private(&self.config.data_dir.join(revocations::FILE_NAME), &revoked.to_pem())?;
            *self.stored.write().unwrap() = revoked;
        }
        Ok(())
    }
}

fn renewed(config: &EdgeConfig, configured: &Certificate) -> Result<Option<Identity>, Error> {
    let path = config.data_dir.join(RENEWED);
    if !path.exists() {
        return Ok(None);
    }
    let text = Zeroizing::new(read_text(&path)?);
    let Some(both) = text.strip_prefix(&heading(configured)) else { return Ok(None) };
    let both = KeyAndCertificate { key: both.to_owned().into(), certificate: both.to_owned() };
    check(config, &both, &path).map(Some)
}

fn check(config: &EdgeConfig, both: &KeyAndCertificate, path: &Path) -> Result<Identity, Error> {
    Identity::check(&config.authority, Role::Edge(config.id), both, &"its key")
        .map_err(|cause| Error::invalid(path, cause))
}

fn heading(configured: &Certificate) -> String {
    format!("In place of the certificate {}\n", configured.serial)
}

fn pass_over<T: Default>(error: Error) -> T {
    tracing::warn!(%error, "passing over a damaged file");
    T::default()
}
