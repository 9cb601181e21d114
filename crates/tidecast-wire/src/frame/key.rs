use super::{KEY, put_kind_and_channel, put_varints, read_channel, read_secret, read_sequence};
use crate::ids::ChannelId;
use crate::secret::Secret;
use crate::varint::{self, Reader, WireError};

/// `MC_KEY`: a channel's secret for one epoch.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Key {
    /// The channel.
    pub channel: ChannelId,
    /// The epoch's sequence number, never 0. Its lowest bit is the key phase.
    pub sequence: u64,
    /// The first packet that the secret applies to.
    pub from_packet_number: u64,
    /// The secret for packet protection.
    pub secret: Secret,
}

impl Key {
    pub(super) fn encode(&self, out: &mut Vec<u8>) {
        put_kind_and_channel(out, KEY, self.channel);
        put_varints(out, &[self.sequence, self.from_packet_number]);
        varint::put_prefixed(out, self.secret.expose());
    }

    pub(super) fn decode(reader: &mut Reader<'_>) -> Result<Self, WireError> {
        Ok(Self {
            channel: read_channel(reader)?,
            sequence: read_sequence(reader)?,
            from_packet_number: reader.varint()?,
            secret: read_secret(reader)?,
        })
    }
}
