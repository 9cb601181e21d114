//! An edge's dealings with relays: the leases of those that report to it, and consoles' tickets.

use std::collections::BTreeSet;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use tidecast_wire::catalogue::{Catalogue, Epoch, Title};
use tidecast_wire::ids::{ConsoleId, Name};
use tidecast_wire::message::{Message, Notice, Request, ToConsole, ToEdge};
use tidecast_wire::network_map::{LinkIndex, Relay};
use tidecast_wire::pacer::Pacer;
use tidecast_wire::refusal::Refusal;
use tidecast_wire::relay::{
    Lease, ListedTitle, MAX_RELAY_TITLES, NamedRelay, RELAY_REPORTS, RelayKey, RelayNotice,
    RelayRequest, RelayState, TICKET_LEAD, TICKET_RENEWAL, TicketKey,
};
use tidecast_wire::time::Time;

use super::admission::edges;
use super::connections::Tell;
use super::identity::Identity;
use crate::base::moment::Moment;
use crate::base::places::Place;
use crate::base::tuning::{HELLO_PATIENCE, LINK_FILL};
use crate::channels::shared::SharedState;
use crate::links::{Asking, Attachment, Choice, LinkTable, Relays};

/// A relay may report at twice the usual pace, and this far ahead of that.
const REPORT_BURST: Duration = Duration::from_secs(10);
/// Among a thousand relays some news is always fresh, so a console's are looked at no more often
/// than this, unless it is taking blocks from its edge for want of one.
const RECHECK: Duration = Duration::from_secs(2);
/// A console whose share has changed is asked to renew its ticket, once that is this old.
const EARLIEST_RENEWAL: Duration = Duration::from_millis(750);
/// A share that has grown must let it take this many times as much.
const WORTH_RENEWING: f64 = 1.1;

/// A relay that reports to this edge.
pub(super) struct RelaySession {
    key: RelayKey,
    place: (ConsoleId, Arc<Place>),
    heard: Time,
    reports: Pacer,
    told: Option<Vec<ListedTitle>>,
}

impl RelaySession {
    pub fn accept(
        credential: &str,
        moment: Moment<'_>,
        shared: &SharedState,
    ) -> Result<Self, Refusal> {
        let relay = listed(credential, moment.catalogue).ok_or(Refusal::BadToken)?;
        let (identity, (places, count)) = (relay.identity(), &shared.relay_places);
        let place = places.take(&identity, (count, u64::MAX)).ok_or(Refusal::Overloaded)?;
        let (key, place) = (relay.key, (identity, place));
        Ok(Self { key, place, heard: moment.now, reports: Pacer::default(), told: None })
    }

    pub fn end(self, shared: &SharedState) {
        let ((identity, place), (places, count)) = (self.place, &shared.relay_places);
        places.give_back(identity, &place, count);
    }

    pub fn is_silent(&self, now: Time) -> bool {
        now - self.heard > HELLO_PATIENCE
    }

    /// Answers a report with a lease, and with the titles if they have changed.
    pub fn hear(
        &mut self,
        (message, address): (ToEdge<'_>, IpAddr),
        (moment, wall_clock): (Moment<'_>, u64),
        (relays, links): (&Relays, &LinkTable),
        tell: Tell<'_>,
    ) -> Result<(), Refusal> {
        let Message::Own(Request::Relay(RelayRequest::Report { sent, state, caches })) = message
        else {
            return Err(Refusal::Misbehaved);
        };
        if self.place.1.is_lost() {
            return Err(Refusal::Superseded);
        }
        if state.titles.len() + state.filling.len() > MAX_RELAY_TITLES
            || !self.reports.try_spend(moment.now, RELAY_REPORTS / 2, REPORT_BURST)
        {
            return Err(Refusal::Misbehaved);
        }
        let Moment { now, catalogue, .. } = moment;
        let map = catalogue.network.as_ref().ok_or(Refusal::BadToken)?;
        let relay = map.relay(self.key).ok_or(Refusal::BadToken)?;
        let (fleet_now, _) = moment.lease().ok_or(Refusal::NoQuorum)?;
        self.heard = now;
        let state = state.checked(catalogue);
        let is_its_own = |cache: &&Relay| cache.origin == Some(self.key);
        for (key, consoles) in caches {
            if let Some(cache) = map.relay_or_cache(key).filter(is_its_own) {
                let (mut titles, mut filling) = (state.titles.clone(), state.filling.clone());
                if cache.title_prefix.is_some() {
                    let allowed = catalogue.titles.iter().filter(|(name, _)| cache.may_hold(name));
                    let allowed =
                        BTreeSet::from_iter(allowed.map(|(_, title)| title.number.on_the_wire()));
                    titles.retain(|number| allowed.contains(number));
                    filling.retain(|number| allowed.contains(number));
                }
                let state = RelayState { titles, filling, consoles, ..Default::default() };
                relays.note(now, None, key, state);
            }
        }
        relays.note(now, None, self.key, state);

        let mut send = |notice| tell(ToConsole::Own(Notice::Relay(notice)));
        let titles = titles_for(relay, catalogue, wall_clock);
        let studios = BTreeSet::from_iter(titles.iter().filter_map(|title| title.studio));
        if self.told.as_ref() != Some(&titles) {
            send(RelayNotice::Titles(self.told.insert(titles).clone()));
        }
        let lend =
            |epoch: &Epoch| (TicketKey::new(epoch, self.key), sent + (epoch.end - fleet_now));
        send(RelayNotice::Lease(Box::new(Lease {
            keys: catalogue.epochs.iter().filter(|epoch| epoch.end > fleet_now).map(lend).collect(),
            studios: studios.into_iter().collect(),
            port_bps: relay.rate_bps,
            slowest_line_bps: map.description().slowest_line_bps,
            fastest_line_bps: map.description().fastest_line_bps,
            edges: edges(moment, address),
            caches: map.relays().iter().filter(is_its_own).map(|it| (it.key, it.address)).collect(),
            demand: links.demand_for_relays(map, relay.link),
        })));
        Ok(())
    }
}

/// One console's relays.
#[derive(Default)]
pub(super) struct NearRelays {
    /// Whether it has any, as of a version of the edge's knowledge, a place and a time.
    pub has_any: bool,
    checked: Option<(u64, (IpAddr, LinkIndex), Time)>,
    /// The link of the relay that it is taken to be using, and when it last asked for tickets.
    in_use: Option<(LinkIndex, Time)>,
    /// The share for which that relay's ticket was made, until the console is asked to renew it.
    share_bps: Option<u64>,
    /// Whether it has said that it could use channels instead.
    pub is_by_choice: bool,
    /// Whether its last request for tickets has had no answer.
    pub are_owed: bool,
}

impl NearRelays {
    pub fn update(
        &mut self,
        now: Time,
        who: (&Identity, IpAddr, &Attachment),
        (title, is_fetching): (&Title, bool),
        relays: &Relays,
    ) {
        let can_wait = self.has_any || !is_fetching;
        self.in_use.take_if(|(_, asked)| now - *asked > TICKET_RENEWAL + RECHECK);
        let place = (who.1, who.2.link());
        let is_current = |(version, then, at)| {
            then == place && (version == relays.version() || can_wait && now - at < RECHECK)
        };
        if !self.checked.is_some_and(is_current) {
            self.checked = Some((relays.version(), place, now));
            self.has_any = !choose(
                who,
                title,
                Asking { current: None, https: true, by_choice: false, now },
                relays,
            )
            .is_empty();
        }
    }

    pub fn link_in_use(&self) -> Option<LinkIndex> {
        self.in_use.map(|(link, _)| link)
    }

    /// Asks for a renewal if its ticket lets the console take so much that a link would overflow, or far less than it could.
    pub fn follow_share(&mut self, now: Time, attachment: &Attachment, tell: Tell<'_>) {
        let Some((link, _)) = self.in_use.filter(|(_, asked)| now - *asked >= EARLIEST_RENEWAL)
        else {
            return;
        };
        let is_far_off = |given_bps: &mut u64| {
            let [taken, due] = [*given_bps, attachment.relay_share_bps(link)]
                .map(|bps| bps.min(attachment.relayed_demand_bps()) as f64);
            LINK_FILL * taken > due || due > WORTH_RENEWING * taken
        };
        if self.share_bps.take_if(is_far_off).is_some() {
            tell(ToConsole::Own(Notice::Relay(RelayNotice::Renew)));
        }
    }

    /// Names them, with tickets. The console's standing must have been checked at this moment.
    pub fn name(
        &mut self,
        (identity, address, attachment): (&Identity, IpAddr, &Attachment),
        (title, asking): (&Title, Asking),
        moment: Moment<'_>,
        relays: &Relays,
    ) -> Notice {
        let epoch = moment.lease().and_then(|(now, _)| {
            moment.catalogue.epoch_at(now + TICKET_LEAD).or(moment.catalogue.epochs.last())
        });
        let mut chosen = choose((identity, address, attachment), title, asking, relays);
        // The table of relays follows a new map only at its next review.
        let map = moment.catalogue.network.as_ref();
        chosen.retain(|choice| map.is_some_and(|map| map.relay_or_cache(choice.key).is_some()));
        let current = chosen.iter().find(|choice| Some(choice.key) == asking.current);
        self.in_use = current.or(chosen.first()).map(|choice| (choice.link, moment.now));
        self.is_by_choice = asking.by_choice;
        self.share_bps = self.link_in_use().map(|link| attachment.relay_share_bps(link));
        let name = |Choice { key, address, link, origin, prefers_https }| {
            let share_bps = attachment.relay_share_bps(link);
            let ticket = TicketKey::new(epoch?, origin.unwrap_or(key)).issue(
                &identity.console,
                title,
                share_bps,
            );
            Some(NamedRelay { address, key, ticket, is_cache: origin.is_some(), prefers_https })
        };
        Notice::Relay(RelayNotice::Named(chosen.into_iter().filter_map(name).collect()))
    }
}

/// A relay fills from the fleet alone, as it may do so under embargo. A studio gets no relay either, as its tests
/// must not fill a cache before the release.
fn choose(
    (identity, address, attachment): (&Identity, IpAddr, &Attachment),
    title: &Title,
    asking: Asking,
    relays: &Relays,
) -> Vec<Choice> {
    match identity.is_relay() || identity.is_studio() {
        true => Vec::new(),
        false => {
            relays.choose((&identity.console, address, attachment), (&identity.name, title), asking)
        }
    }
}

fn listed<'a>(credential: &str, catalogue: &'a Catalogue) -> Option<&'a Relay> {
    catalogue.network.as_ref()?.relay(RelayKey::of_credential(credential)?)
}

fn titles_for(relay: &Relay, catalogue: &Catalogue, wall_clock: u64) -> Vec<ListedTitle> {
    let allowed =
        |(name, title): &(&Name, &Arc<Title>)| !title.withdrawn && catalogue.may_relay(relay, name);
    let mut titles: Vec<_> = catalogue.titles.iter().filter(allowed).collect();
    titles.sort_by_cached_key(|(_, title)| std::cmp::Reverse(title.id()));
    let release_of = catalogue.coming_releases(wall_clock);
    let titles = titles.into_iter().take(MAX_RELAY_TITLES).map(|(name, title)| ListedTitle {
        number: title.number,
        name: name.clone(),
        layout: title.layout.stored(),
        is_unreleased: release_of(name, title).is_some(),
        studio: title.copy().studio,
    });
    titles.collect()
}
