//! One admitted console: its requests, and the limits on them.

mod allowance;
mod moves;
mod outcome;
mod passes;
mod requests;
mod status;
mod unicast;

use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use tidecast_wire::catalogue::{KEY_LEAD, Stack};
use tidecast_wire::crowding::LinkAdvice;
use tidecast_wire::ids::EdgeId;
use tidecast_wire::key_pass::SealingKey;
use tidecast_wire::message::{Notice, Offer, PROMPT_REPORTS, TOO_LONG, ToConsole};
use tidecast_wire::pacer::Pacer;
use tidecast_wire::processor::prefetch;
use tidecast_wire::product::Lineage;
use tidecast_wire::refusal::Refusal;
use tidecast_wire::relay::{RelayNotice, TICKET_RENEWAL};
use tidecast_wire::time::{Time, TimeOfDay};
use twox_hash::XxHash3_64;

use super::admission::{edges, inside, keeps_members, released, standing};
use super::connections::Tell;
use super::fetches::Fetches;
use super::grants::Grants;
use super::identity::Identity;
use super::keyring::Keyring;
use super::lull::Lull;
use super::progress::Progress;
use super::relay_session::NearRelays;
use super::silence::Contact;
use super::strain::Strain;
use super::turn::Turn;
use crate::base::moment::Moment;
use crate::base::places::Place;
use crate::base::tuning::{HOLD, KEY_SPREAD, LEAST_KEY_LEAD, LULL, SWEEP, UNASKED_KEY_LEAD};
use crate::census::Counted;
use crate::channels::Urgency;
use crate::channels::shared::{FleetView, SharedState};
use crate::links::{Attachment, Branch, Claim, DownloadId, Needs, Opening};

pub(super) struct Session {
    pub identity: Identity,
    began: Time,
    /// The release time that is known to have come.
    release_at: Option<u64>,
    /// Whether its title is a build's index or preview. Every check for an update fetches one, so that is no download.
    is_listing: bool,
    place: Arc<Place>,
    address: IpAddr,
    /// The digest of a map that refuses outsiders, and the address that was last found inside it.
    inside: Option<(u32, IpAddr)>,
    home: Branch,
    lot: u32,
    claim: Claim,
    /// The addresses and groups by which it is served.
    stack: Stack,
    pub grants: Grants,
    /// The lead of its keys in a crowd, and whether it has been offered that.
    slot: (Duration, bool),
    fetches: Fetches,
    progress: Progress,
    attachment: Attachment,
    /// A relay that fills its store is not counted.
    counted: Option<Box<Counted>>,
    relays: NearRelays,
    turn: Turn,
    pub contact: Contact,
    /// What its last channel status said, and when.
    told: (Opening, (bool, bool), Time),
    was_told_of_jam: bool,
    told_advice: LinkAdvice,
    is_edge_short: bool,
    is_owed_allowance: bool,
    /// When it was last invited to another edge, and to which.
    invited: Option<(Time, EdgeId)>,
    joins: Pacer,
    /// The ID of the key that sealed its last pass, and the second in which that was.
    pass: Option<([u8; 4], u64)>,
}

/// What a session acts on, besides its own state.
#[derive(Clone, Copy)]
pub(super) struct Context<'a> {
    pub moment: Moment<'a>,
    pub shared: &'a SharedState,
    pub fleet_view: &'a FleetView,
    pub strain: Strain,
    pub time: TimeOfDay,
    /// There are none while the edge is out of service.
    pub sealing_keys: &'a [SealingKey],
}

/// Tells a console that has waited too long when to ask again. A starved crowd asks ever less.
pub(super) fn answer_complaint(waited: Duration, shared: &SharedState, tell: Tell<'_>) {
    if waited >= TOO_LONG {
        shared.stats.count_refusal(Refusal::Busy);
        let (reason, retry_after) = (Refusal::Busy, (waited / 3).clamp(PROMPT_REPORTS, HOLD));
        tell(ToConsole::Own(Notice::Refused {
            reason,
            retry_after,
            edges: Vec::new(),
            lacks_cpu: None,
        }));
    }
}

impl Session {
    /// Begins a session, and offers the title.
    pub fn new(
        (identity, place, address): (Identity, Arc<Place>, IpAddr),
        (keyring, key_lead): (Arc<Keyring>, Duration),
        lineage: Option<Lineage>,
        context: Context<'_>,
        tell: Tell<'_>,
    ) -> Self {
        let Context { moment, shared, fleet_view, .. } = context;
        let (title, links, now) = (keyring.title(), fleet_view.links.clone(), moment.now);
        shared.demand().title(title).receivers += 1;
        if !identity.is_relay() {
            shared.stats.begin_download(title.id());
            let id = DownloadId::new(&identity.console, title.id());
            if !identity.only_looks {
                shared.stats.outcome_counter().begin(now, id);
            }
        }
        let (stack, progress) = (moment.catalogue.stack_of(address), Progress::new(now));
        let lines = fleet_view.links.map.description();
        let claim = progress.claim(&title.layout, &links, links.link_of(address));
        let lot = (XxHash3_64::oneshot(identity.console.as_str().as_bytes()) >> 32) as u32;
        let needs = Needs { layers: progress.layers(), claim, lot, ..Needs::default() };
        let attachment = Attachment::new(now, links, (address, stack), title, needs);
        let counted = (!identity.is_relay()).then(|| {
            Counted::downloading(&shared.stats.census, &identity.name, attachment.link_name())
                .into()
        });
        let grants = Grants::new(keyring.clone(), identity.is_by_pass);
        let mut session = Self {
            home: Branch::named(identity.console.as_str()),
            lot,
            claim,
            is_listing: identity.name.is_listing(|it| moment.catalogue.is_build(it)),
            identity,
            began: now,
            release_at: None,
            place,
            address,
            inside: None,
            stack,
            fetches: Fetches::new(title.copy(), lines.slowest_line_bps),
            progress,
            attachment,
            counted,
            grants,
            slot: (key_lead, false),
            relays: NearRelays::default(),
            turn: Turn::default(),
            contact: Contact::new(now),
            told: Default::default(),
            is_edge_short: is_edge_short(context),
            was_told_of_jam: false,
            told_advice: LinkAdvice::default(),
            is_owed_allowance: false,
            invited: None,
            joins: Pacer::default(),
            pass: None,
        };
        session.follow_relays(now, shared);
        if session.identity.wants_proof {
            session.identity.begin(moment.catalogue, tell);
        }
        let channel_status = session.channel_status(moment);
        tell(ToConsole::Own(Notice::Offer(Box::new(Offer {
            layout: session.grants.title().layout,
            plan: session.grants.title().plan.within(session.most_channels()),
            slowest_line_bps: lines.slowest_line_bps,
            fastest_line_bps: lines.fastest_line_bps,
            edges: edges(moment, address),
            now: channel_status.at,
            channel_status,
            lineage,
        }))));
        session
    }

    fn most_channels(&self) -> u8 {
        self.identity.most_channels_of(self.grants.title())
    }

    /// Gives back all that the console counted for, and logs how its download ended here.
    pub fn depart(mut self, shared: &SharedState, refusal: Option<Refusal>) {
        self.log_outcome(refusal);
        self.grants.abandon(shared);
        shared.demand().title(self.grants.title()).receivers -= 1;
        if !self.identity.is_relay() {
            self.count_outcome(shared);
        }
        let (places, count) = match self.is_visit() {
            true => (&shared.holder_places, &shared.stats.pass_holders),
            false => (&shared.places, &shared.stats.connections),
        };
        places.give_back(self.identity.console, &self.place, count);
    }

    /// Starts to load what it keeps elsewhere in memory.
    pub fn prefetch_parts(&self) {
        prefetch(self.identity.name.as_str());
        prefetch(&*self.place);
        self.grants.prefetch();
        self.attachment.prefetch();
    }

    /// Whether the console may still be served on this connection. Check this before anything that
    /// can send a key.
    pub fn standing(&mut self, context: Context<'_>) -> Result<(), Refusal> {
        let time = context.time;
        let title = standing(context.moment, context.fleet_view, &self.identity)?;
        self.identity.check(context.moment.catalogue, time)?;
        let map = context.moment.catalogue.network.as_ref();
        let place =
            map.filter(|it| it.policy().refuses_outsiders).map(|it| (it.digest(), self.address));
        if place != self.inside {
            inside(context.moment, &self.identity, self.address)?;
            self.inside = place;
        }
        // The fleet has lost the publish that was offered, or freed its copy. A new hello gets what the name stands
        // for now.
        if title.id() != self.grants.title().id() || title.copy() != self.grants.title().copy() {
            return Err(Refusal::Filling);
        }
        if title.release_at != self.release_at {
            released(title, &self.identity, time.earliest)?;
            self.release_at = title.release_at;
        }
        if self.place.is_lost() { Err(Refusal::Superseded) } else { Ok(()) }
    }

    /// Sends the keys and sources that are due unasked. `turn` is its place among all, from 0 to 1.
    /// A shard that is swamped sends keys early with a hold, since its next look may come late.
    pub fn review(&mut self, turn: f32, context: Context<'_>, tell: Tell<'_>) {
        let Context { moment, shared, fleet_view, strain, .. } = context;
        self.fetches.is_rationed &= strain >= Strain::Full;
        self.grants.count_lateness(moment, shared);
        let is_in_touch = self.progress.is_fresh(moment.now) && !self.contact.is_link_jammed;
        let (latest, earliest) =
            if is_in_touch { LEAST_KEY_LEAD } else { UNASKED_KEY_LEAD }.into_inner();
        let has_hold = strain == Strain::Swamped && self.contact.is_held_from(moment.now);
        let lead = match self.key_slot() {
            _ if has_hold => KEY_LEAD,
            Some(_) => KEY_LEAD - KEY_SPREAD,
            // Its keys go with its tickets, unless it has stopped asking for those.
            None if self.is_relayed_in_crowd() => KEY_LEAD - KEY_SPREAD,
            None if self.contact.will_report_within(moment.now, 2 * SWEEP) => KEY_LEAD,
            None => latest + (earliest - latest).mul_f32(turn),
        };
        self.rotate(lead, context, tell);
        self.follow_sources(fleet_view, Urgency::Soon, tell);
        // Any other's pass shares a packet with its keys or its tickets.
        if !self.grants.is_member() && self.relays.link_in_use().is_none() {
            self.give_pass(context, tell);
        }
    }

    /// Tells the console of changes in its channels' sources that are this urgent at least.
    pub fn follow_sources(&mut self, fleet_view: &FleetView, least: Urgency, tell: Tell<'_>) {
        if let Some(sources) = fleet_view.sources.get(&self.grants.title().id()) {
            self.grants.follow_sources((sources, self.stack), least, tell);
        }
    }

    /// Notes that it has asked for tickets while the edge could give none.
    pub fn owe_tickets(&mut self) {
        self.relays.are_owed = true;
    }

    /// Has it ask for those again, so that it need not wait for its next time.
    pub fn offer_owed_tickets(&mut self, tell: Tell<'_>) {
        if std::mem::take(&mut self.relays.are_owed) {
            tell(ToConsole::Own(Notice::Relay(RelayNotice::Renew)));
        }
    }

    /// How long before their epochs its keys are due, if it has taken a slot.
    pub fn key_slot(&self) -> Option<Duration> {
        (self.slot.1 && self.contact.reports_with_keys()).then_some(self.slot.0)
    }

    /// Whether it sends hardly more than it would if it held off.
    pub fn sends_little(&self) -> bool {
        self.slot.1 && self.fetches.is_empty()
    }

    fn is_relayed_in_crowd(&self) -> bool {
        self.slot.1 && self.relays.link_in_use().is_some()
    }

    /// Until when nothing is due to it, if it is a calm member of a crowd.
    pub fn calm_until(&self, now: Time) -> Option<Time> {
        let has_more_due =
            !self.fetches.is_empty() || self.told_advice.is_crowded || self.relays.are_owed;
        let until = self.contact.calm_until(now).filter(|_| !has_more_due)?;
        match self.is_relayed_in_crowd() {
            true => Some(until.min(self.progress.latest().1 + TICKET_RENEWAL)),
            false => self.key_slot().map(|_| until),
        }
    }

    /// What follows a look at it. News of its links may be waiting if it has only just had some.
    pub fn lull(&self, now: Time) -> Option<Lull> {
        let until = self.calm_until(now).filter(|_| now - self.told.2 >= SWEEP)?.min(now + LULL);
        Some(Lull::new(until, self.attachment.link(), self.attachment.counted_version()))
    }

    /// Tells a member that has just been sent keys how it will get the next.
    fn follow_keys(&mut self, context: Context<'_>, tell: Tell<'_>) {
        let shared = context.shared;
        // One with no pass needs all of its lead to find another edge.
        let has_crowd = !self.identity.is_early() && shared.has_crowd(self.grants.title());
        if std::mem::replace(&mut self.slot.1, has_crowd) != has_crowd {
            tell(ToConsole::Own(Notice::KeySlot(has_crowd.then_some(self.slot.0))));
        }
        self.give_pass(context, tell);
    }

    /// Sends the keys of the epochs that start within `lead`, with what can share their packet.
    pub fn rotate(&mut self, lead: Duration, context: Context<'_>, tell: Tell<'_>) {
        let has_majority = keeps_members(context.moment, context.fleet_view).is_ok();
        if has_majority && !self.is_visit() && self.grants.rotate(context.moment, lead, tell) {
            self.follow_keys(context, tell);
            self.follow_sources(context.fleet_view, Urgency::WithNextKey, tell);
            self.send_channel_status(context.moment, tell);
        }
    }
}

/// Whether the edge itself, whatever its links allow, can't send the slowest line's rate to each console that fetches.
fn is_edge_short(Context { fleet_view, shared, strain, .. }: Context<'_>) -> bool {
    let slowest_line_bps = fleet_view.links.map.description().slowest_line_bps;
    strain == Strain::Swamped
        || fleet_view.is_stuttering
        || shared.port.share_bps() < slowest_line_bps
}
