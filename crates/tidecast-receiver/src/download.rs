//! One console's download of one title.
//!
//! Feed it what arrives, call [`DownloadState::run`] after each batch and at the time that it returns,
//! and act on every [`Output`] and [`Command`]. It outlives its connections: with none, it stays on its channels
//! for as long as its keys last.

mod allowance;
mod complaints;
mod dispatch;
mod hashes;
mod key_pass;
mod last_report;
mod offers;
mod refusals;
mod relays;
mod routes;
mod silence;
#[cfg(feature = "summaries")]
mod summary;
mod suspension;
mod tokens;
mod waiting;
mod wishes;

use std::net::SocketAddr;
use std::time::Duration;

use self::dispatch::{LONGEST_RETRY, OUT_OF_TURN, dispatch};
pub use self::hashes::HashUse;
pub(crate) use self::key_pass::{Answer, Heard, Lacks};
pub use self::last_report::LAST_REPORT_PATIENCE;
use self::last_report::LastReport;
use crate::blocks::{Holdings, Source};
use crate::edge_fault::{EdgeFault, check_channel_status};
use crate::event::{Event, Progress, TimeSpent, Wait};
use crate::home::Home;
use crate::outbox::{Command, Outbox, Output};
use crate::policy::{DiskSpeed, LineUse, Wanted};
use crate::release::ReleaseWait;
use crate::reporter::Reporter;
use crate::stall::{HOPELESS, LONGEST_SILENCE, PATIENCE, STALL, StallTimer};
use crate::token::Token;
use crate::transfer::{Allowed, Transfer};
use tidecast_wire::block_set::BlockSet;
use tidecast_wire::code::{Decoded, Generation, ReceivedRow};
use tidecast_wire::frame;
use tidecast_wire::ids::{BlockIndex, Name};
use tidecast_wire::layout::Layout;
use tidecast_wire::message::{LEAST_ALLOWED_BPS, Message, Notice, Offer, ToConsole};
use tidecast_wire::proof::ProvenBlock;
use tidecast_wire::refusal::Refusal;
use tidecast_wire::time::Time;

/// Waking costs more than the work, so it waits this long for a packet to wake it. A console that
/// has not run for twice as long was paused, and blames no one for that time.
const LONGEST_SLEEP: Duration = Duration::from_millis(500);
/// The application hears why it waits once it has had no block for this long.
pub const WORTH_TELLING: Duration = Duration::from_secs(2);

/// What a download is for.
pub struct Settings {
    /// The console's signed identity.
    pub token: String,
    /// The title.
    pub name: Name,
    /// Whether it may join channels.
    pub multicast: bool,
    /// Whether it begins with [`HashUse::Search`], and not [`HashUse::Decoding`].
    pub hashes: bool,
    /// Whether it puts out [`Event::Key`].
    pub reveal_channel_keys: bool,
    /// Spreads reports and requests.
    pub seed: u64,
}

/// The console's state machine.
pub struct DownloadState {
    settings: Settings,
    pub(crate) token: Token,
    cap_bps: Option<u64>,
    paused: bool,
    wanted: Wanted,
    finished: bool,
    last_report: Option<LastReport>,
    outbox: Outbox,
    /// The first offer, until the application has said what it holds.
    offer: Option<(Time, Box<Offer>)>,
    /// See [`Request::Hello`](tidecast_wire::message::Request::Hello).
    pub(crate) installed: Option<Name>,
    pub(crate) is_repair: bool,
    hash_use: HashUse,
    /// The layout that the application was told.
    opened: Option<Layout>,
    transfer: Option<Transfer>,
    pub(crate) edge_heard: Time,
    /// When the present connection was made, and whether its edge has made an offer.
    connection: Option<(Time, bool)>,
    /// The bytes that unicast had brought by then.
    unicast_before: u64,
    /// Set while its edge holds the connection for a title that is not released.
    release_wait: Option<ReleaseWait>,
    /// Whether it was told to wait since its last offer, on this connection or an earlier one.
    is_put_off: bool,
    announce: Option<frame::Announce>,
    /// The address family of the last edge to serve it, and so of its channels' groups.
    is_ipv6: bool,
    /// An edge that the console has been invited to move to, until it is dialled.
    pub(crate) home_edge: Option<SocketAddr>,
    /// Whether it can get no place at an edge for now, and so no blocks.
    pub(crate) has_only_pass: bool,
    is_tunnelled: bool,
    started: Time,
    last_run: Time,
    /// When the first channel packet since then came off the line.
    batch_began: Option<Time>,
    awake_since: Time,
    /// No wait began before this. A time in which it is owed nothing puts it off, so the waits
    /// before and after add up. While it waits for a release, this is the time that its edge named.
    counted_from: Time,
    reporter: Reporter,
    /// Reports to whichever edge it shows its pass to.
    pass_reporter: Reporter,
    stall: StallTimer,
    allowance_timer: Option<allowance::AllowanceTimer>,
    /// When its edge last said that it is congested, which is no reason to try another.
    congested_at: Time,
    /// What the application was last told of its wait, and when.
    told: Option<(Wait, Time)>,
    dropped_packets: u64,
    pub(crate) home: Home,
    tunnelled_packet: Vec<u8>,
}

impl DownloadState {
    /// A download with no connection yet.
    pub fn new(now: Time, settings: Settings) -> Self {
        let mut outbox = Outbox::default();
        outbox.reveal_channel_keys = settings.reveal_channel_keys;
        Self {
            reporter: Reporter::new(now, settings.seed),
            pass_reporter: Reporter::new(now, settings.seed),
            token: Token::new(&settings.token),
            hash_use: if settings.hashes { HashUse::Search } else { HashUse::Decoding },
            settings,
            cap_bps: None,
            paused: false,
            wanted: Wanted::default(),
            finished: false,
            last_report: None,
            outbox,
            offer: None,
            installed: None,
            is_repair: false,
            opened: None,
            transfer: None,
            edge_heard: Time::default(),
            connection: None,
            unicast_before: 0,
            release_wait: None,
            is_put_off: false,
            announce: None,
            is_ipv6: false,
            home_edge: None,
            has_only_pass: false,
            is_tunnelled: false,
            started: now,
            last_run: now,
            batch_began: None,
            awake_since: now,
            counted_from: now,
            stall: StallTimer::new(now),
            allowance_timer: None,
            congested_at: now,
            told: None,
            dropped_packets: 0,
            home: Home::default(),
            tunnelled_packet: Vec::new(),
        }
    }

    /// The next thing for the caller to do.
    pub fn poll(&mut self) -> Option<Output> {
        self.outbox.pop()
    }

    /// The next thing for the connection to do.
    pub fn poll_command(&mut self) -> Option<Command> {
        self.outbox.commands.pop_front()
    }

    /// Whether it has put out [`Output::Finished`].
    pub fn is_finished(&self) -> bool {
        self.finished
    }

    /// As [`Self::connected`], and tells the application.
    pub(crate) fn connected_to(&mut self, now: Time, edge: SocketAddr) {
        self.connected(now);
        self.outbox.edge = Some(edge.ip());
        self.outbox.event(Event::Connected(edge));
    }

    pub(crate) fn tell_application(&mut self, event: Event) {
        self.outbox.event(event);
    }

    /// How far it has come.
    pub fn progress(&self) -> Progress {
        self.transfer.as_ref().map(Transfer::progress).unwrap_or_default()
    }

    /// Where its time has gone.
    pub fn time_spent(&self) -> TimeSpent {
        self.transfer.as_ref().map(Transfer::time_spent).unwrap_or_default()
    }

    /// Multicast packets that were malformed, or of a channel or key that it does not hold.
    pub fn dropped_packets(&self) -> u64 {
        self.dropped_packets
    }

    /// Limits channels and unicast together, and stops or restarts both. A cap that is less than
    /// an edge can keep to stops the hash list too.
    pub fn restrain(&mut self, cap_bps: Option<u64>, paused: bool) {
        self.cap_bps = cap_bps.map(|bps| if bps < LEAST_ALLOWED_BPS { 0 } else { bps });
        self.paused = paused;
    }

    /// Takes back a block's buffer.
    pub fn recycle(&mut self, block: ProvenBlock) {
        if let Some(transfer) = &mut self.transfer {
            transfer.fetches.recycle(block);
        }
    }

    /// Takes back a row's buffer.
    pub fn recycle_row(&mut self, row: ReceivedRow) {
        if let Some(transfer) = &mut self.transfer {
            transfer.recycle_row(row);
        }
    }

    /// Adds blocks that the application has found by itself.
    pub fn have(&mut self, now: Time, blocks: &BlockSet) {
        if let Some(transfer) = &mut self.transfer {
            assert_eq!(blocks.capacity(), transfer.layout.blocks(), "they are another object's");
            blocks.iter().for_each(|block| transfer.ledger.add_block(block));
            transfer.note_progress(now, &mut self.outbox);
        }
    }

    /// An edge slows a connection that has had over a copy of its title, so another copy takes another connection.
    pub(crate) fn forget(&mut self, block: BlockIndex) {
        let Some(transfer) = &mut self.transfer else { return };
        transfer.ledger.forget_block(block);
        let taken = transfer.account.unicast_bytes - self.unicast_before;
        if taken > transfer.layout.length() && self.connection.is_some() && !self.finished {
            self.hang_up(Duration::ZERO);
        }
    }

    pub(crate) fn have_rows(&mut self, symbols: &[[u32; 16]], changed: Vec<BlockIndex>) {
        if let Some(transfer) = &mut self.transfer {
            transfer.ledger.set_rows(symbols, changed);
        }
    }

    pub(crate) fn stop_channels(&mut self) {
        self.settings.multicast = false;
    }

    /// Answers [`Output::Decode`].
    pub fn decoded(&mut self, now: Time, generation: Generation, outcome: Decoded) {
        if let Some(transfer) = &mut self.transfer
            && transfer.ledger.decoded(generation, outcome)
        {
            transfer.note_progress(now, &mut self.outbox);
        }
    }

    /// What other titles on its line have to know.
    pub fn line_use(&self) -> LineUse {
        let idle = LineUse { lacks_wanted: self.wanted.lacks_any(), ..LineUse::default() };
        self.transfer.as_ref().map_or(idle, |transfer| transfer.line_use(&self.wanted))
    }

    /// Answers [`Output::Opened`] with what the application already holds.
    pub fn resume(&mut self, holdings: Holdings) {
        let ((now, offer), layout) =
            self.offer.take().zip(self.opened).expect("resume answers Output::Opened");
        assert_eq!(holdings.blocks.capacity(), layout.blocks(), "the blocks are another object's");
        let transfer =
            self.transfer.insert(Transfer::new(now, layout, &offer, holdings, self.settings.seed));
        transfer.is_repair = self.is_repair;
        transfer.fetches.choose_hashes(self.hash_use.detail(&layout));
        transfer.ledger.races_decodes = self.wanted.is_on_top;
        transfer.last_progress = self.stall.waiting_since.min(now);
        transfer.account.waiting = (now - self.started).as_secs_f64();
        self.outbox.event(Event::Progress(transfer.progress()));
        // If the application took long, the offer may be an earlier edge's.
        if self.connection.is_some_and(|(since, _)| since <= now) {
            self.take_up(now, *offer);
        }
    }

    pub(crate) fn set_disk_speed(&mut self, speed: DiskSpeed) {
        self.transfer.iter_mut().for_each(|transfer| transfer.choice.disk = Some(speed));
    }

    pub(crate) fn learn_edges(&mut self, edges: Vec<SocketAddr>) {
        self.outbox.commands.push_back(Command::LearnEdges(edges));
    }

    /// A connection to an edge is ready.
    pub fn connected(&mut self, now: Time) {
        self.disconnected();
        self.connection = Some((now, false));
        self.unicast_before = self.transfer.as_ref().map_or(0, |it| it.account.unicast_bytes);
        let hello = self.hello(now);
        self.outbox.commands.push_back(Command::Send(Message::Own(hello)));
    }

    /// The connection has ended.
    pub fn disconnected(&mut self) {
        (self.connection, self.announce) = (None, None);
        self.end_release_wait(self.last_run);
        self.note_unanswered(None);
        self.reporter.disconnected();
        if self.outbox.connected {
            self.reporter.left_edge();
        }
        self.stall.disconnected();
        self.outbox.disconnect();
        self.forget_fetches();
    }

    /// Nothing more will come of what it has asked for by unicast.
    pub(crate) fn forget_fetches(&mut self) {
        if let Some(transfer) = &mut self.transfer {
            transfer.fetches.disconnected();
        }
    }

    /// Counts a unicast datagram against the line.
    pub fn count_unicast(&mut self, datagram: &[u8]) {
        self.transfer.iter_mut().for_each(|transfer| transfer.count(datagram));
    }

    /// Takes in a message from the edge.
    pub fn hear_edge(&mut self, now: Time, message: ToConsole<'_>) -> Result<(), EdgeFault> {
        let Some((_, offered)) = self.connection else { return Ok(()) };
        self.edge_heard = now;
        // A periodic report can be the first to say that the download is complete.
        if matches!(message, Message::Own(Notice::Counted)) {
            self.finish_if_complete(now);
        }
        if self.finished {
            self.hear_when_finished(message);
            return Ok(());
        }
        let outbox = &mut self.outbox;
        match (message, self.transfer.as_mut().filter(|_| offered)) {
            (Message::Own(Notice::HomeEdge(edge)), _) => self.home_edge = Some(edge),
            (Message::Own(Notice::KeyPass(pass)), _) => {
                outbox.commands.push_back(Command::KeepPass(pass))
            }
            (Message::Own(Notice::Suspended), _) => self.suspend(now),
            (Message::Own(Notice::Resumed(fleet_now)), _) => self.resume_session(now, fleet_now),
            (Message::Own(Notice::KeySlot(lead)), _) => self.reporter.key_slot = lead,
            (Message::Own(Notice::TokenAccepted { mark, left, platform }), _) => {
                self.token.tokens.note_platform(mark, platform);
                self.token.accept(now, mark, left)
            }
            (Message::Own(Notice::Grace(proof)), _) => {
                self.token.tokens.grace().proof = Some(proof)
            }
            (Message::Own(Notice::RenewalRefused { mark, reason }), _) => {
                self.token.renewal_refused(mark, reason, outbox)
            }
            (Message::Own(Notice::TokenExpiring(left)), _) => self.token.expiring(now, left),
            (Message::Own(Notice::Wait(release)), None) => self.wait_for(now, release),
            (Message::Own(Notice::Refused { reason, retry_after, edges, lacks_cpu }), transfer) => {
                if let Some(transfer) = transfer.filter(|_| reason == Refusal::Congested) {
                    transfer.links.edge_lacks_cpu = lacks_cpu == Some(true);
                }
                outbox.commands.push_back(Command::LearnEdges(edges));
                self.refused(now, reason, retry_after.min(LONGEST_RETRY));
            }
            (Message::Own(Notice::Offer(offer)), None) => {
                self.end_release_wait(now);
                self.is_put_off = false;
                return self.offered(now, offer);
            }
            // A channel status may follow the offer before the application has answered that.
            (Message::Own(Notice::ChannelStatus(status)), None)
                if let Some((_, offer)) = &mut self.offer =>
            {
                check_channel_status(&status, offer.plan.channels.len())?;
                offer.channel_status = status;
            }
            (Message::Block { block, offset, bytes }, Some(transfer)) => {
                transfer.hear_block(now, (Source::Edge, block, offset), bytes, outbox)?
            }
            (Message::Hashes { first, bytes }, Some(transfer)) => {
                transfer.hear_hashes(first, bytes, outbox)?;
                transfer.fetches.note_hashes_from_own_edge(now);
            }
            (message, Some(transfer)) => {
                return dispatch(now, message, transfer, &mut self.announce, outbox);
            }
            _ => return Err(OUT_OF_TURN),
        }
        Ok(())
    }

    /// Does what is due, and returns when it next has something to do.
    pub fn run(&mut self, now: Time) -> Time {
        self.follow_token(now);
        self.check_on_edge(now);
        self.ask_for_allowance(now);
        let last_run = std::mem::replace(&mut self.last_run, now);
        if now - last_run > 2 * LONGEST_SLEEP || !self.is_owed_data() {
            self.awake_since = now;
            self.counted_from = self.counted_from.max(now - self.waited(last_run));
        }
        let due = self.run_transfer(now).unwrap_or(now + LONGEST_SLEEP);
        self.transfer.iter().for_each(|transfer| self.stall.note_progress(transfer.last_progress));
        if let Some(left) = self.stall.take_hold(now, now - self.last_news()) {
            self.refused(now, Refusal::Congested, left);
        }
        self.complain(now).map_or(due, |again| again.min(due))
    }

    /// Whether it has had no answer for so long that a silent edge should soon be replaced.
    pub fn is_pressed(&self, now: Time) -> bool {
        // An edge takes seconds to make a whole crowd its offers, and haste would only hold it up.
        self.release_wait.is_none() && self.stall.is_pressed(now, self.waited(now))
    }

    /// Whether its edge has had long enough to send a block, or to answer a complaint.
    pub fn wants_another_edge(&self, now: Time) -> bool {
        let Some((since, _)) = self.connection else { return false };
        let waited = self.waited(now);
        if self.release_wait.is_some() {
            return waited > LONGEST_SILENCE;
        }
        // A move throws away the block that is arriving, and on a small share even its pieces are far apart.
        let is_arriving = |within| self.last_piece().is_some_and(|at| now - at <= within);
        let is_hopeless = waited.min(now - since.max(self.congested_at)) > HOPELESS;
        is_hopeless && !is_arriving(2 * HOPELESS)
            || self.stall.edge_is_mute(now, waited) && !is_arriving(PATIENCE)
    }

    /// When its edge or its relay last sent a piece of a block or a hash list that is not yet whole.
    pub(crate) fn last_piece(&self) -> Option<Time> {
        self.transfer.as_ref().and_then(|it| it.fetches.last_piece())
    }

    /// Whether blocks have come lately.
    pub(crate) fn has_data(&self, now: Time) -> bool {
        self.transfer.is_some() && self.waited(now) < WORTH_TELLING
    }

    /// Whether it can do without its edge for now: blocks are coming, and its keys will last.
    pub(crate) fn is_served_by_channels(&self, now: Time) -> bool {
        let keys_end = self.transfer.as_ref().and_then(|t| t.membership.keys_end());
        self.waited(now) < WORTH_TELLING && keys_end.is_some_and(|end| now + STALL <= end)
    }

    /// Whether the next keys should have come by now.
    pub(crate) fn is_key_overdue(&self, now: Time) -> bool {
        self.transfer.as_ref().is_some_and(|transfer| self.reporter.is_key_overdue(now, transfer))
    }

    /// Its line's rate, and the queue on it.
    pub(crate) fn line(&self) -> Option<(f64, Duration)> {
        self.transfer.as_ref().map(|transfer| (transfer.line_bps(), transfer.queue()))
    }

    /// Takes in since when its edge has owed an acknowledgement.
    pub(crate) fn note_unanswered(&mut self, since: Option<Time>) {
        self.transfer.iter_mut().for_each(|transfer| transfer.breaker.unanswered_since = since);
    }

    pub(crate) fn note_acknowledged(&mut self) {
        self.last_report.iter_mut().for_each(|report| report.is_acknowledged = true);
    }

    /// Whether the edge that it is connected to has made it an offer.
    pub(crate) fn has_place(&self) -> bool {
        self.outbox.connected
    }

    /// Whether a new edge has yet to answer for the channel that the console is on.
    pub(crate) fn is_moving(&self) -> bool {
        self.transfer.as_ref().is_some_and(|transfer| transfer.membership.is_moving())
    }

    pub(crate) fn is_path_full(&self) -> bool {
        self.transfer.as_ref().is_some_and(|transfer| transfer.breaker.is_path_full())
    }

    pub(crate) fn is_breaker_open(&self) -> bool {
        self.transfer.as_ref().is_some_and(|transfer| transfer.breaker.is_open())
    }

    pub(crate) fn is_fetching_blocks(&self) -> bool {
        self.transfer.as_ref().is_some_and(|transfer| transfer.fetches.on_order() > 0)
    }

    /// Whether it is a relay's, and that relay's consoles are waiting for blocks that it has on order.
    pub(crate) fn is_feeding_consoles(&self) -> bool {
        self.wanted.is_on_top && self.wanted.lacks_any() && self.is_fetching_blocks()
    }

    /// How many channel packets have arrived, and how many were lost.
    pub(crate) fn channel_packets(&self) -> (u64, u64) {
        self.transfer.as_ref().map_or((0, 0), |t| (t.account.channel_packets, t.account.lost))
    }

    /// When the application last had a block, woke, or came to the end of a refusal's retry time.
    pub(crate) fn last_news(&self) -> Time {
        let last_progress = self.transfer.as_ref().map_or(self.started, |t| t.last_progress);
        last_progress.max(self.stall.waiting_since).max(self.counted_from)
    }

    /// Gives up getting a complete download counted.
    pub(crate) fn stop_reporting(&mut self) {
        self.last_report = None;
    }

    /// Whether it lacks anything that it may take now, whatever it has on order. A pause stops
    /// blocks and channels, and not the hash list.
    fn is_owed_data(&self) -> bool {
        // Until an edge has made an offer, it waits for the fleet and not for its turn.
        let Some(transfer) = &self.transfer else { return !self.paused };
        let lacks_any = transfer.lacks_hashes(self.hash_use == HashUse::Search)
            || !self.paused && transfer.lacks_blocks(&self.wanted);
        lacks_any && self.cap_bps != Some(0)
    }

    /// How long it has been awake with no new block.
    pub(crate) fn waited(&self, now: Time) -> Duration {
        let since = self.transfer.as_ref().map_or(self.stall.waiting_since, |t| t.last_progress);
        now - since.max(self.counted_from)
    }

    fn run_transfer(&mut self, now: Time) -> Option<Time> {
        let has_relay = self.sources().is_some_and(|sources| sources.is_independent(now));
        self.outbox.reported.relayed |= has_relay;
        let allowed = Allowed {
            multicast: self.settings.multicast,
            hashes: self.hash_use == HashUse::Search,
            hashes_from: self.hashes_from(),
            cap_bps: self.cap_bps,
            paused: self.paused || self.cap_bps == Some(0),
            home: self.home,
            fetches: has_relay || self.outbox.may_ask(),
        };
        let waited = self.waited(now);
        let (transfer, outbox) = (self.transfer.as_mut()?, &mut self.outbox);
        let lacks_edge = self.has_only_pass || now < transfer.links.held_until;
        transfer.ledger.do_without_unicast(lacks_edge && !has_relay);
        if let Some(began) = self.batch_began.take() {
            transfer.membership.read_delay.note_batch(now - began);
        }
        let due = transfer.run(now, (self.awake_since, waited), allowed, &mut self.wanted, outbox);
        if outbox.may_ask() {
            self.reporter.run(now, transfer, outbox);
            if outbox.flush_at.is_some_and(|at| now >= at) {
                outbox.flush();
            }
        }
        Some(
            due.into_iter()
                .chain(outbox.flush_at.filter(|at| *at > now))
                .fold(now + LONGEST_SLEEP, Time::min),
        )
    }
}
