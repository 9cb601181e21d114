//! How a console shows any edge that its download has begun, once its token has expired.

use aws_lc_rs::constant_time::verify_slices_are_equal;
use minicbor::{Decode, Encode};

use crate::catalogue::Title;
use crate::ids::ConsoleId;
use crate::secret::Secret;

/// Shows that one console has begun to download one title. It is worth nothing without that console's token.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(transparent)]
pub struct GraceProof(#[cbor(with = "minicbor::bytes")] [u8; 16]);

impl GraceProof {
    /// Only edges can make one, as only they know a title's incarnation.
    pub fn new(title: &Title, console: &ConsoleId) -> Self {
        let parts = [&title.incarnation.expose()[..], console.as_str().as_bytes()];
        let tag = Secret::derive("tidecast grace proof 1", &parts);
        Self(*tag.expose().first_chunk().expect("it has 32 bytes"))
    }

    /// Whether it is the one for this title and console.
    pub fn is_for(&self, title: &Title, console: &ConsoleId) -> bool {
        verify_slices_are_equal(&self.0, &Self::new(title, console).0).is_ok()
    }
}
