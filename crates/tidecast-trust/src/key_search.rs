//! Finds private keys in files that are about to be published, and tells Tidecast's from a game's own.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{self, Read};
use std::path::{Path, PathBuf};

use aws_lc_rs::encoding::AsBigEndian;
use aws_lc_rs::signature::{self, Ed25519KeyPair, RsaPublicKeyComponents, UnparsedPublicKey};
use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use rustls::SignatureScheme::{ECDSA_NISTP256_SHA256, ED25519, RSA_PKCS1_SHA256};
use rustls::pki_types::PrivateKeyDer;
use tidecast_wire::token::PublicKey;

use crate::{Error, FleetDir, authority, decode_text, key_mark};

const CHUNK_BYTES: u64 = 1 << 20;
/// No key or certificate is longer, even in UTF-16.
const LONGEST: usize = 16 << 10;
/// What a key signs to show which it is. It has spaces, so it is no token.
const CHALLENGE: &[u8] = b"tidecast: is this a key of the fleet?";

/// The keys and certificates in the files that it has read.
#[derive(Default)]
pub struct KeySearch {
    /// Archive keys and the seeds of Ed25519 keys, each with the first file that has it.
    secrets: BTreeMap<[u8; 32], PathBuf>,
    /// Each signing key's signature of the challenge.
    signatures: BTreeMap<Vec<u8>, PathBuf>,
    /// The public keys in certificates of any fleet.
    certified: BTreeSet<Vec<u8>>,
}

impl KeySearch {
    /// Looks for PEM anywhere in the first `most` bytes of a file, and for a file that is one key in DER or hex.
    pub fn read(&mut self, path: &Path, most: u64) -> Result<(), Error> {
        let read = File::open(path).and_then(|file| self.read_from(file.take(most), path));
        read.map_err(|cause| Error::io(path, cause))
    }

    /// A file with a key that Tidecast made. One from before 0.5 has no mark, so it must be known to
    /// `fleet`, or have its certificate among the files.
    pub fn made_by_tidecast(&self, fleet: &FleetDir) -> Option<&Path> {
        let own = if self.secrets.is_empty() { Self::default() } else { Self::of_folder(fleet) };
        let is_ours = |key| key_mark::is_marked(key) || own.secrets.contains_key(key);
        let known = self.certified.iter().cloned().chain(fleet.public_keys());
        let known = Vec::from_iter(known.map(PublicKey::EdDSA));
        let by_secret = self.secrets.iter().find(|it| is_ours(it.0)).map(|it| it.1.as_path());
        by_secret.or_else(|| {
            let is_known = |signature| known.iter().any(|key| Self::is_by(signature, key));
            self.signatures().find(|it| is_known(it.0)).map(|it| it.1)
        })
    }

    /// A signature by each key, and its file. With one, an edge can say whether the key signs tokens,
    /// and yet tells nobody who has only a public key.
    pub fn signatures(&self) -> impl Iterator<Item = (&[u8], &Path)> {
        self.signatures.iter().map(|(signature, path)| (&signature[..], path.as_path()))
    }

    /// Whether one of [`Self::signatures`] is by this key.
    pub fn is_by(signature: &[u8], key: &PublicKey) -> bool {
        let verify = |kind, key| UnparsedPublicKey::new(kind, key).verify(CHALLENGE, signature);
        let verdict = match key {
            PublicKey::EdDSA(key) => verify(&signature::ED25519, key),
            PublicKey::ES256(key) => verify(&signature::ECDSA_P256_SHA256_ASN1, key),
            PublicKey::RS256 { n, e } => {
                let kind = &signature::RSA_PKCS1_2048_8192_SHA256;
                RsaPublicKeyComponents { n, e }.verify(kind, CHALLENGE, signature)
            }
        };
        verdict.is_ok()
    }

    /// The keys in a fleet's folder and those of its edges, as far as this user may read them.
    fn of_folder(fleet: &FleetDir) -> Self {
        let list = |folder: &Path| {
            Vec::from_iter(fs::read_dir(folder).into_iter().flatten().flatten().map(|it| it.path()))
        };
        let (mut search, top) = (Self::default(), list(fleet.path()));
        for path in top.iter().flat_map(|folder| list(folder)).chain(top.iter().cloned()) {
            if path.extension().is_some_and(|it| it == "key") && path.is_file() {
                let _may_be_unreadable = search.read(&path, CHUNK_BYTES);
            }
        }
        search
    }

    fn read_from(&mut self, mut file: impl Read, path: &Path) -> io::Result<()> {
        let mut bytes = Vec::with_capacity(LONGEST);
        while file.by_ref().take(CHUNK_BYTES).read_to_end(&mut bytes)? > 0 {
            if bytes.len() > LONGEST {
                self.note_pem(&bytes, path);
                bytes.drain(..bytes.len() - LONGEST);
            } else if let Ok(text) = decode_text(&bytes) {
                self.note_pem(text.as_bytes(), path);
                self.note_secret(hex::FromHex::from_hex(text.trim()).ok(), path);
            } else {
                self.note_pem(&bytes, path);
                self.note_der(&bytes, path);
            }
        }
        Ok(())
    }

    /// A PEM parser would miss a key that is indented in YAML, or quoted in JSON.
    fn note_pem(&mut self, bytes: &[u8], path: &Path) {
        for start in memchr::memmem::find_iter(bytes, "-----BEGIN ") {
            let text = String::from_utf8_lossy(&bytes[start..bytes.len().min(start + LONGEST)]);
            let body = text.split("-----").nth(2).unwrap_or_default();
            let body = body.replace("\\n", "").replace("\\r", "").replace(char::is_whitespace, "");
            if let Ok(der) = STANDARD.decode(body) {
                self.note_der(&der, path);
            }
        }
    }

    fn note_der(&mut self, der: &[u8], path: &Path) {
        self.certified.extend(authority::certified_key(der));
        if let Some(signature) = sign(der) {
            self.signatures.entry(signature).or_insert_with(|| path.into());
            self.note_secret(seed(der), path);
        }
    }

    fn note_secret(&mut self, secret: Option<[u8; 32]>, path: &Path) {
        if let Some(secret) = secret {
            self.secrets.entry(secret).or_insert_with(|| path.into());
        }
    }
}

fn sign(der: &[u8]) -> Option<Vec<u8>> {
    let der = PrivateKeyDer::try_from(der).ok()?.clone_key();
    let key = rustls::crypto::aws_lc_rs::sign::any_supported_type(&der).ok()?;
    key.choose_scheme(&[ED25519, ECDSA_NISTP256_SHA256, RSA_PKCS1_SHA256])?.sign(CHALLENGE).ok()
}

fn seed(der: &[u8]) -> Option<[u8; 32]> {
    let pair = Ed25519KeyPair::from_pkcs8_maybe_unchecked(der).ok()?;
    pair.seed().ok()?.as_be_bytes().ok()?.as_ref().try_into().ok()
}
