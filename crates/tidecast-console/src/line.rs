//! Lets the downloads on one line take turns.
//!
//! Two rate controllers on one line take each other for rivals, and each one's probes and joins
//! damage the other's blocks. So one download has the line, and the others fetch only their wanted
//! ranges, in room that it makes for them.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use tidecast_net::Waker;
use tidecast_receiver::{LineUse, Turn};
use tidecast_wire::time::Time;

/// A download that has had the line this long with no block lets the others go first, for as long again.
const FRUITLESS: Duration = Duration::from_secs(20);
/// An interruption costs a download some seconds, so only a title with this many times less left
/// to fetch takes the line from one of its own priority.
const MUCH_SMALLER: u64 = 2;
/// A title with this little left interrupts none. It is fetched as if all of it were wanted.
pub(crate) const TINY_BYTES: u64 = 2 << 20;

/// One connection to the internet, on which downloads take turns. Clones are the same line.
#[derive(Clone, Default)]
pub struct Line(Arc<Mutex<Shared>>);

#[derive(Default)]
struct Shared {
    cap_bps: Option<u64>,
    /// In the order in which they came.
    members: BTreeMap<u64, Member>,
    next_id: u64,
    holder: Option<u64>,
    /// When the last holder's packets will have stopped.
    clear_at: Time,
}

struct Member {
    claim: Claim,
    waker: Waker,
    /// When it last had a block, or was not trying to get one.
    advanced: Time,
    passed_over_until: Time,
}

/// What a download tells its line.
#[derive(Clone, Copy, Default)]
pub(crate) struct Claim {
    /// Whether it knows its object, and is not paused.
    pub is_ready: bool,
    pub is_waiting_for_sink: bool,
    pub priority: i32,
    pub bytes_left: u64,
    pub line_use: LineUse,
}

/// What the line allows a download.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Grant {
    pub turn: Turn,
    pub cap_bps: Option<u64>,
    /// When its turn begins, if it is next.
    pub begins: Option<Time>,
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
        shared.cap_bps = cap_bps;
        shared.wake_all();
    }

    pub(crate) fn join(&self, now: Time, waker: Waker) -> Place {
        let mut shared = self.shared();
        let id = shared.next_id;
        shared.next_id += 1;
        let claim = Claim::default();
        shared.members.insert(id, Member { claim, waker, advanced: now, passed_over_until: now });
        Place { line: self.clone(), id }
    }

    fn shared(&self) -> MutexGuard<'_, Shared> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Place {
    /// Only the holder gives the line away, so it never has two holders.
    pub fn exchange(&self, now: Time, claim: Claim) -> Grant {
        let mut shared = self.line.shared();
        let is_holder = shared.holder == Some(self.id);
        let member = shared.members.get_mut(&self.id).expect("a place is on its line");
        let old = std::mem::replace(&mut member.claim, claim);
        let is_trying = is_holder && claim.is_ready && !claim.is_waiting_for_sink;
        if claim.bytes_left != old.bytes_left || !is_trying {
            member.advanced = now;
        } else if now - member.advanced > FRUITLESS {
            (member.advanced, member.passed_over_until) = (now, now + FRUITLESS);
        }
        if is_holder || shared.holder.is_none() {
            shared.choose_holder(now);
        }
        let said = |claim: Claim| {
            (claim.is_ready, claim.priority, claim.line_use.wanted_bps, claim.line_use.lent_bps)
        };
        if said(old) != said(claim) && shared.members.len() > 1 {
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
    fn choose_holder(&mut self, now: Time) {
        let rank = |(id, member): (&u64, &Member)| {
            let Claim { priority, bytes_left, .. } = member.claim;
            let size = match self.holder {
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

    fn release(&mut self, now: Time) {
        if let Some(holder) = self.holder.take() {
            self.clear_at = self.clear_at.max(now + self.members[&holder].claim.line_use.clears_in);
        }
    }

    fn grant(&self, now: Time, id: u64) -> Grant {
        let line_use = |id: u64| self.members[&id].claim.line_use;
        let others = self.members.keys().filter(|other| Some(**other) != self.holder);
        let others_want_bps = others.map(|other| line_use(*other).wanted_bps).sum();
        let is_holder = self.holder == Some(id);
        let begins = (is_holder && now < self.clear_at).then_some(self.clear_at);
        let turn = if is_holder && begins.is_none() {
            Turn::Own { others_want_bps }
        } else {
            let lent_bps = self.holder.map_or(0, |holder| line_use(holder).lent_bps);
            let share = line_use(id).wanted_bps as f64 / others_want_bps.max(1) as f64;
            Turn::Waiting { borrowed_bps: (lent_bps as f64 * share.min(1.0)) as u64 }
        };
        Grant { turn, cap_bps: self.cap_bps, begins }
    }

    fn wake_all(&self) {
        self.members.values().for_each(|member| member.waker.wake());
    }
}
