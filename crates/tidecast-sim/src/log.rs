//! A model of the replicated log: what is committed and when, and who has applied it.
//!
//! It commits only under a leader that reaches a majority both ways. Revocations go before the
//! next epoch, and when no edge knows the fleet's time it resumes after every committed epoch.

use std::sync::Arc;
use std::time::Duration;

use rand::Rng;
use rand::rngs::SmallRng;
use tidecast_fabric::edge_address;
use tidecast_wire::catalogue::{Catalogue, EPOCH_LEAD, EPOCH_LENGTH, Epoch, Title};
use tidecast_wire::ids::EdgeId;
use tidecast_wire::secret::Secret;
use tidecast_wire::time::{FleetTime, Time};

use crate::object::title_name;
use crate::world::{START, Surroundings};
use crate::{Sabotage, Scenario};

const ELECTION: Duration = Duration::from_millis(600);
/// How far behind the fleet's clock an edge's reading may be.
const CLOCK_ERROR: Duration = Duration::from_millis(30);
const A_YEAR: u64 = 365 * 24 * 3600;
const EPOCHS_KEPT: usize = 4;

pub(crate) struct Log {
    /// The catalogue after each commit, and when that was.
    history: Vec<(Time, Arc<Catalogue>)>,
    /// One moment on the real clock and the fleet's.
    anchor: Option<(Time, FleetTime)>,
    /// Whether the fleet's clock has started afresh since the last epoch was committed.
    has_lost_time: bool,
    /// The leader, and when its election ends.
    leader: Option<(usize, Time)>,
    /// Consoles that the operator has asked to revoke.
    pub revoking: Vec<usize>,
    /// The factor on the backbone of a map that the operator has asked to set.
    pub remapping: Option<f64>,
    /// Titles that the operator is to publish, and when.
    publishing: Option<(Time, Vec<Arc<Title>>)>,
    rng: SmallRng,
}

/// One running edge's copy of the log, and its reading of the fleet's clock.
#[derive(Default)]
pub(crate) struct Replica {
    pub catalogue: Arc<Catalogue>,
    applied: usize,
    anchor: Option<(Time, FleetTime)>,
    clock_error: Duration,
}

impl Replica {
    pub fn fleet_time(&self, now: Time, skew: Duration) -> Option<FleetTime> {
        self.anchor.map(|(then, fleet)| fleet + (now - then) - (self.clock_error + skew))
    }
}

impl Log {
    pub fn new(scenario: &Scenario, titles: &[Arc<Title>]) -> Self {
        let late = scenario.release.filter(|release| release.is_unannounced);
        let publishing = late.map(|it| (START + Duration::from_secs(it.at), titles.to_vec()));
        let titles = if publishing.is_some() { &[] } else { titles };
        let catalogue = Catalogue {
            edges: (0..scenario.edges).map(|e| (EdgeId(e as u16), edge_address(e))).collect(),
            titles: (0..).map(title_name).zip(titles.iter().cloned()).collect(),
            network: Some(scenario.network_map(1.0).into()),
            ..Catalogue::default()
        };
        let history = vec![(Time::default(), catalogue.into())];
        Self {
            history,
            anchor: None,
            has_lost_time: false,
            leader: None,
            revoking: Vec::new(),
            remapping: None,
            publishing,
            rng: scenario.generator("log"),
        }
    }

    /// A replica for an edge that starts, with an `old` log or with none.
    pub fn replica(&mut self, old: bool) -> Replica {
        let catalogue = self.history.get(1).filter(|_| old).map(|(_, old)| old.clone());
        let clock_error = CLOCK_ERROR.mul_f64(self.rng.random());
        Replica { catalogue: catalogue.unwrap_or_default(), clock_error, ..Replica::default() }
    }

    /// `running` has each edge's replica and lag, unless it is dead or frozen.
    pub fn step(
        &mut self,
        running: &mut [Option<(&mut Replica, Duration)>],
        around: &mut Surroundings<'_>,
    ) {
        let (now, edges) = (around.now, running.len());
        let followers = |leader: usize| -> Vec<usize> {
            let follows = |e: &usize| running[*e].is_some() && around.network.links(leader, *e);
            (0..edges).filter(follows).collect()
        };
        let can_lead = |edge: usize| running[edge].is_some() && 2 * followers(edge).len() > edges;
        self.leader = self
            .leader
            .filter(|(leader, _)| can_lead(*leader))
            .or_else(|| Some(((0..edges).find(|edge| can_lead(*edge))?, now + ELECTION)));
        let Some((leader, _)) = self.leader.filter(|(_, elected)| now >= *elected) else { return };
        let followers = followers(leader);

        let knows_time =
            |e: &usize| running[*e].as_ref().is_some_and(|(r, _)| r.anchor == self.anchor);
        if self.anchor.is_none() || !followers.iter().any(knows_time) {
            self.has_lost_time = self.anchor.is_some();
            self.anchor = Some((now, self.last_epoch().1));
        }
        self.commit(around);
        for follower in followers {
            let Some((replica, lag)) = &mut running[follower] else { continue };
            replica.anchor = self.anchor;
            let known = self.history.partition_point(|(committed, _)| *committed + *lag <= now);
            if known > replica.applied {
                (replica.applied, replica.catalogue) = (known, self.history[known - 1].1.clone());
            }
        }
    }

    fn commit(&mut self, around: &mut Surroundings<'_>) {
        let (now, (last, end)) = (around.now, self.last_epoch());
        let fleet_now = self.anchor.map_or(end, |(then, fleet)| fleet + (now - then));
        let epoch_due = fleet_now + EPOCH_LEAD >= end;
        let published = self.publishing.take_if(|(at, _)| now >= *at);
        if self.revoking.is_empty() && self.remapping.is_none() && published.is_none() && !epoch_due
        {
            return;
        }
        let mut catalogue = self.latest().clone();
        if let Some((_, titles)) = published {
            catalogue.titles = (0..).map(title_name).zip(titles).collect();
        }
        if let Some(factor) = self.remapping.take() {
            catalogue.network = Some(around.scenario.network_map(factor).into());
        }
        for console in self.revoking.drain(..) {
            around.checks.lockout.committed(console, last + 1);
            if around.scenario.sabotage != Some(Sabotage::ForgetRevocations) {
                let name = console.to_string().parse().expect("a number is a valid name");
                catalogue.revoked.insert_cow(name);
            }
        }
        if epoch_due {
            let (start, secret) = (end.max(fleet_now), Secret::new(self.rng.random()));
            // After a gap the fleet skips ahead, past any number that a lost log may have used.
            let follows = last == 0 || (start == end && !std::mem::take(&mut self.has_lost_time));
            let sequence =
                if follows { last + 1 } else { (last + 1).max(A_YEAR + now.0.as_secs()) };
            catalogue.epochs.push(Epoch { sequence, start, end: start + EPOCH_LENGTH, secret });
            catalogue.epochs.drain(..catalogue.epochs.len().saturating_sub(EPOCHS_KEPT));
            around
                .checks
                .trace(now, format_args!("epoch {} starts in {:?}", sequence, start - fleet_now));
        }
        self.history.push((now, catalogue.into()));
    }

    fn latest(&self) -> &Catalogue {
        &self.history.last().expect("it starts with one").1
    }

    /// The last committed epoch's sequence number and end.
    fn last_epoch(&self) -> (u64, FleetTime) {
        self.latest().epochs.last().map(|epoch| (epoch.sequence, epoch.end)).unwrap_or_default()
    }
}
