//! The static files of a mirror: where each is, and what a branch file says.
//!
//! | Path | Holds |
//! |---|---|
//! | [`MARKER_PATH`] | [`MARKER`] |
//! | `names/NAME` | The [`BranchFile`] of a branch, a build or a preview. Only these ever change |
//! | `titles/BUILD/tidecast-mirror` | [`MARKER`] again, which tells a missing patch from a build that is denied |
//! | `titles/BUILD/HASH/hashes` | The [hash list](crate::code::HashList) of a part |
//! | `titles/BUILD/HASH/N` | Its bytes from `N` times [`CHUNK_BYTES`] |

use std::fmt;
use std::str::FromStr;

use aws_lc_rs::signature::{ED25519, Ed25519KeyPair, KeyPair, UnparsedPublicKey};
use minicbor::{Decode, Encode};

use crate::ids::{Name, ObjectId};
use crate::layout::{BLOCK_LOG2, Layout, LayoutError};
use crate::token::token_mark;

/// The file that every mirror has. It tells a missing title from a wrong or expired URL.
pub const MARKER_PATH: &str = "tidecast-mirror";
/// What that file holds.
pub const MARKER: &[u8] = b"tidecast mirror 1\n";
/// The folder of the branch files.
pub const NAMES: &str = "names";
/// The folder of the parts.
pub const TITLES: &str = "titles";
/// The name of a part's hash list, in its folder.
pub const HASHES: &str = "hashes";
/// The length of each of a part's files but the last. Any CDN caches a file of this size whole, and a server that
/// ignores ranges wastes no more. It is a multiple of every span.
pub const CHUNK_BYTES: u64 = 8 << 20;

const BRANCH_FILE_MAGIC: &[u8] = b"tidecast branch file 1\n";
const SIGNATURE_BYTES: usize = 64;

/// What a name stands for. On a mirror it follows a magic line and an Ed25519 signature.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(map)]
pub struct BranchFile {
    /// The name, so that one file can't be served for another.
    #[n(0)]
    pub name: Name,
    /// When it was signed, in seconds since 1970.
    #[n(1)]
    pub signed: u64,
    /// When the signature stops counting.
    #[n(2)]
    pub expires: u64,
    /// The build's index, or `None` if that has been withdrawn.
    #[n(3)]
    #[cbor(with = "minicbor::bytes")]
    pub index: Option<Vec<u8>>,
    /// For a build or its preview, the branches that have it. A player who is refused one is not told its builds.
    /// Version 0.7 neither writes nor reads this field or the next.
    #[cbor(n(4), default)]
    pub branches: Vec<NameMark>,
    /// For a branch or its preview, the other branches that lead to the same build. For a build that no branch has,
    /// as after a rollback, the branches of its product.
    #[cbor(n(5), default)]
    pub peers: Vec<NameMark>,
}

/// Stands for a name, and does not give a private branch's away.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(transparent)]
pub struct NameMark(#[n(0)] pub u64);

impl NameMark {
    /// The first 8 bytes of the name's BLAKE3 hash, big-endian.
    pub fn of(name: &Name) -> Self {
        Self(token_mark(name.as_str()))
    }
}

/// Why bytes are not taken for a branch file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BranchFileError {
    /// They are something else, or are cut short.
    #[error("it is no branch file")]
    Malformed,
    /// None of the keys has signed them.
    #[error("no trusted key has signed it")]
    Unsigned,
}

/// The public key with which an export's branch files are checked. As text it is 64 hex digits.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MirrorKey([u8; 32]);

impl BranchFile {
    /// The longest, which has room for any index and the most branches.
    pub const MAX_BYTES: usize = 32 << 10;
    /// The most branches that one names.
    pub const MAX_BRANCHES: usize = 1024;

    /// The file's bytes.
    pub fn sign(&self, key: &Ed25519KeyPair) -> Vec<u8> {
        let body = minicbor::to_vec(self).expect("a vector takes anything");
        let signature = key.sign(&[BRANCH_FILE_MAGIC, &body].concat());
        [BRANCH_FILE_MAGIC, signature.as_ref(), &body].concat()
    }

    /// Reads a file that one of `keys` has signed. With no keys, its signature is not looked at.
    pub fn read(file: &[u8], keys: &[MirrorKey]) -> Result<Self, BranchFileError> {
        let rest = file.strip_prefix(BRANCH_FILE_MAGIC).ok_or(BranchFileError::Malformed)?;
        let (signature, body) =
            rest.split_at_checked(SIGNATURE_BYTES).ok_or(BranchFileError::Malformed)?;
        let read = minicbor::decode(body).map_err(|_| BranchFileError::Malformed)?;
        let signed = [BRANCH_FILE_MAGIC, body].concat();
        let has_signed = |key: &MirrorKey| {
            UnparsedPublicKey::new(&ED25519, key.0).verify(&signed, signature).is_ok()
        };
        match keys.is_empty() || keys.iter().any(has_signed) {
            true => Ok(read),
            false => Err(BranchFileError::Unsigned),
        }
    }
}

impl MirrorKey {
    /// The public half of a key that signs.
    pub fn of(key: &Ed25519KeyPair) -> Self {
        Self(key.public_key().as_ref().try_into().expect("that is an Ed25519 key's length"))
    }
}

impl FromStr for MirrorKey {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        hex::FromHex::from_hex(text.trim()).map(Self).map_err(|_| "a mirror's key is 64 hex digits")
    }
}

impl fmt::Display for MirrorKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&hex::encode(self.0))
    }
}

/// Where the branch file of a name is.
pub fn name_path(name: &Name) -> String {
    format!("{NAMES}/{}", file_name(name))
}

/// Where a preview's branch file is too, if its usual name does not begin with its owner's, as a guard may demand.
/// Version 0.7 knows only the usual one.
pub fn second_name_path(name: &Name) -> Option<String> {
    let owner = file_name(&name.owner().filter(|_| name.is_preview())?);
    (!file_name(name).starts_with(&owner)).then(|| format!("{NAMES}/{owner}~preview"))
}

/// Where a build's own marker is.
pub fn build_marker_path(build: &Name) -> String {
    format!("{TITLES}/{}/{MARKER_PATH}", file_name(build))
}

/// The folder of one of a build's parts.
pub fn part_folder(owner: &Name, object: ObjectId) -> String {
    format!("{TITLES}/{}/{object}", file_name(owner))
}

/// A name as it is safe in any path or URL. One that is not so already has its other letters replaced, and a hash added.
pub fn file_name(name: &Name) -> String {
    let is_safe = |letter: char| letter.is_ascii_alphanumeric() || "-_.".contains(letter);
    let text = name.as_str();
    if text.chars().all(is_safe) && !text.starts_with('.') && !text.ends_with('.') {
        return text.into();
    }
    let safe = text.replace(|letter: char| !is_safe(letter) || letter == '.', "_");
    format!("{safe}~{:.32}", blake3::hash(text.as_bytes()).to_hex().as_str())
}

/// The layout of a part from a mirror. It has the runs that every fleet gives it, so that coded rows carry over, and
/// the blocks that most do.
pub fn layout(object: ObjectId, length: u64) -> Result<Layout, LayoutError> {
    let block_log2 = (length / 512).max(1).ilog2() as u8;
    let block_log2 = block_log2.clamp(*BLOCK_LOG2.start(), *BLOCK_LOG2.end());
    Ok(Layout::new(object, length, block_log2)?.in_long_runs())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_changed_bit_of_a_branch_file_passes_its_key() {
        let [key, other] = [1, 2].map(|it| Ed25519KeyPair::from_seed_unchecked(&[it; 32]).unwrap());
        let (name, keys) = ("live".parse().unwrap(), [MirrorKey::of(&other), MirrorKey::of(&key)]);
        let branches = vec![NameMark::of(&name)];
        let (index, peers) = (Some(vec![7; 20]), branches.clone());
        let file = BranchFile { name, signed: 5, expires: 9, index, branches, peers };
        let bytes = file.sign(&key);
        assert_eq!(BranchFile::read(&bytes, &keys), Ok(file));
        assert_eq!(BranchFile::read(&bytes, &keys[..1]), Err(BranchFileError::Unsigned));
        for bit in 0..8 * bytes.len() {
            let mut changed = bytes.clone();
            changed[bit / 8] ^= 1 << (bit % 8);
            assert!(BranchFile::read(&changed, &keys).is_err(), "{bit}");
        }
    }

    #[test]
    fn a_branch_file_of_0_7_has_no_lists() {
        let body = b"\xa4\x00\x64live\x01\x05\x02\x09\x03\x41\x07";
        let file =
            BranchFile::read(&[BRANCH_FILE_MAGIC, &[0; SIGNATURE_BYTES], body].concat(), &[])
                .unwrap();
        assert_eq!((file.index, file.branches, file.peers), (Some(vec![7]), vec![], vec![]));
    }

    #[test]
    fn every_name_has_a_safe_file_name_of_its_own() {
        let long = "é".repeat(64);
        let names = ["kestrel-1.2", "..", "a/b", "a_b", "a b", "a?b#", "../x", "%2e", "a.", &long];
        let files = names.map(|name| file_name(&name.parse().unwrap()));
        assert_eq!(files[0], "kestrel-1.2");
        assert_eq!(std::collections::BTreeSet::from_iter(&files).len(), names.len());
        for file in files {
            let is_safe = |it: char| it.is_ascii_alphanumeric() || "-_.~".contains(it);
            assert!(file.chars().all(is_safe) && !file.starts_with('.') && file.len() < 255);
        }
    }
}
