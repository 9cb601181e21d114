//! What a studio's commands do when they come one at a time. It knows nothing of parts, edges or the archive.

use tidecast_fleet::HELD;

pub const BUILDS: usize = 3;
pub const BRANCHES: usize = 2;

/// Builds and branches go by number, and times are in seconds.
#[derive(Clone, Copy, Debug)]
pub enum Wish {
    Publish {
        build: usize,
        hold: bool,
    },
    /// Another build's publish adds a patch back to this one.
    AddPatch {
        build: usize,
        patch: u8,
    },
    Withdraw {
        build: usize,
    },
    Reschedule {
        build: usize,
        at: u64,
    },
    Move {
        branch: usize,
        build: usize,
        at: u64,
    },
    Remove {
        branch: usize,
    },
}

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Model {
    pub builds: [Build; BUILDS],
    pub branches: [Branch; BRANCHES],
    /// For each build and branch, any time that the build was given after the branch's move was set.
    pub embargoes: [[u64; BRANCHES]; BUILDS],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Build {
    pub withdrawn: bool,
    pub release_at: u64,
    /// Whether a move gave it that time.
    pub is_by_move: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Branch {
    pub builds: Vec<usize>,
    pub next: Option<(usize, u64)>,
}

impl Default for Build {
    fn default() -> Self {
        Self { withdrawn: false, release_at: HELD, is_by_move: false }
    }
}

impl Model {
    /// `is_pending` says of a build that its release has not reached players, as it waits for the archive.
    pub fn after(mut self, wish: Wish, now: u64, is_pending: impl Fn(usize) -> bool) -> Self {
        let is_unreleased =
            |model: &Self, build: usize| model.builds[build].release_at > now || is_pending(build);
        // No move takes back a release that another command made.
        let may_retime = |model: &Self, build: usize| {
            model.builds[build].release_at > now
                || is_pending(build) && model.builds[build].is_by_move
        };
        match wish {
            Wish::AddPatch { .. } => {}
            Wish::Reschedule { build, at } => self.reschedule(build, at),
            Wish::Publish { build, hold } => {
                let was_withdrawn = std::mem::take(&mut self.builds[build].withdrawn);
                if hold
                    && (was_withdrawn || is_unreleased(&self, build))
                    && self.arrival(build, now) > now.max(self.builds[build].release_at)
                {
                    self.reschedule(build, self.arrival(build, now));
                    self.builds[build].is_by_move = self.builds[build].release_at < HELD;
                }
            }
            Wish::Withdraw { build } => {
                self.builds[build].withdrawn = true;
                let call_off =
                    |it: &mut Branch| it.next.take_if(|next| next.0 == build && next.1 > now);
                if self.branches.iter_mut().filter_map(call_off).count() > 0
                    && may_retime(&self, build)
                {
                    self.hold(build, now);
                }
            }
            Wish::Remove { branch } => {
                let (before, old) =
                    (self.clone(), std::mem::take(&mut self.branches[branch]).settled(now));
                let left = old.builds.into_iter().filter(|it| before.builds[*it].release_at <= now);
                let touched = left.chain(old.next.map(|next| next.0));
                touched.filter(|it| may_retime(&before, *it)).for_each(|it| self.hold(it, now));
            }
            Wish::Move { branch, build, at } => {
                let (before, old) =
                    (self.clone(), std::mem::take(&mut self.branches[branch]).settled(now));
                let is_put_off = |build: usize| before.builds[build].release_at > now;
                let mut new =
                    Branch { builds: old.builds.clone(), next: (at > now).then_some((build, at)) };
                if at > now {
                    new.builds.pop_if(|last| *last == build && may_retime(&before, build));
                } else {
                    new.builds.pop_if(|last| is_put_off(*last));
                    new.go_to(build);
                }
                let left =
                    old.builds.iter().filter(|it| !new.builds.contains(it) && !is_put_off(**it));
                let touched = left.copied().chain(old.next.map(|next| next.0)).chain([build]);
                touched.filter(|it| may_retime(&before, *it)).for_each(|it| self.hold(it, now));
                // One that overlaps the withdrawal of the coming build is as cautious as the withdrawal.
                if old.next.is_none_or(|next| !self.builds[next.0].withdrawn) {
                    self.embargoes[build][branch] = 0;
                }
                let release_at = &mut self.builds[build].release_at;
                (*release_at, self.branches[branch]) = (at.max(now).min(*release_at), new);
            }
        }
        self
    }

    fn reschedule(&mut self, build: usize, at: u64) {
        (self.builds[build].release_at, self.builds[build].is_by_move) = (at, false);
        for (branch, embargo) in self.branches.iter().zip(&mut self.embargoes[build]) {
            if branch.builds.contains(&build) || branch.next.is_some_and(|next| next.0 == build) {
                *embargo = at;
            }
        }
    }

    /// Keeps a build from players until a branch comes to it, and no longer has to wait for it.
    fn hold(&mut self, build: usize, now: u64) {
        let branches = self.branches.iter().zip(self.embargoes[build]);
        let times = branches.filter_map(|(it, embargo)| Some(it.arrival(build, now)?.max(embargo)));
        let until = Some(times.min().unwrap_or(HELD)).filter(|at| *at > now);
        self.builds[build].release_at = self.builds[build].release_at.max(until.unwrap_or(0));
        self.builds[build].is_by_move = true;
    }

    fn arrival(&self, build: usize, now: u64) -> u64 {
        self.branches.iter().filter_map(|it| it.arrival(build, now)).min().unwrap_or(HELD)
    }
}

impl Branch {
    fn arrival(&self, build: usize, now: u64) -> Option<u64> {
        match self.next {
            Some((next, at)) if at <= now => (next == build).then_some(now),
            _ if self.builds.last() == Some(&build) => Some(now),
            next => next.filter(|next| next.0 == build).map(|next| next.1),
        }
    }

    fn settled(mut self, now: u64) -> Self {
        if let Some((due, _)) = self.next.take_if(|next| next.1 <= now) {
            self.go_to(due);
        }
        self
    }

    fn go_to(&mut self, build: usize) {
        self.builds =
            self.builds.iter().copied().take_while(|it| *it != build).chain([build]).collect();
    }
}
