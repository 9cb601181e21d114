//! Names to which a file may be renamed even on a disk whose renames always replace.

use minicbor::{Decode, Encode};

use crate::manifest::name_of;

/// How much of a name leaves room for the suffix of a file that is set aside.
const STEM_BYTES: usize = 230;

/// A path with a random suffix. No game can pick it too, so to take it is no race.
#[derive(Clone, Encode, Decode)]
#[cbor(transparent)]
pub struct Spare(String);

impl Spare {
    pub fn beside(path: &str) -> Self {
        let mut random = [0; 8];
        aws_lc_rs::rand::fill(&mut random).expect("the system gives random bytes");
        Self(aside(path, &format!("{:016x}", u64::from_le_bytes(random))))
    }

    pub fn path(&self) -> &str {
        &self.0
    }
}

/// The path `PATH.yours-SUFFIX`, for a suffix of up to 18 bytes.
pub fn aside(path: &str, suffix: &str) -> String {
    let name_at = path.len() - name_of(path).len();
    format!("{}.yours-{suffix}", &path[..path.floor_char_boundary(name_at + STEM_BYTES)])
}
