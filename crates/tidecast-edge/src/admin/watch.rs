//! Follows a fleet from second to second. A slow or dead edge holds up no news of the others.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::de::DeserializeOwned;
use tidecast_trust::{FleetDir, Role};
use tidecast_wire::ids::EdgeId;
use tokio::task::JoinHandle;
use tokio::time::{Instant, timeout_at};

use super::link::ask_edge;
use super::protocol::{Answer, Copies, Detail, Failure, Report, Request, Titles};
use super::status::{add_up, answering, assemble};
use super::{Status, TitleStatus};

/// How long a look waits for answers. One that takes longer goes into a later look.
const PATIENCE: Duration = Duration::from_millis(500);

/// Asks the edges again and again, and changes nothing on them.
#[derive(Debug, Default)]
pub struct Watcher {
    reports: Poll<Report>,
    figures: Poll<Titles>,
    /// What each silent edge last said of its downloads, to this watcher or to another edge.
    absent: Copies,
    asking_others: Option<JoinHandle<Copies>>,
    sent_bps: BTreeMap<EdgeId, u64>,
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
    /// The rest, which a studio is not told either.
    pub status: Option<Status>,
}

#[derive(Debug)]
struct Poll<T> {
    asked: BTreeMap<EdgeId, JoinHandle<(Answer<T>, Instant)>>,
    answers: BTreeMap<EdgeId, Answer<T>>,
    came: BTreeMap<EdgeId, Instant>,
}

impl Watcher {
    /// The latest word of each edge. There is none until each has answered or failed to.
    pub async fn look(&mut self, fleet: &FleetDir) -> Option<Look> {
        let is_studio = fleet.admin_certificate().is_ok_and(|own| own.role() == Some(Role::Studio));
        let mut look =
            if is_studio { self.as_studio(fleet).await } else { self.as_admin(fleet).await };
        self.recall_absent(fleet).await;
        self.absent.add_to(&mut look.titles);
        look.status.iter_mut().for_each(|status| status.add_bytes_of(&self.absent));
        (look.answering + look.failures.len() == fleet.edges().len()).then_some(look)
    }

    async fn recall_absent(&mut self, fleet: &FleetDir) {
        if let Some(task) = self.asking_others.take_if(|task| task.is_finished()) {
            self.absent.keep_later(task.await.unwrap_or_default());
        }
        let present = [answering(&self.reports.answers), answering(&self.figures.answers)].concat();
        self.absent.edges.retain(|edge, _| !present.contains(edge));
        let ask = || tokio::spawn(Copies::of_absent(fleet.clone(), present));
        self.asking_others.get_or_insert_with(ask);
    }

    async fn as_admin(&mut self, fleet: &FleetDir) -> Look {
        let request =
            || Request::Report { links: true, revoked: String::new(), detail: Detail::Live };
        for (edge, earlier, elapsed) in self.reports.ask(fleet, request).await {
            let sent = |report: &Report| report.edge.stats.total_sent_bytes();
            let bytes = self.reports.of(edge).map_or(0, sent).saturating_sub(sent(&earlier));
            self.sent_bps.insert(edge, (8.0 * bytes as f64 / elapsed.as_secs_f64()) as u64);
            self.absent.keep_later(Copies::of_own(edge, earlier.titles));
        }
        let mut status = assemble(fleet, &self.reports.answers, true);
        let rates = self.reports.answers.keys().filter_map(|edge| self.sent_bps.get(edge));
        let titles = std::mem::take(&mut status.titles);
        Look { sent_bps: Some(rates.sum()), status: Some(status), ..self.reports.look(titles) }
    }

    async fn as_studio(&mut self, fleet: &FleetDir) -> Look {
        for (edge, earlier, _) in self.figures.ask(fleet, || Request::Figures {}).await {
            self.absent.keep_later(Copies::of_own(edge, earlier.titles));
        }
        let mut lists =
            Vec::from_iter(self.figures.answers.values().flatten().map(|it| &it.titles));
        lists.sort_by_key(|titles| titles.len());
        self.figures.look(add_up(lists))
    }
}

impl<T: DeserializeOwned + Send + 'static> Poll<T> {
    /// Asks each edge that is not being asked already. Returns the answers that have been replaced,
    /// each with how long it stood.
    async fn ask(
        &mut self,
        fleet: &FleetDir,
        request: fn() -> Request,
    ) -> Vec<(EdgeId, T, Duration)> {
        self.answers.retain(|id, _| fleet.edges().iter().any(|edge| edge.id == *id));
        for edge in fleet.edges().iter().map(|edge| edge.id) {
            let fleet = fleet.clone();
            let ask = async move { (ask_edge(&fleet, edge, &request()).await, Instant::now()) };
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

    fn of(&self, edge: EdgeId) -> Option<&T> {
        self.answers.get(&edge)?.as_ref().ok()
    }

    fn look(&self, titles: Vec<TitleStatus>) -> Look {
        let failures = self.answers.values().filter_map(|it| Some(it.as_ref().err()?.to_string()));
        let answering = self.answers.values().flatten().count();
        Look { titles, answering, failures: failures.collect(), sent_bps: None, status: None }
    }
}

impl<T> Default for Poll<T> {
    fn default() -> Self {
        Self { asked: BTreeMap::new(), answers: BTreeMap::new(), came: BTreeMap::new() }
    }
}
