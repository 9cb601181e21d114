//! Reads the number of a packet that has come to a console (RFC 9000, section 17.3.1).

use quinn_proto::crypto::HeaderKey;

use crate::connection_id::CONSOLE_ID_LEN;

const LONG_HEADER: u8 = 0x80;
const NUMBER_OFFSET: usize = 1 + CONSOLE_ID_LEN;
/// The longest number, and the sample that hides it.
const HEAD_BYTES: usize = NUMBER_OFFSET + 4 + 16;

/// The start of a packet with a short header.
#[derive(Clone, Copy)]
pub(crate) struct Head([u8; HEAD_BYTES]);

impl Head {
    pub fn of(datagram: &[u8]) -> Option<Self> {
        datagram.first_chunk().filter(|head| head[0] & LONG_HEADER == 0).copied().map(Self)
    }

    /// The number nearest to `expected` that ends in the packet's bytes. Nothing has authenticated it.
    pub fn number(self, key: &dyn HeaderKey, expected: u64) -> u64 {
        let Self(mut head) = self;
        key.decrypt(NUMBER_OFFSET, &mut head);
        let bytes = &head[NUMBER_OFFSET..][..usize::from(head[0] & 3) + 1];
        let low = bytes.iter().fold(0, |low, &byte| low << 8 | u64::from(byte));
        let span = 1 << (8 * bytes.len());
        let least = expected.saturating_sub(span / 2);
        least.wrapping_add(low.wrapping_sub(least) % span)
    }
}
