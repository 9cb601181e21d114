use std::net::{IpAddr, Ipv6Addr, SocketAddr};
use std::time::Duration;

use super::{
    ANNOUNCE_IPV4, ANNOUNCE_IPV6, micros, put_kind_and_channel, put_varints, read_channel,
    read_secret,
};
use crate::catalogue::groups::is_source_specific;
use crate::ids::ChannelId;
use crate::secret::Secret;
use crate::varint::{self, Reader, WireError};

/// No algorithm has this number in the Named Information registry. It says that no `MC_INTEGRITY`
/// frames will come.
const NO_INTEGRITY_HASH: u16 = 0;

/// `MC_ANNOUNCE`: the properties of a channel that never change.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Announce {
    /// The channel.
    pub channel: ChannelId,
    /// The sender's address, of the same family as the group.
    pub source: IpAddr,
    /// The SSM group and UDP port.
    pub group: SocketAddr,
    /// The TLS number of the cipher suite.
    pub cipher_suite: u16,
    /// The secret for header protection.
    pub header_secret: Secret,
    /// The most that the channel sends, in units of 1,024 bits a second.
    pub max_rate_kibps: u64,
    /// How long a packet may wait to be authenticated.
    pub max_authentication_delay: Duration,
    /// How long a member may hold an `MC_ACK` back.
    pub max_ack_delay: Duration,
    /// How many packets a member may take without acknowledging.
    pub ack_eliciting_threshold: u64,
    /// How much reordering calls for an `MC_ACK` at once. 0 means that none does.
    pub reordering_threshold: u64,
}

impl Announce {
    pub(super) fn encode(&self, out: &mut Vec<u8>) {
        if let (IpAddr::V4(source), IpAddr::V4(group)) = (self.source, self.group.ip()) {
            put_kind_and_channel(out, ANNOUNCE_IPV4, self.channel);
            out.extend([source.octets(), group.octets()].as_flattened());
        } else {
            put_kind_and_channel(out, ANNOUNCE_IPV6, self.channel);
            out.extend(
                [self.source, self.group.ip()].map(|ip| to_ipv6(ip).octets()).as_flattened(),
            );
        }
        out.extend(self.group.port().to_be_bytes());
        out.extend(self.cipher_suite.to_be_bytes());
        varint::put_prefixed(out, self.header_secret.expose());
        out.extend(NO_INTEGRITY_HASH.to_be_bytes());
        let delays = [self.max_authentication_delay, self.max_ack_delay].map(micros);
        varint::put(out, self.max_rate_kibps);
        put_varints(out, &delays);
        put_varints(out, &[self.ack_eliciting_threshold, self.reordering_threshold]);
    }

    pub(super) fn decode<const ADDRESS_LEN: usize>(
        reader: &mut Reader<'_>,
    ) -> Result<Self, WireError>
    where
        IpAddr: From<[u8; ADDRESS_LEN]>,
    {
        let channel = read_channel(reader)?;
        let source = IpAddr::from(reader.array()?);
        let group = IpAddr::from(reader.array()?);
        if !is_source_specific(group) {
            return Err(WireError::Invalid("the group is not a source-specific multicast address"));
        }
        let (port, cipher_suite) = (reader.u16()?, reader.u16()?);
        let (header_secret, _integrity_hash) = (read_secret(reader)?, reader.u16()?);
        Ok(Self {
            channel,
            source,
            group: SocketAddr::new(group, port),
            cipher_suite,
            header_secret,
            max_rate_kibps: reader.varint()?,
            max_authentication_delay: Duration::from_micros(reader.varint()?),
            max_ack_delay: Duration::from_micros(reader.varint()?),
            ack_eliciting_threshold: reader.varint()?,
            reordering_threshold: reader.varint()?,
        })
    }
}

fn to_ipv6(address: IpAddr) -> Ipv6Addr {
    match address {
        IpAddr::V4(address) => address.to_ipv6_mapped(),
        IpAddr::V6(address) => address,
    }
}
