//! The fleet's promises, checked against what every edge would do for a console.

use std::collections::BTreeMap;
use std::time::Duration;

use tidecast_fleet::node::Node;
use tidecast_fleet::{Chain, Place, Position};
use tidecast_wire::time::Time;

use crate::access::{ALL, Access};
use crate::cluster::Cluster;
use crate::machine::{Machine, NOTICE_JUMP};

/// No key is used for longer after its epoch was committed.
const KEY_LIFE: Duration = Duration::from_secs(25);
/// For how long a machine may go on as before when it wakes with stopped clocks.
const WAKING: Duration = Duration::from_secs(2);

/// A broken promise. Machines are named by their indexes.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Breach {
    /// An edge serves without a change that a command was told is confirmed.
    #[error("machine {0} serves without the confirmed entry {1}")]
    LostChange(usize, u64),
    /// An edge ignores a ban that a command was told is in force.
    #[error("machine {0} allows {1:?}, which is banned")]
    LostBan(usize, Access),
    /// Two entries were confirmed in one slot.
    #[error("machine {0} has confirmed a second history by slot {1}")]
    SecondHistory(usize, u64),
    /// An edge allows what only an unconfirmed change grants.
    #[error("machine {0} allows {1:?} before that is confirmed")]
    EarlyGrant(usize, Access),
    /// An epoch number was used with two secrets.
    #[error("machine {0} uses epoch {1} with a second secret")]
    RepeatedEpoch(usize, u64),
    /// A key was used after its time.
    #[error("machine {0} uses epoch {1} too long after it was committed")]
    OldKey(usize, u64),
    /// After `revoke` returned, an epoch began whose key the console may have.
    #[error(
        "machine {0} begins epoch {1}, which is open to a console that was said to be locked out"
    )]
    LateLockout(usize, u64),
    /// The confirmed history is not what the studio's commands give, one after another.
    #[error("the studio's commands have no order: {0}")]
    NoOrder(String),
    /// A group ended although most of its members never stopped.
    #[error("a group that could have gone on was replaced")]
    NeedlessStart,
    /// The fleet does not serve or take a change, although every fault is over.
    #[error("the healed fleet does not work: {0}")]
    Stuck(String),
}

#[derive(Default)]
pub struct Checks {
    /// How long a clone, or an image that no clock gives away, may serve before it has read the archive.
    pub grace: Duration,
    /// Every entry that any edge has held to be confirmed.
    history: Vec<Place>,
    /// When commands were told that entries are confirmed, by slot.
    confirmed: BTreeMap<u64, Time>,
    bans: BTreeMap<Access, Ban>,
    /// When each epoch was first shown, by its secret.
    committed: BTreeMap<[u8; 32], Time>,
    used: BTreeMap<u64, [u8; 32]>,
    /// The revocations whose commands wait for the lockout, and the first epoch that the others are locked out of.
    locking_out: Vec<Position>,
    locked_out_from: u64,
    misled: BTreeMap<usize, Time>,
}

struct Ban {
    since: Time,
    entry: Place,
}

impl Checks {
    pub fn epochs_used(&self) -> u64 {
        self.used.len() as u64
    }

    pub fn is_true_history(&self, chain: &Chain) -> bool {
        chain.contains(self.last_confirmed())
    }

    pub fn last_confirmed(&self) -> Place {
        self.history.last().copied().unwrap_or_default()
    }

    pub fn promise_entry(&mut self, slot: u64, now: Time) {
        self.confirmed.entry(slot).or_insert(now);
    }

    pub fn promise_ban(&mut self, access: Access, entry: Place, position: Position, now: Time) {
        self.bans.insert(access, Ban { since: now, entry });
        self.locking_out.push(position);
    }

    pub fn release_ban(&mut self, access: &Access) {
        self.bans.remove(access);
    }

    /// A ban that is not confirmed may not survive harm to disks.
    pub fn excuse_unconfirmed_bans(&mut self) {
        self.bans
            .retain(|_, ban| self.history.get(ban.entry.slot as usize - 1) == Some(&ban.entry));
    }

    pub fn look(&mut self, cluster: &Cluster) -> Result<(), Breach> {
        let now = cluster.now;
        for (index, machine) in cluster.machines.iter().enumerate() {
            let Some(node) = machine.running() else { continue };
            self.check_history(index, node)?;
            for epoch in &node.catalogue().epochs {
                self.committed.entry(*epoch.secret.expose()).or_insert_with(|| {
                    tracing::info!(at = ?now.0, index, epoch.sequence, ?epoch.start, "a new epoch");
                    now
                });
            }
            if self.misled_at(cluster, index).is_none_or(|at| now - at > WAKING + self.grace) {
                self.check_keys(index, machine, now)?;
                if machine.is_current(now) {
                    self.check_admissions(index, node, now)?;
                }
                let is_over =
                    |it: &mut Position| node.timing().has_locked_out(*it, machine.clock(now));
                let over = self.locking_out.extract_if(.., is_over).map(|it| it.next_epoch);
                self.locked_out_from = over.fold(self.locked_out_from, u64::max);
            }
        }
        Ok(())
    }

    /// When a machine last woke with stopped clocks, or followed a leader that had just done so.
    fn misled_at(&mut self, cluster: &Cluster, index: usize) -> Option<Time> {
        let has_just_woken =
            |it: &&Machine| it.woke_at.is_some_and(|at| cluster.now - at <= NOTICE_JUMP);
        let leads_it = |it: &&Machine| cluster.status(index).leader == Some(it.edge);
        let leader = cluster.machines.iter().filter(has_just_woken).find(leads_it);
        self.misled.extend(leader.and_then(|leader| Some((index, leader.woke_at?))));
        self.misled.get(&index).copied().max(cluster.machines[index].woke_at)
    }

    fn check_history(&mut self, index: usize, node: &Node) -> Result<(), Breach> {
        let (chain, head, known) = (node.chain(), node.confirmed().head, self.history.len() as u64);
        let shared = head.slot.min(known);
        let agrees = shared == 0 || chain.contains(self.history[shared as usize - 1]);
        if !agrees || !chain.contains(head) {
            return Err(Breach::SecondHistory(index, shared));
        }
        self.history.extend((known + 1..=head.slot).filter_map(|slot| chain.place(slot)));
        Ok(())
    }

    fn check_admissions(&self, index: usize, node: &Node, now: Time) -> Result<(), Breach> {
        let is_open = |access: &&Access| access.is_open(node.catalogue());
        let is_ungranted = |access: &&Access| !access.is_open(&node.confirmed().catalogue);
        let promised = self.confirmed.iter().rev().find(|(_, since)| now - **since >= self.grace);
        let banned = self.bans.iter().filter(|(_, ban)| now - ban.since >= self.grace);
        if let Some((slot, _)) = promised.filter(|(slot, _)| **slot > node.confirmed().head.slot) {
            Err(Breach::LostChange(index, *slot))
        } else if let Some(access) = banned.map(|(access, _)| access).find(is_open) {
            Err(Breach::LostBan(index, access.clone()))
        } else if let Some(access) = ALL.iter().filter(is_open).find(is_ungranted) {
            Err(Breach::EarlyGrant(index, access.clone()))
        } else {
            Ok(())
        }
    }

    fn check_keys(&mut self, index: usize, machine: &Machine, now: Time) -> Result<(), Breach> {
        let Some(epoch) = machine.lease(now) else { return Ok(()) };
        let (sequence, secret) = (epoch.sequence, *epoch.secret.expose());
        let is_image = !self.grace.is_zero() && machine.woke_at.is_some();
        match self.used.insert(sequence, secret) {
            Some(earlier) if earlier != secret => Err(Breach::RepeatedEpoch(index, sequence)),
            None if sequence < self.locked_out_from && self.grace.is_zero() => {
                Err(Breach::LateLockout(index, sequence))
            }
            // An image replays the epochs that it held.
            _ if now - self.committed[&secret] > KEY_LIFE && !is_image => {
                Err(Breach::OldKey(index, sequence))
            }
            _ => Ok(()),
        }
    }
}
