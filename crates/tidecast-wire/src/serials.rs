//! What the serial numbers of the fleet's certificates say, and which of them a list of revoked ones covers.
//!
//! | First byte | The other 15 | It is |
//! |---|---|---|
//! | 2 | A generation (4), a time of issue (6), and random bytes | A certificate's |
//! | 3 | The hash of a holder (11), and a generation (4) | A *cutoff*, which revokes that holder's earlier generations |
//!
//! Any other is from before 0.6, and has generation 0 and no time. A certificate gets the generation of the last
//! cutoff that its issuer knows of. So a cutoff covers certificates that nobody remembers, whatever clock dated them.

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

const CERTIFICATE: u8 = 2;
const CUTOFF: u8 = 3;
const LENGTH: usize = 16;

/// What a certificate's serial number says of its age.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Age {
    /// That of the last cutoff before it.
    pub generation: u32,
    /// Milliseconds since 1970 by the fleet's clock, if the fleet answered when it was issued.
    pub issued: Option<u64>,
}

impl Age {
    /// Reads a serial number.
    pub fn of(serial: &[u8]) -> Self {
        match serial.try_into().map(u128::from_be_bytes) {
            Ok(bits) if serial[0] == CERTIFICATE => Self {
                generation: (bits >> 88) as u32,
                issued: Some((bits << 40 >> 80) as u64).filter(|time| *time > 0),
            },
            _ => Self::default(),
        }
    }

    /// A serial number that says this.
    pub fn serial(self, random: [u8; 5]) -> Vec<u8> {
        let time = self.issued.unwrap_or(0).to_be_bytes();
        [&[CERTIFICATE][..], &self.generation.to_be_bytes(), &time[2..], &random].concat()
    }
}

/// The serial number that revokes a holder's certificates of every generation below this one.
pub fn cutoff(holder: &str, generation: u32) -> Vec<u8> {
    let hash = blake3::hash(holder.as_bytes());
    [&[CUTOFF], &hash.as_bytes()[..11], &generation.to_be_bytes()].concat()
}

/// Whether a serial number is one of a holder's cutoffs.
pub fn is_cutoff_of(holder: &str, serial: &[u8]) -> bool {
    serial.last_chunk().is_some_and(|it| cutoff(holder, u32::from_be_bytes(*it)) == serial)
}

/// The serial numbers in the fleet's revocation lists. Clones share them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RevokedSerials(Arc<BTreeSet<Vec<u8>>>);

impl RevokedSerials {
    /// Whether a certificate is revoked, by its number or by its holder.
    pub fn covers(&self, holder: &str, serial: &[u8]) -> bool {
        self.0.contains(serial) || Age::of(serial).generation < self.generation_of(holder)
    }

    /// Whether the lists have this very number.
    pub fn contains(&self, serial: &[u8]) -> bool {
        self.0.contains(serial)
    }

    /// The lowest generation of a holder's that is not revoked.
    pub fn generation_of(&self, holder: &str) -> u32 {
        let cutoffs = self.0.range(cutoff(holder, 0)..=cutoff(holder, u32::MAX));
        let last = cutoffs.rev().find(|serial| serial.len() == LENGTH);
        last.and_then(|serial| serial.last_chunk()).map_or(0, |bytes| u32::from_be_bytes(*bytes))
    }
}

impl Extend<Vec<u8>> for RevokedSerials {
    fn extend<I: IntoIterator<Item = Vec<u8>>>(&mut self, serials: I) {
        Arc::make_mut(&mut self.0).extend(serials);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cutoff_covers_its_holders_earlier_generations_whatever_their_dates() {
        let mut revoked = RevokedSerials::default();
        revoked.extend([cutoff("admin-ana", 3), cutoff("admin-ana", 7)]);
        for issued in [None, Some(1), Some((1 << 48) - 1)] {
            let [old, new] = [6, 7].map(|generation| Age { generation, issued }.serial([255; 5]));
            assert_eq!(Age::of(&new), Age { generation: 7, issued });
            assert!(revoked.covers("admin-ana", &old) && !revoked.covers("admin-ana", &new));
            assert!(!revoked.covers("admin-bo", &old));
        }
        assert!(revoked.covers("admin-ana", &[1; 16]) && revoked.covers("admin-ana", &[2; 20]));
    }
}
