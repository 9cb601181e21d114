//! The largest IP packet that a title's channels may use.

use std::fmt;
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

/// Bytes of IPv6 and UDP header. A packet that fits over IPv6 fits over IPv4 too.
const IPV6_UDP_OVERHEAD: usize = 48;

/// A maximum transmission unit within [`Mtu::RANGE`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "i64", into = "i64")]
pub struct Mtu(u16);

/// A number that is not an [`Mtu`].
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("the MTU must be from {least} to {most}, and is {0}", least = Mtu::RANGE.start(), most = Mtu::RANGE.end())]
pub struct MtuError(i64);

impl Mtu {
    /// From IPv6's least to a jumbo frame.
    pub const RANGE: RangeInclusive<u16> = 1280..=9000;
    /// Leaves 100 bytes of an Ethernet frame for PPPoE, DS-Lite or a tunnel.
    pub const DEFAULT: Self = Self(1400);

    /// Bytes of the whole IP packet.
    pub const fn bytes(self) -> u16 {
        self.0
    }

    /// The largest UDP payload that fits in both address families.
    pub const fn udp_payload(self) -> usize {
        self.0 as usize - IPV6_UDP_OVERHEAD
    }
}

impl Default for Mtu {
    fn default() -> Self {
        Self::DEFAULT
    }
}

impl TryFrom<i64> for Mtu {
    type Error = MtuError;

    fn try_from(bytes: i64) -> Result<Self, MtuError> {
        let in_range = u16::try_from(bytes).ok().filter(|bytes| Self::RANGE.contains(bytes));
        in_range.map(Self).ok_or(MtuError(bytes))
    }
}

impl From<Mtu> for i64 {
    fn from(mtu: Mtu) -> Self {
        mtu.0.into()
    }
}

impl fmt::Display for Mtu {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}
