//! Issuing, renewing and revoking certificates in the operator's folder. The running fleet is not told.

use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use tidecast_wire::serials::{self, Age};
use tidecast_wire::studio::{Studio, StudioId};
use time::OffsetDateTime;

use super::{
    ADMIN_CERTIFICATE, ADMIN_KEY, AUTHORITY_KEY, FleetDir, MANIFEST, TOKEN_KEY,
    create_private_folder,
};
use crate::authority::{Signer, Terms};
use crate::files::{write_private, write_toml};
use crate::key_file::convert_key;
use crate::tls::{self, Identity, Shown};
use crate::{Certificate, Error, KeyAndCertificate, Revocations, Role, Serial, revocations};

const AUTHORITY_CERTIFICATE: &str = "authority.pem";
pub(super) const FILES: [&str; 3] =
    [AUTHORITY_CERTIFICATE, super::record::FILE_NAME, revocations::FILE_NAME];

/// What the running fleet has said. It holds for one [`FleetDir`], whether or not the folder has it.
#[derive(Clone, Debug, Default)]
pub struct Heard {
    /// Whether the answer speaks for the fleet, as that of most edges or of the archive does.
    pub is_answered: bool,
    /// The revocations that edges know of.
    pub revoked: Revocations,
    /// The certificates that they show, or have been shown.
    pub certificates: Vec<Certificate>,
    /// The fleet's time of day. One machine's clock is not good enough to tell certificates' order by.
    pub time: Option<SystemTime>,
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

    /// Takes in what the fleet has said. It writes nothing, so the folder may be read-only.
    pub fn hear(&mut self, heard: Heard) {
        self.heard = heard;
    }

    /// Adds the lists of revocations that the archive has, which are in PEM.
    pub fn hear_archive<'a>(&mut self, lists: impl Iterator<Item = &'a String>) {
        for list in Vec::from_iter(lists.filter_map(|it| self.parse_revocations(it))) {
            self.heard.revoked.merge(&list);
        }
        self.heard.is_answered = true;
    }

    /// Whether it has been told which certificates the fleet has revoked.
    pub fn has_heard(&self) -> bool {
        self.heard.is_answered
    }

    /// The serial number that revokes every certificate which a holder has been given so far, from
    /// any copy of the folder.
    pub fn cutoff(&self, holder: &str) -> Result<Serial, Error> {
        let last = self.generation_of(holder)?;
        // The clock only helps to outrank a cutoff that neither the folder nor an edge in reach has.
        let minutes = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs() / 60;
        let by_clock = minutes.min(u64::from(u32::MAX / 2)) as u32;
        Ok(Serial(serials::cutoff(holder, last.saturating_add(1).max(by_clock))))
    }

    /// Whether [`Self::issue_admin`] may write to a folder: it is empty, is that holder's in this fleet,
    /// or has only what a command wrote before it was killed.
    pub fn may_issue_into(&self, holder: &str, folder: &Path) -> bool {
        if folder.join(ADMIN_CERTIFICATE).exists() {
            return self.certificate_in(folder).is_some_and(|it| it.holder == holder);
        }
        let own = self.authority_fingerprint();
        let is_begun = Self::open(folder).is_ok_and(|it| {
            it.authority_fingerprint() == own && !it.console_profile_path().exists()
        });
        let mut names = folder.read_dir().into_iter().flatten().flatten().map(|it| it.file_name());
        is_begun || names.all(|name| name.as_encoded_bytes().starts_with(b".tmp"))
    }

    /// Makes a new key and certificate for an edge or for this folder's admin, and writes them in
    /// place of the old ones, which stay good. An edge's folder that was moved away is not written.
    pub fn renew(&self, role: Role, life: Duration) -> Result<KeyAndCertificate, Error> {
        let signer = self.signer()?;
        self.note_found()?;
        self.convert_old_files(&signer)?;
        let issued = self.issue(&signer, role, life)?;
        self.note_issued(std::slice::from_ref(&issued)).map(|()| issued)
    }

    /// Writes a folder from which another admin, whose certificate's holder is `holder`, can run admin commands.
    pub fn issue_admin(
        &self,
        holder: &str,
        folder: &Path,
        life: Duration,
    ) -> Result<KeyAndCertificate, Error> {
        self.issue_folder(holder, None, folder, life)
    }

    /// The same for a studio.
    pub fn issue_studio(
        &self,
        studio: &Studio,
        folder: &Path,
        life: Duration,
    ) -> Result<KeyAndCertificate, Error> {
        self.issue_folder(&studio.holder(), Some(studio.id), folder, life)
    }

    /// The certificate in an admin's or a studio's folder, if it is this fleet's. It may have expired.
    pub fn certificate_in(&self, folder: &Path) -> Option<Certificate> {
        tls::issued_by(&self.manifest.authority, &folder.join(ADMIN_CERTIFICATE))
    }

    fn issue_folder(
        &self,
        holder: &str,
        studio_id: Option<StudioId>,
        folder: &Path,
        life: Duration,
    ) -> Result<KeyAndCertificate, Error> {
        // The certificate that this replaces may show a cutoff that no edge has told this folder of.
        let mut informed = self.clone();
        informed.heard.certificates.extend(self.certificate_in(folder));
        let issued = self.signer()?.issue(
            holder,
            Role::of_holder(holder),
            Terms { age: informed.next_age(holder)?, end: self.end_of(life), studio_id },
        )?;
        create_private_folder(folder)?;
        // The manifest shows a second try that the folder is this fleet's.
        write_toml(&folder.join(MANIFEST), &self.manifest)?;
        self.revocations()?.save(folder)?;
        issued.write(&folder.join(ADMIN_CERTIFICATE), &folder.join(ADMIN_KEY))?;
        self.note_issued(std::slice::from_ref(&issued)).map(|()| issued)
    }

    /// The revocations that this folder knows of.
    pub fn revocations(&self) -> Result<Revocations, Error> {
        let mut known = Revocations::load(&self.path, &self.manifest.authority)?;
        known.merge(&self.heard.revoked);
        Ok(known)
    }

    /// The same folder, knowing of these revocations in PEM too. It writes nothing, so it may be read-only.
    pub fn having_heard(&self, revoked: &str) -> Self {
        let mut informed = self.clone();
        informed.heard.revoked.merge(&self.parse_revocations(revoked).unwrap_or_default());
        informed
    }

    /// Reads revocations in PEM that an edge has sent.
    pub fn parse_revocations(&self, text: &str) -> Option<Revocations> {
        Revocations::parse(text, &self.manifest.authority).ok()
    }

    /// Adds revocations to this folder's, and to those of each edge's folder in it.
    pub fn learn_revocations(&self, heard: &Revocations) -> Result<(), Error> {
        let mut revoked = Revocations::load(&self.path, &self.manifest.authority)?;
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
        let record = self.record()?;
        let is_no_edges = |serial: &Serial| {
            let mut others =
                record.all().filter(|it| matches!(it.role(), Some(Role::Admin | Role::Studio)));
            others.any(|it| it.serial == *serial || serials::is_cutoff_of(&it.holder, &serial.0))
        };
        let list = self.signer()?.revoke(entries, is_no_edges)?;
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
        let issued = signer.issue(
            &role.name(),
            Some(role),
            Terms { age: self.next_age(&role.name())?, end: self.end_of(life), studio_id: None },
        )?;
        if certificate.parent().is_some_and(Path::exists) {
            issued.write(&certificate, &key)?;
            if role != Role::Admin {
                self.revocations()?.append_to(&certificate)?;
            }
        }
        Ok(issued)
    }

    /// The time by which certificates are judged: the fleet's, or this machine's if no edge has told that.
    pub fn now(&self) -> SystemTime {
        self.heard.time.unwrap_or_else(SystemTime::now)
    }

    fn end_of(&self, life: Duration) -> Option<OffsetDateTime> {
        OffsetDateTime::from(self.now()).checked_add(life.try_into().ok()?)
    }

    fn next_age(&self, holder: &str) -> Result<Age, Error> {
        let known = self.ages_of(holder)?.into_iter().filter_map(|age| Some(age.issued? + 1));
        let now = self.heard.time.and_then(|now| now.duration_since(SystemTime::UNIX_EPOCH).ok());
        Ok(Age {
            generation: self.generation_of(holder)?,
            issued: now.map(|now| known.fold(now.as_millis() as u64, Ord::max)),
        })
    }

    fn generation_of(&self, holder: &str) -> Result<u32, Error> {
        let known = self.ages_of(holder)?.into_iter().map(|age| age.generation);
        Ok(known.fold(self.revocations()?.generation_of(holder), Ord::max))
    }

    fn ages_of(&self, holder: &str) -> Result<Vec<Age>, Error> {
        Ok(self
            .record()?
            .all()
            .filter(|it| it.holder == holder)
            .map(|it| it.serial.age())
            .collect())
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

    /// Version 1 wrote keys that OpenSSL can't read, and no file with the authority's certificate.
    fn convert_old_files(&self, signer: &Signer) -> Result<(), Error> {
        if !self.path.join(AUTHORITY_CERTIFICATE).exists() {
            self.write_authority(signer.own_certificate()?)?;
        }
        let keys = [AUTHORITY_KEY, TOKEN_KEY].map(|name| self.path.join(name));
        keys.iter().filter(|path| path.exists()).try_for_each(|path| convert_key(path))
    }
}
