//! Who a console is and which title it wants, by its token. A connection has one title, so a
//! token's limit on titles is checked when it is shown, and then covers every key and every block.
//! Only a title that it allows through a branch is checked again, since a branch can leave a build.

use std::sync::Arc;
use std::time::Duration;

use tidecast_wire::catalogue::{Catalogue, Title};
use tidecast_wire::grace::GraceProof;
use tidecast_wire::ids::{ConsoleId, Name};
use tidecast_wire::key_pass::{Terms, title_mark};
use tidecast_wire::message::{Notice, ToConsole};
use tidecast_wire::network_map::Relay;
use tidecast_wire::pacer::Pacer;
use tidecast_wire::pass::{Bearer, Pass};
use tidecast_wire::product::Lineage;
use tidecast_wire::refusal::Refusal;
use tidecast_wire::relay::RelayKey;
use tidecast_wire::time::TimeOfDay;
use tidecast_wire::token::{
    EXPIRY_WARNING, Fingerprint, LONGEST_LIFE, TokenKey, TokenKeys, token_mark,
};

use super::connections::{Connections, SessionId, Tell};
use crate::base::moment::Moment;
use crate::base::tuning::RENEWAL_COST;

/// A console is warned this many seconds before its token expires.
const WARNING_SECONDS: u64 = EXPIRY_WARNING.as_secs();
/// What a hello means that does not say how many channels it can follow.
pub(super) const DEFAULT_MAX_CHANNELS: u8 = 3;

pub(super) struct Identity {
    pub console: ConsoleId,
    pub name: Name,
    /// What it asked for, if that led to `name` through a branch.
    branch: Option<Box<Name>>,
    /// The branches of which one must still have its title, if its token allows that only through them.
    cover: Option<Arc<Vec<Name>>>,
    /// The most channels that its program can follow.
    pub max_channels: u8,
    /// Whether that program can decode a title that has long runs.
    knows_runs: bool,
    /// Whether it has said that it wants only the offer.
    pub only_looks: bool,
    /// Whether it has asked for the proof of its grace with the offer.
    pub wants_proof: bool,
    /// Whether it has shown a key pass, and has no connection.
    pub is_by_pass: bool,
    /// The part by which its hello named the build that it has.
    installed: Option<Box<Name>>,
    voucher: Voucher,
    expires: u64,
    /// The seconds of its key's grace, which count only once its download has begun.
    grace: u64,
    has_begun: bool,
    is_warned: bool,
    renewals: Pacer,
}

/// What vouches for an identity.
enum Voucher {
    /// The key that signed its token, with the settings under which the token was accepted, if the log had keys.
    /// A key may be removed and added again with others, and this edge need never see it absent.
    TokenKey(Fingerprint, Option<Arc<TokenKeys>>),
    /// The map, which lists it as a relay.
    Map(Box<RelayKey>),
    /// An edge, which has seen its publisher's certificate.
    Pass(Box<Bearer>),
}

impl Identity {
    /// Checks a hello's token. One that has expired is good during its key's grace, with the right proof.
    pub fn accept(
        (token, name, proof): (&str, Name, Option<GraceProof>),
        catalogue: &Catalogue,
        connections: &dyn Connections,
    ) -> Result<Self, Refusal> {
        let time = connections.time_of_day();
        let (mut grace, mut has_begun, mut cover) = (0, false, None);
        let (console, voucher, expires) = if let Some(key) = RelayKey::of_credential(token) {
            (relay_for(key, &name, catalogue)?.identity(), Voucher::Map(key.into()), u64::MAX)
        } else if let Some(pass) = Pass::open(token, catalogue)? {
            time.judge(|now| (now < pass.expires).then_some(()).ok_or(Refusal::TokenExpired))?;
            if !name.as_str().starts_with(&pass.prefix) {
                return Err(Refusal::NotEntitled);
            }
            // Whoever steals an epoch's secret could write any time.
            (
                pass.console,
                Voucher::Pass(pass.bearer),
                pass.expires.min(time.latest + Pass::LIFE.as_secs()),
            )
        } else {
            let mut claims = connections.verify(token, catalogue).ok_or(Refusal::BadToken)?;
            let key = catalogue.token_keys.as_ref().and_then(|keys| keys.get(&claims.key));
            grace = key.and_then(|key| key.grace).unwrap_or(0);
            let expires = claims.expires;
            has_begun = proof.is_some_and(|proof| {
                let named = catalogue.through_branch(&name, time.earliest);
                let title = catalogue.titles.get(named.as_ref().unwrap_or(&name));
                title.is_some_and(|title| proof.is_for(title, &claims.console))
            });
            if has_begun {
                claims.expires = expires.saturating_add(grace);
            }
            // This goes first, so that even an expired token tells a console whether a revocation is its own.
            if catalogue.revoked.contains(&claims.console) {
                return Err(Refusal::Revoked);
            }
            time.judge(|now| claims.check_time(now))?;
            catalogue.check_entitled(&claims, &name, time.earliest)?;
            cover = catalogue.needed_branches(&claims, &name).map(Arc::new);
            (claims.console, Voucher::TokenKey(claims.key, catalogue.token_keys.clone()), expires)
        };
        let (branch, is_warned, renewals) = Default::default();
        let max_channels = DEFAULT_MAX_CHANNELS;
        let mut identity = Self {
            console,
            name,
            branch,
            cover,
            max_channels,
            knows_runs: false,
            only_looks: false,
            wants_proof: false,
            is_by_pass: false,
            installed: None,
            voucher,
            expires,
            grace,
            has_begun: false,
            is_warned,
            renewals,
        };
        identity.follow_branch(catalogue, time);
        Ok(Self { has_begun, ..identity })
    }

    /// The identity that a key pass was made for, if the log has its token key with the same settings.
    /// It must then pass the same checks as a session's.
    pub fn of_key_pass(terms: &Terms, catalogue: &Catalogue) -> Result<Self, Refusal> {
        let ((key, settings), keys) = (terms.token_key, catalogue.token_keys.clone());
        let now = keys.as_ref().and_then(|keys| keys.get(&key));
        if now.is_none() || TokenKey::settings(now) != settings {
            return Err(Refusal::BadToken);
        }
        let (console, name, lapses) = (terms.console.clone(), terms.name.clone(), terms.lapses);
        let (voucher, (branch, is_warned, renewals)) =
            (Voucher::TokenKey(key, keys), Default::default());
        Ok(Self {
            console,
            name,
            branch,
            cover: terms.branches().map(Arc::new),
            max_channels: terms.max_channels,
            knows_runs: true,
            only_looks: false,
            wants_proof: false,
            is_by_pass: true,
            installed: None,
            voucher,
            expires: lapses,
            grace: 0,
            has_begun: true,
            is_warned,
            renewals,
        })
    }

    /// The identity that the holder of a pass has by another token, and whether that is the same.
    pub fn of_renewal(
        token: &str,
        terms: &Terms,
        catalogue: &Catalogue,
        connections: &dyn Connections,
    ) -> Result<Option<Self>, Refusal> {
        let renewed = Self::accept((token, terms.name.clone(), None), catalogue, connections)?;
        let is_same = renewed.console == terms.console && !renewed.is_early();
        Ok(is_same.then_some(Self { max_channels: terms.max_channels, has_begun: true, ..renewed }))
    }

    /// The terms of its key pass, once its download has begun. Relays and publishers get none, as a full edge
    /// still admits them.
    pub fn terms(&self, title: &Title, catalogue: &Catalogue, time: TimeOfDay) -> Option<Terms> {
        if !self.has_begun || self.only_looks {
            return None;
        }
        let Voucher::TokenKey(key, then) = &self.voucher else { return None };
        let token_key = (*key, TokenKey::settings(then.as_ref().and_then(|keys| keys.get(key))));
        let (console, name) = (self.console.clone(), self.name.clone());
        let mut cover = self.cover.as_deref().cloned().unwrap_or_default();
        catalogue.sort_by_cover(&mut cover, &name, time.earliest);
        let (branch, other_branches) = Default::default();
        let (title, lapses, max_channels) = (title_mark(title), self.lapses(), self.max_channels);
        let terms =
            Terms { console, name, title, token_key, lapses, max_channels, branch, other_branches };
        Some(terms.covered_by(cover))
    }

    /// Notes how many channels its hello says that it can follow, and what it wants.
    pub fn following(self, max_channels: Option<u8>, [only_looks, wants_proof]: [bool; 2]) -> Self {
        let max_channels = max_channels.unwrap_or(self.max_channels);
        Self { max_channels, only_looks, wants_proof, ..self }
    }

    pub fn knowing_runs(self, knows_runs: bool) -> Self {
        Self { knows_runs, ..self }
    }

    /// The most channels that it may be offered of a title. With none, it gets the title by unicast.
    pub fn most_channels_of(&self, title: &Title) -> u8 {
        if self.knows_runs || !title.layout.has_long_runs() { self.max_channels } else { 0 }
    }

    pub fn having(self, installed: Option<Name>) -> Self {
        Self { installed: installed.map(Box::new), ..self }
    }

    /// What its offer is to say of its title, if that is a build.
    pub fn lineage(&self, catalogue: &Catalogue, time: TimeOfDay) -> Option<Lineage> {
        let asked = self.branch.as_deref().unwrap_or(&self.name);
        catalogue.lineage(&self.name, asked, self.installed.as_deref(), time.earliest)
    }

    /// Takes the title that its branch names now, if it asked for one. A session keeps its title.
    pub fn follow_branch(&mut self, catalogue: &Catalogue, time: TimeOfDay) {
        let last = self.branch.take().map(|asked| std::mem::replace(&mut self.name, *asked));
        if !self.is_relay()
            && let Some(title) = catalogue.through_branch(&self.name, time.earliest)
        {
            self.branch = Some(std::mem::replace(&mut self.name, title).into());
        }
        self.has_begun &= last.as_ref() == self.branch.is_some().then_some(&self.name);
    }

    /// The times of the release and the moves on which its title, and its right to that, depend.
    pub fn release_times<'a>(&'a self, catalogue: &'a Catalogue) -> impl Iterator<Item = u64> {
        let covering = self.cover.iter().flat_map(|branches| branches.iter());
        let branches = self.branch.as_deref().into_iter().chain(covering);
        let moves =
            branches.filter_map(|name| Some(catalogue.branches.get(name)?.next.as_ref()?.at));
        moves.chain(catalogue.titles.get(&self.name).and_then(|title| title.release_at))
    }

    /// Whether it may have its title before the release.
    pub fn is_early(&self) -> bool {
        !matches!(self.voucher, Voucher::TokenKey(..))
    }

    /// Whether it downloads on the strength of a studio's certificate.
    pub fn is_studio(&self) -> bool {
        matches!(&self.voucher, Voucher::Pass(bearer) if bearer.is_studio())
    }

    pub fn is_relay(&self) -> bool {
        matches!(self.voucher, Voucher::Map(_))
    }

    /// Replaces its token with a good one, and tells the console its verdict. A console that shows another
    /// identity's good token, or too many tokens, is refused, and connects again with its latest.
    pub fn renew(
        &mut self,
        token: &str,
        Moment { now, catalogue, .. }: Moment<'_>,
        session_id: SessionId,
        connections: &mut dyn Connections,
    ) -> Result<(), Refusal> {
        if !self.renewals.try_spend(now, RENEWAL_COST.0, RENEWAL_COST.1) {
            return Err(Refusal::Overloaded);
        }
        let asked = self.branch.as_deref().unwrap_or(&self.name).clone();
        match Self::accept((token, asked, None), catalogue, connections) {
            Ok(renewed) if renewed.console != self.console => return Err(Refusal::BadToken),
            Ok(renewed) => {
                (self.voucher, self.expires, self.grace, self.is_warned) =
                    (renewed.voucher, renewed.expires, renewed.grace, false);
                self.cover = renewed.cover;
                self.confirm(token, session_id, connections);
            }
            // An edge that is not current may have missed the key that signed it.
            Err(_) if !connections.is_current() => return Err(Refusal::NoQuorum),
            Err(reason) => {
                let refused = Notice::RenewalRefused { mark: token_mark(token), reason };
                connections.tell(session_id, &ToConsole::Own(refused));
            }
        }
        Ok(())
    }

    /// Tells the console that `token`, which it has just shown, is good, and for how long.
    pub fn confirm(&self, token: &str, session_id: SessionId, connections: &mut dyn Connections) {
        let accepted = self.acceptance(token, connections.time_of_day());
        connections.tell(session_id, &ToConsole::Own(accepted));
    }

    /// The notice that says so.
    pub fn acceptance(&self, token: &str, time: TimeOfDay) -> Notice {
        let left = Duration::from_secs(self.expires.saturating_sub(time.latest));
        let platform = match &self.voucher {
            Voucher::TokenKey(key, Some(keys)) => keys.get(key).and_then(|it| it.platform.clone()),
            _ => None,
        };
        Notice::TokenAccepted { mark: token_mark(token), left: left.min(LONGEST_LIFE), platform }
    }

    /// The console has acted on its offer, which one that waits or only looks a title up never does.
    pub fn begin(&mut self, catalogue: &Catalogue, tell: Tell<'_>) {
        if !std::mem::replace(&mut self.has_begun, true) {
            self.give_proof(catalogue, tell);
        }
    }

    /// The second from which its token is good for nothing.
    fn lapses(&self) -> u64 {
        self.expires.saturating_add(if self.has_begun { self.grace } else { 0 })
    }

    /// Gives a console whose download has begun the proof of that, if its key has a grace.
    pub fn give_proof(&self, catalogue: &Catalogue, tell: Tell<'_>) {
        if self.lapses() > self.expires
            && let Some(title) = catalogue.titles.get(&self.name)
        {
            tell(ToConsole::Own(Notice::Grace(GraceProof::new(title, &self.console))));
        }
    }

    /// Whether its token is still good.
    pub fn check(&self, catalogue: &Catalogue, time: TimeOfDay) -> Result<(), Refusal> {
        let is_in_time =
            || time.judge(|now| (now < self.lapses()).then_some(()).ok_or(Refusal::TokenExpired));
        let (key, then) = match &self.voucher {
            Voucher::Pass(bearer) => return bearer.check(catalogue).and(is_in_time()),
            Voucher::TokenKey(key, then) => (key, then),
            Voucher::Map(key) => return relay_for(**key, &self.name, catalogue).map(drop),
        };
        let has_changed = |now: &Arc<TokenKeys>| match then {
            Some(then) => !Arc::ptr_eq(then, now) && then.get(key) != now.get(key),
            // The key in an edge's config has no settings.
            None => now.get(key).is_none_or(|now| *now != now.public.clone().into()),
        };
        if catalogue.token_keys.as_ref().is_some_and(has_changed) {
            return Err(Refusal::BadToken);
        }
        if let Some(branches) = &self.cover
            && catalogue.titles.get(&self.name).is_some_and(|title| !title.withdrawn)
        {
            time.judge(|now| catalogue.check_covered(branches, &self.name, now))?;
        }
        is_in_time()
    }

    /// When it is to be warned of its token's expiry, or else when the token lapses.
    pub fn next_news(&self) -> u64 {
        if self.is_warned { self.lapses() } else { self.expires.saturating_sub(WARNING_SECONDS) }
    }

    /// Warns of its token's expiry when that is due.
    pub fn warn_of_expiry(&mut self, time: TimeOfDay, tell: Tell<'_>) {
        let left = self.expires.saturating_sub(time.latest);
        if left <= WARNING_SECONDS && !std::mem::replace(&mut self.is_warned, true) {
            tell(ToConsole::Own(Notice::TokenExpiring(Duration::from_secs(left))));
        }
    }
}

/// The map's relay with this key, if it may hold this title.
fn relay_for<'a>(
    key: RelayKey,
    title: &Name,
    catalogue: &'a Catalogue,
) -> Result<&'a Relay, Refusal> {
    let relay =
        catalogue.network.as_ref().and_then(|map| map.relay(key)).ok_or(Refusal::BadToken)?;
    if catalogue.may_relay(relay, title) { Ok(relay) } else { Err(Refusal::NotEntitled) }
}
