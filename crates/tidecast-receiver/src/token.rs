//! Which of its title's tokens a download shows, and when it warns of their expiry.
//!
//! The application says which tokens are for a title, and only edges judge them. A download shows the
//! newest that is not refused. The refusal of a renewal names that token and ends nothing. Any other
//! refusal is of the token in use, and ends the connection. The console's own guess at a token's life
//! only times a warning.

mod held;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use tidecast_wire::ids::Name;
use tidecast_wire::message::{Message, Request};
use tidecast_wire::refusal::Refusal;
use tidecast_wire::time::Time;
use tidecast_wire::token::{EXPIRY_WARNING, LONGEST_LIFE};

pub use self::held::Tokens;
use self::held::{Held, Verdict};
use crate::event::Event;
use crate::outbox::{Command, Outbox};

/// How long a download whose token was refused waits for another, without dialling any edge. One that has
/// begun waits for ever if the token only expired, since the login service may be down.
pub const RENEWAL_WAIT: Duration = Duration::from_secs(30);
/// An edge refuses a console that renews more often.
const RENEWAL_GAP: Duration = Duration::from_secs(1);
/// Warnings are this far apart, or half of what the token has left, so that an application which
/// answers each with a short token does not spin.
const WARNING_GAP: Duration = Duration::from_secs(15);
/// A renewal that may become good is shown again when the accepted token has used up half of what it
/// had left, but no sooner than this. In a grace the gaps grow again.
const LEAST_RETRY: Duration = Duration::from_secs(2);
/// The console's clock may be wrong, so an edge has this long to judge a token before a guess counts.
const GUESS_AFTER: Duration = Duration::from_secs(3);

/// How long a token seems to have left, by its own word and the console's wall clock.
pub(crate) type GuessLife = fn(&str) -> Option<Duration>;

/// One download's use of its title's [`Tokens`]. It knows each token by its mark.
#[derive(Default)]
pub(crate) struct Token {
    pub tokens: Tokens,
    pub guess_life: Option<GuessLife>,
    /// Whether it is to outwait an expiry even before it has begun.
    pub is_patient: bool,
    /// The hello's token, or the last renewal that its edge accepted.
    in_use: u64,
    /// A renewal that has no answer yet.
    pending: Option<u64>,
    /// When it may next show a renewal, and one that was refused before.
    next_renewal: Time,
    next_retry: Time,
    /// The tokens that have cost it a connection since one was last accepted.
    tried: BTreeSet<u64>,
    /// The one of those whose refusal best says why it has no good token.
    cause: Option<u64>,
    /// Why another is needed, and when the download gives up waiting for it.
    awaited: Option<(Refusal, Time)>,
    /// Whether it goes on waiting after that.
    outwaits: bool,
    /// Until when it waits though new tokens are refused as revoked, since they may be another identity's.
    doubts_until: Option<Time>,
    /// The last token that no edge had judged, from when its guess counts, and that expiry.
    guess: Option<(u64, Time, Option<Time>)>,
    /// The last tokens that the application was warned of, and when.
    warned: Vec<(u64, Time)>,
}

impl Token {
    pub fn new(text: &str) -> Self {
        Self { tokens: Tokens::new(text), ..Self::default() }
    }

    pub fn for_hello(&mut self, now: Time) -> String {
        // The hello is to have its answer first.
        self.next_retry = self.next_retry.max(now + LEAST_RETRY);
        let held = self.next_to_try().or_else(|| self.last_to_try());
        let Held { text, mark, .. } = held.expect("a console has a token");
        (self.in_use, self.pending) = (mark, None);
        text.to_string()
    }

    /// Shows a renewal to the edge, if it `is_connected`, and warns of expiry. Returns whether a
    /// token has come that the download was waiting for.
    pub fn run(&mut self, now: Time, is_connected: bool, outbox: &mut Outbox) -> bool {
        self.warn(now, outbox);
        if is_connected
            && now >= self.next_renewal
            && let Some(Held { text, mark, .. }) = self.renewal_due(now)
            && self.pending.replace(mark) != Some(mark)
        {
            self.next_renewal = now + RENEWAL_GAP;
            self.put_off_retry(now);
            let renewal = Request::RenewToken(text.to_string());
            outbox.commands.push_back(Command::Send(Message::Own(renewal)));
        }
        let has_come = self.is_awaited() && self.best().is_some();
        self.awaited.take_if(|_| has_come).is_some()
    }

    /// The mark of the token that its connection goes by.
    pub fn in_use(&self) -> u64 {
        self.in_use
    }

    /// The token to show by its pass, with its mark. That is any which is on trial. If it has no edge to show
    /// a renewal to, it is also any that is newer than its pass's `own`.
    pub fn for_pass(
        &self,
        now: Time,
        own: Option<u64>,
        passed_over: Option<u64>,
    ) -> Option<(u64, Arc<str>)> {
        let is_due = |it: &Held| {
            let has_a_chance =
                it.refusal().is_none() || now >= self.next_retry && it.may_become_good();
            Some(it.mark) == own || has_a_chance && Some(it.mark) != passed_over
        };
        let renewal = own.and_then(|own| self.tokens.newest(is_due).filter(|it| it.mark != own));
        let held = renewal.or_else(|| self.tokens.on_trial(passed_over))?;
        Some((held.mark, held.text))
    }

    /// An edge has accepted a token that came by its pass. Any connection still goes by the one in use.
    pub fn accepted_by_pass(
        &mut self,
        now: Time,
        (mark, left): (u64, Duration),
        platform: Option<Name>,
    ) {
        let verdict = Verdict::Accepted { expires: now + left.min(LONGEST_LIFE) };
        for tokens in self.tokens.trials().iter().chain([&self.tokens]) {
            tokens.note_platform(mark, platform.clone());
            tokens.judge(mark, verdict);
        }
    }

    /// The refusal that follows came by a pass which goes by this token, and not by the last hello's.
    pub fn answer_for(&mut self, mark: u64) {
        (self.in_use, self.pending) = (mark, None);
    }

    /// Takes in that an edge has refused a token that was shown by a pass. Returns whether that is one of the download's own.
    pub fn refused_by_pass(
        &mut self,
        now: Time,
        (mark, reason): (u64, Refusal),
        outbox: &mut Outbox,
    ) -> bool {
        self.tokens.trials().iter().for_each(|it| it.judge(mark, Verdict::Refused(reason)));
        let is_own = self.tokens.newest(|held| held.mark == mark).is_some();
        if is_own {
            self.renewal_refused(mark, reason, outbox);
            self.put_off_retry(now);
        }
        is_own
    }

    /// Has it show again any renewal that has had no answer.
    pub fn forget_pending(&mut self) {
        self.pending = None;
    }

    /// Whether it has a renewal whose expiry it can only learn by showing it to an edge.
    pub fn has_untried(&self) -> bool {
        let is_untried = self.best().is_some_and(|best| best.expires().is_none());
        is_untried && self.accepted().is_some()
    }

    /// An edge has accepted the token with this mark, which has so long left.
    pub fn accept(&mut self, now: Time, mark: u64, left: Duration) {
        self.tokens.judge(mark, Verdict::Accepted { expires: now + left.min(LONGEST_LIFE) });
        self.pending.take_if(|pending| *pending == mark);
        (self.in_use, self.cause, self.doubts_until) = (mark, None, None);
        if !std::mem::take(&mut self.tried).is_empty() {
            self.put_off_retry(now);
        }
    }

    /// An edge has warned of the token that it has in use. That corrects the console's own count.
    pub fn expiring(&mut self, now: Time, left: Duration) {
        self.accept(now, self.in_use, left.min(EXPIRY_WARNING));
    }

    /// An edge has refused the renewal with this mark, and goes on with the token in use.
    pub fn renewal_refused(&mut self, mark: u64, reason: Refusal, outbox: &mut Outbox) {
        self.tokens.judge(mark, Verdict::Refused(reason));
        self.pending.take_if(|pending| *pending == mark);
        outbox.event(Event::Refused { reason: Some(reason), retry_after: Some(Duration::ZERO) });
    }

    /// How long any other refusal of a token may hold the download up, unless it ends it. Zero means
    /// that there is another token to try. One that is wrong from the start is a mistake that waiting
    /// will not mend.
    pub fn refused(&mut self, now: Time, reason: Refusal, has_begun: bool) -> Option<Duration> {
        use Refusal::{Revoked, TokenExpired, TokenNotYetValid};
        if !reason.needs_another_token() && !matches!(reason, TokenNotYetValid | Revoked) {
            return None;
        }
        // It may be about the renewal, if that is another identity's. The next hello will tell.
        if self.pending.is_some() {
            return Some(Duration::ZERO);
        }
        let doubt = (reason == Revoked && has_begun).then(|| self.doubt_revocation(now)).flatten();
        self.note_cause(reason, has_begun || self.is_patient);
        self.tokens.judge(self.in_use, Verdict::Refused(reason));
        self.tried.insert(self.in_use);
        let refused_as = |reason| self.tokens.newest(|held| held.refusal() == Some(reason));
        if self.next_to_try().is_some() {
            Some(Duration::ZERO)
        } else if let Some(early) = refused_as(TokenNotYetValid) {
            // It is shown until its time comes, as often as the edge's own time to retry allows.
            self.tried.remove(&early.mark);
            (reason != TokenNotYetValid).then_some(Duration::ZERO)
        } else if self.last_to_try().is_some_and(|last| last.mark != self.in_use) {
            Some(Duration::ZERO)
        } else if let Some(until) = doubt {
            (self.awaited, self.outwaits) = (Some((reason, until)), false);
            Some(until - now)
        } else {
            let may_pass = reason != Revoked && (has_begun || refused_as(TokenExpired).is_some());
            self.awaited = may_pass.then_some((reason, now + RENEWAL_WAIT));
            self.outwaits = (has_begun || self.is_patient) && reason == TokenExpired;
            may_pass.then_some(RENEWAL_WAIT)
        }
    }

    /// No edge can say whose a bad token is. After one, a revoked token that was never accepted may be a
    /// stranger's, so the download waits once more. Returns until when.
    fn doubt_revocation(&mut self, now: Time) -> Option<Time> {
        self.tokens.newest(|it| it.mark == self.in_use && it.verdict == Verdict::Untried)?;
        let is_bad =
            |it: &Held| Some(it.mark) == self.cause && it.refusal() == Some(Refusal::BadToken);
        if self.tokens.newest(is_bad).is_some() {
            self.doubts_until.get_or_insert(now + RENEWAL_WAIT);
        }
        self.doubts_until.filter(|until| now < *until)
    }

    /// The token in use is the cause if it was accepted, or is the first to be refused. An expiry also
    /// says more than a damaged token does, or an earlier expiry. A fresh token's revocation says most,
    /// since asking the application for yet another would only repeat it.
    ///
    /// But that token may be another identity's, which must not end a download that `may_wait`. An edge
    /// names a revocation before an expiry or a wrong title, so a cause of those kinds is left to tell.
    fn note_cause(&mut self, reason: Refusal, may_wait: bool) {
        use Refusal::{BadToken, NotEntitled, Revoked, TokenExpired};
        let verdict = |mark| self.tokens.newest(|held| held.mark == mark).map(|held| held.verdict);
        self.cause = match (self.cause.and_then(verdict), verdict(self.in_use), reason) {
            (None, ..) | (_, Some(Verdict::Accepted { .. }), _) => Some(self.in_use),
            (.., Revoked) if !may_wait => Some(self.in_use),
            (Some(Verdict::Refused(TokenExpired | NotEntitled)), _, Revoked) => self.cause,
            (Some(Verdict::Refused(Revoked)), Some(Verdict::Untried), TokenExpired) if may_wait => {
                Some(self.in_use)
            }
            (_, Some(Verdict::Untried), Revoked)
            | (
                Some(Verdict::Refused(BadToken | TokenExpired)),
                Some(Verdict::Untried),
                TokenExpired,
            ) => Some(self.in_use),
            _ => self.cause,
        };
    }

    pub fn is_awaited(&self) -> bool {
        self.awaited.is_some()
    }

    pub fn prolong_wait(&mut self, now: Time) {
        self.awaited = self.awaited.map(|(reason, _)| (reason, now + RENEWAL_WAIT));
    }

    /// The refusal that ends the download, once no other token has come in time.
    pub fn given_up(&self, now: Time) -> Option<Refusal> {
        self.awaited.filter(|(_, until)| now >= *until && !self.outwaits).map(|(reason, _)| reason)
    }

    /// Whether no other token has come in time, and the download waits all the same.
    pub fn is_overdue(&self, now: Time) -> bool {
        self.outwaits
            && self.awaited.is_some_and(|(_, until)| now >= until)
            && self.best().is_none()
    }

    /// Warns once of each token, and returns when it next has to.
    pub fn warn(&mut self, now: Time, outbox: &mut Outbox) -> Option<Time> {
        let accepted =
            self.accepted().and_then(|held| self.warn_of(now, held.mark, held.expires()?, outbox));
        let unaccepted = match (self.best(), self.awaited) {
            (Some(best), _) if best.expires().is_none() => self.warn_by_guess(now, &best, outbox),
            // An application that renews only when it is warned can still save the download.
            (None, Some((Refusal::TokenExpired, _))) => self.warn_of(now, self.in_use, now, outbox),
            _ => None,
        };
        accepted.into_iter().chain(unaccepted).min()
    }

    fn warn_by_guess(&mut self, now: Time, held: &Held, outbox: &mut Outbox) -> Option<Time> {
        self.guess.take_if(|(mark, ..)| *mark != held.mark);
        let (_, counts_from, expires) = *self.guess.get_or_insert_with(|| {
            let left = self.guess_life.and_then(|guess_life| guess_life(&held.text));
            (held.mark, now + GUESS_AFTER, left.map(|left| now + left.min(LONGEST_LIFE)))
        });
        if now < counts_from {
            return expires.and(Some(counts_from));
        }
        self.warn_of(now, held.mark, expires?, outbox)
    }

    fn warn_of(
        &mut self,
        now: Time,
        mark: u64,
        expires: Time,
        outbox: &mut Outbox,
    ) -> Option<Time> {
        if self.warned.iter().any(|(warned, _)| *warned == mark) {
            return None;
        }
        let earliest = match self.warned.last() {
            Some((_, at)) if expires <= now => *at + WARNING_GAP,
            Some((_, at)) => *at + WARNING_GAP.min((expires - *at) / 2),
            None => now,
        };
        if now < earliest || expires - now > EXPIRY_WARNING {
            return Some(earliest.max(now + (expires - now).saturating_sub(EXPIRY_WARNING)));
        }
        self.warned.retain(|(warned, _)| self.tokens.newest(|it| it.mark == *warned).is_some());
        self.warned.push((mark, now));
        outbox.event(Event::TokenExpiring {
            left: Duration::from_secs((expires - now).as_secs_f64().round() as u64),
        });
        None
    }

    fn accepted(&self) -> Option<Held> {
        self.tokens.newest(|held| held.expires().is_some())
    }

    fn best(&self) -> Option<Held> {
        self.tokens.newest(|held| held.refusal().is_none())
    }

    /// When all are refused, the newest and those that may have become good each get one more hello.
    fn next_to_try(&self) -> Option<Held> {
        let newest = self.tokens.newest(|_| true)?.mark;
        let has_a_chance = |held: &Held| held.mark == newest || held.may_become_good();
        self.best()
            .or_else(|| self.tokens.newest(|it| has_a_chance(it) && !self.tried.contains(&it.mark)))
    }

    /// The cause is shown last, so that its refusal decides how a download ends.
    fn last_to_try(&self) -> Option<Held> {
        self.tokens
            .newest(|it| Some(it.mark) == self.cause)
            .or_else(|| self.tokens.newest(|_| true))
    }

    /// The newest token that is worth showing, unless that is the one in use.
    fn renewal_due(&self, now: Time) -> Option<Held> {
        let may_retry = now >= self.next_retry && self.accepted().is_some();
        let is_due = |it: &Held| {
            it.mark == self.in_use || it.refusal().is_none() || (may_retry && it.may_become_good())
        };
        self.tokens.newest(is_due).filter(|held| held.mark != self.in_use)
    }

    fn put_off_retry(&mut self, now: Time) {
        let expires = self.accepted().and_then(|held| held.expires()).unwrap_or(now);
        self.next_retry = now + LEAST_RETRY.max(expires.0.abs_diff(now.0) / 2);
    }
}

#[cfg(test)]
mod tests;
