use super::{LIMITS, put_varints, read_sequence};
use crate::varint::{Reader, WireError};

const IPV4_ALLOWED: u8 = 0x02;
const IPV6_ALLOWED: u8 = 0x01;

/// `MC_LIMITS`: how much multicast a console will take.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Limits {
    /// Counts these frames from 1.
    pub sequence: u64,
    /// Whether it takes IPv4 channels.
    pub ipv4_allowed: bool,
    /// Whether it takes IPv6 channels.
    pub ipv6_allowed: bool,
    /// The most over all joined channels, in units of 1,024 bits a second.
    pub max_aggregate_rate_kibps: u64,
    /// The most channels that it keeps state for.
    pub max_channel_ids: u64,
    /// The most channels that it joins at once.
    pub max_joined_count: u64,
}

impl Limits {
    pub(super) fn encode(&self, out: &mut Vec<u8>) {
        put_varints(out, &[LIMITS, self.sequence]);
        let flag = |allowed, bit| if allowed { bit } else { 0 };
        out.push(flag(self.ipv4_allowed, IPV4_ALLOWED) | flag(self.ipv6_allowed, IPV6_ALLOWED));
        put_varints(
            out,
            &[self.max_aggregate_rate_kibps, self.max_channel_ids, self.max_joined_count],
        );
    }

    pub(super) fn decode(reader: &mut Reader<'_>) -> Result<Self, WireError> {
        let sequence = read_sequence(reader)?;
        let flags = reader.u8()?;
        Ok(Self {
            sequence,
            ipv4_allowed: flags & IPV4_ALLOWED != 0,
            ipv6_allowed: flags & IPV6_ALLOWED != 0,
            max_aggregate_rate_kibps: reader.varint()?,
            max_channel_ids: reader.varint()?,
            max_joined_count: reader.varint()?,
        })
    }
}
