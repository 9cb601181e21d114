//! A mirror download's dealings with its application and its line: when it may fetch and how fast, when it tries
//! again, and what it reports.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use tidecast_http::Client;
use tidecast_net::{Waker, now};
use tidecast_receiver::{LineUse, Turn};
use tidecast_wire::message::LEAST_ALLOWED_BPS;
use tidecast_wire::time::Time;

use super::files::{Failure, Files, Setback};
use super::flow::Flow;
use super::retries::{LEAST_FLOW, PAUSE, Retries, pause, renew_connections};
use super::{Goal, Mirror, Wanted};
use crate::control::Origin;
use crate::line::{Claim, Place, TINY_BYTES};
use crate::long_call::Busy;
use crate::progress_throttle::ProgressThrottle;
use crate::{Control, Error, Event, MirrorFault, Progress, Refusal, Wait};

/// How often the application's wishes are looked at.
pub(super) const TICK: Duration = Duration::from_millis(20);
/// The application hears of a mirror that has sent less than [`LEAST_FLOW`] in this long, and again as often.
const REPORT: Duration = Duration::from_secs(3);
/// What a tiny download asks of the one that has the line.
const TINY_BPS: u64 = 10_000_000;

pub(super) struct Session<'a> {
    mirror: &'a Mirror,
    goal: Option<&'a Goal>,
    client: Arc<Client>,
    control: &'a Control,
    pub events: &'a mut dyn FnMut(Event),
    busy: &'a Busy,
    place: Place,
    flow: Arc<Flow>,
    pub retries: Arc<Retries>,
    has_fleet: bool,
    throttle: ProgressThrottle,
    pub progress: Progress,
    /// What it has yet to fetch, as far as it knows.
    pub bytes_left: u64,
    pub is_waiting_for_sink: bool,
    /// The last, until an attempt gets further.
    setback: Option<Setback>,
    setbacks_in_a_row: u32,
    /// When it last reported or had no need to, and the bytes received by then.
    last_news: (Time, u64),
    told: Progress,
}

impl<'a> Session<'a> {
    pub fn new(
        &Wanted { mirror, goal, control, line, has_fleet, .. }: &Wanted<'a>,
        events: &'a mut dyn FnMut(Event),
        busy: &'a Busy,
    ) -> Result<Self, Error> {
        Ok(Self {
            mirror,
            goal,
            client: mirror.client()?,
            control,
            events,
            busy,
            place: line.join(now(), Waker::new()?),
            flow: Arc::default(),
            retries: Arc::default(),
            has_fleet,
            throttle: ProgressThrottle::default(),
            progress: Progress::default(),
            bytes_left: 0,
            is_waiting_for_sink: false,
            setback: None,
            setbacks_in_a_row: 0,
            last_news: (now(), 0),
            told: Progress::default(),
        })
    }

    /// The means for the next attempt.
    pub fn files(&self) -> Files {
        Files {
            mirror: self.mirror.clone(),
            goal: self.goal.cloned(),
            client: self.client.clone(),
            flow: self.flow.clone(),
            retries: self.retries.clone(),
        }
    }

    /// Makes attempts until one works.
    pub fn persist<T>(
        &mut self,
        attempt: impl AsyncFn(Files) -> Result<T, Failure>,
    ) -> Result<T, Error> {
        loop {
            self.wait_until_free()?;
            let mut work = pin!(attempt(self.files()));
            while self.tick()? {
                match self.wait(&mut work) {
                    None => continue,
                    Some(Ok(value)) => {
                        self.note_success();
                        return Ok(value);
                    }
                    Some(Err(failure)) => self.back_off(failure)?,
                }
                break;
            }
        }
    }

    /// Runs the connections until `work` ends, or for one tick.
    pub fn wait<T>(&self, work: impl Future<Output = T>) -> Option<T> {
        let work = async { tokio::time::timeout(TICK, work).await.ok() };
        self.busy.resting(|| self.client.block_on(work))
    }

    /// Waits for one tick.
    pub fn rest(&self) {
        self.wait(std::future::pending::<()>());
    }

    pub fn wait_until_free(&mut self) -> Result<(), Error> {
        while !self.tick()? {
            self.rest();
        }
        Ok(())
    }

    pub fn note_success(&mut self) {
        (self.setback, self.setbacks_in_a_row) = (None, 0);
    }

    /// Reports a failure, and waits for the time to try again or for another URL.
    pub fn back_off(&mut self, failure: Failure) -> Result<(), Error> {
        let setback = match failure {
            Failure::Passing(setback) => setback,
            // The fleet may return, and will not need the mirror.
            Failure::Lasting(Error::Mirror(error)) if self.has_fleet => {
                tracing::warn!(%error, "the mirror is of no use in this outage");
                Setback { fault: Some(MirrorFault::Unusable), ..Setback::default() }
            }
            Failure::Lasting(error) => return Err(error),
        };
        // The application may renew the URL as it hears of this.
        let (access, began) = (self.mirror.access(), now());
        let pause = pause(setback, self.setbacks_in_a_row);
        renew_connections(&self.client, setback, self.setbacks_in_a_row);
        // An application that renews it with one that is denied too must not make this spin.
        let least = if self.setbacks_in_a_row == 0 { Duration::ZERO } else { PAUSE.least };
        (self.setback, self.setbacks_in_a_row) = (Some(setback), self.setbacks_in_a_row + 1);
        self.report_setback(setback);
        let is_denied = setback.fault == Some(MirrorFault::Denied);
        loop {
            let is_renewed = !Arc::ptr_eq(&access, &self.mirror.access());
            if now() - began >= if is_renewed && is_denied { least } else { pause } {
                return Ok(());
            }
            self.tick()?;
            self.rest();
        }
    }

    /// Exchanges news with the application and the line, and returns whether requests may be open. It fails with
    /// [`Error::Cancelled`] if the download has turned to its fleet, too.
    pub fn tick(&mut self) -> Result<bool, Error> {
        self.progress.hash_bytes = self.flow.hash_bytes();
        let wishes = self.control.exchange(self.progress, self.is_waiting_for_sink);
        let (Origin::Mirror { cap_bps }, false) = (wishes.origin, wishes.cancelled) else {
            return Err(Error::Cancelled);
        };
        let own_cap = cap_bps.into_iter().chain(wishes.cap_bps).min();
        let (is_tiny, is_ready) = (self.bytes_left <= TINY_BYTES, !wishes.paused);
        let wanted_bps = if is_tiny { TINY_BPS } else { 0 };
        let claim = Claim {
            is_ready,
            is_waiting_for_sink: self.is_waiting_for_sink,
            priority: wishes.priority,
            cap_bps: own_cap,
            bytes_left: self.bytes_left,
            unicast_bytes: self.progress.unicast_bytes + self.progress.hash_bytes,
            line_use: LineUse {
                lacks_wanted: is_tiny && is_ready,
                wanted_bps,
                ..LineUse::default()
            },
            is_dormant: true,
            ..Claim::default()
        };
        let grant = self.place.exchange(now(), claim);
        let cap_bps = own_cap.into_iter().chain(grant.cap_bps).min();
        let hindrance = match () {
            () if wishes.paused => None,
            () if matches!(grant.turn, Turn::Waiting { .. }) && !is_tiny => Some(Wait::Turn),
            () if cap_bps.is_some_and(|cap| cap < LEAST_ALLOWED_BPS) => Some(Wait::Cap),
            () => None,
        };
        if self.control.set_waiting_for_turn(hindrance == Some(Wait::Turn)) && hindrance.is_some() {
            self.report(hindrance);
        }
        self.flow.set_cap(cap_bps);
        self.tell_progress();
        let received = self.flow.received();
        let is_failing = self.setback.or(self.retries.setback()).is_some();
        let has_flowed = received - self.last_news.1 >= LEAST_FLOW && !is_failing;
        // No progress is told until the hash list is whole, and that of a large part may take minutes.
        let tells_progress = self.progress.total_bytes > 0;
        if self.retries.take_news() {
            self.report(None);
        } else if wishes.paused || has_flowed && tells_progress {
            self.last_news = (now(), received);
        } else if now() - self.last_news.0 >= REPORT {
            let storage = self.is_waiting_for_sink.then_some(Wait::Storage);
            let cap = (self.flow.is_in_debt() && !is_failing).then_some(Wait::Cap);
            self.report(hindrance.or(storage).or(has_flowed.then_some(Wait::SlowLink)).or(cap));
        }
        Ok(is_ready && hindrance.is_none())
    }

    /// Tells the last progress.
    pub fn end(&mut self) {
        self.tell_progress();
        self.throttle.flush(now()).into_iter().for_each(|it| (self.events)(Event::Progress(it)));
        self.control.exchange(self.progress, true);
        self.control.set_waiting_for_turn(false);
        // Requests that were given up close their connections only once they run again.
        self.client.block_on(async {
            for _ in 0..3 {
                tokio::task::yield_now().await;
            }
        });
    }

    pub fn tell_progress(&mut self) {
        let due = match std::mem::replace(&mut self.told, self.progress) == self.progress {
            true => self.throttle.poll(now()),
            false if self.progress.total_bytes == 0 => None,
            false => self.throttle.offer(now(), self.progress),
        };
        due.into_iter().for_each(|it| (self.events)(Event::Progress(it)));
    }

    /// Says why nothing comes: for a reason of the console's `own`, or else of the mirror's.
    fn report(&mut self, own: Option<Wait>) {
        self.last_news = (now(), self.flow.received());
        let silent = Setback { fault: Some(MirrorFault::Silent), ..Setback::default() };
        match own {
            Some(own) => (self.events)(Event::Waiting(own)),
            None => self.report_setback(self.retries.setback().or(self.setback).unwrap_or(silent)),
        }
    }

    fn report_setback(&mut self, Setback { fault, lacks_title, retry_after }: Setback) {
        self.last_news = (now(), self.flow.received());
        if lacks_title {
            let retry_after = retry_after.filter(|time| !time.is_zero());
            (self.events)(Event::Refused { reason: Some(Refusal::UnknownTitle), retry_after });
        }
        fault.into_iter().for_each(|it| (self.events)(Event::Waiting(Wait::Mirror(it))));
    }
}
