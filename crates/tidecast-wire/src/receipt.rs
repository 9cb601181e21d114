//! Evidence of an operator's change that outlasts the edges' disks.
//!
//! Edges that are all rolled back agree with each other, and can't tell that anything is missing. So a
//! console keeps a receipt for the newest change, and shows it whenever it connects. Only the fleet can
//! sign one, so no console can hold a fleet that has lost nothing.

use aws_lc_rs::constant_time::verify_slices_are_equal;
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use crate::secret::Secret;

/// How much of a tag states its series. Consoles of 0.3 would drop a field of its own.
const SERIES_BYTES: usize = 5;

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
    /// The receipt for a mark. The end of each hold begins a higher series, and 0.3 had only series 0.
    pub fn sign(&self, series: u64, mark: u64) -> Receipt {
        let stated = &series.to_le_bytes()[..if series == 0 { 0 } else { SERIES_BYTES }];
        let text = [&mark.to_le_bytes(), stated].concat();
        let signature = Secret::derive("tidecast receipt 1", &[self.0.expose(), &text]);
        let mut tag = *signature.expose().first_chunk().expect("it has 32 bytes");
        tag[..stated.len()].copy_from_slice(stated);
        Receipt { mark, tag }
    }

    /// The series of a receipt, if this key has signed it.
    pub fn series_of(&self, receipt: &Receipt) -> Option<u64> {
        let mut stated = [0; 8];
        stated[..SERIES_BYTES].copy_from_slice(&receipt.tag[..SERIES_BYTES]);
        [u64::from_le_bytes(stated), 0].into_iter().find(|series| {
            verify_slices_are_equal(&self.sign(*series, receipt.mark).tag, &receipt.tag).is_ok()
        })
    }

    /// A key under which all of this one's receipts are void, with which 0.3 ended a hold.
    pub fn successor(&self) -> Self {
        Self(Secret::derive("tidecast receipt key 1", &[self.0.expose()]))
    }
}
