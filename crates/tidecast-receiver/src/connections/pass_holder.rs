//! When a console shows its key pass, for what, and to which edge.
//!
//! A whole crowd may lack a key at once, perhaps because the fleet has none. So while its keys or
//! tickets last, a console goes round the fleet only once for the next, at gaps that fill the time
//! that it has left. It does that much only if no edge is heard, since a large fleet that is merely
//! busy would get a try for each of its edges. After that it asks about every 2 s, however many things it lacks and however
//! many edges there are, and ever less often while edges that can serve turn its pass down.

mod lane;
mod tunnel;

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::ops::Range;
use std::time::Duration;

use tidecast_wire::ids::ChannelIndex;
use tidecast_wire::key_pass::{Ask, Errand, KeyPass, PASS_LIFE, Reply, TokenPiece};
use tidecast_wire::relay::{TICKET_LEAD, TICKET_RENEWAL};
use tidecast_wire::time::Time;

use self::lane::{Lane, Round};
use super::Dialer;
use crate::download::{Answer, DownloadState, Heard, Lacks};
use crate::stall::{PATIENCE, SHORT_PATIENCE, STALL};

/// It begins this long before its keys end, which is after its own edge would have sent the next.
const FIRST_LEAD: Range<Duration> = Duration::from_millis(3500)..Duration::from_millis(5000);
/// If it expects no key from an edge of its own, a crowd spreads over the epoch.
const LATER_LEAD: Range<Duration> = Duration::from_millis(4000)..Duration::from_millis(13_500);
/// The last try is a gap and this long before its keys end, since it leaves its channel early.
const LAST_LEAD: Duration = Duration::from_millis(500);
/// Its own edge has this long to answer a request for tickets.
const TICKETS_LATE: Range<Duration> = Duration::from_millis(1200)..Duration::from_millis(2200);
/// In a small fleet it tries this often all the same, in case datagrams are lost.
const FEWEST_TRIES: usize = 5;
/// While any edge is heard, it tries no more often than this in a fleet of any size. Each is then answered or dropped
/// before the next goes. If none is heard, only the second number keep to that pace, and the other edges share the rest.
const CALM_TRIES: (u32, u32) = (8, 3);
/// An edge counts as heard for this long, which outlasts a rest in its queue.
const HEARD: Duration = Duration::from_secs(35);
/// The gap between tries once there is nothing left to save. It doubles for so many that are turned down, so many times.
const SLOW_GAP: Range<Duration> = Duration::from_millis(1600)..Duration::from_millis(2400);
const BACK_OFF: (u32, u32) = (4, 3);
/// With no edge, it asks how its links are at least this often. Keys and tickets bring that word sooner.
const NEWS_GAP: Duration = Duration::from_secs(11);
/// Only that word ends its circuit breaker's trip, so it then asks about as often as an edge reminds its own consoles.
const JAMMED_GAP: Range<Duration> = Duration::from_millis(2000)..Duration::from_millis(3000);
/// The gap between two pieces of the hash list or of a token, and between two early reports. Edges allow that
/// beside its keys. For hashes it doubles with each request that has no answer, up to so many times.
const PIECE_GAP: (Duration, u32) = (Duration::from_millis(300), 3);
/// An answer is taken for so many of the last requests.
const MAX_OUTSTANDING: usize = 16;

/// How the console's own edge is serving it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum OwnEdge {
    Serves,
    /// It has said to hold off, or has yet to take over the console's channel.
    IsBusy,
    /// It owes an acknowledgement.
    IsLate,
    /// There is none, or the console is looking for another.
    IsLost,
}

/// The errands that an edge counts the console by. They go one at a time, and to one edge while that answers.
#[derive(Clone, Copy, PartialEq)]
enum Need {
    Keys,
    Tickets,
    News,
}

struct Held {
    pass: KeyPass,
    since: Time,
    /// The mark of the token that it goes by.
    token: u64,
}

/// A request that has had no answer.
struct Outstanding {
    reply: Reply,
    sent: Time,
    edge: SocketAddr,
    errand: Errand,
    /// The token that its pass went by, or that it shows.
    token: u64,
}

pub(super) struct PassHolder {
    held: Option<Held>,
    /// Its place in a crowd, from 0 to 1.
    turn: f64,
    download: u32,
    serial: u32,
    outstanding: VecDeque<Outstanding>,
    answers: Vec<(Outstanding, Answer)>,
    round: Round,
    visits: Lane,
    hashes: Lane,
    tokens: Lane,
    /// The edge that counts it, and since when. Any in `left` is to be told that it no longer need.
    host: Option<(SocketAddr, Time)>,
    left: Vec<SocketAddr>,
    /// For each [`Need`], when it was last asked for, and when it may next be if the answer did not meet it.
    tried: [(Time, Time); 3],
    /// Requests in a row that an edge which can serve has answered as probes.
    turned_down: u32,
    /// Requests for news in a row that have brought no blocks. Keys and tickets may come in the same second, and
    /// say nothing of how long its trouble will last.
    fruitless: u32,
    lost_since: Option<Time>,
    /// Until when the fleet is known to have an edge that can serve, so that silence is put down to its load.
    heard_until: Time,
    has_news: bool,
    /// Since when its circuit breaker has waited to hear whether an edge still gets through.
    pinged: Option<Time>,
    /// When the keys end of the channel that it is on, or was last on.
    keys_end: Time,
    /// The last epoch in which it has asked who sends its channel, and any edge that it is about to ask.
    sources: (u64, Option<SocketAddr>),
    /// The token that it is showing, with how much of that an edge has. And the last that got no verdict.
    showing: Option<(u64, u16)>,
    passed_over: Option<u64>,
    due: Option<Time>,
}

impl PassHolder {
    pub fn new(seed: u64) -> Self {
        Self {
            held: None,
            turn: f64::from(seed as u32) / f64::from(u32::MAX),
            download: (seed >> 32) as u32,
            serial: 0,
            outstanding: VecDeque::new(),
            answers: Vec::new(),
            round: Round::default(),
            visits: Lane::default(),
            hashes: Lane::default(),
            tokens: Lane::default(),
            host: None,
            left: Vec::new(),
            tried: Default::default(),
            turned_down: 0,
            fruitless: 0,
            lost_since: None,
            heard_until: Time::default(),
            has_news: false,
            pinged: None,
            keys_end: Time::default(),
            sources: (0, None),
            showing: None,
            passed_over: None,
            due: None,
        }
    }

    /// Takes a pass that goes by the token with this mark.
    pub fn keep(&mut self, now: Time, pass: KeyPass, token: u64) {
        (self.held, self.turned_down) = (Some(Held { pass, since: now, token }), 0);
    }

    pub fn has_pass(&self) -> bool {
        self.held.is_some()
    }

    /// Whether an edge is serving it by its pass.
    pub fn has_host(&self) -> bool {
        self.host.is_some()
    }

    /// Asks its host for news, in place of a ping to an edge of its own.
    pub fn ping(&mut self, now: Time) {
        if self.stands_in() {
            self.has_news |= self.pinged.is_none();
            self.pinged.get_or_insert(now);
        }
    }

    /// Whether its host is the only edge that answers the console.
    pub fn stands_in(&self) -> bool {
        self.has_host() && self.lost_since.is_some()
    }

    pub fn unanswered_since(&self) -> Option<Time> {
        self.pinged
    }

    /// Takes in a datagram that starts like an answer. If it is one that an edge counts the console by, it returns that edge.
    pub fn hear(&mut self, now: Time, datagram: &[u8]) -> Option<SocketAddr> {
        let mut open = self.outstanding.iter().enumerate().rev();
        let (at, (fleet_now, messages)) =
            open.find_map(|(at, it)| Some((at, it.reply.open(datagram)?)))?;
        let asked = self.outstanding.remove(at).expect("it has just been found");
        let (edge, is_join) = (asked.edge, asked.errand == Errand::Join);
        (self.turned_down, self.heard_until) = (0, now + HEARD);
        let is_visit = !matches!(asked.errand, Errand::Hashes(..) | Errand::Token(_));
        self.lane_of(&asked.errand).answered(edge);
        self.note_answer_in_tunnel(edge);
        if is_visit {
            let before = self.host.replace((edge, now)).map(|(host, _)| host);
            self.left.retain(|left| *left != edge);
            self.left.extend(before.filter(|host| *host != edge));
            self.fruitless += u32::from(asked.errand == Errand::News);
            self.pinged = None;
        }
        let answer = Answer { asked: asked.sent, token: asked.token, fleet_now, messages, is_join };
        self.answers.push((asked, answer));
        is_visit.then_some(edge)
    }

    /// An edge that can serve has answered as it would a probe.
    pub fn hear_probe_answer(&mut self, now: Time, from: SocketAddr, ends_outage: bool) {
        (self.round.live, self.heard_until) = (Some(from), now + HEARD);
        self.turned_down += u32::from(self.visits.note_probe_answer(from));
        self.hashes.note_probe_answer(from);
        self.tokens.note_probe_answer(from);
        if ends_outage && now < self.keys_end {
            // The crowd has just sent its probes. Half of the time is kept for more tries.
            let left = self.keys_end - LAST_LEAD - now;
            self.visits.rest_until(now + PATIENCE.mul_f64(0.5 + self.turn / 2.0).min(left / 2));
        } else if ends_outage {
            self.visits.rest_until(now + PATIENCE.mul_f64(0.25 + self.turn / 2.0));
        }
    }

    /// Has it ask a full edge who sends its channel, once for each key. It can't otherwise learn that if the
    /// sender and its standbys have died with its edge.
    pub fn ask_for_sources(&mut self, edge: SocketAddr, has: u64) {
        if self.sources.0 != has {
            self.sources = (has, Some(edge));
        }
    }

    /// Hands the download what has come.
    pub fn pass_on(&mut self, now: Time, download: &mut DownloadState) {
        for (asked, answer) in std::mem::take(&mut self.answers) {
            let Heard { pass, token_bytes, has_verdict } = download.hear_answer(now, &answer);
            let is_token = matches!(asked.errand, Errand::Token(_));
            if is_token {
                self.showing = token_bytes.map(|bytes| (asked.token, bytes));
                self.passed_over = (!has_verdict && token_bytes.is_none()).then_some(asked.token);
            }
            // The renewal of an earlier pass may come after one that goes by a later token.
            let is_latest = self.held.as_ref().is_some_and(|held| held.token == asked.token);
            if let Some(pass) = pass.filter(|_| is_token || is_latest) {
                self.keep(now, pass, asked.token);
            }
        }
    }

    /// The requests that are due. A slow line adds its `line_delay` to the gaps between pieces.
    pub fn show(
        &mut self,
        (now, line_delay): (Time, Duration),
        own_edge: OwnEdge,
        download: &mut DownloadState,
        dialer: &mut Dialer,
    ) -> Vec<(SocketAddr, Vec<u8>)> {
        self.due = None;
        self.held.take_if(|held| now - held.since > PASS_LIFE);
        self.heard_until = match own_edge {
            OwnEdge::Serves => now,
            OwnEdge::IsBusy => self.heard_until.max(now + STALL),
            OwnEdge::IsLate | OwnEdge::IsLost => self.heard_until,
        };
        let is_lost = own_edge == OwnEdge::IsLost;
        self.lost_since = is_lost.then(|| self.lost_since.unwrap_or(now));
        let Some(token) = self.held.as_ref().map(|held| held.token) else {
            (self.host, self.round.tunnel) = (None, None);
            return Vec::new();
        };
        let Some(lacks) = download.lacks(now) else { return Vec::new() };
        self.review_tunnel(now, line_delay);
        self.round.is_ipv6 = lacks.is_ipv6;
        self.has_news = is_lost && self.has_host() && (self.has_news || download.has_news(now));
        if lacks.has_data {
            self.fruitless = 0;
        }
        if let Some((host, since)) = self.host
            && own_edge == OwnEdge::Serves
            && self.is_due(now, since + PATIENCE)
        {
            self.left.push(host);
            self.host = None;
        }
        let mut errands =
            Vec::from_iter(self.left.drain(..).map(|edge| (edge, Errand::Leave, token)));
        errands
            .extend(self.next_visit(now, own_edge, &lacks, dialer).map(|it| (it.0, it.1, token)));
        let gap = PIECE_GAP.0.max(line_delay);
        errands.extend(self.next_hashes((now, gap), &lacks, dialer).map(|it| (it.0, it.1, token)));
        errands.extend(self.next_token((now, gap), is_lost, download, dialer));
        let probe = dialer.standing(now).to_bytes();
        let request = |(edge, errand, token)| {
            let messages = download.messages_for(now, &errand);
            self.request(now, (edge, errand, token), (lacks.channel, messages), probe)
        };
        errands.into_iter().filter_map(request).collect()
    }

    /// What tells any edge that counts the console that it has ended.
    pub fn leave(&mut self, now: Time) -> Option<(SocketAddr, Vec<u8>)> {
        let (host, _) = self.host.take()?;
        self.request(now, (host, Errand::Leave, 0), Default::default(), [0; 3])
    }

    pub fn deadline(&self) -> Option<Time> {
        self.due
    }

    fn next_visit(
        &mut self,
        now: Time,
        own_edge: OwnEdge,
        lacks: &Lacks,
        dialer: &mut Dialer,
    ) -> Option<(SocketAddr, Errand)> {
        if self.sources.1.is_some()
            && self.is_due(now, self.visits.free_at(Duration::ZERO))
            && let (Some(edge), Some((has, _))) = (self.sources.1.take(), lacks.keys)
        {
            self.visits.sent(now, edge);
            return Some((edge, Errand::NextKey(has)));
        }
        let edges = dialer.edges().len() as u32;
        let slow_gap = self.slow_gap();
        let mut next: Option<(Need, Errand, Duration, bool)> = None;
        let wanted = self.wanted(own_edge, lacks, dialer);
        for (need, errand, span) in wanted {
            let (last, not_before) = self.tried[need as usize];
            let is_urgent = now < span.end;
            let gap = if is_urgent { self.urgent_gap(now, (need, &span), edges) } else { slow_gap };
            let due = span.start.max(not_before).max(self.visits.free_at(gap));
            // Of those that are due, the one that was asked for longest ago goes. Any other brings the news too.
            let tried = self.tried;
            let goes_first = |other: &Need| need != Need::News && last < tried[*other as usize].0;
            if self.is_due(now, due) && next.as_ref().is_none_or(|it| goes_first(&it.0)) {
                next = Some((need, errand, gap, is_urgent));
            }
        }
        let (need, errand, gap, is_urgent) = next?;
        // If it won't get round the fleet, it must try any edge that it knows to run.
        let goes_round = is_urgent && (edges <= CALM_TRIES.0 || now >= self.heard_until);
        let edge = self.round.edge_for(now, &self.visits, goes_round, dialer)?;
        let again = match need {
            Need::News => PIECE_GAP.0 * 2,
            Need::Keys | Need::Tickets => gap.min(slow_gap),
        };
        self.tried[need as usize] = (now, now + again);
        self.visits.sent(now, edge);
        self.has_news = false;
        self.is_due(now, now + gap.min(again));
        Some((edge, errand))
    }

    /// What it would ask for, each with the time from when that is due until it is too late to save any blocks.
    fn wanted(
        &mut self,
        own_edge: OwnEdge,
        lacks: &Lacks,
        dialer: &Dialer,
    ) -> Vec<(Need, Errand, Range<Time>)> {
        let (mut wanted, is_lost) = (Vec::new(), own_edge == OwnEdge::IsLost);
        if let Some((has, end)) = lacks.keys {
            let expects_none = is_lost && (self.has_host() || dialer.is_queueing());
            let lead = self.within(if expects_none { LATER_LEAD } else { FIRST_LEAD });
            self.keys_end = end;
            wanted.push((Need::Keys, Errand::NextKey(has), end - lead..end - LAST_LEAD));
        } else if lacks.channel.is_some() && own_edge >= OwnEdge::IsLate {
            // An edge that answers decides on joins.
            wanted.push((Need::Keys, Errand::Join, Time::default()..self.keys_end));
        }
        if let Some(asked) = lacks.tickets_since {
            let start = if is_lost { asked } else { asked + self.within(TICKETS_LATE) };
            let end = asked + (TICKET_LEAD - TICKET_RENEWAL) - LAST_LEAD;
            wanted.push((Need::Tickets, Errand::Tickets, start..end));
        }
        let news = match (self.host, self.lost_since) {
            _ if lacks.count_by.is_some() && own_edge >= OwnEdge::IsLate => Some(Time::default()),
            (_, None) => None,
            // Its probes will find an edge that returns.
            _ if dialer.is_outage() => None,
            (None, Some(lost)) if lacks.is_jammed => Some(lost + self.within(JAMMED_GAP)),
            (None, Some(lost)) => Some(lost + NEWS_GAP),
            _ if self.has_news => Some(Time::default()),
            (Some((_, answered)), _) if lacks.is_jammed => Some(answered + self.within(JAMMED_GAP)),
            (Some((_, answered)), _) if lacks.has_data => Some(answered + NEWS_GAP),
            // A relay may be about to come back, or a layer to open.
            (Some((_, answered)), _) => Some(
                answered + NEWS_GAP.min(PATIENCE * (1 << self.fruitless.saturating_sub(1).min(3))),
            ),
        };
        let end = lacks.count_by.unwrap_or_default();
        wanted.extend(news.map(|start| (Need::News, Errand::News, start..end)));
        wanted
    }

    /// The time between two tries while there are blocks to save.
    fn urgent_gap(&self, now: Time, (need, span): (Need, &Range<Time>), edges: u32) -> Duration {
        let ((most, first), time) = (CALM_TRIES, self.urgent_span(need, span));
        let calm_gap = time / edges.clamp(FEWEST_TRIES as u32, most);
        if edges <= most || now < self.heard_until.max(span.start + first * calm_gap) {
            calm_gap
        } else {
            (time - first * calm_gap) / (edges - first)
        }
    }

    /// The time in which it goes once round the fleet.
    fn urgent_span(&self, need: Need, span: &Range<Time>) -> Duration {
        match need {
            Need::Keys | Need::Tickets if span.start > Time::default() => span.end - span.start,
            _ => self.within(FIRST_LEAD) - LAST_LEAD,
        }
    }

    fn next_hashes(
        &mut self,
        (now, gap): (Time, Duration),
        lacks: &Lacks,
        dialer: &mut Dialer,
    ) -> Option<(SocketAddr, Errand)> {
        let Some((from, detail)) = lacks.hashes_from.filter(|_| !dialer.is_outage()) else {
            // Most of a crowd soon has connections again, and is left the time for that.
            self.hashes.rest_until(now + STALL.mul_f64(1.0 + self.turn));
            return None;
        };
        let gap = match self.hashes.unanswered {
            tries @ 0..=8 => gap * (1 << tries.min(PIECE_GAP.1)),
            _ => self.slow_gap().max(NEWS_GAP),
        };
        self.is_due(now, self.hashes.paced_at(gap)).then_some(())?;
        self.hashes.follow(&self.visits);
        let edge = self.round.edge_for(now, &self.hashes, true, dialer)?;
        self.hashes.sent(now, edge);
        Some((edge, Errand::Hashes(from, detail)))
    }

    fn next_token(
        &mut self,
        (now, gap): (Time, Duration),
        is_lost: bool,
        download: &DownloadState,
        dialer: &mut Dialer,
    ) -> Option<(SocketAddr, Errand, u64)> {
        let held = self.held.as_ref()?;
        let own = is_lost.then_some(held.token);
        let (mark, text) = download.token.for_pass(now, own, self.passed_over)?;
        let room = held.pass.room_for_token();
        let gap = match self.tokens.unanswered as usize {
            0 => gap,
            1..FEWEST_TRIES => gap.max(SHORT_PATIENCE),
            _ => self.slow_gap(),
        };
        self.is_due(now, self.tokens.paced_at(gap)).then_some(())?;
        self.tokens.follow(&self.visits);
        let edge = self.round.edge_for(now, &self.tokens, true, dialer)?;
        self.tokens.sent(now, edge);
        let offset = self.showing.filter(|it| it.0 == mark).map_or(0, |it| it.1);
        let rest = text.as_bytes().get(usize::from(offset)..).unwrap_or_default();
        let (length, bytes) = (text.len() as u16, rest[..room.min(rest.len())].to_vec());
        Some((edge, Errand::Token(TokenPiece { length, offset, bytes }), mark))
    }

    fn request(
        &mut self,
        now: Time,
        (edge, errand, token): (SocketAddr, Errand, u64),
        (channel, messages): (Option<ChannelIndex>, Vec<u8>),
        probe: [u8; 3],
    ) -> Option<(SocketAddr, Vec<u8>)> {
        let Held { pass, since, .. } = self.held.as_ref()?;
        self.serial += 1;
        let (download, serial, age) = (self.download, self.serial, (now - *since).as_secs() as u16);
        let ask = Ask { download, serial, age, errand, channel, messages };
        let (datagram, reply) = pass.request(&ask, probe);
        if ask.errand != Errand::Leave {
            self.outstanding.drain(..(self.outstanding.len() + 1).saturating_sub(MAX_OUTSTANDING));
            self.outstanding.push_back(Outstanding {
                reply,
                sent: now,
                edge,
                errand: ask.errand,
                token,
            });
        }
        Some((edge, datagram))
    }

    fn lane_of(&mut self, errand: &Errand) -> &mut Lane {
        match errand {
            Errand::Hashes(..) => &mut self.hashes,
            Errand::Token(_) => &mut self.tokens,
            _ => &mut self.visits,
        }
    }

    /// Whether a time has come. If not, it is woken then.
    fn is_due(&mut self, now: Time, due: Time) -> bool {
        if now < due {
            self.due = Some(self.due.map_or(due, |other| other.min(due)));
        }
        now >= due
    }

    fn slow_gap(&self) -> Duration {
        self.within(SLOW_GAP) * (1 << (self.turned_down / BACK_OFF.0).min(BACK_OFF.1))
    }

    fn within(&self, range: Range<Duration>) -> Duration {
        range.start + (range.end - range.start).mul_f64(self.turn)
    }
}
