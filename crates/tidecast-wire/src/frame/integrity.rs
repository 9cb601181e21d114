use aws_lc_rs::digest::{SHA256, digest};

use super::{INTEGRITY, put_kind_and_channel, read_channel};
use crate::ids::ChannelId;
use crate::varint::{self, Reader, WireError};

/// `MC_INTEGRITY`: the hashes of a run of channel packets.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Integrity {
    /// The channel.
    pub channel: ChannelId,
    /// The number of the packet that the first hash is of.
    pub first_packet_number: u64,
    /// One hash at least.
    pub hashes: Vec<[u8; 32]>,
}

impl Integrity {
    /// SHA-256's number in the Named Information Hash Algorithm registry.
    pub const SHA_256: u16 = 1;

    /// The SHA-256 hash of a protected packet, as it is on the wire.
    pub fn packet_hash(packet: &[u8]) -> [u8; 32] {
        digest(&SHA256, packet).as_ref().try_into().expect("SHA-256 gives 32 bytes")
    }

    pub(super) fn encode(&self, out: &mut Vec<u8>) {
        put_kind_and_channel(out, INTEGRITY, self.channel);
        varint::put(out, self.first_packet_number);
        varint::put_prefixed(out, self.hashes.as_flattened());
    }

    pub(super) fn decode(kind: u64, reader: &mut Reader<'_>) -> Result<Self, WireError> {
        let channel = read_channel(reader)?;
        let first_packet_number = reader.varint()?;
        let bytes = if kind == INTEGRITY { reader.prefixed()? } else { reader.rest() };
        match bytes.as_chunks() {
            (hashes @ [_, ..], []) => {
                Ok(Self { channel, first_packet_number, hashes: hashes.to_vec() })
            }
            _ => Err(WireError::Invalid("packet hashes take a non-zero multiple of 32 bytes")),
        }
    }
}
