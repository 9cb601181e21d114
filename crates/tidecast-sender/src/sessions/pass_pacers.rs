//! Limits what holders of passes can ask of a shard. It does not grow with their number.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::net::IpAddr;

use tidecast_wire::key_pass::Terms;
use tidecast_wire::pacer::Pacer;
use tidecast_wire::time::Time;

use crate::base::tuning::{PASS_COST, PASS_PACERS, RENEWAL_COST, SIGNATURE_COST};

pub(super) struct PassPacers {
    by_holder: Vec<Pacer>,
    signatures: Pacer,
    /// Makes holders that share a pacer here unlikely to share one at another edge.
    salt: u64,
}

impl PassPacers {
    pub fn new(salt: u64) -> Self {
        Self { by_holder: Vec::new(), signatures: Pacer::default(), salt }
    }

    /// Charges for an answer. One that `can_wait` leaves half of the allowance for keys and tickets.
    pub fn afford_answer(&mut self, now: Time, holder: (&Terms, IpAddr), can_wait: bool) -> bool {
        let pacer = self.pacer(holder, "answers");
        (!can_wait || pacer.free_at() <= now - PASS_COST.1 / 2)
            && pacer.try_spend(now, PASS_COST.0, PASS_COST.1)
    }

    /// Charges for the check of a token's signature.
    pub fn afford_signature(&mut self, now: Time, holder: (&Terms, IpAddr)) -> bool {
        self.pacer(holder, "signatures").try_spend(now, RENEWAL_COST.0, RENEWAL_COST.1)
            && self.signatures.try_spend(now, SIGNATURE_COST.0, SIGNATURE_COST.1)
    }

    /// Each home has its own allowance, or an onlooker's copies could use up the holder's.
    fn pacer(&mut self, (terms, from): (&Terms, IpAddr), purpose: &str) -> &mut Pacer {
        self.by_holder.resize(PASS_PACERS, Pacer::default());
        let home = match from.to_canonical() {
            IpAddr::V4(address) => address.to_bits().into(),
            IpAddr::V6(address) => address.to_bits() >> 64,
        };
        let mut digest = DefaultHasher::new();
        (self.salt, terms.console.as_str(), terms.name.as_str(), home, purpose).hash(&mut digest);
        &mut self.by_holder[digest.finish() as usize % PASS_PACERS]
    }
}
