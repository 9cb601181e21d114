//! Finds private keys in files that are about to be published, and tells Tidecast's from a game's own.

mod decoded;
mod digits;
mod escapes;
mod forms;
mod stretches;
mod text;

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

use self::decoded::{Decoded, Standing};
use crate::{FleetDir, authority, key_mark};

/// What a key signs to show which it is. It has spaces, so it is no token.
const CHALLENGE: &[u8] = b"tidecast: is this a key of the fleet?";
/// Bare bytes look like any hash, and each costs two questions to an edge, so only so many are tried as token keys.
const MOST_BARE: usize = 32;
/// More than so many in one stretch of a file are a list of hashes, unless they are labelled.
const FEW_BARE: usize = 8;

/// The keys and certificates in the files that it has been shown.
#[derive(Clone, Default)]
pub struct KeySearch {
    /// The archive key and the seeds of the Ed25519 keys in the publisher's folder.
    own_secrets: BTreeSet<[u8; 32]>,
    /// The first file with one of those, or with a key that has Tidecast's mark.
    with_secret: Option<PathBuf>,
    /// Each signing key's signature of the challenge, by the hash of its DER.
    signatures: BTreeMap<[u8; 32], Signature>,
    /// The likeliest of the bytes that may be a key with nothing around it.
    bare: BTreeMap<(Standing, [u8; 32]), PathBuf>,
    /// The public half of each Ed25519 key.
    public_halves: BTreeMap<Vec<u8>, PathBuf>,
    /// The public keys of the publisher's fleet, and those in certificates of any fleet.
    certified: BTreeSet<Vec<u8>>,
}

/// With one, an edge can say whether a key signs tokens, and yet tells nobody who has only a public key.
#[derive(Clone)]
pub struct Signature {
    /// The key's signature of a fixed text.
    pub bytes: Vec<u8>,
    /// The first file that has the key.
    pub file: PathBuf,
}

impl KeySearch {
    /// No key or certificate is longer, even as a program's array of bytes. Stretches of one file must overlap by this much.
    pub const LONGEST: usize = 32 << 10;

    /// A search that knows the keys in a fleet's folder and those of its edges, as far as this user may read them.
    pub fn new(fleet: &FleetDir) -> Self {
        let list = |folder: &Path| {
            Vec::from_iter(fs::read_dir(folder).into_iter().flatten().flatten().map(|it| it.path()))
        };
        let (mut own_secrets, top) = (BTreeSet::new(), list(fleet.path()));
        for path in top.iter().flat_map(|folder| list(folder)).chain(top.iter().cloned()) {
            if path.extension().is_some_and(|it| it == "key") && path.is_file() {
                let text = fs::read(path).unwrap_or_default();
                own_secrets.extend(pem::parse(&text).ok().and_then(|key| seed(key.contents())));
                own_secrets.extend(<[u8; 32] as hex::FromHex>::from_hex(text.trim_ascii()));
            }
        }
        Self { own_secrets, certified: BTreeSet::from_iter(fleet.public_keys()), ..Self::default() }
    }

    /// Looks through a stretch of the file at `path`. It undoes one layer of any text there, such as base64 or
    /// UTF-16, and gives the result to `search_again`, which should bound how deep that goes.
    pub fn note(
        &mut self,
        bytes: &[u8],
        path: &Path,
        search_again: &mut dyn FnMut(&mut Self, &[u8]),
    ) {
        forms::search(bytes, &mut |der| self.note_der(der, path));
        let mut unlabelled = BTreeSet::new();
        text::decode(bytes, &mut |decoded| match decoded {
            Decoded::Bytes(bytes) => search_again(self, bytes),
            Decoded::Bare { secret, standing } => {
                self.note_secret(&secret, path);
                match standing {
                    Standing::LabelledHex | Standing::Labelled => {
                        self.note_bare((standing, secret), path)
                    }
                    Standing::Alone if unlabelled.len() <= FEW_BARE => {
                        _ = unlabelled.insert(secret)
                    }
                    Standing::Alone | Standing::Unlikely => {}
                }
            }
        });
        if unlabelled.len() <= FEW_BARE {
            unlabelled
                .into_iter()
                .for_each(|secret| self.note_bare((Standing::Alone, secret), path));
        }
    }

    fn note_der(&mut self, der: &[u8], path: &Path) {
        let hash = blake3::hash(der).into();
        if self.signatures.contains_key(&hash) {
            return;
        }
        seed(der).iter().for_each(|seed| self.note_secret(seed, path));
        self.certified.extend(authority::certified_key(der));
        if let Ok(pair) = Ed25519KeyPair::from_pkcs8_maybe_unchecked(der) {
            let public = pair.public_key().as_ref().into();
            self.public_halves.entry(public).or_insert_with(|| path.into());
        }
        self.signatures.extend(sign(der, path).map(|signature| (hash, signature)));
    }

    fn note_secret(&mut self, secret: &[u8; 32], path: &Path) {
        if key_mark::is_marked(secret) || self.own_secrets.contains(secret) {
            self.with_secret.get_or_insert_with(|| path.into());
        }
    }

    fn note_bare(&mut self, ranked: (Standing, [u8; 32]), path: &Path) {
        self.bare.entry(ranked).or_insert_with(|| path.into());
        if self.bare.len() > MOST_BARE {
            self.bare.pop_last();
        }
    }

    /// As if it had gone on to be shown what `next` has been.
    pub fn followed_by(mut self, next: Self) -> Self {
        self.with_secret = self.with_secret.or(next.with_secret);
        self.certified.extend(next.certified);
        next.signatures
            .into_iter()
            .for_each(|(key, it)| _ = self.signatures.entry(key).or_insert(it));
        next.public_halves
            .into_iter()
            .for_each(|(key, it)| _ = self.public_halves.entry(key).or_insert(it));
        next.bare.into_iter().for_each(|(ranked, path)| self.note_bare(ranked, &path));
        self
    }

    /// A file with a key that Tidecast made. One from before 0.5 has no mark, so it must be known to
    /// the publisher's folder, or have its certificate among the files.
    pub fn made_by_tidecast(&self) -> Option<&Path> {
        let certified = || self.certified.iter().find_map(|key| self.public_halves.get(key));
        self.with_secret.as_ref().or_else(certified).map(PathBuf::as_path)
    }

    /// A signature by each key.
    pub fn signatures(&self) -> Vec<Signature> {
        let bare = self.bare.iter().flat_map(|((_, secret), path)| {
            forms::around_bare(secret).into_iter().filter_map(|der| sign(&der, path))
        });
        self.signatures.values().cloned().chain(bare).collect()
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

fn sign(der: &[u8], file: &Path) -> Option<Signature> {
    let der = PrivateKeyDer::try_from(der).ok()?.clone_key();
    let key = rustls::crypto::aws_lc_rs::sign::any_supported_type(&der).ok()?;
    let signer = key.choose_scheme(&[ED25519, ECDSA_NISTP256_SHA256, RSA_PKCS1_SHA256])?;
    Some(Signature { bytes: signer.sign(CHALLENGE).ok()?, file: file.into() })
}

fn seed(der: &[u8]) -> Option<[u8; 32]> {
    let pair = Ed25519KeyPair::from_pkcs8_maybe_unchecked(der).ok()?;
    pair.seed().ok()?.as_be_bytes().ok()?.as_ref().try_into().ok()
}

#[cfg(test)]
mod tests;
