//! Revoked certificates, as lists that the authority has signed (RFC 5280 section 5).
//!
//! A list proves itself, so anyone may pass it on, and nobody can add to it or take from it. Merging
//! never forgets a serial number. Two lists that were signed at once are both kept until a third covers them.

use std::collections::BTreeMap;
use std::io;
use std::path::Path;

use pem::{EncodeConfig, LineEnding, Pem};
use tidecast_wire::serials::RevokedSerials;
use time::OffsetDateTime;
use x509_parser::revocation_list::CertificateRevocationList;

use crate::files::{read_text, write_private};
use crate::{Authority, Certificate, Error, Serial};

/// The file's name, in a fleet's folder, an edge's folder and a `data_dir`.
pub(crate) const FILE_NAME: &str = "revoked.crl";

/// The certificates that are known to be revoked.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Revocations {
    lists: Vec<SignedList>,
    serials: RevokedSerials,
}

#[derive(Clone, Debug, PartialEq)]
struct SignedList {
    pem: Pem,
    revoked: BTreeMap<Serial, OffsetDateTime>,
}

/// Why a text is not a list of the fleet's revocations.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("not a revocation list that this fleet's authority has signed")]
pub struct ForeignList;

impl Revocations {
    /// Reads any number of lists in PEM, and checks their signatures.
    pub fn parse(text: &str, authority: &Authority) -> Result<Self, ForeignList> {
        let blocks = pem::parse_many(text).map_err(|_| ForeignList)?;
        if blocks.is_empty() && !text.trim().is_empty() {
            return Err(ForeignList);
        }
        let mut all = Self::default();
        for block in blocks {
            all.add(&SignedList::verify(block, authority).ok_or(ForeignList)?);
        }
        Ok(all)
    }

    /// Reads a folder's file. With none, nothing is revoked.
    pub(crate) fn load(folder: &Path, authority: &Authority) -> Result<Self, Error> {
        let path = folder.join(FILE_NAME);
        match read_text(&path) {
            Err(Error::Io { cause, .. }) if cause.kind() == io::ErrorKind::NotFound => {
                Ok(Self::default())
            }
            text => Self::parse(&text?, authority).map_err(|cause| Error::invalid(&path, cause)),
        }
    }

    /// Writes a folder's file, unless nothing is revoked.
    pub(crate) fn save(&self, folder: &Path) -> Result<(), Error> {
        match self.to_pem() {
            pem if pem.is_empty() => Ok(()),
            pem => write_private(&folder.join(FILE_NAME), &pem),
        }
    }

    /// Reads the lists that follow the certificate in an edge's certificate file.
    pub(crate) fn load_appended(path: &Path, authority: &Authority) -> Result<Self, Error> {
        let text = read_text(path)?;
        Self::parse(split_appended(&text).1, authority).map_err(|cause| Error::invalid(path, cause))
    }

    /// Puts these lists after the certificate in an edge's certificate file, in place of any that it has.
    /// Whoever installs that file on a restored edge then installs the revocations too.
    pub(crate) fn append_to(&self, path: &Path) -> Result<(), Error> {
        write_private(path, &[split_appended(&read_text(path)?).0, &self.to_pem()].concat())
    }

    /// Adds what `other` has, and returns whether any of it is news.
    pub fn merge(&mut self, other: &Self) -> bool {
        other.lists.iter().fold(false, |is_news, list| self.add(list) | is_news)
    }

    fn add(&mut self, list: &SignedList) -> bool {
        let is_news = !self.lists.iter().any(|own| own.covers(list));
        if is_news {
            self.lists.retain(|own| !list.covers(own));
            self.lists.push(list.clone());
            self.serials.extend(list.revoked.keys().map(|serial| serial.0.clone()));
        }
        is_news
    }

    /// Whether a certificate is revoked, by its number or by its holder.
    pub fn contains(&self, certificate: &Certificate) -> bool {
        self.serials.covers(&certificate.holder, &certificate.serial.0)
    }

    /// The generation that a new certificate of this holder's must have.
    pub fn generation_of(&self, holder: &str) -> u32 {
        self.serials.generation_of(holder)
    }

    /// The serial numbers in lists whose signatures have been checked before.
    pub fn serials_in(text: &str) -> impl Iterator<Item = Vec<u8>> {
        let read =
            |pem: Pem| Some(entries_of(&x509_parser::parse_x509_crl(pem.contents()).ok()?.1));
        let lists = pem::parse_many(text).unwrap_or_default().into_iter().filter_map(read);
        lists.flat_map(BTreeMap::into_keys).map(|serial| serial.0)
    }

    /// Those of them that may be an edge's.
    pub fn edges_serials_in(text: &str) -> Vec<Vec<u8>> {
        let read = |pem: Pem| {
            let (_, list) = x509_parser::parse_x509_crl(pem.contents()).ok()?;
            let entries = list.iter_revoked_certificates().filter(|it| it.reason_code().is_none());
            Some(Vec::from_iter(entries.map(|it| it.serial().to_bytes_be())))
        };
        pem::parse_many(text).unwrap_or_default().into_iter().filter_map(read).flatten().collect()
    }

    /// The lists, in the form that [`parse`](Self::parse) reads.
    pub fn to_pem(&self) -> String {
        let config = EncodeConfig::new().set_line_ending(LineEnding::LF);
        self.lists.iter().map(|list| pem::encode_config(&list.pem, config)).collect()
    }

    /// Each revoked certificate, with when it was revoked.
    pub(crate) fn entries(&self) -> BTreeMap<Serial, OffsetDateTime> {
        self.lists.iter().flat_map(|list| list.revoked.clone()).collect()
    }
}

fn split_appended(text: &str) -> (&str, &str) {
    text.split_at(text.find("-----BEGIN X509 CRL-----").unwrap_or(text.len()))
}

fn entries_of(list: &CertificateRevocationList<'_>) -> BTreeMap<Serial, OffsetDateTime> {
    let entries = list.iter_revoked_certificates();
    entries
        .map(|it| (Serial(it.serial().to_bytes_be()), it.revocation_date.to_datetime()))
        .collect()
}

impl SignedList {
    fn verify(pem: Pem, authority: &Authority) -> Option<Self> {
        let issuer = pem::parse(String::from(authority.clone())).ok()?;
        let (_, issuer) = x509_parser::parse_x509_certificate(issuer.contents()).ok()?;
        let (rest, list) = x509_parser::parse_x509_crl(pem.contents()).ok()?;
        list.verify_signature(issuer.public_key()).ok().filter(|()| rest.is_empty())?;
        let revoked = entries_of(&list);
        Some(Self { pem: Pem::new("X509 CRL", pem.contents()), revoked })
    }

    fn covers(&self, other: &Self) -> bool {
        other.revoked.keys().all(|serial| self.revoked.contains_key(serial))
    }
}
