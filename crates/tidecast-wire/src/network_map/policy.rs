//! What a map says of consoles that the fleet does not serve.

use std::net::IpAddr;
use std::ops::RangeInclusive;
use std::time::Duration;

use minicbor::{Decode, Encode};

use super::{MapError, NetworkMap, Part, fault};

/// How long an outage may be made to last before consoles turn to their mirror. The least outlasts a search of the fleet.
pub const OUTAGE_WAITS: RangeInclusive<Duration> =
    Duration::from_secs(5)..=Duration::from_secs(24 * 3600);
/// That time if the map names none. It outlasts an election and a takeover.
const USUAL_OUTAGE_WAIT: Duration = Duration::from_secs(10);

/// A provider's rules for outsiders and for outages. The default is all that version 0.6 knows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Policy {
    /// Whether a console is refused unless a prefix of the map holds its address.
    #[n(0)]
    pub refuses_outsiders: bool,
    /// How long an outage lasts before consoles turn to their mirror.
    #[n(1)]
    pub outage_wait: Option<Duration>,
}

impl NetworkMap {
    /// The same map, with this policy.
    pub fn with_policy(self, policy: Policy) -> Result<Self, MapError> {
        if policy.refuses_outsiders && self.prefixes() == 0 {
            let cause = "no link has a prefix, so every console would be refused as an outsider";
            return fault(Part::Outsiders, cause);
        }
        if policy.outage_wait.is_some_and(|wait| !OUTAGE_WAITS.contains(&wait)) {
            return fault(Part::OutageWait, "the wait in an outage must be from 5s to 24h");
        }
        Ok(Self::of(self.tree, self.relays, self.repeaters, policy))
    }

    /// Its rules for outsiders and for outages.
    pub fn policy(&self) -> Policy {
        self.policy
    }

    /// Whether a console at this address is to be refused. A feed has no say in that.
    pub fn refuses(&self, address: IpAddr) -> bool {
        self.policy.refuses_outsiders && self.tree.by_prefix.matches(address).next().is_none()
    }

    /// How long an outage lasts before consoles turn to their mirror.
    pub fn outage_wait(&self) -> Duration {
        self.policy.outage_wait.unwrap_or(USUAL_OUTAGE_WAIT)
    }
}
