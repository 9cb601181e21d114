//! Promise 4: a revoked console gets no key of a later epoch, and decrypts nothing after 30 s.
//! Those count from the request. An expiry needs no commit, so it has the promise's 25 s.
//!
//! A console is taken to hold every key that was ever sent toward it, and to see every packet.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidecast_wire::frame::Key;
use tidecast_wire::time::Time;

use super::Breach;

const LONGEST: Duration = Duration::from_secs(30);
const LONGEST_AFTER_EXPIRY: Duration = Duration::from_secs(25);

#[derive(Default)]
pub(crate) struct Lockout {
    held: BTreeSet<(usize, [u8; 32])>,
    requested: BTreeMap<usize, Time>,
    /// The first epoch that was committed after each console's revocation.
    locked_from: BTreeMap<usize, u64>,
    /// When the last token that each console was given expires.
    pub expiries: BTreeMap<usize, Time>,
}

impl Lockout {
    pub fn requested(&mut self, console: usize, now: Time) {
        self.requested.entry(console).or_insert(now);
    }

    pub fn committed(&mut self, console: usize, next_epoch: u64) {
        self.locked_from.entry(console).or_insert(next_epoch);
    }

    pub fn is_revoked(&self, console: usize) -> bool {
        self.locked_from.contains_key(&console)
    }

    pub fn keyed(&mut self, console: usize, key: &Key) -> Result<(), Breach> {
        self.held.insert((console, *key.secret.expose()));
        let allowed = self.locked_from.get(&console).is_none_or(|from| key.sequence < *from);
        allowed.then_some(()).ok_or(Breach::KeyAfterRevocation { console, sequence: key.sequence })
    }

    /// A packet was sealed under a key that follows from `secret`.
    pub fn packet(&self, now: Time, secret: [u8; 32]) -> Result<(), Breach> {
        for (bans, longest) in [(&self.requested, LONGEST), (&self.expiries, LONGEST_AFTER_EXPIRY)]
        {
            for (&console, &since) in bans {
                if now - since > longest && self.held.contains(&(console, secret)) {
                    return Err(Breach::LateLockout { console, after: now - since });
                }
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use tidecast_wire::ids::ChannelId;
    use tidecast_wire::secret::Secret;

    use super::*;

    #[test]
    fn a_key_that_stays_in_use_too_long_is_caught() {
        let (channel, secret) = (ChannelId([0; 8]), [1; 32]);
        let key = Key { channel, sequence: 1, from_packet_number: 0, secret: Secret::new(secret) };
        let mut lockout = Lockout::default();
        lockout.keyed(0, &key).unwrap();
        lockout.requested(0, Time::default());
        let after = LONGEST * 2;
        assert_eq!(lockout.packet(Time(LONGEST), secret), Ok(()));
        assert_eq!(
            lockout.packet(Time(after), secret),
            Err(Breach::LateLockout { console: 0, after })
        );

        lockout.expiries.insert(0, Time::default());
        let after = Duration::from_secs(26);
        assert_eq!(lockout.packet(Time(LONGEST_AFTER_EXPIRY), secret), Ok(()));
        assert_eq!(
            lockout.packet(Time(after), secret),
            Err(Breach::LateLockout { console: 0, after })
        );
    }
}
