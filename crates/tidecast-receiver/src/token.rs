//! A console's tokens, which the application may add to at any time.
//!
//! An edge says which it accepts, and how long that has left. The console's own guess at that only times
//! a warning. A renewal may be damaged or early, so [`Tokens`] keeps the last accepted token and those
//! given since. Only its own renewals ever replace a token, since any other may be for other titles.
//! Each download's [`Token`] shows the newest that no edge has refused it.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use tidecast_wire::ids::Name;
use tidecast_wire::message::{MAX_TOKEN_LEN, Message, Request};
use tidecast_wire::refusal::Refusal;
use tidecast_wire::time::Time;
use tidecast_wire::token::{EXPIRY_WARNING, LONGEST_LIFE, token_mark};

use crate::event::Event;
use crate::outbox::{Command, Outbox};
use crate::token_scope::Scope;

/// How long a download whose token was refused waits for another, without dialling any edge.
pub const RENEWAL_WAIT: Duration = Duration::from_secs(30);
/// How many tokens of one scope are kept, and how many tokens or titles in all.
const KEPT: usize = 8;
const KEPT_IN_ALL: usize = 1024;
/// An edge refuses a console that renews more often.
const RENEWAL_GAP: Duration = Duration::from_secs(1);
/// Warnings are this far apart, or half of what the token has left, so that an application which
/// answers each with a short token does not spin.
const WARNING_GAP: Duration = Duration::from_secs(15);
/// Showing an early token costs the connection. So it is shown again when the accepted one has used up
/// half of what it had left, but no sooner than this.
const EARLY_PAUSE: Duration = Duration::from_secs(2);
/// The console's clock may be wrong, so an edge has this long to judge a token before a guess counts.
const GUESS_AFTER: Duration = Duration::from_secs(3);

/// How long a token seems to have left, by its own word and the console's wall clock.
pub(crate) type GuessLife = fn(&str) -> Option<Duration>;

/// The tokens that downloads may show. Clones are the same tokens.
#[derive(Clone, Default)]
pub struct Tokens {
    latest: Arc<Mutex<Vec<Held>>>,
    /// The last that was accepted for each title, oldest first. A newer one may be only for others.
    by_title: Arc<Mutex<Vec<(Name, Held)>>>,
}

#[derive(Clone)]
struct Held {
    /// Rises with each token that the application gives.
    number: u64,
    text: Arc<str>,
    scope: Arc<Scope>,
    /// Once an edge has accepted it.
    expires: Option<Time>,
    /// Whether an edge has last called it bad or expired. It is then tried after the others.
    is_doubted: bool,
    /// An edge has called it early, so it is tried after the others until then.
    early_until: Time,
    /// Whether an edge has said that there is a title which it does not allow.
    is_limited: bool,
}

/// One download's use of the [`Tokens`].
pub(crate) struct Token {
    pub tokens: Tokens,
    /// Its title, if it shares them with other downloads, and the scope that last served that.
    title: Option<Name>,
    scope: Option<Arc<Scope>>,
    guess_life: GuessLife,
    /// The numbers of the tokens that seemed to have expired at the last hello. They are tried late.
    stale: BTreeSet<u64>,
    /// The number of the last token that no edge had judged, from when its guess counts, and that expiry.
    guess: Option<(u64, Time, Option<Time>)>,
    /// The last that was accepted for this download. Another title's may not be for this one.
    accepted: Option<Held>,
    /// Each refused token's number, and when to show it again if it was only early.
    refused: Vec<(u64, Option<Time>)>,
    /// Those of them that were called bad. Another download may find that their key is trusted again.
    called_bad: BTreeSet<u64>,
    /// A refused renewal, which is shown once more when the accepted token ends. Its key may be trusted by then.
    second_chance: Option<u64>,
    /// The last that was shown, and when another may be.
    shown: Option<Held>,
    next_renewal: Time,
    /// Whether that one has replaced the hello's, and has no answer. A refusal may then be of either.
    is_renewed: bool,
    /// The last tokens that the application was warned of, and when.
    warned: Vec<(Arc<str>, Time)>,
    /// Why another is needed, and when the download gives up waiting for it.
    awaited: Option<(Refusal, Time)>,
}

impl Tokens {
    /// Holds one token.
    pub fn new(text: &str) -> Self {
        let tokens = Self::default();
        tokens.renew(text);
        tokens
    }

    /// Adds a token, to be tried before the others. The newest one again changes nothing.
    pub fn renew(&self, text: &str) {
        // One that was read from a file may still have the file's line end and byte order mark.
        let (text, mut all) = (text.trim_start_matches('\u{feff}').trim(), self.held());
        if all.last().is_some_and(|newest| *newest.text == *text) {
            return;
        }
        let number = all.last().map_or(0, |newest| newest.number + 1);
        let same = all.extract_if(.., |held| *held.text == *text).next();
        let scope = Arc::new(Scope::of(text));
        let alike = Vec::from_iter((0..all.len()).filter(|at| all[*at].scope == scope));
        // A login service's error text is no JWT, and must not push out a token that is only untried.
        let worth = |it: &Held| (it.expires.is_some(), !it.is_doubted, it.is_jwt());
        match alike.iter().min_by_key(|at| worth(&all[**at])) {
            Some(least) if alike.len() >= KEPT => drop(all.remove(*least)),
            _ if all.len() >= KEPT_IN_ALL => drop(all.remove(0)),
            _ => {}
        }
        all.push(Held {
            number,
            text: text.into(),
            scope,
            expires: same.and_then(|it| it.expires),
            is_doubted: false,
            early_until: Time::default(),
            is_limited: false,
        });
    }

    /// Takes in an edge's word on a token. One that it accepts replaces those that it renews, and any
    /// that are of no use. Where there are several titles, an untried one may be of another key that has no name.
    fn note(&self, now: Time, judged: &Held) {
        let is_unsure = !judged.scope.lists_titles() && self.by_title().len() > 1;
        let mut all = self.held();
        if let Some(at) = all.iter().position(|held| held.number == judged.number) {
            all[at] = judged.clone();
            let is_of_use = |it: &Held| {
                let is_replaced =
                    judged.scope.renews(&it.scope) && !(is_unsure && it.expires.is_none());
                !is_replaced
                    && !it.is_doubted
                    && it.is_jwt()
                    && it.expires.is_none_or(|at| now < at)
            };
            all.retain(|it| judged.is_doubted || it.number >= judged.number || is_of_use(it));
        }
    }

    fn held(&self) -> MutexGuard<'_, Vec<Held>> {
        self.latest.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn by_title(&self) -> MutexGuard<'_, Vec<(Name, Held)>> {
        self.by_title.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Held {
    fn is_jwt(&self) -> bool {
        self.text.split('.').count() == 3
    }
}

impl Token {
    pub fn new(text: &str) -> Self {
        let (accepted, refused, shown, next_renewal, is_renewed, warned, awaited) =
            Default::default();
        Self {
            tokens: Tokens::new(text),
            guess_life: |_| None,
            stale: BTreeSet::new(),
            guess: None,
            title: None,
            scope: None,
            called_bad: BTreeSet::new(),
            second_chance: None,
            accepted,
            refused,
            shown,
            next_renewal,
            is_renewed,
            warned,
            awaited,
        }
    }

    /// Goes on with `tokens`, and with the one that an earlier download of `title` had accepted.
    pub fn share(&mut self, now: Time, title: &Name, tokens: Tokens, guess_life: GuessLife) {
        let earlier = tokens.by_title().iter().find(|it| it.0 == *title).map(|it| it.1.clone());
        self.scope = earlier.as_ref().map(|held| held.scope.clone());
        self.accepted = earlier.filter(|held| held.expires > Some(now));
        (self.tokens, self.title, self.guess_life) = (tokens, Some(title.clone()), guess_life);
    }

    pub fn for_hello(&mut self, now: Time) -> String {
        let stale = self.candidates().filter(|held| (self.guess_life)(&held.text).is_none());
        self.stale = stale.map(|held| held.number).collect();
        let newest = || self.tokens.held().last().cloned().expect("a console has a token");
        let best = self.best(now).unwrap_or_else(newest);
        self.is_renewed = false;
        self.show(best)
    }

    /// Shows a renewal to the edge, if it `is_connected`, and warns of expiry. Returns whether a
    /// token has come that the download was waiting for.
    pub fn run(&mut self, now: Time, is_connected: bool, outbox: &mut Outbox) -> bool {
        if self.is_awaited() {
            for held in self.tokens.held().iter().filter(|held| !held.is_doubted) {
                if self.called_bad.remove(&held.number) {
                    self.refused.retain(|(number, _)| *number != held.number);
                }
            }
        }
        self.warn(now, outbox);
        let Some(best) = self.best(now) else { return false };
        let is_newer = self.shown.as_ref().is_some_and(|shown| best.number > shown.number);
        if is_connected && is_newer && now >= self.next_renewal {
            (self.is_renewed, self.next_renewal) = (true, now + RENEWAL_GAP);
            let renewal = Request::RenewToken(self.show(best));
            outbox.commands.push_back(Command::Send(Message::Own(renewal)));
        }
        self.awaited.take().is_some()
    }

    /// Warns once of each token, and returns when it next has to.
    pub fn warn(&mut self, now: Time, outbox: &mut Outbox) -> Option<Time> {
        let best = self.best(now);
        if let Some(renewal) = best.clone().filter(|best| best.expires.is_some()) {
            return self.warn_of(now, renewal, outbox);
        }
        let accepted = self.accepted.clone().and_then(|held| self.warn_of(now, held, outbox));
        let unaccepted = match (best, &self.shown, self.awaited) {
            (Some(best), ..) => self.warn_by_guess(now, best, outbox),
            // An application that renews only when it is warned can still save the download.
            (None, Some(shown), Some((Refusal::TokenExpired, _))) => {
                self.warn_of(now, Held { expires: Some(now), ..shown.clone() }, outbox)
            }
            _ => None,
        };
        accepted.into_iter().chain(unaccepted).min()
    }

    fn warn_by_guess(&mut self, now: Time, held: Held, outbox: &mut Outbox) -> Option<Time> {
        self.guess.take_if(|(number, ..)| *number != held.number);
        let (_, counts_from, expires) = *self.guess.get_or_insert_with(|| {
            let left = (self.guess_life)(&held.text);
            (held.number, now + GUESS_AFTER, left.map(|left| now + left.min(LONGEST_LIFE)))
        });
        if now < counts_from {
            return expires.and(Some(counts_from));
        }
        self.warn_of(now, Held { expires, ..held }, outbox)
    }

    fn warn_of(&mut self, now: Time, held: Held, outbox: &mut Outbox) -> Option<Time> {
        let Held { text, expires, .. } = held;
        let expires = expires.filter(|_| self.warned.iter().all(|(warned, _)| *warned != text))?;
        let earliest = match self.warned.last() {
            Some((_, at)) if expires <= now => *at + WARNING_GAP,
            Some((_, at)) => *at + WARNING_GAP.min((expires - *at) / 2),
            None => now,
        };
        if now < earliest || expires - now > EXPIRY_WARNING {
            return Some(earliest.max(now + (expires - now).saturating_sub(EXPIRY_WARNING)));
        }
        let kept = Vec::from_iter(self.candidates().map(|held| held.text));
        self.warned.retain(|(warned, _)| kept.contains(warned));
        self.warned.push((text, now));
        outbox.event(Event::TokenExpiring {
            left: Duration::from_secs((expires - now).as_secs_f64().round() as u64),
        });
        None
    }

    /// Whether it has a renewal whose expiry it can only learn by showing it to an edge.
    pub fn has_untried(&self, now: Time) -> bool {
        let last = self.accepted.as_ref().map_or(u64::MAX, |accepted| accepted.number);
        self.best(now).is_some_and(|best| best.number > last && best.expires.is_none())
    }

    /// An edge has accepted the token with this mark, which has so long left.
    pub fn accept(&mut self, now: Time, mark: u64, left: Duration) {
        let Some(shown) = self.shown.as_mut().filter(|it| token_mark(&it.text) == mark) else {
            return;
        };
        (shown.expires, shown.is_doubted, self.is_renewed) =
            (Some(now + left.min(LONGEST_LIFE)), false, false);
        shown.early_until = Time::default();
        if let Some(title) = &self.title {
            let mut by_title = self.tokens.by_title();
            by_title.retain(|(other, _)| other != title);
            by_title.push((title.clone(), shown.clone()));
            if by_title.len() > KEPT_IN_ALL {
                by_title.remove(0);
            }
        }
        self.tokens.note(now, shown);
        self.refused.retain(|(number, _)| *number > shown.number);
        (self.accepted, self.scope) = (Some(shown.clone()), Some(shown.scope.clone()));
        let refused = self.candidates().filter(|it| self.refused.contains(&(it.number, None)));
        let hopeful = refused.filter(|it| it.is_jwt() && !it.is_limited && self.may_allow(it));
        self.second_chance = hopeful.map(|held| held.number).max();
    }

    /// An edge has warned of the token that it has in use. That corrects the console's own count.
    pub fn expiring(&mut self, now: Time, left: Duration) {
        let is_answered = !self.is_renewed || self.accepted.is_none();
        if let Some(shown) = self.shown.as_ref().filter(|_| is_answered) {
            self.accept(now, token_mark(&shown.text), left.min(EXPIRY_WARNING));
        }
    }

    /// How long a refusal of the token may hold the download up, unless it ends it. Zero means that
    /// there is another token to try. One that is wrong from the start is a mistake that waiting
    /// will not mend.
    pub fn refused(&mut self, now: Time, reason: Refusal, has_begun: bool) -> Option<Duration> {
        let is_early = reason == Refusal::TokenNotYetValid;
        // A newer token may be for another identity than the revoked one.
        let is_outdated = |shown: &Held| reason == Refusal::Revoked && self.has_newer(now, shown);
        let shown = self
            .shown
            .clone()
            .filter(|it| reason.needs_another_token() || is_early || is_outdated(it))?;
        if self.is_renewed {
            return Some(Duration::ZERO);
        }
        if matches!(reason, Refusal::BadToken | Refusal::TokenExpired) {
            self.called_bad.extend((reason == Refusal::BadToken).then_some(shown.number));
            self.tokens.note(now, &Held { is_doubted: true, ..shown.clone() });
        } else if let Some(held) =
            self.tokens.held().iter_mut().find(|it| it.number == shown.number)
        {
            held.is_limited |= reason == Refusal::NotEntitled;
            if is_early {
                held.early_until = now + EARLY_PAUSE;
            }
        }
        let expires = self.candidates().filter_map(|held| held.expires).max().unwrap_or(now);
        let again = is_early.then(|| now + EARLY_PAUSE.max((expires - now) / 2));
        let kept = Vec::from_iter(self.candidates().map(|held| held.number));
        self.refused.retain(|(number, _)| *number != shown.number && kept.contains(number));
        self.refused.push((shown.number, again));
        if self.best(now).is_none() {
            // An early token's time may have come since it was refused.
            self.refused.retain(|(_, again)| again.is_none());
            if is_early {
                return None;
            }
        }
        if self.best(now).is_none()
            && let Some(renewal) = self.second_chance.take()
        {
            // The ended token follows it, so that a download which fails names the first cause.
            self.refused.retain(|(number, _)| ![renewal, shown.number].contains(number));
            self.accepted.iter_mut().for_each(|held| held.is_doubted = true);
        }
        if self.best(now).is_some() {
            return Some(Duration::ZERO);
        }
        let may_pass = has_begun || reason == Refusal::TokenExpired;
        self.awaited = may_pass.then_some((reason, now + RENEWAL_WAIT));
        may_pass.then_some(RENEWAL_WAIT)
    }

    pub fn is_awaited(&self) -> bool {
        self.awaited.is_some()
    }

    pub fn prolong_wait(&mut self, now: Time) {
        self.awaited = self.awaited.map(|(reason, _)| (reason, now + RENEWAL_WAIT));
    }

    /// The refusal that ends the download, once no other token has come in time.
    pub fn given_up(&self, now: Time) -> Option<Refusal> {
        self.awaited.filter(|(_, until)| now >= *until).map(|(reason, _)| reason)
    }

    fn candidates(&self) -> impl Iterator<Item = Held> + use<> {
        self.accepted.clone().into_iter().chain(self.tokens.held().clone())
    }

    fn has_newer(&self, now: Time, than: &Held) -> bool {
        let is_usable = |it: &Held| !it.is_doubted && !self.is_out(now, it) && self.may_allow(it);
        self.tokens.held().iter().any(|it| it.number > than.number && is_usable(it))
    }

    fn is_out(&self, now: Time, held: &Held) -> bool {
        self.refused.iter().any(|(it, again)| *it == held.number && again.is_none_or(|at| now < at))
    }

    fn may_allow(&self, held: &Held) -> bool {
        self.title.as_ref().is_none_or(|title| held.scope.may_allow(title))
    }

    fn best(&self, now: Time) -> Option<Held> {
        let all = self.tokens.held();
        let is_newest = |held: &Held| all.last().is_some_and(|it| it.number == held.number);
        let possible = all.iter().filter(|held| is_newest(held) || self.may_allow(held));
        // Each vain trial costs a handshake, so its title's own tokens go first. So does the newest
        // until an edge has refused it any title, so that the application hears of a wrong one.
        let is_news = |held: &Held| is_newest(held) && !held.is_limited;
        let is_likely = |held: &Held| {
            let is_own = match held.scope.lists_titles() {
                true => self.may_allow(held),
                false => self.scope.as_ref().is_none_or(|own| *own == held.scope),
            };
            is_news(held) || is_own && held.expires.is_none_or(|at| now < at)
        };
        let seems_live = |held: &Held| is_news(held) || !self.stale.contains(&held.number);
        let usable = self.accepted.iter().chain(possible).filter(|held| !self.is_out(now, held));
        usable
            .max_by_key(|it| {
                (!it.is_doubted, now >= it.early_until, seems_live(it), is_likely(it), it.number)
            })
            .cloned()
    }

    /// One that is too long for a message goes empty, so that the edge refuses the token and not the console.
    fn show(&mut self, held: Held) -> String {
        let text = &self.shown.insert(held).text;
        if text.len() <= MAX_TOKEN_LEN { text.to_string() } else { String::new() }
    }
}

#[cfg(test)]
mod tests;
