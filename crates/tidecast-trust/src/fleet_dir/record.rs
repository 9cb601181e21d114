//! The certificates that a folder knows of, and which of them are known to be newer than which.

use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use serde::{Deserialize, Serialize};

use super::FleetDir;
use crate::files::{read_toml, write_toml};
use crate::{Certificate, Error, KeyAndCertificate, Role, Version};

pub(super) const FILE_NAME: &str = "certificates.toml";

/// Certificates in the order in which the folder learnt of them, so that one can be revoked after its file is gone.
#[derive(Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Record {
    version: Version,
    issued: Vec<Entry>,
}

#[derive(Debug, Serialize, Deserialize)]
struct Entry {
    #[serde(flatten)]
    certificate: Certificate,
    /// Whether it was issued from another copy of the folder, and so may be older than those before it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    found: bool,
}

impl Record {
    /// Each certificate.
    pub fn all(&self) -> impl Iterator<Item = &Certificate> {
        self.issued.iter().map(|entry| &entry.certificate)
    }

    /// Those that this copy of the folder issued.
    pub fn issued_here(&self) -> impl Iterator<Item = &Certificate> {
        self.issued.iter().filter(|entry| !entry.found).map(|entry| &entry.certificate)
    }

    /// Whether one certificate is known to have been issued after another.
    pub fn is_newer(&self, one: &Certificate, other: &Certificate) -> bool {
        let mut later = self.issued.iter().skip_while(|it| it.certificate != *other).skip(1);
        match one.serial.age().issued.zip(other.serial.age().issued) {
            Some((one, other)) => one > other,
            None => later.any(|entry| entry.certificate == *one && !entry.found),
        }
    }
}

impl FleetDir {
    /// Its record, with the certificates in its files and those that it has [heard of](Self::hear).
    pub fn record(&self) -> Result<Record, Error> {
        let path = self.path.join(FILE_NAME);
        let mut record = if path.exists() { read_toml(path)? } else { Record::default() };
        let roles = self.edges().iter().map(|edge| Role::Edge(edge.id)).chain([Role::Admin]);
        let in_file = |role| {
            Certificate::from_der(&CertificateDer::from_pem_file(self.files_of(role).0).ok()?)
        };
        for certificate in self.heard.certificates.iter().cloned().chain(roles.filter_map(in_file))
        {
            if !record.all().any(|known| known.serial == certificate.serial) {
                record.issued.push(Entry { certificate, found: true });
            }
        }
        Ok(record)
    }

    /// Saves that, before a file is replaced.
    pub(super) fn note_found(&self) -> Result<(), Error> {
        self.note_issued(&[])
    }

    /// Records certificates once their holders' folders are whole, as each supersedes all before it.
    pub(super) fn note_issued(&self, new: &[KeyAndCertificate]) -> Result<(), Error> {
        let mut record = self.record()?;
        for certificate in new.iter().filter_map(KeyAndCertificate::certificate) {
            record.issued.retain(|entry| entry.certificate != certificate);
            record.issued.push(Entry { certificate, found: false });
        }
        write_toml(&self.path.join(FILE_NAME), &record)
    }
}
