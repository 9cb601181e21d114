//! The tokens that an application has given for one title, and what edges have said of each.

use std::mem::discriminant;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};
use std::time::Duration;

use tidecast_wire::grace::GraceProof;
use tidecast_wire::ids::Name;
use tidecast_wire::message::MAX_TOKEN_LEN;
use tidecast_wire::refusal::Refusal;
use tidecast_wire::time::Time;
use tidecast_wire::token::token_mark;

/// How many tokens of each [kind](Held::kind) are kept. Each may cost an edge a handshake.
pub(super) const KEPT: usize = 8;

/// One title's tokens: the last that an edge accepted, and those given since. Clones are the same tokens.
#[derive(Clone, Default)]
pub struct Tokens {
    held: Arc<Mutex<Vec<Held>>>,
    grace: Arc<Mutex<Grace>>,
    trials: Arc<Mutex<Vec<Trial>>>,
    seniority: Arc<Mutex<Option<Seniority>>>,
}

/// What a title's downloads hand on in a full fleet, so that an install waits its turn only once.
#[derive(Clone, Copy)]
struct Seniority {
    queued_since: Time,
    /// When one of them last ran.
    renewed: Time,
}

/// It is kept for this long between two downloads, in which an install may be reading its old build.
const SENIORITY_KEPT: Duration = Duration::from_secs(600);

type Trial = Weak<Mutex<Vec<Held>>>;

#[derive(Default)]
pub(crate) struct Grace {
    /// Shows that a download of the title has begun.
    pub proof: Option<GraceProof>,
    /// Whether one is under way, if the application says that itself.
    pub is_under_way: Option<bool>,
}

#[derive(Clone)]
pub(super) struct Held {
    pub text: Arc<str>,
    /// How edges name it.
    pub mark: u64,
    pub verdict: Verdict,
    platform: Option<Name>,
    /// Whether its application expects it to be good only for other titles.
    is_for_others: bool,
}

/// The last word of any edge on a token.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Verdict {
    Untried,
    Accepted { expires: Time },
    Refused(Refusal),
}

impl Tokens {
    /// Holds one token.
    pub fn new(text: &str) -> Self {
        let tokens = Self::default();
        tokens.renew(text);
        tokens
    }

    /// The same tokens for another title, with no verdict on any.
    pub fn for_another_title(&self) -> Self {
        let untried = |held: &Held| Held { verdict: Verdict::Untried, ..held.clone() };
        Self {
            held: Arc::new(Mutex::new(self.held().iter().map(untried).collect())),
            ..Self::default()
        }
    }

    /// The same for the next download of an install, which keeps its standing in a full fleet's queue.
    pub fn for_next_part(&self) -> Self {
        Self { seniority: self.seniority.clone(), ..self.for_another_title() }
    }

    /// Says whether the tokens' holder is part-way through the title, for an application that passes it on.
    /// From the first call on, that alone decides whether their look-ups and downloads have a grace.
    pub fn set_under_way(&self, is_under_way: bool) {
        self.grace().is_under_way = Some(is_under_way);
    }

    /// A download has finished, so its grace is over.
    pub fn note_finished(&self) {
        let mut grace = self.grace();
        if grace.is_under_way.is_none() {
            grace.proof = None;
        }
    }

    /// When the last token that an edge accepted expires.
    pub fn expires(&self) -> Option<Time> {
        self.held().iter().rev().find_map(Held::expires)
    }

    /// The platform that an edge named as it accepted the newest token.
    pub fn platform(&self) -> Option<Name> {
        self.held().last()?.platform.clone()
    }

    pub(crate) fn note_platform(&self, mark: u64, platform: Option<Name>) {
        if let Some(held) = self.held().iter_mut().find(|held| held.mark == mark) {
            held.platform = platform;
        }
    }

    /// Adds a token, to be tried before the others. The newest one again changes nothing.
    pub fn renew(&self, text: &str) {
        self.add(text, false);
    }

    /// The same for a token that seems to be for other titles. No run of those pushes out any other.
    pub fn renew_for_others(&self, text: &str) {
        self.add(text, true);
    }

    fn add(&self, text: &str, is_for_others: bool) {
        // One that was read from a file may still have the file's line end and byte order mark.
        let text = text.trim_start_matches('\u{feff}').trim();
        // One that is too long for a message goes empty, so that the edge refuses the token and not the console.
        let text = if text.len() <= MAX_TOKEN_LEN { text } else { "" };
        let (mark, mut all) = (token_mark(text), self.held());
        if all.last().is_some_and(|newest| newest.mark == mark) {
            return;
        }
        let same = all.extract_if(.., |held| held.mark == mark).find(|it| it.refusal().is_none());
        let new = same.unwrap_or(Held {
            text: text.into(),
            mark,
            verdict: Verdict::Untried,
            platform: None,
            is_for_others,
        });
        all.push(new);
        while let Some(oldest) = all
            .iter()
            .position(|held| all.iter().filter(|other| other.kind() == held.kind()).count() > KEPT)
        {
            all.remove(oldest);
        }
    }

    /// Adds a token, to be tried after the others, unless it is among them.
    pub fn fall_back_on(&self, text: &str) {
        let (new, mut all) = (Self::new(text).held().remove(0), self.held());
        if all.iter().all(|held| held.mark != new.mark) {
            all.insert(0, new);
        }
    }

    /// Puts a token that an edge has accepted for this title in the place of all the others.
    pub fn replace(&self, text: &str) {
        self.renew(text);
        let mut all = self.held();
        let earlier = all.len() - 1;
        all.drain(..earlier);
    }

    /// Has a running download of these tokens show `trial`'s by its key pass, which even a full fleet answers. That
    /// costs the download nothing if the token is bad or a stranger's. If it is good and for the same identity,
    /// `trial` then has its expiry and platform. Dropping `trial` ends this.
    pub fn put_on_trial(&self, trial: &Self) {
        let mut trials = self.trials.lock().unwrap_or_else(PoisonError::into_inner);
        trials.retain(|it| it.strong_count() > 0);
        trials.push(Arc::downgrade(&trial.held));
    }

    /// Takes over what an edge has said of `trial`'s token, if it was accepted. Returns whether it was.
    pub fn adopt_verdict(&self, trial: &Self) -> bool {
        let Some(held) = trial.newest(|it| it.expires().is_some()) else { return false };
        self.note_platform(held.mark, held.platform);
        self.judge(held.mark, held.verdict);
        true
    }

    pub(super) fn trials(&self) -> Vec<Self> {
        let trials = self.trials.lock().unwrap_or_else(PoisonError::into_inner);
        let live = trials.iter().filter_map(Weak::upgrade);
        live.map(|held| Self { held, ..Self::default() }).collect()
    }

    /// The latest token on trial that has had no verdict.
    pub(super) fn on_trial(&self, passed_over: Option<u64>) -> Option<Held> {
        let is_due = |it: &Held| it.verdict == Verdict::Untried && Some(it.mark) != passed_over;
        self.trials().iter().rev().find_map(|trial| trial.newest(is_due))
    }

    /// Takes in an edge's word on a token. One that it accepts replaces all that came before.
    pub(super) fn judge(&self, mark: u64, verdict: Verdict) {
        let mut all = self.held();
        let Some(at) = all.iter().position(|held| held.mark == mark) else { return };
        all[at].verdict = verdict;
        if matches!(verdict, Verdict::Accepted { .. }) {
            all.drain(..at);
        }
    }

    pub(super) fn newest(&self, is_wanted: impl Fn(&Held) -> bool) -> Option<Held> {
        self.held().iter().rfind(|held| is_wanted(held)).cloned()
    }

    /// When the first of the title's recent downloads began to queue for a place, if any had to.
    pub(crate) fn queued_since(&self, now: Time) -> Option<Time> {
        let seniority = *self.seniority.lock().unwrap_or_else(PoisonError::into_inner);
        seniority.filter(|it| now - it.renewed < SENIORITY_KEPT).map(|it| it.queued_since)
    }

    pub(crate) fn keep_seniority(&self, now: Time, queued_since: Time) {
        let seniority = Some(Seniority { queued_since, renewed: now });
        *self.seniority.lock().unwrap_or_else(PoisonError::into_inner) = seniority;
    }

    pub(crate) fn grace(&self) -> MutexGuard<'_, Grace> {
        self.grace.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn held(&self) -> MutexGuard<'_, Vec<Held>> {
        self.held.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Held {
    pub fn refusal(&self) -> Option<Refusal> {
        if let Verdict::Refused(reason) = self.verdict { Some(reason) } else { None }
    }

    pub fn expires(&self) -> Option<Time> {
        if let Verdict::Accepted { expires } = self.verdict { Some(expires) } else { None }
    }

    /// Whether it was refused, but its time may come, its key be trusted or its identity be let back in.
    pub fn may_become_good(&self) -> bool {
        let may_pass = |reason| !matches!(reason, Refusal::TokenExpired | Refusal::NotEntitled);
        self.is_jwt() && self.refusal().is_some_and(may_pass)
    }

    /// Only its own kind pushes a token out. So no run of a login service's error texts costs an untried
    /// token, and no run of untried tokens costs the accepted one, or one that is only early.
    fn kind(&self) -> impl PartialEq + use<> {
        (discriminant(&self.verdict), self.is_jwt(), self.may_become_good(), self.is_for_others)
    }

    fn is_jwt(&self) -> bool {
        self.text.split('.').count() == 3
    }
}
