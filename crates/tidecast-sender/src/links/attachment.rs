//! One console's place on the links between it and the edges.

use std::net::IpAddr;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use tidecast_wire::catalogue::{LayerIndex, MAX_CHANNELS, Stack, Title};
use tidecast_wire::crowding::{LinkAdvice, PathReport, Sample};
use tidecast_wire::ids::{EdgeId, Name};
use tidecast_wire::layer_set::LayerSet;
use tidecast_wire::network_map::{LinkIndex, Repeater};
use tidecast_wire::processor::prefetch;
use tidecast_wire::reception::{Obstacle, RepeaterInUse};
use tidecast_wire::time::Time;

use super::branch::Branch;
use super::claims::{Claim, Member};
use super::division::Opening;
use super::home::EdgeLoads;
use super::link_state::Part;
use super::port::Port;
use super::queue::{Class, Ticket};
use super::repeaters;
use super::table::LinkTable;
use super::title_cost::TitleCost;
use super::usage::{LinkUsage, TitleUsage};
use super::witnesses::{Testimony, WITNESSES, is_witness};

/// A rate from a relay is counted anew once it is off by one part in so many. It differs a little in every report.
const RELAYED_PRECISION: u64 = 32;

/// Counts a console on each of its links for as long as it lives.
pub(crate) struct Attachment {
    table: Arc<LinkTable>,
    title: Arc<TitleCost>,
    /// From the console's own link up to the root.
    hops: Vec<Hop>,
    /// The last version of the feed that was seen to put it there.
    placed_at: u32,
    repeaters: Box<[Repeater]>,
    /// What it is counted as, and the sum of its links' versions when it was.
    counted: (Needs, u32),
    opening: Opening,
    /// Its times are worked out from `full` when it is told.
    advice: LinkAdvice,
    /// When its links have a part in its trouble.
    full: Range<Time>,
    has_few_members: bool,
    has_spare_unicast: bool,
    is_jammed: bool,
    /// Whether it is deaf, or has been during the present jam.
    was_deaf: bool,
    is_recovering: bool,
    fair_rate_bps: u64,
    /// What its tightest link would open to it with the map's rate, if any is tight.
    open_by_map_bps: Option<f32>,
    /// The turn that it has booked at the edge's port, and in what class.
    booking: (Ticket, Class),
}

struct Hop {
    link: LinkIndex,
    part: Option<Part>,
    ticket: Ticket,
}

/// What a console asks of its links.
#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) struct Needs {
    /// How many of a channel's first layers it would use.
    pub layers: LayerIndex,
    /// Which channels it holds.
    pub channels: [bool; MAX_CHANNELS],
    /// The most that it takes from them.
    pub line_bps: u64,
    /// The rate at which it could take the fetches that it has waiting.
    pub demand_bps: u64,
    /// Whether those are all that it gets.
    pub relies_on_unicast: bool,
    /// Whether it acknowledges little of what it is sent, or has just tripped its circuit breaker.
    pub is_deaf: bool,
    /// Its identity, so that one home's many downloads count as one sign of a jam.
    pub home: Branch,
    pub reception: Reception,
    /// Set while it gets most of its bytes from a relay.
    pub relayed: Option<Relayed>,
    pub repeater: Option<RepeaterInUse>,
    pub obstacle: Option<Obstacle>,
    /// What it last reported, less what no longer holds.
    pub path: PathReport,
    pub claim: Claim,
    /// Whether it is too old to know of gaps in the open layers.
    pub ignores_gaps: bool,
    /// A hash of its identity, by which witnesses are drawn.
    pub lot: u32,
}

/// A console's use of a relay, which loads only the links below the relay's own.
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct Relayed {
    pub link: LinkIndex,
    pub rate_bps: u64,
    /// Whether it could use channels instead. No layer is then closed to make room for it.
    pub by_choice: bool,
}

/// How a console has lately got most of its bytes. Only operators go by this.
#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) enum Reception {
    #[default]
    Unknown,
    Channels,
    /// From channels, at under half of the best rate that it has seen.
    Slowed,
    /// By unicast, though channels were open to it.
    Unreached,
}

impl Attachment {
    pub fn new(
        now: Time,
        table: Arc<LinkTable>,
        (address, stack): (IpAddr, Stack),
        title: &Title,
        needs: Needs,
    ) -> Self {
        let hop = |link| Hop { link, part: None, ticket: Ticket::default() };
        let (placed_at, link) = (table.placement.version(), table.link_of(address));
        let mut attachment = Self {
            placed_at,
            title: table.cost_of(title, stack),
            hops: table.map.path(link).map(hop).collect(),
            repeaters: repeaters::named_to(&table.map, link, address),
            table,
            counted: Default::default(),
            opening: Opening::default(),
            advice: LinkAdvice::default(),
            full: Default::default(),
            has_few_members: false,
            has_spare_unicast: false,
            is_jammed: false,
            was_deaf: false,
            is_recovering: false,
            fair_rate_bps: u64::MAX,
            open_by_map_bps: None,
            booking: (Ticket::default(), Class::Bulk),
        };
        attachment.recount(now, needs);
        attachment
    }

    pub fn prefetch(&self) {
        prefetch(&self.hops[..]);
    }

    pub fn table(&self) -> &Arc<LinkTable> {
        &self.table
    }

    /// Whether this table and its feed put the console's address where it is counted.
    pub fn is_in_place(&mut self, table: &Arc<LinkTable>, address: IpAddr) -> bool {
        let version = self.table.placement.version();
        let since = std::mem::replace(&mut self.placed_at, version);
        Arc::ptr_eq(table, &self.table)
            && (!table.placement.may_have_moved(address, since)
                || table.link_of(address) == self.link())
    }

    /// The console's own link.
    pub fn link(&self) -> LinkIndex {
        self.hops[0].link
    }

    /// Its [`LinkTable::path_version`] at the last [`Self::update`].
    pub fn counted_version(&self) -> u32 {
        self.counted.1
    }

    /// The name of the console's own link.
    pub fn link_name(&self) -> &Name {
        &self.table.map.link(self.hops[0].link).name
    }

    /// The repeaters that it may use, the nearest first.
    pub fn repeaters(&self) -> &[Repeater] {
        &self.repeaters
    }

    /// Where it should move from this edge, if anywhere.
    pub fn better_edge(&self, loads: &EdgeLoads) -> Option<EdgeId> {
        self.table.homes.better_edge(self.hops[0].link, loads)
    }

    /// What all its links allowed at the last [`Self::update`].
    pub fn opening(&self) -> Opening {
        self.opening
    }

    /// The rate of the layers that are open to it.
    pub fn open_bps(&self) -> u64 {
        self.title.rate(self.open()) as u64
    }

    /// About what that would be if its links had their rates in the map.
    pub fn open_by_map_bps(&self) -> u64 {
        self.open_bps().max(self.open_by_map_bps.unwrap_or_default() as u64)
    }

    /// The layers of the first channel that are open to it.
    pub fn open(&self) -> LayerSet {
        LayerSet::first(self.opening[0]).without(self.advice.gaps)
    }

    pub fn advice(&self, now: Time) -> LinkAdvice {
        if now >= self.full.end {
            return LinkAdvice { lost: 0, queue_ms: 0, ..self.advice };
        }
        let millis = |span: Duration| span.as_millis().try_into().unwrap_or(u16::MAX);
        let (full_ms, age_ms) = (millis(self.full.end - now), millis(now - self.full.start));
        LinkAdvice { full_ms, age_ms, ..self.advice }
    }

    /// What a console with this claim is likely to hold of these layers.
    pub fn likely_held(&self, layers: LayerSet, claim: Claim) -> LayerSet {
        self.title.taken(layers, claim.line_bps())
    }

    /// Until when one of its links is full.
    pub fn full_until(&self) -> Time {
        self.full.end
    }

    /// Hands a sample to its own link, if it is a witness of that.
    pub fn hear_sample(&self, now: Time, sample: Sample) {
        let Some(branch) = self.hops[0].part.and_then(|part| part.witness) else { return };
        let is_whole = sample.missed.len() == sample.layers.len();
        if is_whole && sample.layers.height() <= self.title.layers() {
            let testimony = Testimony { branch, title: self.title.clone(), sample };
            self.table.hear_sample(now, self.link(), testimony, true);
        }
    }

    /// Whether its own link needs each of its consoles as a witness.
    pub fn has_few_members(&self) -> bool {
        self.has_few_members
    }

    pub fn has_spare_unicast(&self) -> bool {
        self.has_spare_unicast
    }

    /// Whether many consoles are deaf below one of its links.
    pub fn is_jammed(&self) -> bool {
        self.is_jammed
    }

    /// What an even turn gives it on the tightest of its links.
    pub fn fair_rate_bps(&self) -> u64 {
        self.fair_rate_bps
    }

    /// What it could take on the tightest of its links, if every console took its own copy.
    pub fn even_share_bps(&self) -> u64 {
        self.hops
            .iter()
            .map(|hop| self.table.state(hop.link).even_share_bps())
            .fold(u64::MAX, u64::min)
    }

    /// The most that it is expected to take from a relay.
    pub fn relayed_demand_bps(&self) -> u64 {
        let Needs { line_bps, path, claim, .. } = self.counted.0;
        let most_bps = match path.has_found_line {
            true => line_bps + line_bps / 8,
            false => (2 * line_bps).max(claim.line_bps() as u64),
        };
        most_bps.min(self.table.map.description().fastest_line_bps)
    }

    /// Its share of the links below a relay's.
    pub fn relay_share_bps(&self, relays_link: LinkIndex) -> u64 {
        let below = self.hops.iter().take_while(|hop| hop.link != relays_link);
        let share = |hop: &Hop| {
            let part = hop.part.map(|part| part.link).unwrap_or_default();
            self.table.state(hop.link).relay_share_bps(&part, self.relayed_demand_bps())
        };
        below.map(share).fold(u64::MAX, u64::min)
    }

    /// Counts the console anew and finds out what its links allow, if either may have changed.
    pub fn update(&mut self, now: Time, mut needs: Needs) {
        if let Some((new, old)) = needs.relayed.as_mut().zip(self.counted.0.relayed)
            && new.rate_bps.abs_diff(old.rate_bps) < old.rate_bps / RELAYED_PRECISION
        {
            new.rate_bps = old.rate_bps;
        }
        if self.counted != (needs, self.version()) || needs.demand_bps > 0 {
            self.recount(now, needs);
        }
    }

    /// Books a turn for so many bits of unicast, at the port and on each of its links.
    pub fn book(&mut self, now: Time, port: &Port, class: Class, bits: u64) {
        self.booking = (port.book(now, class, bits), class);
        for hop in &mut self.hops {
            hop.ticket = self.table.state(hop.link).queue.book(now, class, bits);
        }
    }

    /// `now` if that turn has come everywhere, and otherwise when to ask again.
    pub fn turn(&self, now: Time, port: &Port) -> Time {
        let (ticket, class) = self.booking;
        let turn = |hop: &Hop| self.table.state(hop.link).queue.turn(now, class, hop.ticket);
        self.hops.iter().map(turn).fold(port.turn(now, class, ticket), Time::max)
    }

    /// Tells the links that are recovering from a jam that so many bits of unicast got through.
    pub fn note_delivered(&self, bits: u64) {
        if self.is_recovering && bits > 0 {
            self.hops.iter().for_each(|hop| self.table.state(hop.link).note_delivered(bits));
        }
    }

    fn version(&self) -> u32 {
        self.table.path_version(self.link()).expect("its link is from this table")
    }

    fn recount(&mut self, now: Time, needs: Needs) {
        self.counted = (needs, self.version());
        // What it may be on depends on the opening, which is known only at the root.
        let (gaps, opening) = (self.advice.gaps, self.count_on_hops(now, needs));
        if std::mem::replace(&mut self.opening, opening) != opening || gaps != self.advice.gaps {
            self.count_on_hops(now, needs);
        }
    }

    fn count_on_hops(&mut self, now: Time, needs: Needs) -> Opening {
        let mut part = self.part(needs);
        let mut opening = [LayerIndex::MAX; MAX_CHANNELS];
        self.was_deaf = needs.is_deaf || self.was_deaf && self.is_jammed;
        (self.has_spare_unicast, self.is_jammed, self.fair_rate_bps) = (true, false, u64::MAX);
        (self.is_recovering, self.open_by_map_bps) = (false, None);
        let (mut advice, mut full) = (LinkAdvice::default(), now..now);
        let mut is_of_use = false;
        let (mut from_edge, held) = (part.link, part.member.held);
        if let Some(relayed) = needs.relayed {
            let (demand_bps, relying) = (self.relayed_demand_bps(), (!relayed.by_choice).into());
            part.link = LinkUsage { fetching: 1, relying, demand_bps, ..from_edge };
        }
        // Below a repeater, the console's layers are a copy of its own, and no multicast.
        let named = needs.repeater.and_then(|it| self.repeaters.get(usize::from(it.named?)));
        let repeaters_link = named.filter(|_| needs.relayed.is_none()).map(|(link, _)| *link);
        let lines_bps = part.title.lines_bps;
        if repeaters_link.is_some() {
            (part.link.fetching, part.title.lines_bps, part.member.held) = (1, 0, LayerSet::NONE);
            (part.link.relying, part.link.demand_bps) = (1, part.link.demand_bps + lines_bps);
            (part.link.relay_bps, from_edge.repeated_below_bps) = (lines_bps, lines_bps);
        }
        part.link.copies_bps = part.link.relay_bps;
        let copied_at = needs.relayed.map(|relayed| relayed.link).or(repeaters_link);
        for (depth, hop) in self.hops.iter_mut().enumerate() {
            if copied_at == Some(hop.link) {
                (part.link, part.title.lines_bps, part.member.held) = (from_edge, lines_bps, held);
            }
            let mut state = self.table.state(hop.link);
            if depth == 0 {
                // A copy from above does not share the fate of the link's own packets.
                let is_copied = copied_at.is_some_and(|link| link != hop.link);
                advice.is_witness = !is_copied && is_witness(needs.lot, state.outlook.members);
                self.has_few_members = state.outlook.members < WITNESSES;
                let is_sampling = needs.path.is_sampling && needs.channels.contains(&true);
                part.witness = (advice.is_witness && is_sampling).then_some(needs.home);
            }
            let before = hop.part.replace(part);
            if before != Some(part) && state.recount(&self.title, before.as_ref(), Some(&part)) {
                self.table.plan_look(hop.link, Some(now), &state);
            }
            let ((here, gaps), outlook) = (state.opening(now, &self.title), state.outlook);
            let open = LayerSet::first(here[0]).without(gaps);
            (advice.gaps, advice.is_short) =
                (advice.gaps | gaps, advice.is_short || outlook.is_short);
            let by_map_bps = state.shortfall().map(|times| (times * self.title.rate(open)) as f32);
            self.open_by_map_bps =
                self.open_by_map_bps.into_iter().chain(by_map_bps).reduce(f32::min);
            is_of_use |= outlook.can_be_read;
            advice.is_crowded |= outlook.is_crowded;
            advice.lower_effort |= outlook.lower_effort;
            let beat = outlook.beat.filter(|_| advice.is_witness);
            advice.beat = advice.beat.into_iter().chain(beat).min();
            // A link's reading has the trouble of those above it too.
            if now < outlook.part.until {
                advice.lost = advice.lost.max((1e3 * outlook.part.loss).ceil() as u16);
                advice.queue_ms = advice.queue_ms.max(outlook.part.queue_ms);
                full = full.start.min(outlook.part.since)..full.end.max(outlook.part.until);
            }
            opening = std::array::from_fn(|channel| opening[channel].min(here[channel]));
            self.has_spare_unicast &= state.has_spare_unicast();
            self.is_jammed |= state.jam.holds_for(self.was_deaf);
            self.is_recovering |= state.is_recovering();
            self.fair_rate_bps = self.fair_rate_bps.min(state.fair_rate_bps());
            // Links above see only what this one lets through, and are not to blame for its jam.
            part.link.deaf &= u32::from(!state.jam.holds_for(true));
            part.witness = part.witness.and(self.table.witness_branches[hop.link as usize]);
            if needs.is_deaf {
                part.branch = Branch::named(self.table.map.link(hop.link).name.as_str());
            }
            part.title.wanted = part.title.wanted.min(opening[0]);
            part.member.claim = part.member.claim.within(self.title.rate(open));
            part.title.crowd &= u32::from(opening[0] > 0);
            part.link.demand_bps = (part.link.demand_bps as f64 * state.met()).ceil() as u64;
        }
        advice.is_witness &= is_of_use;
        (self.advice, self.full) = (advice, full);
        opening
    }

    fn part(&self, needs: Needs) -> Part {
        let Needs { channels, line_bps, demand_bps, reception, .. } = needs;
        let layers = needs.layers.min(self.title.layers());
        // The layers in its reach include those for probes, which are brief.
        let kept = match needs.path.has_found_line {
            true => (self.title.taken(self.open(), line_bps as f64) | needs.path.held).height(),
            false if needs.path == PathReport::default() => self.title.ordinary,
            false => layers,
        };
        let flowing = |at: usize| match at {
            _ if !channels[at] => 0,
            0 => layers.min(kept).min(self.opening[0]),
            _ => layers.min(self.opening[at]),
        };
        let is_by_unicast = needs.relies_on_unicast || needs.relayed.is_some();
        let is_on_channels = layers > 0 && !is_by_unicast;
        let channel = channels.iter().position(|holds| *holds);
        let wanted_bps = self.title.bps(layers.max(1)) as u64;
        Part {
            witness: None,
            member: Member {
                claim: if is_on_channels { needs.claim } else { Claim::default() },
                most_bps: if needs.path.has_found_line {
                    line_bps.min(wanted_bps)
                } else {
                    wanted_bps
                },
                has_found_line: needs.path.has_found_line,
                ignores_gaps: needs.ignores_gaps,
                channel: channel.unwrap_or(0) as u8,
                held: channel.map_or(LayerSet::NONE, |_| needs.path.held),
            },
            link: LinkUsage {
                consoles: 1,
                receiving: matches!(reception, Reception::Channels | Reception::Slowed).into(),
                unreached: (reception == Reception::Unreached).into(),
                slowed: (reception == Reception::Slowed).into(),
                fetching: (demand_bps > 0).into(),
                relying: (demand_bps > 0 && needs.relies_on_unicast).into(),
                demand_bps,
                unicast_bps: 0,
                deaf: needs.is_deaf.into(),
                relay_bps: needs.relayed.map_or(0, |relayed| relayed.rate_bps),
                copies_bps: 0,
                repeated_below_bps: 0,
                deaf_branches: 0,
                witness_branches: 0,
                repeated: needs.repeater.is_some().into(),
                obstacles: Obstacle::ALL.map(|it| {
                    (reception == Reception::Unreached && needs.obstacle == Some(it)).into()
                }),
            },
            branch: needs.home,
            title: TitleUsage {
                crowd: is_on_channels.into(),
                by_unicast: is_by_unicast.into(),
                // One layer stays open even to a console that wants none, so that it can try again.
                wanted: layers.max(1),
                flowing: std::array::from_fn(flowing),
                lines_bps: match channel {
                    Some(_) if is_by_unicast => line_bps.min(wanted_bps),
                    Some(_) => line_bps,
                    None => 0,
                },
            },
        }
    }
}

impl Drop for Attachment {
    fn drop(&mut self) {
        for hop in &self.hops {
            self.table.wake(hop.link).recount(&self.title, hop.part.as_ref(), None);
        }
    }
}
