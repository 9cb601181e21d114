//! Asks the fleet which object a name stands for, and whether it would serve that.
//!
//! An access has at most one question, which runs in the background for as long as someone needs its
//! answer. So no request cancels it, and the fleet is not asked about a name that nobody reads.
//! A few are put at a time, and those that a running response depends on go first once they have waited.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::Duration;

use tidecast_console::{Download, Error, Event, Layout, Line, Refusal, Tokens, Wait};
use tidecast_net::now;
use tidecast_receiver::WORTH_TELLING;
use tidecast_wire::time::Time;
use tokio::sync::{oneshot, watch};
use tokio::time::{Instant, sleep, timeout};

use crate::access::{Access, Credentials};
pub(crate) use crate::answers::PATIENCE;
use crate::answers::{Answers, QUEUEING, Service, Standing};
use crate::first_edge::FirstEdge;
use crate::problem::Problem;
use crate::title_tokens::TitleTokens;
use crate::{Fleet, lock};

/// How long a response that has begun waits for a token in place of a refused one, as a download does.
const RENEWAL: Duration = Duration::from_secs(30);
/// An edge may learn of a title this long after `publish` has returned.
const NEWS_DELAY: Duration = Duration::from_millis(300);
/// A question ends once nobody has needed it for this long. A client's next try then finds it running.
const UNNEEDED: Duration = Duration::from_secs(20);
/// How long a new request waits for a fresh answer while the last is still good.
const SHORT_PATIENCE: Duration = Duration::from_secs(3);
const TICK: Duration = Duration::from_millis(250);
/// Questions go first in the line's queue to connect, and leave one of its four places to downloads.
const AT_ONCE: usize = 3;
const MAX_QUESTIONS: usize = 4096;

pub(crate) struct Names {
    pub fleet: Fleet,
    first_edge: Mutex<FirstEdge>,
    answers: Mutex<Answers>,
    questions: Mutex<HashMap<Access, Question>>,
    /// Wakes those who wait for an answer.
    news: watch::Sender<()>,
}

#[derive(Default)]
struct Question {
    /// When it was first needed, and last.
    queued: Time,
    needed: Time,
    /// Whether a response that has begun needs it.
    is_urgent: bool,
    is_running: bool,
    /// When its hello went out, or else when it began.
    asked: Time,
    /// What holds it up, and since when.
    hindrance: Option<(Problem, Time)>,
    /// When an edge first said that it lacks the title, since the question was last put.
    lacked: Option<Time>,
    /// Whether one has ever said so.
    is_lacked: bool,
    trial: Option<Trial>,
}

/// A client's new token, which a running download shows by its key pass. That needs no place at an edge.
#[derive(Clone)]
struct Trial {
    /// What takes the verdict.
    tokens: Tokens,
    /// An access that the token would renew.
    earlier: Access,
    began: Time,
}

impl Names {
    pub fn new(fleet: Fleet) -> Self {
        let (first_edge, answers, questions, news) = Default::default();
        Self { fleet, first_edge, answers, questions, news }
    }

    /// The object for a new request.
    pub async fn resolve(self: &Arc<Self>, credentials: &Credentials) -> Result<Layout, Problem> {
        let (came, mut news) = (Instant::now(), self.news.subscribe());
        let mut early = None;
        loop {
            let is_late = came.elapsed() >= PATIENCE;
            let (access, standing) = self.best_standing(credentials, false);
            match standing {
                // A login service's clock may be a little ahead.
                Standing::Fresh(Err(it @ Problem::Refused(Refusal::TokenNotYetValid)))
                    if !is_late =>
                {
                    early = Some(it)
                }
                Standing::Fresh(outcome) => return outcome,
                Standing::StandsIn(layout) => return Ok(layout),
                Standing::Ageing(layout) if came.elapsed() >= SHORT_PATIENCE => return Ok(layout),
                _ if is_late => return Err(early.unwrap_or_else(|| self.hindrance(access))),
                _ => {}
            }
            let _looks_again = timeout(TICK, news.changed()).await;
        }
    }

    /// Waits until a response may go on sending `layout`. One whose first byte is yet to go, and is due `by`
    /// some time, waits no longer than that, and for no renewal.
    pub async fn allow(
        self: &Arc<Self>,
        credentials: &Credentials,
        layout: Layout,
        by: Option<Instant>,
    ) -> Result<(), Problem> {
        let (came, mut news) = (Instant::now(), self.news.subscribe());
        let mut began = came;
        loop {
            let (access, standing) = self.best_standing(credentials, true);
            match standing {
                Standing::Fresh(Ok(it)) | Standing::Ageing(it) | Standing::StandsIn(it) => {
                    let is_same = it.object() == layout.object();
                    return is_same.then_some(()).ok_or(Problem::Refused(Refusal::Replaced));
                }
                Standing::Unknown if by.is_some_and(|by| Instant::now() >= by) => {
                    return Err(self.hindrance(access));
                }
                Standing::Fresh(Err(it))
                    if by.is_none() && it.is_about_the_token() && came.elapsed() < RENEWAL =>
                {
                    began = Instant::now()
                }
                Standing::Fresh(Err(problem)) => return Err(problem),
                Standing::Unknown if began.elapsed() >= PATIENCE => {
                    let problem = self.hindrance(access);
                    if began.elapsed() >= patience_with(&problem) {
                        return Err(problem);
                    }
                }
                Standing::Unknown => {}
            }
            let _looks_again = timeout(TICK, news.changed()).await;
        }
    }

    /// A download of `layout`, which passes on what edges tell it of `name`.
    pub fn download(
        self: &Arc<Self>,
        access: &Access,
        layout: Layout,
        multicast: bool,
    ) -> Download {
        let (names, access, mut unicast_bytes) = (self.clone(), access.clone(), 0);
        let download = self.fleet.download(&access, multicast);
        download.reveal_channel_keys().observe(move |event| {
            names.hear(event);
            let renew = |service| lock(&names.answers).renew(now(), (&access, layout), service);
            match event {
                Event::Key { ends, .. } => renew(Service::Key(*ends)),
                Event::Progress(progress) => {
                    if std::mem::replace(&mut unicast_bytes, progress.unicast_bytes) < unicast_bytes
                    {
                        renew(Service::Block);
                    }
                }
                _ => Problem::of_event(event)
                    .iter()
                    .for_each(|problem| names.doubt(&access, problem)),
            }
        })
    }

    /// A download may learn of a ban before the last answer has run out.
    pub fn doubt(&self, access: &Access, problem: &Problem) {
        lock(&self.answers).doubt(now(), access, problem);
    }

    /// Changes some tokens. `change` returns their accesses, whose refusals then no longer hold.
    pub fn change_tokens<Changed: IntoIterator<Item = Access>>(
        &self,
        change: impl FnOnce(&mut TitleTokens) -> Changed,
    ) {
        let changed = change(&mut lock(&self.fleet.tokens));
        changed.into_iter().for_each(|access| lock(&self.answers).token_changed(&access));
    }

    /// Never ends.
    pub async fn watch_for_pauses(self: Arc<Self>) {
        loop {
            lock(&self.answers).note_running(now());
            sleep(TICK).await;
        }
    }

    /// The standing of an access that the fleet allows, or else of the first whose token it has not refused.
    fn best_standing<'a>(
        self: &Arc<Self>,
        credentials: &'a Credentials,
        is_urgent: bool,
    ) -> (&'a Access, Standing) {
        let rank = |(index, access)| {
            // That marks its tokens as in use.
            lock(&self.fleet.tokens).of(now(), access);
            match lock(&self.answers).standing(now(), access) {
                Standing::Fresh(Ok(_)) => Some((0, index)),
                Standing::Ageing(_) | Standing::StandsIn(_) => Some((1, index)),
                Standing::Fresh(Err(_)) | Standing::Unknown => None,
            }
        };
        let allowed = credentials.accesses.iter().enumerate().filter_map(rank).min();
        let mut refused = None;
        for index in
            allowed.map(|(_, index)| index).into_iter().chain(0..credentials.accesses.len())
        {
            let access = &credentials.accesses[index];
            match self.standing(access, is_urgent) {
                Standing::Fresh(Err(problem)) if problem.depends_on_the_token() => {
                    // A header that is meant for a CDN says less than any other token's refusal.
                    refused.take_if(|(_, first)| *first == Problem::Refused(Refusal::BadToken));
                    refused.get_or_insert((access, problem));
                }
                standing => return (credentials.turn_to(index), standing),
            }
        }
        let (access, problem) = refused.expect("a request has an access");
        (access, Standing::Fresh(Err(problem)))
    }

    /// Asks the fleet too, if that is due.
    fn standing(self: &Arc<Self>, access: &Access, is_urgent: bool) -> Standing {
        // A question leaves only after its answer is in, so one that has just ended is not put again.
        let (mut questions, now) = (lock(&self.questions), now());
        let standing = lock(&self.answers).standing(now, access);
        if matches!(standing, Standing::Fresh(_)) {
            return standing;
        }
        if let Some(question) = questions.get_mut(access) {
            (question.needed, question.is_urgent) = (now, question.is_urgent || is_urgent);
            self.follow_trial(access, question);
        } else if is_urgent || questions.len() < MAX_QUESTIONS {
            let question = Question { queued: now, needed: now, is_urgent, ..Question::default() };
            questions.insert(access.clone(), question);
            self.start_next(&mut questions);
        }
        standing
    }

    /// Puts a question's token on trial once it is held up, by the fleet or by other questions. One that has its
    /// verdict needs no connection, and so need not wait for room.
    fn follow_trial(self: &Arc<Self>, access: &Access, question: &mut Question) {
        if question.trial.is_none() && (!question.is_running || question.hindrance.is_some()) {
            let trial = lock(&self.fleet.tokens).put_on_trial(access);
            question.trial = trial.map(|(tokens, earlier)| Trial { tokens, earlier, began: now() });
        }
        let is_accepted = |trial: &Trial| self.verdict_of(access, trial).is_some();
        if !question.is_running && question.trial.as_ref().is_some_and(is_accepted) {
            question.is_running = true;
            tokio::spawn(self.clone().ask(access.clone(), question.queued));
        }
    }

    /// Puts the next question, if there is room.
    fn start_next(self: &Arc<Self>, questions: &mut HashMap<Access, Question>) {
        let now = now();
        questions.retain(|_, it| it.is_running || now - it.needed < UNNEEDED);
        if questions.values().filter(|it| it.is_running).count() < AT_ONCE
            && let Some((access, next)) = questions
                .iter_mut()
                .filter(|(_, it)| !it.is_running)
                .min_by_key(|(_, it)| it.rank(now))
        {
            next.is_running = true;
            tokio::spawn(self.clone().ask(access.clone(), next.queued));
        }
    }

    fn must_make_way(&self, access: &Access) -> bool {
        let questions = lock(&self.questions);
        questions
            .get(access)
            .is_some_and(|own| questions.values().any(|it| own.yields_to(now(), it)))
    }

    /// What holds up the name's question, or else those that are ahead of it.
    fn hindrance(&self, access: &Access) -> Problem {
        let questions = lock(&self.questions);
        let of = |question: &Question| question.hindrance.clone().map(|(problem, _)| problem);
        let shared = || questions.values().filter_map(of).find(|problem| !problem.is_verdict());
        questions.get(access).and_then(of).or_else(shared).unwrap_or(Problem::TooManyTitles)
    }

    async fn ask(self: Arc<Self>, access: Access, queued: Time) {
        let (is_early, mut outcome) = (now() - queued < NEWS_DELAY, self.look_up(&access).await);
        // Another fleet may have taken a remembered address, and answer before the name server does.
        if matches!(outcome, Some(Err(Problem::Fleet(_)))) && self.fleet.forget_edges() {
            *lock(&self.first_edge) = FirstEdge::default();
            outcome = self.look_up(&access).await;
        }
        if is_early && outcome == Some(Err(Problem::Refused(Refusal::UnknownTitle))) {
            sleep(queued + NEWS_DELAY - now()).await;
            outcome = self.look_up(&access).await;
        }
        if matches!(outcome, Some(Ok(_))) {
            self.change_tokens(|all| all.accept(now(), &access));
        }
        let asked = self.question(&access, |question| question.asked).unwrap_or_default();
        let is_given_up = outcome.is_none();
        let is_unknown = lock(&self.answers).standing(now(), &access) == Standing::Unknown;
        match outcome {
            // A failure of the gateway's own, such as a lack of sockets, takes back no edge's word.
            Some(Err(problem)) if !problem.is_verdict() && !is_unknown => sleep(TICK).await,
            Some(outcome) => {
                let mut answers = lock(&self.answers);
                let is_renewed = asked < lock(&self.fleet.tokens).of(now(), &access).changed;
                if !(is_renewed && outcome.as_ref().is_err_and(Problem::depends_on_the_token)) {
                    answers.answer((asked, now()), &access, outcome);
                }
            }
            None => {}
        }
        let mut questions = lock(&self.questions);
        if let Some(old) = questions.remove(&access).filter(|it| is_given_up && it.is_lacked) {
            questions.insert(access, old.again(now()));
        }
        self.start_next(&mut questions);
        self.news.send_replace(());
    }

    /// `None` if it was given up.
    async fn look_up(self: &Arc<Self>, access: &Access) -> Option<Result<Layout, Problem>> {
        if let Some(layout) = self.answer_by_trial(access) {
            return Some(Ok(layout));
        }
        let is_crowded = lock(&self.questions).values().any(|it| !it.is_running);
        let first = lock(&self.first_edge).choose(is_crowded);
        let download = self.fleet.download(access, true).on_one_thread().dialling_first(first);
        let (control, (done, mut outcome)) = (download.control(), oneshot::channel());
        control.set_priority(i32::MAX);
        self.question(access, |it| (it.asked, it.hindrance) = (now(), None));
        let (names, its_access) = (self.clone(), access.clone());
        let run = move || _ = done.send(names.run(&its_access, download, first));
        if let Err(failed) = thread::Builder::new().name("question".into()).spawn(run) {
            return Some(Err(Problem::Local(failed.to_string())));
        }
        loop {
            if let Ok(outcome) = timeout(TICK, &mut outcome).await {
                return outcome.ok()?;
            }
            let (may_go_on, hindrance) =
                self.question(access, |it| (it.may_go_on(now()), it.hindrance.clone()))?;
            if let Some(layout) = self.answer_by_trial(access) {
                control.cancel();
                return Some(Ok(layout));
            }
            match hindrance {
                _ if !may_go_on || self.must_make_way(access) => control.cancel(),
                Some((problem, since)) if problem.is_silence() => {
                    // A path that takes no new connection may still carry a download's.
                    let heard = Line::of_process().edge_heard();
                    let mut answers = lock(&self.answers);
                    answers.hear_edge(heard);
                    answers.hear_nothing(now(), since - WORTH_TELLING);
                }
                _ => {}
            }
        }
    }

    /// The object, if the question's trial has answered it. That answer is no fresher than the trial's start.
    fn answer_by_trial(&self, access: &Access) -> Option<Layout> {
        let trial = self.question(access, |question| question.trial.clone())??;
        let layout = self.verdict_of(access, &trial)?;
        self.question(access, |question| question.asked = trial.began).and(Some(layout))
    }

    /// The object, once an edge has accepted the token on trial.
    fn verdict_of(&self, access: &Access, trial: &Trial) -> Option<Layout> {
        let layout = lock(&self.answers).last_layout(&trial.earlier)?;
        let mut all = lock(&self.fleet.tokens);
        all.of(now(), access).tokens.adopt_verdict(&trial.tokens).then_some(layout)
    }

    fn run(
        &self,
        access: &Access,
        download: Download,
        first: Option<SocketAddr>,
    ) -> Option<Result<Layout, Problem>> {
        let (control, mut verdict) = (download.control(), None);
        let (began, mut reached) = (now(), None);
        let outcome = download.look_up(&mut |event| {
            self.hear(&event);
            if let Event::Refused { reason: Some(why), retry_after: Some(Duration::ZERO) } = event
                && Problem::Refused(why).is_about_the_token()
            {
                tracing::warn!(reason = %why, "trying again with another token");
                self.question(access, |question| question.tries_another_token(now()));
            }
            match (Problem::of_event(&event), event) {
                (Some(problem), _) if problem.is_verdict() => {
                    verdict = Some(problem);
                    control.cancel();
                }
                (Some(problem), _) => {
                    _ = self.question(access, |question| question.hinder(now(), problem))
                }
                (None, Event::Connected(edge)) => {
                    reached = Some(edge);
                    self.question(access, Question::connected);
                }
                _ => {}
            }
        });
        reached.inspect(|edge| lock(&self.first_edge).note(first, *edge, now() - began));
        match outcome {
            Err(Error::Cancelled) => verdict.map(Err),
            outcome => Some(outcome.map_err(Problem::from)),
        }
    }

    fn hear(&self, event: &Event) {
        if let Event::Connected(edge) = event {
            self.fleet.note_edge(*edge);
        }
        if is_sound(event) {
            lock(&self.answers).hear_edge(now());
        }
    }

    fn question<T>(&self, access: &Access, with: impl FnOnce(&mut Question) -> T) -> Option<T> {
        lock(&self.questions).get_mut(access).map(with)
    }
}

impl Question {
    /// The lowest goes first. Titles that edges lack go late, and requests that have given up go last.
    /// A running response has some seconds to spare, so it keeps new requests out only when there are too many.
    fn rank(&self, now: Time) -> (bool, bool, bool, Time) {
        let is_pressed = self.is_urgent && now - self.queued >= QUEUEING;
        let is_abandoned = !self.is_urgent && now - self.needed > 4 * TICK;
        (!is_pressed, is_abandoned, self.is_lacked, self.queued)
    }

    /// Whether edges lack its title, and it holds up one that goes before it.
    fn yields_to(&self, now: Time, other: &Self) -> bool {
        self.lacked.is_some() && !other.is_running && other.rank(now) < self.rank(now)
    }

    /// Its place at the back of the queue, once it has made way.
    fn again(self, now: Time) -> Self {
        let Self { needed, hindrance, is_lacked, .. } = self;
        Self { queued: now, needed, hindrance, is_lacked, ..Self::default() }
    }

    fn connected(&mut self) {
        self.asked = now();
        self.hindrance.take_if(|(problem, _)| matches!(problem, Problem::Unreachable(_)));
    }

    /// A title that edges lack must make way for others. Any other hindrance would hold those up too.
    fn may_go_on(&self, now: Time) -> bool {
        now - self.needed < UNNEEDED && self.lacked.is_none_or(|since| now - since <= PATIENCE)
    }

    /// One token's refusal is no verdict while another may yet be accepted.
    fn tries_another_token(&mut self, now: Time) {
        self.hinder(now, Problem::TryingTokens);
    }

    fn hinder(&mut self, now: Time, problem: Problem) {
        if problem == Problem::Refused(Refusal::Filling) {
            self.lacked.get_or_insert(now);
            self.is_lacked = true;
        }
        let is_same =
            |last: &Problem| *last == problem || (last.is_silence() && problem.is_silence());
        let since = self.hindrance.take().filter(|(last, _)| is_same(last)).map(|(_, since)| since);
        self.hindrance = Some((problem, since.unwrap_or(now)));
    }
}

/// How long a response that has begun waits for an answer. The gateway's own queue passes, though it
/// has every name at once when an outage ends.
fn patience_with(hindrance: &Problem) -> Duration {
    match hindrance {
        Problem::TooManyTitles | Problem::TryingTokens => RENEWAL,
        _ => PATIENCE,
    }
}

/// Whether an edge has just been heard. A download says that it gets no blocks before it knows that
/// its edge is silent, and tells of its old keys again whenever it joins a layer.
fn is_sound(event: &Event) -> bool {
    matches!(event, Event::Connected(_) | Event::Refused { .. } | Event::Waiting(Wait::NoHandshake))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(seconds: u64) -> Time {
        Time(Duration::from_secs(seconds))
    }

    #[test]
    fn a_title_that_edges_lack_makes_way_whatever_else_holds_it_up() {
        let mut question = Question::default();
        for second in 0..9 {
            question.hinder(at(second), Problem::Refused(Refusal::Overloaded));
            question.hinder(at(second), Problem::Refused(Refusal::Filling));
        }
        assert_eq!([8, 9].map(|second| question.may_go_on(at(second))), [true, false]);
    }

    #[test]
    fn a_title_that_edges_lack_yields_at_once_to_a_later_one_and_then_stays_behind_it() {
        let mut lacked = Question { needed: at(2), is_running: true, ..Question::default() };
        let later = Question { queued: at(2), needed: at(2), ..Question::default() };
        assert!(!lacked.yields_to(at(2), &later));
        lacked.hinder(at(1), Problem::Refused(Refusal::Filling));
        assert!(lacked.yields_to(at(2), &later));
        assert!(later.rank(at(2)) < lacked.again(at(1)).rank(at(2)));
    }

    #[test]
    fn a_download_that_gets_no_blocks_does_not_put_off_the_start_of_an_outage() {
        let waits = [Wait::NoHandshake, Wait::NoBlocks];
        assert_eq!(waits.map(|wait| is_sound(&Event::Waiting(wait))), [true, false]);
    }

    #[test]
    fn a_request_that_ends_while_older_tokens_are_tried_is_told_of_the_token() {
        let mut question = Question::default();
        question.tries_another_token(at(0));
        question.connected();
        let (problem, _) = question.hindrance.unwrap();
        assert_eq!((problem.status().as_u16(), problem), (503, Problem::TryingTokens));
    }

    #[test]
    fn a_running_response_waits_longer_for_the_gateways_own_queue_than_for_a_full_fleet() {
        let hindrances = [Problem::TooManyTitles, Problem::Refused(Refusal::Overloaded)];
        assert_eq!(hindrances.map(|it| patience_with(&it).as_secs()), [30, 8]);
    }

    #[test]
    fn a_running_response_overtakes_a_new_request_only_once_it_has_waited() {
        let is_first = |second| {
            let new = Question { needed: at(second), ..Question::default() };
            let running = Question { queued: at(1), is_urgent: true, ..Question::default() };
            running.rank(at(second)) < new.rank(at(second))
        };
        assert_eq!([4, 5].map(is_first), [false, true]);
    }
}
