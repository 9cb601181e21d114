//! Keeps the tokens of each [`Access`] apart, so that no verdict on one costs another its token.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use tidecast_console::{Layout, Name, Tokens};
use tidecast_wire::message::MAX_TOKEN_LEN;
use tidecast_wire::time::Time;
use tidecast_wire::token::token_mark;

use crate::access::{Access, Credentials, Holder};
use crate::bearer::{Bearer, titles_named};
use crate::demand::ClientName;
use crate::readers::Readers;

/// This is more than can be read at once, so no running response loses its tokens.
const MAX_ACCESSES: usize = 4096;
/// A running response uses its tokens more often than this.
const IN_USE: Duration = Duration::from_secs(10);

pub(crate) struct TitleTokens {
    /// The token for a title that has none of its own, and the last few of those, which a new title starts with.
    default: String,
    defaults: Tokens,
    /// The last default that named each title, until that is next asked for, the latest last.
    named: Vec<(Name, Arc<str>)>,
    by_access: HashMap<Access, Held>,
    clients: u64,
}

pub(crate) struct Held {
    pub tokens: Tokens,
    /// The mark of its newest token, and since when that is.
    newest: u64,
    pub changed: Time,
    used: Time,
    was_accepted: bool,
    /// What the edge named then. Two platforms may have the same issuer and subjects.
    platform: Option<Name>,
    /// If it is the gateway's, what its title's file last held.
    filed: Option<String>,
    /// If it is a client's, its one token, and the text of that until an edge has accepted it.
    bearer: Option<Bearer>,
    unjudged: Option<String>,
    readers: Readers,
    /// That of the title which they have read.
    layout: Option<Layout>,
}

impl TitleTokens {
    pub fn new(default: String) -> Self {
        let (named, by_access) = Default::default();
        let mut all =
            Self { defaults: Tokens::new(&default), default, named, by_access, clients: 0 };
        all.keep_default_for_its_titles();
        all
    }

    /// A launcher may write any number of tokens before it asks for their titles.
    fn keep_default_for_its_titles(&mut self) {
        let (titles, token) = (titles_named(&self.default), Arc::from(self.default.as_str()));
        self.named.retain(|(title, _)| !titles.contains(title));
        self.named.extend(titles.into_iter().map(|title| (title, Arc::clone(&token))));
        self.named.drain(..self.named.len().saturating_sub(MAX_ACCESSES));
    }

    /// A client's access that has been forgotten comes back with no token.
    pub fn of(&mut self, now: Time, access: &Access) -> &mut Held {
        if self.by_access.len() >= MAX_ACCESSES && !self.by_access.contains_key(access) {
            let worth = |held: &Held| (held.was_accepted && now - held.used < IN_USE, held.used);
            let least = self.by_access.values().map(worth).min();
            self.by_access.retain(|_, held| Some(worth(held)) != least);
        }
        let held = self.by_access.entry(access.clone()).or_insert_with(|| match access.holder {
            Holder::Gateway => Held::new(self.defaults.for_another_title(), &self.default),
            Holder::Client(_) => Held::new(Tokens::new(""), ""),
        });
        held.used = now;
        held.review_grace(now);
        held
    }

    /// A request is served by its `header`'s token, or else by the gateway's own.
    pub fn credentials(&mut self, now: Time, name: &Name, header: Option<&str>) -> Credentials {
        let own = Access::of_gateway(name);
        let has_own = self.of(now, &own).filed.is_some() || !self.default.is_empty();
        let clients = header.map(|token| self.access_of(now, name, token));
        let own = (has_own || clients.is_none()).then_some(own);
        Credentials::new(clients.into_iter().chain(own).collect())
    }

    /// Moves a request whose token has just renewed an earlier access to that, as any later request would be.
    pub fn follow_renewal(&self, credentials: &mut Credentials) {
        for access in &mut credentials.accesses {
            let bearer = self.by_access.get(access).and_then(|held| held.bearer.as_ref());
            let oldest = bearer.and_then(|bearer| self.oldest_with(&access.name, bearer));
            access.holder = oldest.unwrap_or(access.holder);
        }
    }

    /// The oldest access that has this token, since that is the one whose download may be running.
    fn oldest_with(&self, name: &Name, bearer: &Bearer) -> Option<Holder> {
        let same = self.clients_of(name).filter(|(_, other)| other.is(bearer));
        same.map(|(holder, _)| holder).min()
    }

    fn access_of(&mut self, now: Time, name: &Name, token: &str) -> Access {
        let bearer = Bearer::new(token);
        if let Some(holder) = self.oldest_with(name, &bearer) {
            return Access { name: name.clone(), holder };
        }
        self.clients += 1;
        let access = Access { name: name.clone(), holder: Holder::Client(self.clients) };
        let held = self.of(now, &access);
        held.tokens.replace(token);
        held.bearer = Some(bearer);
        held.unjudged = (token.len() <= MAX_TOKEN_LEN).then(|| token.to_owned());
        access
    }

    fn clients_of(&self, name: &Name) -> impl Iterator<Item = (Holder, &Bearer)> {
        let of_title = self.by_access.iter().filter(move |(access, _)| access.name == *name);
        of_title.filter_map(|(access, held)| Some((access.holder, held.bearer.as_ref()?)))
    }

    /// Has the downloads of the accesses that a client's new token would renew show it by their key passes. Returns
    /// what takes the verdict, and the oldest of those accesses.
    pub fn put_on_trial(&self, access: &Access) -> Option<(Tokens, Access)> {
        let held = self.by_access.get(access)?;
        let (token, bearer) = held.unjudged.as_ref().zip(held.bearer.as_ref())?;
        let earlier = self.clients_of(&access.name).filter(|(_, other)| bearer.renews(other));
        let earlier = earlier.map(|(holder, _)| Access { holder, ..access.clone() });
        let earlier = Vec::from_iter(earlier.filter(|it| self.by_access[it].was_accepted));
        // Requests that came together may have started a download under any of them.
        let trial = Tokens::new(token);
        earlier.iter().for_each(|it| self.by_access[it].tokens.put_on_trial(&trial));
        Some((trial, earlier.into_iter().min_by_key(|it| it.holder)?))
    }

    /// An edge has accepted an access's token. A client's then renews its holder's others for
    /// the title, which are returned.
    pub fn accept(&mut self, now: Time, access: &Access) -> Vec<Access> {
        let held = self.of(now, access);
        held.was_accepted = true;
        let Some((token, bearer)) = held.unjudged.take().zip(held.bearer.clone()) else {
            return Vec::new();
        };
        let platform = held.tokens.platform();
        held.platform.clone_from(&platform);
        let earlier = self.clients_of(&access.name).filter(|(_, other)| bearer.renews(other));
        let mut renewed =
            Vec::from_iter(earlier.map(|(holder, _)| Access { holder, ..access.clone() }));
        // Anyone can write a token that claims to be this holder's.
        renewed.retain(|access| {
            let held = self
                .by_access
                .get_mut(access)
                .filter(|held| held.was_accepted && held.platform == platform);
            held.is_some_and(|held| {
                held.tokens.replace(&token);
                (held.bearer, held.changed) = (Some(bearer.clone()), now);
                true
            })
        });
        renewed
    }

    /// Takes in what a title's file holds at a request. With no file it has the default. Returns whether
    /// that is a change.
    pub fn request(&mut self, now: Time, name: &Name, filed: Option<String>) -> bool {
        let token = filed.clone().unwrap_or_else(|| self.default.clone());
        let named = self.named.extract_if(.., |(title, _)| title == name).next();
        let held = self.of(now, &Access::of_gateway(name));
        held.filed = filed;
        let is_change = held.renew(now, &token, false);
        named.inspect(|(_, token)| held.tokens.fall_back_on(token));
        is_change
    }

    /// Takes in what a title's file holds between its requests, and returns whether that is a change.
    pub fn refile(&mut self, now: Time, access: &Access, filed: String) -> bool {
        let held = self.by_access.get_mut(access).filter(|it| it.filed.as_ref() != Some(&filed));
        held.is_some_and(|held| {
            held.filed = Some(filed.clone());
            held.renew(now, &filed, false)
        })
    }

    /// Gives every title a new default, behind its file's token, and returns the gateway's accesses.
    pub fn renew_default(&mut self, now: Time, token: String) -> Vec<Access> {
        let titles = titles_named(&token);
        add(&self.defaults, &token, !titles.is_empty());
        self.default = token;
        self.keep_default_for_its_titles();
        let own = self.by_access.iter_mut().filter(|(access, _)| access.holder == Holder::Gateway);
        let renew = |(access, held): (&Access, &mut Held)| {
            held.renew(now, &self.default, !titles.is_empty() && !titles.contains(&access.name));
            if let Some(filed) = held.filed.clone() {
                held.renew(now, &filed, false);
            }
            access.clone()
        };
        own.map(renew).collect()
    }

    /// The gateway's own accesses that requests have had lately.
    pub fn own_in_use(&self, now: Time) -> Vec<Access> {
        let used = self.by_access.iter().filter(|(_, held)| now - held.used < IN_USE);
        used.map(|(access, _)| access).filter(|it| it.holder == Holder::Gateway).cloned().collect()
    }
}

impl Held {
    fn new(tokens: Tokens, newest: &str) -> Self {
        let (changed, used, was_accepted, platform, filed, bearer, unjudged) = Default::default();
        let (newest, readers) = (token_mark(newest), Readers::default());
        Self {
            tokens,
            newest,
            changed,
            used,
            was_accepted,
            platform,
            filed,
            bearer,
            unjudged,
            readers,
            layout: None,
        }
    }

    /// Gives a response the grace, unless it would be a new download by an expired token. Returns whether it did.
    pub fn begin_response(&mut self, now: Time) -> bool {
        let may = self.readers.is_any_under_way(now) || self.tokens.expires() > Some(now);
        if may {
            self.readers.begin();
            self.review_grace(now);
        }
        may
    }

    /// A client asks for a part of the title, if `first_offset` finds one. Returns whether that has brought its grace back.
    pub fn resume(
        &mut self,
        now: Time,
        client: &ClientName,
        first_offset: impl Fn(&Layout) -> Option<u64>,
    ) -> bool {
        let offset = self.layout.as_ref().and_then(first_offset);
        let is_back = offset.is_some_and(|offset| self.readers.resume(now, client, offset));
        self.review_grace(now);
        is_back
    }

    pub fn end_response(
        &mut self,
        now: Time,
        client: &ClientName,
        sent: Vec<Range<u64>>,
        layout: Layout,
    ) {
        self.layout = Some(layout);
        self.readers.end(now, client, sent, layout.length());
        self.review_grace(now);
    }

    fn review_grace(&mut self, now: Time) {
        self.tokens.set_under_way(self.readers.is_any_under_way(now));
    }

    fn renew(&mut self, now: Time, token: &str, is_for_others: bool) -> bool {
        let is_new = std::mem::replace(&mut self.newest, token_mark(token)) != self.newest;
        if is_new {
            add(&self.tokens, token, is_for_others);
            self.changed = now;
        }
        is_new
    }
}

/// A token's claims only choose which others it may push out. Edges judge it all the same.
fn add(tokens: &Tokens, token: &str, is_for_others: bool) {
    if is_for_others { tokens.renew_for_others(token) } else { tokens.renew(token) }
}

#[cfg(test)]
mod tests {
    use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};

    use super::*;

    fn access(all: &mut TitleTokens, subject: &str, expires: u64) -> Access {
        let claims =
            BASE64_URL_SAFE_NO_PAD.encode(format!(r#"{{"sub":"{subject}","exp":{expires}}}"#));
        let (name, token) = ("game".parse().unwrap(), format!("e30.{claims}.c2ln"));
        let now = Time(Duration::from_micros(all.clients));
        let accesses = all.credentials(now, &name, Some(&token)).accesses;
        let [only] = accesses.try_into().expect("the gateway has no token of its own");
        only
    }

    #[test]
    fn a_token_that_no_edge_accepted_is_not_renewed_by_the_holder_that_it_claims() {
        let mut all = TitleTokens::new(String::new());
        let [genuine, _forged, renewal] =
            [10, 20, 30].map(|expires| access(&mut all, "alice", expires));
        assert_eq!(all.accept(Time::default(), &genuine), []);
        assert_eq!(all.accept(Time::default(), &renewal), std::slice::from_ref(&genuine));
        assert_eq!(access(&mut all, "alice", 30), genuine);
        assert_ne!(access(&mut all, "alice", 10), genuine, "the old token stands by itself");
    }

    #[test]
    fn no_run_of_false_tokens_pushes_out_a_running_responses() {
        let mut all = TitleTokens::new(String::new());
        let reader = access(&mut all, "alice", 10);
        all.accept(Time::default(), &reader);
        (0..MAX_ACCESSES as u64 + 9).for_each(|number| drop(access(&mut all, "mallory", number)));
        assert_eq!(access(&mut all, "alice", 10), reader);
        assert!(all.by_access.len() <= MAX_ACCESSES);
    }
}
