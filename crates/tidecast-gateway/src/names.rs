//! Finds out which object a name stands for, and whether the fleet would serve it.

use std::collections::HashMap;
use std::pin::pin;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use tidecast_console::{Control, Error, Event, Layout, Name, Refusal, Wait};
use tokio::sync::{Mutex as AsyncMutex, Semaphore};
use tokio::time::{sleep, timeout};

use crate::problem::Problem;
use crate::{Fleet, lock};

/// Each question costs an edge a handshake, so its answer is kept this long. A refusal is kept briefly.
const FRESH: Duration = Duration::from_secs(10);
const REFUSAL_FRESH: Duration = Duration::from_secs(1);
/// How long the fleet has to answer, which is enough to find one live edge among 24.
const PATIENCE: Duration = Duration::from_secs(8);
/// The same, when an earlier answer can stand in.
const SHORT_PATIENCE: Duration = Duration::from_secs(3);
/// A login service's clock may be ahead. Its token is waited for as long as `tidecast get` would.
const EARLY_TOKEN: Duration = Duration::from_secs(60);
/// An edge may learn of a title this long after `publish` has returned.
const NEWS_DELAY: Duration = Duration::from_millis(300);
/// An edge allows one console eight connections, and downloads need some of them.
const AT_ONCE: usize = 4;
const MAX_NAMES: usize = 4096;

pub(crate) struct Names {
    fleet: Arc<Fleet>,
    /// Requests for one name wait at its lock, and share one answer.
    known: Mutex<HashMap<Name, Arc<AsyncMutex<Option<Answer>>>>>,
    questions: Semaphore,
    /// When the fleet last answered a question.
    answered: Mutex<Instant>,
}

#[derive(Clone)]
pub(crate) struct Found {
    pub layout: Layout,
    /// Why this is an earlier answer, if it is.
    pub outage: Option<Problem>,
}

struct Answer {
    outcome: Result<Found, Problem>,
    fresh_until: Instant,
}

/// Ends a question that nobody waits for any more.
struct CancelOnDrop(Control);

impl Drop for CancelOnDrop {
    fn drop(&mut self) {
        self.0.cancel();
    }
}

impl Names {
    pub fn new(fleet: Arc<Fleet>) -> Self {
        Self {
            fleet,
            known: Mutex::default(),
            questions: Semaphore::new(AT_ONCE),
            answered: Instant::now().into(),
        }
    }

    pub async fn resolve(&self, name: &Name) -> Result<Found, Problem> {
        let slot = self.slot(name);
        let mut slot = slot.lock().await;
        if let Some(answer) = slot.as_ref().filter(|answer| Instant::now() < answer.fresh_until) {
            return answer.outcome.clone();
        }
        let earlier = slot.as_ref().and_then(|answer| Some(answer.outcome.as_ref().ok()?.layout));
        let patience = if earlier.is_some() { SHORT_PATIENCE } else { PATIENCE };
        let (began, mut said) = (Instant::now(), self.ask(name, patience).await);
        while said == Err(Problem::Refused(Refusal::TokenNotYetValid))
            && began.elapsed() < EARLY_TOKEN
        {
            sleep(REFUSAL_FRESH).await;
            said = self.ask(name, patience).await;
        }
        if said == Err(Problem::Refused(Refusal::UnknownTitle)) {
            sleep(NEWS_DELAY).await;
            said = self.ask(name, patience).await;
        }
        let outcome = match (said, earlier) {
            (Ok(layout), _) => Ok(Found { layout, outage: None }),
            (Err(why), Some(layout)) if why.is_outage() => Ok(Found { layout, outage: Some(why) }),
            (Err(why), _) => Err(why),
        };
        let fresh_until = Instant::now() + if outcome.is_ok() { FRESH } else { REFUSAL_FRESH };
        *slot = Some(Answer { outcome: outcome.clone(), fresh_until });
        outcome
    }

    /// Spares the fleet a question about a name that it is serving blocks of.
    pub fn confirm(&self, name: &Name, layout: Layout) {
        if let Ok(mut slot) = self.slot(name).try_lock()
            && let Some(Answer { outcome: Ok(found), fresh_until }) = &mut *slot
            && found.layout.object() == layout.object()
        {
            (found.outage, *fresh_until) = (None, Instant::now() + FRESH);
        }
    }

    /// Has the next request ask the fleet again.
    pub fn forget(&self, name: &Name) {
        lock(&self.known).remove(name);
    }

    fn slot(&self, name: &Name) -> Arc<AsyncMutex<Option<Answer>>> {
        let mut known = lock(&self.known);
        if known.len() >= MAX_NAMES {
            known.retain(|_, slot| Arc::strong_count(slot) > 1);
        }
        known.entry(name.clone()).or_default().clone()
    }

    async fn ask(&self, name: &Name, patience: Duration) -> Result<Layout, Problem> {
        let hindrance = Arc::new(Mutex::new(Problem::Unreachable(Wait::NoAnswer { foreign: 0 })));
        // A queue that moves is worth waiting in, however long it is.
        let mut turn = pin!(self.questions.acquire());
        let _permit = loop {
            match timeout(patience, &mut turn).await {
                Ok(permit) => break permit,
                Err(_) if lock(&self.answered).elapsed() < patience => {}
                Err(_) => return Err(Problem::TooManyTitles),
            }
        };
        let question = async {
            let download = self.fleet.download(name).on_one_thread();
            let (control, hindrance) = (download.control(), hindrance.clone());
            let fleet = self.fleet.clone();
            let _guard = CancelOnDrop(control.clone());
            let look_up = move || {
                download.look_up(&mut |event| {
                    if let Event::Refused { reason: Some(why), retry_after: Some(Duration::ZERO) } =
                        event
                    {
                        fleet.note_refused_renewal(why);
                    } else if let Some(problem) = Problem::of_event(&event) {
                        if !problem.is_outage() {
                            control.cancel();
                        }
                        *lock(&hindrance) = problem;
                    }
                })
            };
            tokio::task::spawn_blocking(look_up).await
        };
        let outcome = timeout(patience, question).await;
        if outcome.is_ok() {
            *lock(&self.answered) = Instant::now();
        }
        match outcome {
            Err(_) | Ok(Ok(Err(Error::Cancelled))) => Err(lock(&hindrance).clone()),
            Ok(Ok(outcome)) => Ok(outcome?),
            Ok(Err(failed)) => Err(Problem::Local(failed.to_string())),
        }
    }
}
