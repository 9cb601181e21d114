//! QUIC's variable-length integers (RFC 9000, section 16), and a reader for untrusted bytes.

use bytes::BufMut;

/// The largest value that a varint holds.
pub const MAX: u64 = (1 << 62) - 1;

/// Why bytes from a peer could not be read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum WireError {
    /// They end in the middle of a field.
    #[error("the message ends in the middle of a field")]
    Truncated,
    /// A field has a value that it must not have.
    #[error("malformed message: {0}")]
    Invalid(&'static str),
    /// The peer speaks another major version.
    #[error("the peer speaks version {theirs} of the protocol, and this build version {ours}")]
    Version {
        /// The peer's.
        theirs: u8,
        /// This build's.
        ours: u8,
    },
}

/// Appends `value` in its shortest form. A value above [`MAX`] is written as `MAX`.
pub fn put(out: &mut impl BufMut, value: u64) {
    let value = value.min(MAX);
    let width = match value {
        0..0x40 => 1,
        0x40..0x4000 => 2,
        0x4000..0x4000_0000 => 4,
        _ => 8,
    };
    put_wide(out, value, width);
}

/// Appends `value` in exactly `width` bytes: 1, 2, 4 or 8, and enough to hold it.
pub(crate) fn put_wide(out: &mut impl BufMut, value: u64, width: usize) {
    let value_bits = 8 * width - 2;
    debug_assert!(value >> value_bits == 0);
    out.put_uint(u64::from(width.ilog2()) << value_bits | value, width);
}

/// Appends `bytes`, after their length.
pub fn put_prefixed(out: &mut impl BufMut, bytes: &[u8]) {
    put(out, bytes.len() as u64);
    out.put_slice(bytes);
}

/// Takes fields from the front of a message.
#[derive(Clone, Debug)]
pub struct Reader<'a>(&'a [u8]);

impl<'a> Reader<'a> {
    /// Starts at the first byte.
    pub fn new(bytes: &'a [u8]) -> Self {
        Self(bytes)
    }

    /// Takes a varint, in any of its forms.
    pub fn varint(&mut self) -> Result<u64, WireError> {
        let first = self.u8()?;
        let tail = self.bytes((1 << (first >> 6)) - 1)?;
        Ok(tail.iter().fold(u64::from(first & 0x3f), |value, &byte| value << 8 | u64::from(byte)))
    }

    /// Takes one byte.
    pub fn u8(&mut self) -> Result<u8, WireError> {
        self.array().map(|[byte]| byte)
    }

    /// Takes a big-endian 16-bit integer.
    pub fn u16(&mut self) -> Result<u16, WireError> {
        self.array().map(u16::from_be_bytes)
    }

    /// Takes `count` bytes.
    pub fn bytes(&mut self, count: usize) -> Result<&'a [u8], WireError> {
        self.0.split_off(..count).ok_or(WireError::Truncated)
    }

    /// Takes `N` bytes.
    pub fn array<const N: usize>(&mut self) -> Result<[u8; N], WireError> {
        let (array, rest) = self.0.split_first_chunk().ok_or(WireError::Truncated)?;
        self.0 = rest;
        Ok(*array)
    }

    /// Takes what [`put_prefixed`] wrote.
    pub fn prefixed(&mut self) -> Result<&'a [u8], WireError> {
        let count = self.varint()?;
        self.bytes(usize::try_from(count).map_err(|_| WireError::Truncated)?)
    }

    /// Takes all that is left.
    pub fn rest(&mut self) -> &'a [u8] {
        std::mem::take(&mut self.0)
    }

    /// How many bytes are left.
    pub fn len(&self) -> usize {
        self.0.len()
    }

    /// Whether every byte has been taken.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}
