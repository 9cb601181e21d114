//! Finds private keys in files that are about to be published, and tells Tidecast's from a game's own.

mod forms;

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};

use aws_lc_rs::encoding::AsBigEndian;
use aws_lc_rs::signature::{
    self, Ed25519KeyPair, KeyPair, RsaPublicKeyComponents, UnparsedPublicKey,
};
use rustls::SignatureScheme::{ECDSA_NISTP256_SHA256, ED25519, RSA_PKCS1_SHA256};
use rustls::pki_types::PrivateKeyDer;
use tidecast_wire::token::PublicKey;

use self::forms::Found;
use crate::{FleetDir, authority, key_mark};

/// What a key signs to show which it is. It has spaces, so it is no token.
const CHALLENGE: &[u8] = b"tidecast: is this a key of the fleet?";

/// The keys and certificates in the files that it has been shown.
#[derive(Clone, Default)]
pub struct KeySearch {
    /// The archive key and the seeds of the Ed25519 keys in the publisher's folder.
    own_secrets: BTreeSet<[u8; 32]>,
    /// The first file with one of those, or with a key that has Tidecast's mark.
    with_secret: Option<PathBuf>,
    /// Each signing key's signature of the challenge.
    signatures: BTreeMap<Vec<u8>, PathBuf>,
    /// The public half of each Ed25519 key.
    public_halves: BTreeMap<Vec<u8>, PathBuf>,
    /// The public keys of the publisher's fleet, and those in certificates of any fleet.
    certified: BTreeSet<Vec<u8>>,
}

impl KeySearch {
    /// No key or certificate is longer, even in UTF-16. Stretches of one file must overlap by this much.
    pub const LONGEST: usize = 16 << 10;

    /// A search that knows the keys in a fleet's folder and those of its edges, as far as this user may read them.
    pub fn new(fleet: &FleetDir) -> Self {
        let list = |folder: &Path| {
            Vec::from_iter(fs::read_dir(folder).into_iter().flatten().flatten().map(|it| it.path()))
        };
        let (mut own_secrets, top) = (BTreeSet::new(), list(fleet.path()));
        for path in top.iter().flat_map(|folder| list(folder)).chain(top.iter().cloned()) {
            if path.extension().is_some_and(|it| it == "key") && path.is_file() {
                let bytes = fs::read(path).unwrap_or_default();
                forms::search(&bytes, &mut |found| own_secrets.extend(secret(found)));
            }
        }
        Self { own_secrets, certified: BTreeSet::from_iter(fleet.public_keys()), ..Self::default() }
    }

    /// Looks through a stretch of the file at `path`.
    pub fn note(&mut self, bytes: &[u8], path: &Path) {
        forms::search(bytes, &mut |found| {
            if secret(found)
                .is_some_and(|it| key_mark::is_marked(&it) || self.own_secrets.contains(&it))
            {
                self.with_secret.get_or_insert_with(|| path.into());
            }
            if let Found::Der(der) = found {
                self.certified.extend(authority::certified_key(der));
                if let Ok(pair) = Ed25519KeyPair::from_pkcs8_maybe_unchecked(der) {
                    let public = pair.public_key().as_ref().into();
                    self.public_halves.entry(public).or_insert_with(|| path.into());
                }
                if let Some(signature) = sign(der) {
                    self.signatures.entry(signature).or_insert_with(|| path.into());
                }
            }
        });
    }

    /// As if it had gone on to be shown what `next` has been.
    pub fn followed_by(mut self, next: Self) -> Self {
        self.with_secret = self.with_secret.or(next.with_secret);
        self.certified.extend(next.certified);
        for (own, later) in
            [(&mut self.signatures, next.signatures), (&mut self.public_halves, next.public_halves)]
        {
            later.into_iter().for_each(|(key, path)| _ = own.entry(key).or_insert(path));
        }
        self
    }

    /// A file with a key that Tidecast made. One from before 0.5 has no mark, so it must be known to
    /// the publisher's folder, or have its certificate among the files.
    pub fn made_by_tidecast(&self) -> Option<&Path> {
        let certified = || self.certified.iter().find_map(|key| self.public_halves.get(key));
        self.with_secret.as_ref().or_else(certified).map(PathBuf::as_path)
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
}

fn secret(found: Found) -> Option<[u8; 32]> {
    match found {
        Found::Hex(secret) => Some(secret),
        Found::Der(der) => seed(der),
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
