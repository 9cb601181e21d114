//! Follows a fleet from second to second. A slow or dead edge holds up no news of the others.

use std::collections::BTreeMap;
use std::time::Duration;

use tidecast_trust::FleetDir;
use tidecast_wire::ids::EdgeId;
use tokio::task::JoinHandle;
use tokio::time::{Instant, timeout_at};

use super::link::ask_edge;
use super::protocol::{Answer, Copies, Detail, Failure, Report, Request};
use super::publish::is_studio;
use super::roster::Roster;
use super::status::{answering, assemble};
use super::{Error, HISTORY_WAIT, Status, TitleStatus, history, old_archives};

/// How long a look waits for answers. One that takes longer goes into a later look.
const PATIENCE: Duration = Duration::from_millis(500);
/// Each comparison of the histories reads the folder's whole copy.
const COMPARE_EVERY: Duration = Duration::from_secs(10);

/// Asks the edges again and again, and changes nothing that they serve.
#[derive(Debug, Default)]
pub struct Watcher {
    reports: Poll,
    /// The edges that the last look named, which the folder may not list.
    roster: Roster,
    /// What each silent edge last said of its downloads, to this watcher or to another edge.
    absent: Copies,
    asking_others: Option<JoinHandle<Copies>>,
    sent_bps: BTreeMap<EdgeId, u64>,
    comparison: Comparison,
}

/// The fleet at one moment.
#[derive(Clone, Debug, Default)]
pub struct Look {
    /// The titles that the folder may see. Their sums keep what an edge said before it fell silent.
    pub titles: Vec<TitleStatus>,
    /// How many edges answer.
    pub answering: usize,
    /// Why each of the others does not.
    pub failures: Vec<String>,
    /// The rate at which the edges send to consoles. A studio is not told.
    pub sent_bps: Option<u64>,
    /// Whether the folder is a studio's.
    pub is_studio: bool,
    /// The rest. A studio is told only what bears on the fleet's health.
    pub status: Option<Status>,
}

#[derive(Debug, Default)]
struct Poll {
    asked: BTreeMap<EdgeId, JoinHandle<(Answer<Report>, Instant)>>,
    answers: BTreeMap<EdgeId, Answer<Report>>,
    came: BTreeMap<EdgeId, Instant>,
}

/// Of the folder's copy of the history with the fleet's.
#[derive(Debug, Default)]
struct Comparison {
    running: Option<JoinHandle<Result<(), Error>>>,
    began: Option<Instant>,
    failure: Option<Error>,
}

impl Watcher {
    /// The latest word of each edge. There is none until each has answered or failed to.
    pub async fn look(&mut self, fleet: &FleetDir) -> Option<Look> {
        let fleet = &mut fleet.clone();
        self.roster.apply_to(fleet);
        let mut look = self.ask(fleet).await;
        self.recall_absent(fleet).await;
        if let Some(status) = &mut look.status {
            status.complete_totals(&self.absent);
            look.titles = std::mem::take(&mut status.titles);
        }
        self.roster.apply_to(fleet);
        fleet.edges().iter().all(|edge| self.reports.answers.contains_key(&edge.id)).then_some(look)
    }

    async fn recall_absent(&mut self, fleet: &FleetDir) {
        if let Some(task) = self.asking_others.take_if(|task| task.is_finished()) {
            self.absent.keep_later(task.await.unwrap_or_default());
        }
        let present = answering(&self.reports.answers);
        self.absent.edges.retain(|edge, _| !present.contains(edge));
        let removed = self.roster.members.removed.clone();
        let ask = || tokio::spawn(Copies::of_absent(fleet.clone(), present, removed));
        self.asking_others.get_or_insert_with(ask);
    }

    async fn ask(&mut self, fleet: &FleetDir) -> Look {
        let is_studio = is_studio(fleet);
        let request = || match is_studio {
            true => Request::Figures {},
            false => Request::Report { links: true, revoked: String::new(), detail: Detail::Live },
        };
        for (edge, earlier, elapsed) in self.reports.ask(fleet, request).await {
            let sent = |report: &Report| report.edge.stats.total_sent_bytes();
            let bytes = self.reports.of(edge).map_or(0, sent).saturating_sub(sent(&earlier));
            self.sent_bps.insert(edge, (8.0 * bytes as f64 / elapsed.as_secs_f64()) as u64);
            self.absent.keep_later(Copies::of_own(edge, earlier.titles));
        }
        let mut status = assemble(fleet, &self.reports.answers, true);
        self.comparison.keep_up(fleet, &status).await;
        status.add_findings(self.comparison.failure.as_ref(), &old_archives::unsettled(fleet));
        let rates = self.reports.answers.keys().filter_map(|edge| self.sent_bps.get(edge));
        if status.roster.is_current || !self.roster.is_current {
            self.roster = status.roster.clone();
        }
        let sent_bps = (!is_studio).then(|| rates.sum());
        Look { is_studio, sent_bps, status: Some(status), ..self.reports.look() }
    }
}

impl Comparison {
    async fn keep_up(&mut self, fleet: &FleetDir, status: &Status) {
        let is_due = self.began.is_none_or(|at| at.elapsed() >= COMPARE_EVERY);
        if is_due && self.running.is_none() && status.has_majority() {
            let fleet = fleet.clone();
            let compare = async move { history::compare(&fleet, HISTORY_WAIT, false).await };
            (self.running, self.began) = (Some(tokio::spawn(compare)), Some(Instant::now()));
        }
        if let Some((task, began)) = self.running.as_mut().zip(self.began)
            && let Ok(outcome) = timeout_at(began + PATIENCE, task).await
        {
            self.failure = outcome.unwrap_or_else(|panic| Err(Error::Start(panic.into()))).err();
            self.running = None;
        }
    }
}

impl Poll {
    /// Asks each edge that is not being asked already. Returns the answers that have been replaced,
    /// each with how long it stood.
    async fn ask(
        &mut self,
        fleet: &FleetDir,
        request: impl Fn() -> Request,
    ) -> Vec<(EdgeId, Report, Duration)> {
        self.answers.retain(|id, _| fleet.edges().iter().any(|edge| edge.id == *id));
        for edge in fleet.edges().iter().map(|edge| edge.id) {
            let (fleet, request) = (fleet.clone(), request());
            let ask = async move { (ask_edge(&fleet, edge, &request).await, Instant::now()) };
            self.asked.entry(edge).or_insert_with(|| tokio::spawn(ask));
        }
        let (deadline, mut replaced) = (Instant::now() + PATIENCE, Vec::new());
        for (edge, mut task) in std::mem::take(&mut self.asked) {
            match timeout_at(deadline, &mut task).await {
                Ok(Ok((answer, came))) => {
                    let earlier = self.answers.insert(edge, answer).and_then(Result::ok);
                    let earlier = earlier.zip(self.came.insert(edge, came));
                    replaced.extend(earlier.map(|(answer, then)| (edge, answer, came - then)));
                }
                Ok(Err(panic)) => {
                    _ = self.answers.insert(edge, Err(Failure::Silent(panic.to_string())))
                }
                Err(_) => _ = self.asked.insert(edge, task),
            }
        }
        replaced
    }

    fn of(&self, edge: EdgeId) -> Option<&Report> {
        self.answers.get(&edge)?.as_ref().ok()
    }

    fn look(&self) -> Look {
        let failures = self.answers.values().filter_map(|it| Some(it.as_ref().err()?.to_string()));
        let answering = self.answers.values().flatten().count();
        Look { answering, failures: failures.collect(), ..Look::default() }
    }
}
