//! Issuing, renewing and revoking certificates in the operator's folder. The running fleet is not told.

use std::path::{Path, PathBuf};
use std::time::Duration;

use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use serde::{Deserialize, Serialize};
use time::OffsetDateTime;

use super::{
    ADMIN_CERTIFICATE, ADMIN_KEY, AUTHORITY_KEY, FleetDir, MANIFEST, TOKEN_KEY,
    create_private_folder,
};
use crate::authority::Signer;
use crate::files::{read_toml, write_private, write_toml};
use crate::key_file::convert_key;
use crate::tls::{self, Identity, Shown};
use crate::{
    Certificate, Error, KeyAndCertificate, Revocations, Role, Serial, Version, revocations,
};

const AUTHORITY_CERTIFICATE: &str = "authority.pem";
const RECORD: &str = "certificates.toml";
pub(super) const FILES: [&str; 3] = [AUTHORITY_CERTIFICATE, RECORD, revocations::FILE_NAME];

/// Every certificate that was issued, oldest first, so that one can be revoked after its file is gone.
#[derive(Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Record {
    version: Version,
    issued: Vec<Certificate>,
}

impl FleetDir {
    /// Mutual TLS for admin commands. It does not check whether an edge's certificate is revoked.
    pub fn admin_tls(&self) -> Result<rustls::ClientConfig, Error> {
        Ok(tls::client(&self.manifest.authority, Shown::new(self.admin_identity()?)))
    }

    /// The certificate that admin commands show.
    pub fn admin_certificate(&self) -> Result<Certificate, Error> {
        Ok(self.admin_identity()?.certificate)
    }

    /// The certificates that this folder knows of, and those in `seen`, oldest first. Any that its
    /// record lacks were issued before it was begun, or from another folder.
    pub fn certificates(&self, seen: &[Certificate]) -> Result<Vec<Certificate>, Error> {
        let path = self.path.join(RECORD);
        let Record { issued, .. } =
            if path.exists() { read_toml(path)? } else { Record::default() };
        let roles = self.edges().iter().map(|edge| Role::Edge(edge.id)).chain([Role::Admin]);
        let in_file = |role| {
            Certificate::from_der(&CertificateDer::from_pem_file(self.files_of(role).0).ok()?)
        };
        let mut all = Vec::new();
        for found in seen.iter().cloned().chain(roles.filter_map(in_file)) {
            if !issued.contains(&found) && !all.contains(&found) {
                all.push(found);
            }
        }
        all.extend(issued);
        Ok(all)
    }

    /// Records certificates that the folder did not issue, so that they can be revoked by name.
    pub fn note_found(&self, seen: &[Certificate]) -> Result<(), Error> {
        self.write_record(self.certificates(seen)?)
    }

    /// Makes a new key and certificate for an edge or for this folder's admin, and writes them in
    /// place of the old ones, which stay good. An edge's folder that was moved away is not written.
    pub fn renew(&self, role: Role, life: Duration) -> Result<KeyAndCertificate, Error> {
        let signer = self.signer()?;
        self.note_found(&[])?;
        self.convert_old_files(&signer)?;
        let issued = self.issue(&signer, role, life)?;
        self.note_issued(std::slice::from_ref(&issued)).map(|()| issued)
    }

    /// Writes a folder from which another admin or a studio, whose certificate's holder is `holder`, can run admin commands.
    pub fn issue_admin(
        &self,
        holder: &str,
        folder: &Path,
        life: Duration,
    ) -> Result<KeyAndCertificate, Error> {
        let issued = self.signer()?.issue(holder, Role::of_holder(holder), life)?;
        self.note_issued(std::slice::from_ref(&issued))?;
        create_private_folder(folder)?;
        issued.write(&folder.join(ADMIN_CERTIFICATE), &folder.join(ADMIN_KEY))?;
        self.revocations()?.save(folder)?;
        write_toml(&folder.join(MANIFEST), &self.manifest).map(|()| issued)
    }

    /// The revocations that this folder knows of.
    pub fn revocations(&self) -> Result<Revocations, Error> {
        let mut known = Revocations::load(&self.path, &self.manifest.authority)?;
        known.merge(&self.heard);
        Ok(known)
    }

    /// The same folder, knowing of these revocations in PEM too. It writes nothing, so it may be read-only.
    pub fn having_heard(&self, revoked: &str) -> Self {
        Self { heard: self.parse_revocations(revoked).unwrap_or_default(), ..self.clone() }
    }

    /// Reads revocations in PEM that an edge has sent.
    pub fn parse_revocations(&self, text: &str) -> Option<Revocations> {
        Revocations::parse(text, &self.manifest.authority).ok()
    }

    /// Adds revocations to this folder's, and to those of each edge's folder in it.
    pub fn learn_revocations(&self, heard: &Revocations) -> Result<(), Error> {
        let mut revoked = self.revocations()?;
        if !revoked.merge(heard) {
            return Ok(());
        }
        let edges = self.edges().iter().map(|edge| self.edge_folder(edge.id));
        let mut folders = edges.filter(|folder| folder.exists()).chain([self.path.clone()]);
        folders.try_for_each(|folder| revoked.save(&folder))
    }

    /// Signs a list that has these certificates as well as all that were revoked before.
    pub fn revoke(&self, serials: &[Serial]) -> Result<(), Error> {
        let mut entries = self.revocations()?.entries();
        for serial in serials {
            entries.entry(serial.clone()).or_insert_with(OffsetDateTime::now_utc);
        }
        let list = self.signer()?.revoke(entries)?;
        self.learn_revocations(
            &self.parse_revocations(&list).expect("the authority has just signed it"),
        )?;
        let files = self.edges().iter().map(|edge| self.files_of(Role::Edge(edge.id)).0);
        let revoked = self.revocations()?;
        files.filter(|file| file.exists()).try_for_each(|file| revoked.append_to(&file))
    }

    pub(super) fn signer(&self) -> Result<Signer, Error> {
        Signer::load(&self.path.join(AUTHORITY_KEY), &self.manifest.authority)
    }

    pub(super) fn issue(
        &self,
        signer: &Signer,
        role: Role,
        life: Duration,
    ) -> Result<KeyAndCertificate, Error> {
        let (certificate, key) = self.files_of(role);
        let issued = signer.issue(&role.name(), Some(role), life)?;
        if certificate.parent().is_some_and(Path::exists) {
            issued.write(&certificate, &key)?;
            if role != Role::Admin {
                self.revocations()?.append_to(&certificate)?;
            }
        }
        Ok(issued)
    }

    pub(super) fn note_issued(&self, new: &[KeyAndCertificate]) -> Result<(), Error> {
        let new = Vec::from_iter(new.iter().filter_map(KeyAndCertificate::certificate));
        let mut all = self.certificates(&[])?;
        all.retain(|certificate| !new.contains(certificate));
        self.write_record([all, new].concat())
    }

    pub(super) fn write_authority(&self, pem: String) -> Result<(), Error> {
        write_private(&self.path.join(AUTHORITY_CERTIFICATE), &pem)
    }

    /// The paths of a certificate and its key.
    pub(super) fn files_of(&self, role: Role) -> (PathBuf, PathBuf) {
        match role {
            Role::Admin | Role::Studio => {
                (self.path.join(ADMIN_CERTIFICATE), self.path.join(ADMIN_KEY))
            }
            Role::Edge(id) => {
                (self.edge_folder(id).join("edge.pem"), self.edge_folder(id).join("edge.key"))
            }
        }
    }

    fn admin_identity(&self) -> Result<Identity, Error> {
        let (certificate, key) = self.files_of(Role::Admin);
        let load = |role| Identity::load(&self.manifest.authority, role, &certificate, &key);
        let stated =
            CertificateDer::from_pem_file(&certificate).ok().and_then(|it| crate::role_of(&it));
        load(stated.filter(|role| *role == Role::Studio).unwrap_or(Role::Admin))
    }

    fn write_record(&self, issued: Vec<Certificate>) -> Result<(), Error> {
        write_toml(&self.path.join(RECORD), &Record { version: Version, issued })
    }

    /// Version 1 wrote keys that OpenSSL can't read, and no file with the authority's certificate.
    fn convert_old_files(&self, signer: &Signer) -> Result<(), Error> {
        if !self.path.join(AUTHORITY_CERTIFICATE).exists() {
            self.write_authority(signer.own_certificate()?)?;
        }
        let keys = [AUTHORITY_KEY, TOKEN_KEY].map(|name| self.path.join(name));
        keys.iter().filter(|path| path.exists()).try_for_each(|path| convert_key(path))
    }
}
