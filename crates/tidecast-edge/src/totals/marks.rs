//! Carries the questions and answers by which [a download's bytes are counted once](tidecast_sender::census::stays).

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidecast_fleet::Fleet;
use tidecast_net::now;
use tidecast_sender::census::stays::{Mark, Marks, StayId};
use tidecast_sender::stats::Stats;
use tidecast_wire::ids::EdgeId;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::{ANSWER_WAIT, STAYS_AT_ONCE, Totals, tell};

const ASK_EVERY: Duration = Duration::from_millis(500);

/// This edge's own marks, and those of the edges whose witness it is.
#[derive(Default)]
pub(crate) struct KnownMarks(Mutex<BTreeMap<EdgeId, Marks>>);

/// An edge of 0.5 answers with other fields.
#[derive(Serialize, Deserialize)]
pub(crate) struct MarksFound {
    #[serde(default)]
    marks: Vec<(StayId, Mark)>,
}

impl KnownMarks {
    pub fn note(&self, edge: EdgeId, marks: &[(StayId, Mark)]) {
        self.lock().entry(edge).or_default().note(now(), marks);
    }

    /// Another edge is its witness now, so these would fall behind its totals.
    pub fn forget(&self, edge: EdgeId) {
        self.lock().remove(&edge);
    }

    pub fn of(&self, stays: &[StayId]) -> MarksFound {
        MarksFound { marks: self.lock().values().flat_map(|marks| marks.of(stays)).collect() }
    }

    /// Asks every edge about the consoles that have lately come to this one.
    pub async fn keep_asking(self: Arc<Self>, fleet: Fleet, stats: Arc<Stats>) {
        let (mut tasks, mut reachable) = (JoinSet::new(), Vec::new());
        loop {
            sleep(ASK_EVERY).await;
            while tasks.try_join_next().is_some() {}
            self.lock().values_mut().for_each(|marks| marks.forget_old(now()));
            let before = std::mem::replace(&mut reachable, fleet.status().reachable);
            // An edge that was paused has counted more than its witness knew.
            let has_returned = reachable.iter().any(|edge| !before.contains(edge));
            for stays in stats.questions(now(), has_returned).chunks(STAYS_AT_ONCE) {
                stats.hear_marks(self.of(stays).marks);
                let question =
                    Totals { is_question: true, stays: stays.into(), ..Totals::default() };
                let question = Arc::new(question);
                for &edge in &reachable {
                    let (fleet, stats, question) = (fleet.clone(), stats.clone(), question.clone());
                    tasks.spawn(timeout(ANSWER_WAIT, async move {
                        let answer = tell(&fleet, edge, &question).await;
                        answer.map(|MarksFound { marks }| stats.hear_marks(marks))
                    }));
                }
            }
        }
    }

    fn lock(&self) -> MutexGuard<'_, BTreeMap<EdgeId, Marks>> {
        self.0.lock().expect("no holder panics")
    }
}
