//! The receipts by which consoles showed a fleet that it had lost a change.

use serde::Deserialize;
use tidecast_wire::secret::Secret;

/// What a console showed as proof that the log once had a change.
#[derive(Clone, Debug, Deserialize)]
pub struct Receipt {
    pub mark: u64,
    /// Its signature. The first five bytes state its series, unless that is 0.
    tag: [u8; 16],
}

#[derive(Clone, Debug, Deserialize)]
pub struct ReceiptKey(pub Secret);

impl ReceiptKey {
    pub fn series_of(&self, Receipt { mark, tag }: &Receipt) -> Option<u64> {
        let is_signed = |stated: &&[u8]| {
            let text = [&self.0.expose()[..], &mark.to_le_bytes(), *stated].concat();
            let signature = blake3::derive_key("tidecast receipt 1", &text);
            signature[stated.len()..16] == tag[stated.len()..]
        };
        let stated = [&tag[..5], &[]].into_iter().find(is_signed)?;
        Some(stated.iter().rev().fold(0, |series, byte| series << 8 | u64::from(*byte)))
    }
}
