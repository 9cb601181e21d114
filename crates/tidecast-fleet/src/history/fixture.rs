//! For tests: a leader that takes a studio's commands, and an archive that takes its entries when it is told to.

use tidecast_wire::catalogue::{Branch, Catalogue, HELD, Move, Plan, Provider, Title};
use tidecast_wire::ids::{Name, ObjectId};
use tidecast_wire::layout::Layout;
use tidecast_wire::network_map::{NetworkMap, Relay};
use tidecast_wire::relay::RelayKey;
use tidecast_wire::secret::Secret;

use super::backlog::in_force;
use super::command::Intent;
use super::edit::Edit;
use super::entry::{InForce, Verdict};
use super::state::State;
use crate::error::Rejection;

pub const NOW: u64 = 100;
pub const SOON: u64 = 200;
pub const TOMORROW: u64 = 300;

/// A leader's two states. While the archive is down, edges serve only what its edits take away.
#[derive(Clone, Default)]
pub struct Fleet {
    pub committed: State,
    served: State,
    confirmed: State,
    /// The entries that wait, each with the state that it leads to.
    backlog: Vec<(Vec<Edit>, InForce, State)>,
    pub is_archive_down: bool,
    pub now: u64,
    pub slot: u64,
    /// What the next commands have seen, if they began earlier.
    pub seen: Option<u64>,
}

impl Fleet {
    /// The branch `live` names the build `old`.
    pub fn new() -> Self {
        let mut fleet = Self { now: NOW, ..Self::default() };
        fleet.publish("old", &[1], None);
        fleet.set("live", "old", 0);
        fleet
    }

    pub fn ask(&mut self, edit: Edit, intent: Intent) -> Result<(), Rejection> {
        let intent = Intent { time: Some((self.now, self.now)), ..intent };
        let seen = self.seen.unwrap_or(self.slot);
        self.committed.judge((edit, &intent), seen, &self.served.catalogue).map(|it| self.store(it))
    }

    /// One entry, whose edits nobody has judged.
    pub fn store(&mut self, edits: Vec<Edit>) {
        self.slot += 1;
        let verdicts = Vec::from_iter(edits.iter().cloned().map(Verdict::Made));
        let in_force = in_force(verdicts.iter(), &self.served.catalogue);
        for verdict in &verdicts {
            self.served.anticipate(verdict, &in_force, &self.confirmed.catalogue);
            self.committed.decide(0, verdict, self.slot);
        }
        self.backlog.push((edits, in_force, self.committed.clone()));
        if !self.is_archive_down {
            self.confirm();
        }
    }

    pub fn confirm(&mut self) {
        self.backlog.clear();
        (self.confirmed, self.served) = (self.committed.clone(), self.committed.clone());
        self.is_archive_down = false;
    }

    /// The archive takes one entry.
    pub fn confirm_first(&mut self) {
        if !self.backlog.is_empty() {
            self.confirmed = self.backlog.remove(0).2;
        }
        self.served = self.confirmed.clone();
        for (edits, in_force, _) in &self.backlog {
            edits.iter().for_each(|it| {
                self.served.anticipate(
                    &Verdict::Made(it.clone()),
                    in_force,
                    &self.confirmed.catalogue,
                )
            });
        }
    }

    /// From the confirmed one to the committed one.
    pub fn states(&self) -> impl Iterator<Item = &State> {
        [&self.confirmed].into_iter().chain(self.backlog.iter().map(|it| &it.2))
    }

    #[track_caller]
    pub fn edit(&mut self, edit: Edit) {
        self.ask(edit, Intent::default()).unwrap();
    }

    /// Part 0 is a preview. The time `HELD` stands for `--hold`.
    #[track_caller]
    pub fn publish(&mut self, build: &str, parts: &[u8], at: Option<u64>) {
        let names = parts.iter().map(|nth| part(build, *nth));
        names.clone().for_each(|name| self.edit(listing(name, None)));
        let (hold, parts) = (at == Some(HELD), Some(names.collect()));
        let intent = Intent { hold, parts, ..Intent::default() };
        self.ask(listing(name(build), at.filter(|_| !hold)), intent).unwrap();
    }

    #[track_caller]
    pub fn set(&mut self, branch: &str, build: &str, at: u64) {
        self.edit(moving(branch, build, at, self.now));
    }

    pub fn shown(&self) -> Catalogue {
        let mut shown = Catalogue::clone(&self.served.catalogue);
        shown.hold_parts_to_their_builds();
        shown
    }

    /// How many of a build's titles a console with any token gets at a time.
    pub fn out(&self, build: &str, at: u64) -> usize {
        count_out(&self.shown(), build, at)
    }

    pub fn live(&self, at: u64) -> String {
        self.shown().through_branch(&name("live"), at).unwrap().to_string()
    }
}

pub fn count_out(catalogue: &Catalogue, build: &str, at: u64) -> usize {
    let own = catalogue.titles.iter().filter(|(name, _)| name.whole() == build);
    own.filter(|(_, title)| !title.withdrawn && title.release_at <= Some(at)).count()
}

pub fn name(text: &str) -> Name {
    text.parse().unwrap()
}

pub fn part(build: &str, nth: u8) -> Name {
    name(build).part(ObjectId([nth; 32])).unwrap()
}

pub fn listing(name: Name, release_at: Option<u64>) -> Edit {
    let layout = Layout::new(ObjectId([1; 32]), 1000, 16).unwrap();
    let title = Title::new(layout, Plan::default(), Secret::new([0; 32]));
    Edit::Publish(name, Title { release_at, ..title })
}

/// It is sent by an edge that knows nothing of the branch's earlier moves.
pub fn moving(branch: &str, build: &str, at: u64, now: u64) -> Edit {
    let moved = Branch::default().with_move(Move { build: name(build), at }, now);
    Edit::SetBranch { name: name(branch), branch: Some(moved), now, releases: Vec::new() }
}

pub fn removing(branch: &str, now: u64) -> Edit {
    Edit::SetBranch { name: name(branch), branch: None, now, releases: Vec::new() }
}

/// A map with a relay for each of these prefixes of titles. Each has the key and the name of its place.
pub fn map(prefixes: &[Option<&str>]) -> Edit {
    let provider = Provider {
        slowest_line_bps: 1 << 23,
        fastest_line_bps: 1 << 26,
        backbone_bps: 1 << 30,
        narrowest_link_bps: 1 << 30,
    };
    let relay = |(nth, prefix): (u8, &Option<&str>)| Relay {
        name: name(&nth.to_string()),
        link: 0,
        address: ([192, 0, 2, 1 + nth], 443).into(),
        rate_bps: 1,
        key: RelayKey([nth; 32]),
        title_prefix: prefix.map(name),
        ipv6_address: None,
        origin: None,
    };
    let relays = (0..).zip(prefixes).map(relay).collect();
    Edit::SetNetwork(NetworkMap::simplest(&provider).unwrap().with_relays(relays).unwrap().into())
}

pub fn relays_prefixes(catalogue: &Catalogue) -> Vec<Option<&str>> {
    let relays = catalogue.network.iter().flat_map(|map| map.relays());
    relays.map(|it| it.title_prefix.as_ref().map(Name::as_str)).collect()
}
