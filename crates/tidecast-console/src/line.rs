//! Lets the downloads on one line take turns.
//!
//! Two rate controllers on one line take each other for rivals, and each one's probes and joins
//! damage the other's blocks. So one download has the line, and the others fetch only their wanted
//! ranges, in room that it makes for them.
//!
//! Each download has a connection of its own, and an edge ends a console's oldest when it opens a
//! ninth. So those that don't have the line also queue to connect, by priority and then in order.
//! Under a cap they queue for a *share* of it too, if it has too few to go round.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock, Mutex, MutexGuard};
use std::time::Duration;

use tidecast_net::Waker;
use tidecast_receiver::{LineUse, Turn};
use tidecast_wire::message::{LEAST_ALLOWED_BPS, TRICKLE_BPS};
use tidecast_wire::pacer::time_to_send;
use tidecast_wire::time::Time;

/// A download that has had the line this long with nothing coming lets the others go first, for as long again.
const FRUITLESS: Duration = Duration::from_secs(20);
/// An interruption costs a download some seconds, so only a title with this many times less left
/// to fetch takes the line from one of its own priority.
const MUCH_SMALLER: u64 = 2;
/// A title with this little left interrupts none. It is fetched as if all of it were wanted.
pub(crate) const TINY_BYTES: u64 = 2 << 20;
/// Nor does it hold another up, if its own cap makes it take longer than this.
const TINY_SECONDS: u64 = 5;
/// Downloads that may be connected beside the holder. The edge's other places are left for
/// connections that are closing, and for those that have outlasted their slot.
const CONNECTION_SLOTS: usize = 4;
/// A connection stops counting after this long, so that a title which never comes holds no other up.
const SLOT_TIME: Duration = Duration::from_secs(3);
/// On a line that no download holds, unicast's own congestion control finds the rate.
const ANY_LINE_BPS: u64 = 10_000_000_000;
/// So many shares, the holder and the slots make the eight connections that an edge allows. Once an
/// edge has ended a connection for a newer one, there are no more for this long.
const FEW_SHARES: (u64, Duration) = (3, Duration::from_secs(60));
/// A share is this much of the cap, besides any loan.
const FLOOR: f64 = 0.005;
/// About what comes down the line for each new connection: a handshake, an offer and a test of the path.
const CONNECTION_BITS: u64 = 32_000;
/// Those are paid for by halving the cap, once that would last this long, as each change of the cap
/// can cost a change of layers. No waiting download connects while more than the second is owed.
const REPAYMENT: (Duration, Duration) = (Duration::from_millis(500), Duration::from_secs(2));
/// How long the line is taken to have the rate that a download last found.
const RATE_MEMORY: Duration = Duration::from_secs(30);

/// One connection to the internet, on which downloads take turns. Clones are the same line.
#[derive(Clone, Default)]
pub struct Line(Arc<Mutex<Shared>>);

#[derive(Default)]
struct Shared {
    cap_bps: Option<u64>,
    extra_memory: usize,
    /// In the order in which they came.
    members: BTreeMap<u64, Member>,
    next_id: u64,
    holder: Option<u64>,
    /// When the last holder's packets will have stopped.
    clear_at: Time,
    /// The rate that a holder last vouched for, and when.
    carried: (u64, Time),
    /// What connections have taken beside the cap, and until when it is halved for earlier ones.
    unpaid_bits: u64,
    halved_until: Time,
    few_shares_until: Time,
    edge_heard: Time,
}

struct Member {
    claim: Claim,
    waker: Waker,
    /// When it last had a block, or was not trying to get one.
    advanced: Time,
    passed_over_until: Time,
    slot: Slot,
    /// When it joined the queue for a share, and when it got one.
    queued: Time,
    sharing_since: Time,
}

/// A download's claim to a connection, and since when.
#[derive(Clone, Copy, PartialEq)]
enum Slot {
    Unneeded,
    Queued(Time),
    Taken(Time),
}

/// What a download tells its line.
#[derive(Clone, Copy, Default)]
pub(crate) struct Claim {
    /// Whether it knows its object, and is to fetch all of it now.
    pub is_ready: bool,
    /// Whether it leaves the line even if no other download wants it.
    pub stands_aside: bool,
    pub is_waiting_for_sink: bool,
    /// Whether it has hung up, and has nothing to fetch.
    pub is_dormant: bool,
    /// Whether an edge has just ended its connection for a newer one.
    pub is_superseded: bool,
    pub priority: i32,
    /// Its own cap, which limits no other download.
    pub cap_bps: Option<u64>,
    pub bytes_left: u64,
    /// Pieces of blocks and of the hash list count too, as one block can take a minute.
    pub unicast_bytes: u64,
    pub edge_heard: Time,
    pub line_use: LineUse,
}

/// What the line allows a download.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Grant {
    pub turn: Turn,
    pub cap_bps: Option<u64>,
    /// When its turn begins, if it is next.
    pub begins: Option<Time>,
    pub may_connect: bool,
    /// Whether any download is waiting to connect.
    pub is_crowded: bool,
}

/// A download's place on a line, which it gives up when this is dropped.
pub(crate) struct Place {
    line: Line,
    id: u64,
}

impl Line {
    /// A line that no download is on yet.
    pub fn new() -> Self {
        Self::default()
    }

    /// The line that every download of this process is on, unless it was given another.
    pub fn of_process() -> Self {
        static LINE: LazyLock<Line> = LazyLock::new(Line::new);
        LINE.clone()
    }

    /// Limits all its downloads together, in bits a second of whole IP packets.
    pub fn set_cap(&self, cap_bps: Option<u64>) {
        let mut shared = self.shared();
        if std::mem::replace(&mut shared.cap_bps, cap_bps) != cap_bps {
            shared.halved_until = Time::default();
        }
        shared.wake_all();
    }

    /// Lets each download that starts from now on keep so many more bytes of rows in memory, which spares
    /// its disk writing and reading them. A crash loses those rows, so the default is 0. Offer some where the
    /// disk is the limit (`journal/read-back.md`). A download that waits for its turn holds none.
    pub fn offer_memory(&self, bytes: u64) {
        self.shared().extra_memory = bytes.try_into().unwrap_or(usize::MAX);
    }

    /// What was last [offered](Self::offer_memory).
    pub fn extra_memory(&self) -> usize {
        self.shared().extra_memory
    }

    /// When an edge last sent a message to any of its downloads.
    pub fn edge_heard(&self) -> Time {
        self.shared().edge_heard
    }

    pub(crate) fn join(&self, now: Time, waker: Waker) -> Place {
        let mut shared = self.shared();
        let id = shared.next_id;
        shared.next_id += 1;
        let (claim, slot) = (Claim::default(), Slot::Unneeded);
        shared.members.insert(
            id,
            Member {
                claim,
                waker,
                advanced: now,
                passed_over_until: now,
                slot,
                queued: now,
                sharing_since: now,
            },
        );
        Place { line: self.clone(), id }
    }

    fn shared(&self) -> MutexGuard<'_, Shared> {
        crate::lock(&self.0)
    }
}

impl Place {
    /// Only the holder gives the line away, so it never has two holders.
    pub fn exchange(&self, now: Time, mut claim: Claim) -> Grant {
        claim.line_use.wanted_bps =
            claim.line_use.wanted_bps.min(claim.cap_bps.unwrap_or(u64::MAX));
        let mut shared = self.line.shared();
        shared.edge_heard = shared.edge_heard.max(claim.edge_heard);
        if claim.stands_aside && shared.holder == Some(self.id) {
            shared.release(now);
            shared.wake_all();
        }
        let is_holder = shared.holder == Some(self.id);
        let sharers = shared.sharers(now);
        let has_share = shared.cap_bps.is_some() && sharers.contains(&self.id);
        let member = shared.members.get_mut(&self.id).expect("a place is on its line");
        let old = std::mem::replace(&mut member.claim, claim);
        // A share passes on between blocks, so that little is thrown away.
        let has_had_turn =
            now - member.sharing_since > FRUITLESS && claim.bytes_left < old.bytes_left;
        if !old.line_use.lacks_wanted || has_share && has_had_turn {
            member.queued = now;
        }
        if !has_share || has_had_turn || old.is_dormant {
            member.sharing_since = now;
        }
        let has_line = is_holder && claim.is_ready || has_share && !old.is_dormant;
        let bytes = |claim: Claim| (claim.bytes_left, claim.unicast_bytes);
        if bytes(claim) != bytes(old) || !has_line {
            member.advanced = now;
        }
        // Another turn would be no use while its storage still hangs.
        if claim.is_waiting_for_sink && now < member.passed_over_until {
            member.passed_over_until = now + FRUITLESS;
        }
        if now - member.advanced > FRUITLESS {
            shared.pass_over(now, self.id);
        }
        if claim.is_superseded {
            shared.few_shares_until = now + FEW_SHARES.1;
            shared.charge_connection(now);
        }
        if let Some(bps) = claim.line_use.carried_bps.filter(|_| is_holder) {
            shared.carried = (bps, now);
        }
        if is_holder || shared.holder.is_none() {
            shared.choose_holder(now);
        }
        let said = |claim: Claim| {
            let LineUse { lacks_wanted, wanted_bps, lent_bps, .. } = claim.line_use;
            (claim.is_ready, claim.priority, claim.cap_bps, lacks_wanted, wanted_bps, lent_bps)
        };
        let has_moved = shared.review_slot(now, self.id) || shared.sharers(now) != sharers;
        if (has_moved || said(old) != said(claim)) && shared.members.len() > 1 {
            shared.wake_all();
        }
        shared.grant(now, self.id)
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        let mut shared = self.line.shared();
        if shared.holder == Some(self.id) {
            shared.release(tidecast_net::now());
        }
        shared.members.remove(&self.id);
        shared.wake_all();
    }
}

impl Shared {
    /// Puts a fruitless download behind the others. Those that were behind it stay so while another has
    /// yet to try, or two of them would hand the line to each other for ever.
    fn pass_over(&mut self, now: Time, id: u64) {
        let (began, until) = (self.members[&id].advanced, now + FRUITLESS);
        self.members.entry(id).and_modify(|member| {
            (member.advanced, member.queued, member.passed_over_until) = (now, now, until);
        });
        let was_behind = |member: &Member| member.passed_over_until > began;
        let wants = |Member { claim, .. }: &Member| claim.is_ready || claim.line_use.lacks_wanted;
        if self.members.values().any(|member| wants(member) && !was_behind(member)) {
            let behind = self.members.values_mut().filter(|member| was_behind(member));
            behind.for_each(|member| member.passed_over_until = until);
        }
    }

    fn choose_holder(&mut self, now: Time) {
        let rank = |(id, member): (&u64, &Member)| {
            let Claim { priority, bytes_left, cap_bps, .. } = member.claim;
            let is_slow = cap_bps.is_some_and(|cap| 8 * bytes_left / TINY_SECONDS > cap);
            let size = match self.holder {
                Some(_) if bytes_left <= TINY_BYTES && is_slow => u64::MAX,
                Some(holder) if holder == *id => bytes_left / MUCH_SMALLER,
                Some(_) if bytes_left <= TINY_BYTES => u64::MAX,
                _ => bytes_left,
            };
            (now < member.passed_over_until, Reverse(priority), size, *id)
        };
        let ready = self.members.iter().filter(|(_, member)| member.claim.is_ready);
        if let Some((.., best)) = ready.map(rank).min()
            && self.holder != Some(best)
        {
            self.release(now);
            self.holder = Some(best);
            self.members.entry(best).and_modify(|member| member.advanced = now);
            self.wake_all();
        }
    }

    /// Returns whether the download's slot has changed.
    fn review_slot(&mut self, now: Time, id: u64) -> bool {
        let Member { claim, slot: old, .. } = self.members[&id];
        let since = if let Slot::Queued(since) = old { since } else { now };
        let is_ahead = |(other, member): &(&u64, &Member)| match member.slot {
            _ if self.holder == Some(**other) => false,
            Slot::Unneeded => false,
            Slot::Queued(at) => {
                (Reverse(member.claim.priority), at, **other) < (Reverse(claim.priority), since, id)
            }
            Slot::Taken(at) => now - at < SLOT_TIME,
        };
        let new = match old {
            _ if claim.is_dormant => Slot::Unneeded,
            Slot::Taken(_) => old,
            _ if self.holder == Some(id) => Slot::Taken(now),
            _ if self.halved_until > now + REPAYMENT.1 => Slot::Queued(since),
            _ if self.members.iter().filter(is_ahead).count() < CONNECTION_SLOTS => {
                Slot::Taken(now)
            }
            _ => Slot::Queued(since),
        };
        self.members.entry(id).and_modify(|member| member.slot = new);
        if new != old && matches!(new, Slot::Taken(_)) {
            self.charge_connection(now);
        }
        new != old
    }

    fn charge_connection(&mut self, now: Time) {
        let Some(cap_bps) = self.cap_bps.filter(|cap| *cap >= LEAST_ALLOWED_BPS) else { return };
        self.unpaid_bits += CONNECTION_BITS;
        let time = time_to_send(self.unpaid_bits, (cap_bps - halved(cap_bps)).max(cap_bps / 4));
        if time >= REPAYMENT.0 {
            (self.unpaid_bits, self.halved_until) = (0, self.halved_until.max(now) + time);
        }
    }

    fn release(&mut self, now: Time) {
        if let Some(holder) = self.holder.take() {
            self.clear_at = self.clear_at.max(now + self.members[&holder].claim.line_use.clears_in);
        }
    }

    /// The holder, if it is using the line.
    fn active_holder(&self) -> Option<u64> {
        self.holder.filter(|holder| self.members[holder].claim.is_ready)
    }

    /// The other downloads that may fetch their wanted ranges now.
    fn sharers(&self, now: Time) -> Vec<u64> {
        let mut ids =
            Vec::from_iter(self.members.keys().copied().filter(|id| {
                self.members[id].claim.line_use.lacks_wanted && Some(*id) != self.holder
            }));
        ids.sort_by_key(|id| {
            let member = &self.members[id];
            (now < member.passed_over_until, Reverse(member.claim.priority), member.queued)
        });
        let most = if now < self.few_shares_until { FEW_SHARES.0 } else { u64::MAX };
        // With no holder, one can have the whole cap.
        let least = u64::from(self.active_holder().is_none());
        ids.truncate(
            self.cap_bps.map_or(usize::MAX, |cap| shares(cap).clamp(least, most) as usize),
        );
        ids
    }

    fn grant(&self, now: Time, id: u64) -> Grant {
        let line_use = |id: u64| self.members[&id].claim.line_use;
        let sharers = self.sharers(now);
        let count = sharers.len() as u64;
        let others_want_bps: u64 = sharers.iter().map(|other| line_use(*other).wanted_bps).sum();
        let is_holder = self.holder == Some(id);
        let begins = (is_holder && now < self.clear_at).then_some(self.clear_at);
        let cap_bps =
            self.cap_bps.map(|cap| if now < self.halved_until { halved(cap) } else { cap });
        let left_bps = cap_bps.map(|cap| cap - count * floor_bps(cap, count));
        let unused_bps = self.unused_bps(left_bps).min(others_want_bps);
        let (turn, cap_bps) = if is_holder && begins.is_none() {
            let (bps, at) = self.carried;
            let carried_bps = if now - at < RATE_MEMORY { bps } else { 0 };
            (Turn::Own { others_want_bps: others_want_bps - unused_bps, carried_bps }, left_bps)
        } else if self.active_holder().is_none() {
            let share = |bps: u64| bps / count.max(1);
            let borrowed_bps = share(cap_bps.unwrap_or(ANY_LINE_BPS));
            (Turn::Waiting { borrowed_bps }, cap_bps.map(share))
        } else {
            let lent_bps = unused_bps + self.holder.map_or(0, |holder| line_use(holder).lent_bps);
            // Asking for more than there is wins no larger share.
            let asked = |id: &u64| line_use(*id).wanted_bps.min(lent_bps);
            let share = asked(&id) as f64 / sharers.iter().map(asked).sum::<u64>().max(1) as f64;
            let borrowed_bps = (lent_bps as f64 * share.min(1.0)) as u64;
            let cap_bps = cap_bps.map(|cap| cap.min(borrowed_bps + floor_bps(cap, count)));
            (Turn::Waiting { borrowed_bps: cap_bps.unwrap_or(borrowed_bps) }, cap_bps)
        };
        let has_part =
            sharers.contains(&id) || begins.is_none() && self.active_holder() == Some(id);
        let cap_bps = cap_bps.map(|cap| if has_part { cap } else { 0 });
        let may_connect = matches!(self.members[&id].slot, Slot::Taken(_));
        let is_crowded = self.members.values().any(|it| matches!(it.slot, Slot::Queued(_)));
        Grant { turn, cap_bps, begins, may_connect, is_crowded }
    }

    /// What the holder's own cap leaves of the line, and of what the line allows it. The others have
    /// that first, and the holder makes room only for the rest of what they want.
    fn unused_bps(&self, allowed_bps: Option<u64>) -> u64 {
        let Some(holder) = self.holder else { return 0 };
        let Claim { cap_bps, line_use, .. } = self.members[&holder].claim;
        let whole_bps = line_use.line_bps.min(allowed_bps.unwrap_or(u64::MAX));
        whole_bps.saturating_sub(cap_bps.unwrap_or(u64::MAX))
    }

    fn wake_all(&self) {
        self.members.values().for_each(|member| member.waker.wake());
    }
}

/// A cap while it pays for connections. Under the least rate, nothing at all would come.
fn halved(cap_bps: u64) -> u64 {
    (cap_bps / 2).max(LEAST_ALLOWED_BPS)
}

fn shares(cap_bps: u64) -> u64 {
    (cap_bps / 2 / TRICKLE_BPS).max(FEW_SHARES.0).min(cap_bps / 2 / LEAST_ALLOWED_BPS)
}

/// All the shares together leave the holder half of the cap.
fn floor_bps(cap_bps: u64, shares: u64) -> u64 {
    TRICKLE_BPS.max((FLOOR * cap_bps as f64) as u64).min(cap_bps / 2 / shares.max(1))
}

#[cfg(test)]
mod tests;
