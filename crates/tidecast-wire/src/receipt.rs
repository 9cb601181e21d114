//! Evidence of an operator's change that outlasts the edges' disks.
//!
//! Edges that are all rolled back agree with each other, and can't tell that anything is missing. So a
//! console keeps a receipt for the newest change, and shows it whenever it connects. Only the fleet can
//! sign one, so no console can hold a fleet that has lost nothing.

use aws_lc_rs::constant_time::verify_slices_are_equal;
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use crate::secret::Secret;

/// Shows that the fleet's log once had a change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode, Serialize, Deserialize)]
#[cbor(map)]
pub struct Receipt {
    /// The random number that follows the change in the log.
    #[n(0)]
    pub mark: u64,
    /// The fleet's signature.
    #[cbor(n(1), with = "minicbor::bytes")]
    tag: [u8; 16],
}

/// Signs and checks receipts. It is in the log, so a copy that is rolled back has it too.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReceiptKey(pub Secret);

impl ReceiptKey {
    /// The receipt for a mark.
    pub fn sign(&self, mark: u64) -> Receipt {
        let tag = Secret::derive("tidecast receipt 1", &[self.0.expose(), &mark.to_le_bytes()]);
        Receipt { mark, tag: *tag.expose().first_chunk().expect("it has 32 bytes") }
    }

    /// Whether it has signed this receipt.
    pub fn has_signed(&self, receipt: &Receipt) -> bool {
        verify_slices_are_equal(&self.sign(receipt.mark).tag, &receipt.tag).is_ok()
    }

    /// A key under which all of this one's receipts are void.
    pub fn successor(&self) -> Self {
        Self(Secret::derive("tidecast receipt key 1", &[self.0.expose()]))
    }
}
