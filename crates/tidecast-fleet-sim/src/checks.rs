//! The fleet's promises, checked against what every edge would do for a console.
//!
//! The bans are of consoles, titles, releases, token keys, certificates, relays and rates.

use std::collections::BTreeMap;
use std::time::Duration;

use tidecast_fleet::node::Node;
use tidecast_fleet::{Chain, Outcome, Place, Position, Standing};
use tidecast_wire::ids::EdgeId;
use tidecast_wire::time::Time;

use crate::access::{ALL, Access};
use crate::cluster::Cluster;
use crate::machine::{CLONE_GRACE, Machine};

/// No key is used for longer after its epoch was committed.
const KEY_LIFE: Duration = Duration::from_secs(25);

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
    /// A checkpoint has an entry that was never confirmed, or is not what its entries add up to.
    #[error("machine {0} would start from a false checkpoint")]
    FalseCheckpoint(usize),
    /// A confirmed state has mixed studios or products up.
    #[error("in slot {0}, {1}")]
    MixedUp(u64, String),
    /// The history's format rose before one of its edges had been upgraded.
    #[error("the format has risen, and edge {0} has never been able to read it")]
    EarlyFormat(EdgeId),
    /// An edge says that a home is on a link from which a confirmed command has moved it.
    #[error("the feed has lost an update: {0}")]
    LostFeed(String),
    /// A group ended although most of its members never stopped.
    #[error("a group that could have gone on was replaced")]
    NeedlessStart,
    /// The fleet does not serve or take a change, although every fault is over.
    #[error("the healed fleet does not work: {0}")]
    Stuck(String),
}

#[derive(Default)]
pub struct Checks {
    /// Every entry that any edge has held to be confirmed.
    history: Vec<Place>,
    /// When commands were told that entries are confirmed, by slot.
    confirmed: BTreeMap<u64, Promise>,
    bans: BTreeMap<Access, Ban>,
    /// When each epoch was first shown, by its secret.
    committed: BTreeMap<[u8; 32], Time>,
    used: BTreeMap<u64, [u8; 32]>,
    /// The revocations whose commands wait for the lockout, and the first epoch that the others are locked out of.
    locking_out: Vec<(Position, Promise)>,
    locked_out_from: u64,
}

struct Ban {
    promise: Promise,
    entry: Place,
}

impl Ban {
    /// Whether it is confirmed, or every quorum has a machine that `counts` and has it on disk.
    fn is_safe(
        &self,
        history: &[Place],
        counts: impl Fn(&Machine) -> bool,
        cluster: &Cluster,
    ) -> bool {
        if history.get(self.entry.slot as usize - 1) == Some(&self.entry) {
            return true;
        }
        let indexes = 0..cluster.machines.len();
        let copies =
            Vec::from_iter(indexes.map(|index| cluster.node_from_disk(index).chain().clone()));
        let lacks = |edge| {
            let mut all = cluster.machines.iter().zip(&copies);
            all.any(|(it, copy)| it.edge == edge && !(counts(it) && copy.contains(self.entry)))
        };
        let is_lost =
            |chain: &Chain| chain.head().slot > 0 && chain.state().members.voters.is_quorum(lacks);
        !copies.iter().chain([&cluster.archived()]).any(is_lost)
    }
}

/// It binds the fleet that made it at once.
#[derive(Clone, Copy)]
struct Promise {
    fleet: usize,
    /// When it binds a clone of that fleet too. Only the archive can tell that of a change.
    binds_all_from: Option<Time>,
}

impl Promise {
    fn new(index: usize, clones_stop_in: Option<Duration>, cluster: &Cluster) -> Self {
        let has_clones = cluster.machines.iter().any(|it| it.fleet > 0);
        let wait = if has_clones { clones_stop_in } else { Some(Duration::ZERO) };
        Self {
            fleet: cluster.machines[index].fleet,
            binds_all_from: wait.map(|it| cluster.now + it),
        }
    }

    fn binds(self, machine: &Machine, now: Time) -> bool {
        machine.fleet == self.fleet || self.binds_all_from.is_some_and(|from| now >= from)
    }
}

impl Checks {
    pub fn epochs_used(&self) -> u64 {
        self.used.len() as u64
    }

    pub fn is_true_history(&self, chain: &Chain) -> bool {
        chain.contains(self.last_confirmed())
    }

    pub fn is_confirmed(&self, entry: Place) -> bool {
        self.history.get(entry.slot as usize - 1) == Some(&entry)
    }

    pub fn last_confirmed(&self) -> Place {
        self.history.last().copied().unwrap_or_default()
    }

    /// A grant's command does not wait for clones to stop.
    pub fn promise_entry(&mut self, slot: u64, index: usize, cluster: &Cluster) {
        self.confirmed.entry(slot).or_insert(Promise::new(index, Some(CLONE_GRACE), cluster));
    }

    pub fn promise_ban(
        &mut self,
        access: Access,
        entry: Place,
        Outcome { standing, position }: Outcome,
        index: usize,
        cluster: &Cluster,
    ) {
        // A lower rate shuts nobody out, so its command does not wait for clones to stop.
        let wait = if access == Access::FullRate { CLONE_GRACE } else { position.clones_stop_in };
        let returns_in = (standing == Standing::Confirmed).then_some(wait.min(CLONE_GRACE));
        let promise = Promise::new(index, returns_in, cluster);
        self.bans.insert(access, Ban { promise, entry });
        self.locking_out.push((position, promise));
    }

    pub fn release_ban(&mut self, access: &Access) {
        self.bans.remove(access);
    }

    /// After harm to disks, voters that all lack a ban which is not confirmed may start without it.
    pub fn excuse_bans_that_a_quorum_lacks(&mut self, cluster: &Cluster) {
        let history = &self.history;
        self.bans.retain(|_, ban| ban.is_safe(history, |_| true, cluster));
    }

    /// The same for a ban whose answer was on its way. `continue-without` may have read the folder before that came.
    pub fn excuse_if_overtaken_by_harm(&mut self, access: &Access, cluster: &Cluster) {
        let counts = |machine: &Machine| cluster.now >= machine.off_until;
        let history = &self.history;
        self.bans.retain(|it, ban| it != access || ban.is_safe(history, counts, cluster));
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
            self.check_keys(index, machine, now)?;
            if now > machine.unaware_until {
                if machine.is_current(now) {
                    self.check_admissions((index, machine), node, now)?;
                }
                let is_over = |(position, promise): &mut (Position, Promise)| {
                    promise.binds_all_from.is_some_and(|from| now >= from)
                        && machine.fleet == promise.fleet
                        && node.timing().has_locked_out(*position, machine.clock(now))
                };
                let over = self.locking_out.extract_if(.., is_over).map(|it| it.0.next_epoch);
                self.locked_out_from = over.fold(self.locked_out_from, u64::max);
            }
        }
        Ok(())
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

    fn check_admissions(
        &self,
        (index, machine): (usize, &Machine),
        node: &Node,
        now: Time,
    ) -> Result<(), Breach> {
        let is_open = |access: &&Access| access.is_open(node.catalogue());
        let is_ungranted = |access: &&Access| !access.is_open(&node.confirmed().catalogue);
        let promised = self.confirmed.iter().rev().find(|(_, it)| it.binds(machine, now));
        let banned = self.bans.iter().filter(|(_, ban)| ban.promise.binds(machine, now));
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
        // An image that no clock gives away uses up the keys that it held.
        let is_image = machine.replays_from.is_some_and(|from| now - from <= KEY_LIFE);
        if now <= machine.unaware_until {
            return Ok(());
        }
        match self.used.insert(sequence, secret) {
            Some(earlier) if earlier != secret => Err(Breach::RepeatedEpoch(index, sequence)),
            None if sequence < self.locked_out_from => Err(Breach::LateLockout(index, sequence)),
            _ if now - self.committed[&secret] > KEY_LIFE && !is_image => {
                Err(Breach::OldKey(index, sequence))
            }
            _ => Ok(()),
        }
    }
}
