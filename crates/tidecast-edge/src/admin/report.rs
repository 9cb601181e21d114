//! What one edge says of itself, to `status` and to monitoring alike.

use std::collections::BTreeMap;
use std::fmt;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidecast_fleet::{Fleet, FleetStatus};
use tidecast_sender::census::Crowd;
use tidecast_store::{Missing, Store, StoreStatus};
use tidecast_trust::Certificate;
use tidecast_wire::catalogue::Title;
use tidecast_wire::ids::{EdgeId, Name};
use tidecast_wire::refusal::Refusal;

use super::{LastMinute, VERSION};
use crate::feed::FeedReport;
use crate::{Stats, StatsSnapshot};

/// A shard takes ten turns a second or more. Consoles give up on one that takes none for this long.
const STALL: Duration = Duration::from_secs(3);

/// One edge's state.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct EdgeReport {
    /// Whether it serves consoles.
    pub health: Health,
    /// What keeps it from doing all of its work: each fault's name, and its cause in words.
    pub faults: BTreeMap<String, String>,
    /// How many published titles it has no whole copy of.
    pub titles_lacking: u64,
    /// A number that is higher for a much later feed, if its disk has any. Edges of 0.7 say no more.
    #[serde(default)]
    pub feed: Option<u64>,
    /// How its feed stands.
    #[serde(default)]
    pub feed_state: Option<FeedReport>,
    /// The version of Tidecast that it runs.
    pub version: String,
    /// The certificate that it shows.
    #[serde(default)]
    pub certificate: Option<Certificate>,
    /// The admins' certificates that it has admitted since it started, but for those since revoked.
    #[serde(default)]
    pub admins: Vec<Certificate>,
    /// Where it serves consoles over IPv6, beside IPv4.
    #[serde(default)]
    pub ipv6_address: Option<SocketAddr>,
    /// Its view of the replicated log.
    pub fleet: FleetStatus,
    /// Its copies of objects.
    pub store: StoreStatus,
    /// Its consoles and channels.
    pub stats: StatsSnapshot,
    /// Its recent troubles.
    #[serde(default)]
    pub last_minute: LastMinute,
}

/// Whether an edge serves consoles, or why not.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Health {
    /// It does, and it has every title.
    Serving,
    /// It is meant only to vote, and does.
    Voting,
    /// It has every title, but it has a fault, and leaves to other edges what it can't do.
    Degraded,
    /// It serves the titles that it has, and is still fetching others.
    Filling,
    /// It has not caught up with the fleet since it started, or has no vote yet.
    CatchingUp,
    /// It is out of touch with a majority, so it admits no console.
    NoQuorum,
    /// Its certificate has expired, so no console will connect to it.
    Expired,
    /// The fleet trusts no key to sign tokens, so it refuses every console.
    NoTokenKey,
    /// A thread that serves consoles is not running.
    Stalled,
    /// It is sending its consoles to other edges.
    Draining,
    /// It runs another version, and has not named a state that this one knows.
    #[default]
    #[serde(other)]
    Unknown,
}

/// A published title.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TitleStatus {
    /// Its name.
    pub name: Name,
    /// Its place in the order of publishing. Only a list of committed titles has this.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub number: Option<u32>,
    /// What it is a version of, if it is a build that has a product. Only a list of titles has this.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub product: Option<tidecast_wire::product::Product>,
    /// Its object's BLAKE3 hash, in hex.
    pub object: String,
    /// The object's length.
    pub bytes: u64,
    /// How many multicast groups its channels have.
    pub channels: usize,
    /// Seconds since 1970 before which consoles are told to come back.
    pub release_at: Option<u64>,
    /// Whether it has been taken down.
    pub withdrawn: bool,
    /// The edges known to have a whole, synced copy.
    pub held_by: Vec<EdgeId>,
    /// Those of them whose copy has a bad block, or is on a disk that fails reads.
    pub damaged_on: Vec<EdgeId>,
    /// Whether a block of it is on no edge, so that it must be published again.
    pub lost: bool,
    /// Consoles that are downloading it.
    #[serde(default)]
    pub consoles: u64,
    /// Downloads that have finished.
    #[serde(default)]
    pub completed: u64,
    /// Downloads that left an edge unfinished, and have not come to any edge since.
    #[serde(default)]
    pub failed: u64,
    /// How its consoles are getting on, if it has had any.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub crowd: Option<Box<Crowd>>,
    /// The time until 99% of the downloads that have begun will have finished, if that can be told.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub seconds_left: Option<u64>,
}

impl EdgeReport {
    pub(crate) fn gather(fleet: &Fleet, store: &Store, stats: &Stats, draining: bool) -> Self {
        // In this order, since the catalogue is empty until the edge has caught up.
        let (status, catalogue) = (fleet.status(), fleet.catalogue().borrow().clone());
        let outlook = fleet.outlook();
        let titles_lacking = (outlook.wanted().filter(|_| !status.only_votes))
            .map(|(_, title)| (store.object(&title.copy().stored()), title.layout))
            .filter(|(copy, layout)| !copy.as_ref().is_some_and(|copy| copy.is_precoded(layout)))
            .count();
        let faults = stats.faults.causes();
        let certificate = fleet.credentials().certificate();
        let is_cut_off = !status.current || stats.admissions.any_refuses(Refusal::NoQuorum);
        let trusts_nobody = catalogue.token_keys.as_ref().is_some_and(|keys| keys.is_empty());
        let health = match () {
            () if draining => Health::Draining,
            () if certificate.time_left(*fleet.wall_clock().end()).is_none() => Health::Expired,
            () if !status.caught_up => Health::CatchingUp,
            () if status.epoch.is_none() => Health::NoQuorum,
            () if !status.is_settled => Health::CatchingUp,
            () if status.only_votes && status.current => Health::Voting,
            () if stats.admissions.longest_stall(tidecast_net::now()) >= STALL => Health::Stalled,
            () if is_cut_off => Health::NoQuorum,
            () if trusts_nobody => Health::NoTokenKey,
            () if titles_lacking > 0 => Health::Filling,
            () if !faults.is_empty() => Health::Degraded,
            () => Health::Serving,
        };
        Self {
            health,
            faults,
            titles_lacking: titles_lacking as u64,
            feed: None,
            feed_state: None,
            version: VERSION.into(),
            certificate: Some(certificate),
            admins: fleet.admins_seen(),
            ipv6_address: catalogue.ipv6_edges.get(&status.edge).copied(),
            fleet: status,
            store: store.status(),
            stats: stats.snapshot(),
            last_minute: LastMinute::default(),
        }
    }

    /// What a verdict on the fleet's health takes, and nothing of other studios or of the machine.
    pub(super) fn for_studio(self) -> Self {
        let FleetStatus { edge, fleet_id, voters, is_settled, only_votes, .. } = self.fleet;
        let FleetStatus { reachable, caught_up, current, applied, .. } = self.fleet;
        let fleet = FleetStatus {
            edge,
            fleet_id,
            voters,
            is_settled,
            only_votes,
            reachable,
            caught_up,
            current,
            applied,
            ..FleetStatus::default()
        };
        Self { health: self.health, fleet, ..Self::default() }
    }

    /// Whether the edge votes and has every title, so that work on the next edge can begin.
    pub(crate) fn is_ready(&self) -> bool {
        self.health.takes_consoles() && self.titles_lacking == 0
    }

    /// Its health and every reason for it, in one line.
    pub fn condition(&self) -> String {
        let lacking = match self.titles_lacking {
            0 => None,
            1 => Some("it lacks 1 title".into()),
            titles => Some(format!("it lacks {titles} titles")),
        };
        let waiting = self.fleet.waiting_for.iter().map(|what| format!("waiting for {what}"));
        let expiry = (self.health == Health::Expired)
            .then(|| "its certificate has run out: run `tidecast certificate renew`".into());
        let reasons: Vec<_> = expiry
            .into_iter()
            .chain(self.faults.values().cloned())
            .chain(lacking)
            .chain(waiting)
            .chain(self.fleet.clock_fault.clone())
            .collect();
        match reasons.is_empty() {
            true => self.health.to_string(),
            false => format!("{}: {}", self.health, reasons.join("; ")),
        }
    }
}

impl Health {
    /// Whether the edge takes any consoles that it is meant to.
    pub fn takes_consoles(self) -> bool {
        self.admits_consoles() || matches!(self, Self::Voting | Self::NoTokenKey)
    }

    /// Whether a console that comes to the edge is served.
    pub fn admits_consoles(self) -> bool {
        matches!(self, Self::Serving | Self::Degraded | Self::Filling)
    }
}

impl TitleStatus {
    /// Every title in this edge's catalogue, held by this edge or by none.
    pub(crate) fn gather(fleet: &Fleet, store: &Store, stats: &Stats) -> Vec<Self> {
        let catalogue = fleet.catalogue().borrow().clone();
        Self::of_each(catalogue.titles.iter(), fleet, store, stats)
    }

    /// The same, of every title that the fleet needs or will need.
    pub(super) fn wanted(fleet: &Fleet, store: &Store, stats: &Stats) -> Vec<Self> {
        Self::of_each(fleet.outlook().wanted(), fleet, store, stats)
    }

    fn of_each<'a>(
        titles: impl Iterator<Item = (&'a Name, &'a Arc<Title>)>,
        fleet: &Fleet,
        store: &Store,
        stats: &Stats,
    ) -> Vec<Self> {
        let FleetStatus { edge, only_votes, .. } = fleet.status();
        let missing = store.missing_objects().borrow().clone();
        let outcomes = stats.outcomes();
        let is_readable = store.disk_health().failing.is_none();
        let titles = titles.map(|(name, title)| {
            // No edge fetches from one that only votes, so what that has kept is no copy.
            let copy = store.object(&title.copy().stored()).filter(|_| !only_votes);
            Self {
                consoles: stats.downloads(title.id()),
                completed: outcomes.titles.get(name).copied().unwrap_or(0),
                failed: outcomes.failed_titles.get(name).copied().unwrap_or(0),
                crowd: stats.census.title(name).map(Box::new),
                held_by: copy.iter().map(|_| edge).collect(),
                damaged_on: copy
                    .iter()
                    .filter(|copy| !is_readable || !copy.is_sound())
                    .map(|_| edge)
                    .collect(),
                lost: !title.withdrawn
                    && missing.get(&title.copy().stored()) == Some(&Missing::Lost),
                ..Self::new(name.clone(), title)
            }
        });
        titles.collect()
    }

    /// The same, with the bytes and times of earlier runs. Prometheus adds those up by itself.
    pub(super) fn through_restarts(fleet: &Fleet, store: &Store, stats: &Stats) -> Vec<Self> {
        let mut titles = Self::gather(fleet, store, stats);
        for title in &mut titles {
            if let Some(earlier) = stats.census.earlier(&title.name) {
                title.crowd.get_or_insert_default().add(&earlier);
            }
        }
        titles
    }

    pub(super) fn new(name: Name, title: &Title) -> Self {
        Self {
            name,
            number: None,
            product: None,
            object: title.layout.object().to_string(),
            bytes: title.layout.length(),
            channels: title.plan.groups(),
            release_at: title.release_at,
            withdrawn: title.withdrawn,
            held_by: Vec::new(),
            damaged_on: Vec::new(),
            lost: false,
            consoles: 0,
            completed: 0,
            failed: 0,
            crowd: None,
            seconds_left: None,
        }
    }

    /// Consoles that wait for its release.
    pub fn waiting(&self) -> u64 {
        self.crowd.as_ref().map_or(0, |crowd| crowd.waiting)
    }

    /// Adds another edge's consoles.
    pub(super) fn add_consoles(&mut self, other: &Self) {
        self.consoles += other.consoles;
        self.completed += other.completed;
        self.failed += other.failed;
        other.crowd.iter().for_each(|crowd| self.crowd.get_or_insert_default().add(crowd));
    }

    /// Works out the time left, once every edge's consoles have been added.
    pub(super) fn forecast(&mut self) {
        let until_most = |crowd: &Crowd| crowd.seconds_until(0.99, self.completed, self.consoles);
        self.seconds_left = self.crowd.as_deref().and_then(until_most);
    }

    /// The edges with a whole copy in which no bad block is known.
    pub fn sound_on(&self) -> impl Iterator<Item = &EdgeId> {
        self.held_by.iter().filter(|edge| !self.damaged_on.contains(edge))
    }
}

impl fmt::Display for Health {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            Self::Serving => "serving",
            Self::Voting => "voting",
            Self::Degraded => "degraded",
            Self::Filling => "filling",
            Self::CatchingUp => "catching up",
            Self::NoQuorum => "no quorum",
            Self::Expired => "expired",
            Self::NoTokenKey => "no token key",
            Self::Stalled => "stalled",
            Self::Draining => "draining",
            Self::Unknown => "unknown",
        })
    }
}
