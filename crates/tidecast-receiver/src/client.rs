//! The whole console, QUIC included, as a state machine.

#[cfg(feature = "summaries")]
mod summary;

use std::net::SocketAddr;
use std::ops::Range;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tidecast_quic::{Endpoint, Probe, Transmit};
use tidecast_wire::block_set::BlockSet;
use tidecast_wire::code::{Decoded, Generation, ReceivedRow};
use tidecast_wire::ids::{BlockIndex, Name};
use tidecast_wire::proof::ProvenBlock;
use tidecast_wire::time::Time;

use crate::blocks::Holdings;
use crate::connections::{Connections, mark_for};
use crate::download::{DownloadState, Settings};
use crate::event::{Event, NoMulticast, Progress, TimeSpent};
use crate::https::{StreamCommand, StreamId, Streams, Tunnels};
use crate::outbox::Output;
use crate::path::LineMemory;
use crate::policy::{DiskSpeed, LineUse, Turn};
use crate::relay_link::RelayLink;
use crate::token::{GuessLife, Tokens};
use crate::ways::{Way, Ways};

/// What a [`Client`] downloads, from where, and as whom.
pub struct Config {
    /// Edges to try. Any one that is up will do. [`Client::learn_edges`] adds more.
    pub edges: Vec<SocketAddr>,
    /// TLS that accepts only the fleet's edges.
    pub tls: rustls::ClientConfig,
    /// The name in the edges' certificates.
    pub server_name: String,
    /// The console's signed identity.
    pub token: String,
    /// The title.
    pub name: Name,
    /// Whether it may join channels.
    pub multicast: bool,
    /// Whether the application gets the whole hash list at once. See also [`Client::use_hashes_for`].
    pub hashes: bool,
    /// Whether the application gets [`Event::Key`], which has channels' secrets.
    pub reveal_channel_keys: bool,
    /// The source of every random choice but TLS's. Outside tests it must be unpredictable.
    pub seed: [u8; 32],
}

/// One download of one title. It has no socket, clock or storage. Its caller repeats these steps
/// until it gets [`Output::Finished`]:
///
/// 1. Call [`Self::handle_timeout`].
/// 2. Act on every [`Self::poll_output`], and send every [`Self::poll_transmit`].
/// 3. Wait for datagrams until [`Self::poll_timeout`], and pass each to [`Self::handle_unicast`] or
///    [`Self::handle_multicast`]. Taking outputs after each one stores a block while it is in cache.
///
/// The application can then have its copy. The caller goes on while [`Self::is_reporting`], with no
/// more outputs, and then calls [`Self::close`] and sends what is left.
pub struct Client {
    download: DownloadState,
    connections: Connections,
    relay: RelayLink,
    tunnels: Tunnels,
    streams: Streams,
    ways: Ways,
    /// When the download next has something to do.
    due: Time,
}

impl Client {
    /// A client that starts its first handshake at the first [`Self::handle_timeout`].
    pub fn new(now: Time, config: Config) -> Self {
        let Config {
            edges,
            tls,
            server_name,
            token,
            name,
            multicast,
            hashes,
            reveal_channel_keys,
            seed,
        } = config;
        let mut rng = StdRng::from_seed(seed);
        let endpoint = Endpoint::console(tls.clone(), &server_name, rng.random());
        let mark = mark_for(&token);
        let settings =
            Settings { token, name, multicast, hashes, reveal_channel_keys, seed: rng.random() };
        Self {
            download: DownloadState::new(now, settings),
            connections: Connections::new(now, endpoint, &edges, mark, &mut rng),
            relay: RelayLink::new(tls.clone(), rng.random()),
            tunnels: Tunnels::new(tls, server_name, rng.random()),
            streams: Streams::default(),
            ways: Ways::default(),
            due: now,
        }
    }

    /// Lets it use HTTPS, for relays and for when UDP gets no answer. With `doubts_udp`, it tries
    /// both from the start. The caller must then carry out every [`Self::poll_stream`] after it has
    /// sent its datagrams, and pass what comes of it to [`Self::handle_connected`] and [`Self::handle_stream`].
    pub fn allow_https(&mut self, doubts_udp: bool) {
        (self.streams.are_allowed, self.tunnels.doubts_udp) = (true, doubts_udp);
        self.ways.has_https = true;
    }

    /// Whether it last reached an edge over HTTPS.
    pub fn is_tunnelled(&self) -> bool {
        self.tunnels.doubts_udp
    }

    /// Whether to look up the edges' host names now, and pass their addresses to [`Self::learn_edges`].
    /// That is due at the start, and now and then while no edge answers.
    pub fn poll_lookup(&mut self, now: Time) -> bool {
        self.connections.is_lookup_due(now)
    }

    /// Adds edges to try, such as those that a host name has turned out to stand for.
    pub fn learn_edges(&mut self, now: Time, edges: Vec<SocketAddr>) {
        if let Some(&edge) = edges.last() {
            self.ways.know_of(edge);
            self.download.learn_edges(edges);
            self.connections.obey(now, &mut self.download);
        }
    }

    /// Names an edge in the other address family, which it tries if its own brings far too little.
    pub fn know_of_edge(&mut self, edge: SocketAddr) {
        self.ways.know_of(edge);
    }

    /// Says which router leads to its edge, so that it can look for a repeater there. The port is
    /// ignored. Call it at each [`Event::Connected`].
    pub fn set_router(&mut self, mut router: Option<SocketAddr>) {
        router.iter_mut().for_each(|router| router.set_port(tidecast_amt::PORT));
        self.download.home.router = router;
    }

    /// Starts from what an earlier download on this network found, which spares the line a climb.
    /// It counts only before the first channel is joined.
    pub fn recall_line(&mut self, memory: Option<LineMemory>) {
        self.download.home.memory = memory;
    }

    /// What to give the next download on this network, if this one has measured the line.
    pub fn line_memory(&self) -> Option<LineMemory> {
        self.download.line_memory()
    }

    /// Says whether the system now speaks IGMPv2 or MLDv1. Routers may ignore its leaves then, so it
    /// keeps the layers that it has until a join works again. Call it every second or so.
    pub fn set_old_querier(&mut self, now: Time, is_present: bool) {
        let since = &mut self.download.home.old_querier;
        *since = is_present.then(|| since.unwrap_or(now));
    }

    /// Takes in why no multicast comes, which its edge counts for the operator.
    pub fn report_no_multicast(&mut self, cause: &NoMulticast) {
        self.download.note_obstacle(cause.into());
    }

    /// Takes in a datagram that was sent to the console's own address. `arrived` is when it came
    /// off the line, which may be well before it was read.
    pub fn handle_unicast(&mut self, arrived: Time, from: SocketAddr, datagram: &[u8]) {
        if self.download.hear_repeater(arrived, from, datagram) {
            return;
        }
        self.download.count_unicast(datagram);
        if !self.relay.handle_datagram((arrived, from, datagram), &mut self.download) {
            let Self { connections, tunnels, streams, .. } = self;
            tunnels.receive_udp((arrived, from, datagram), connections, streams);
        }
    }

    /// Notes that a stream's TCP connection has been made.
    pub fn handle_connected(&mut self, stream: StreamId) {
        self.tunnels.connected(stream);
    }

    /// Takes in a stream's next bytes, or `None` once it has failed or ended.
    pub fn handle_stream(&mut self, now: Time, stream: StreamId, bytes: Option<&[u8]>) {
        let Self { download, connections, relay, tunnels, streams, .. } = self;
        bytes.inspect(|bytes| download.count_unicast(bytes));
        relay.handle_stream(now, (stream, bytes), download);
        tunnels.receive(now, (stream, bytes), connections, streams);
    }

    /// Takes in why a stream to `server` failed, so that the application can hear of a bad certificate.
    pub fn handle_stream_error(&mut self, server: SocketAddr, error: &std::io::Error) {
        let cause = error.get_ref().and_then(|cause| cause.downcast_ref());
        if let Some(rustls::Error::InvalidCertificate(_)) = cause {
            self.connections.distrust_tunnel(server);
        }
    }

    /// The next thing to do with a stream.
    pub fn poll_stream(&mut self) -> Option<StreamCommand> {
        self.streams.commands.pop_front()
    }

    /// Takes in a datagram from a joined group, and overwrites it.
    pub fn handle_multicast(&mut self, arrived: Time, datagram: &mut [u8]) {
        self.download.hear_channel(arrived, datagram);
    }

    /// Acts on what has arrived, and does what is due.
    pub fn handle_timeout(&mut self, now: Time) {
        let Self { download, connections, relay, due, .. } = self;
        if download.is_finished() && !download.is_reporting() {
            return;
        }
        connections.read(now, download);
        if !download.is_finished() {
            relay.read(now, download);
            download.finish_if_complete(now);
        }
        *due = if download.is_finished() {
            download.close_repeaters(now);
            relay.close(now, &mut self.streams);
            let Some(until) = download.keep_reporting(now) else { return };
            until
        } else {
            download.run(now)
        };
        connections.obey(now, download);
        connections.dial(now, download);
        let is_tunnelled = self.tunnels.doubts_udp;
        let way = connections.settled_edge().map(|edge| Way { edge, is_tunnelled });
        if let Some(edge) = self.ways.review(now, way.zip(download.yield_of_way())) {
            connections.move_to(now, edge);
        }
        if self.streams.are_allowed {
            self.tunnels.is_preferred = self.ways.prefers_tunnel();
            self.tunnels.run(now, connections, &mut self.streams);
            download.note_tunnel(self.tunnels.doubts_udp);
        }
    }

    /// Whether it is complete, and still waits to hear that an edge has counted it. That takes a
    /// round trip, or up to [`LAST_REPORT_PATIENCE`](crate::LAST_REPORT_PATIENCE) if its edge has died.
    pub fn is_reporting(&self) -> bool {
        self.download.is_reporting()
    }

    /// The next thing for the caller to do.
    pub fn poll_output(&mut self) -> Option<Output> {
        let output = self.download.poll()?;
        if let Output::Event(Event::Progress(_)) = output {
            self.connections.served(&self.download);
        }
        Some(output)
    }

    /// Puts the next datagrams to send in `buffer`.
    pub fn poll_transmit(&mut self, now: Time, buffer: &mut Vec<u8>) -> Option<Transmit> {
        let Self { download, connections, relay, tunnels, streams, .. } = self;
        if let Some(to) = download.poll_repeaters(now, buffer) {
            return Some(Transmit { to, segment_size: buffer.len() });
        }
        connections.obey(now, download);
        if !download.is_finished() {
            relay.obey(now, download, (streams, tunnels.doubts_udp));
        }
        while let Some(transmit) = connections.poll_transmit(now, buffer) {
            if !tunnels.send(transmit.to, buffer.chunks(transmit.segment_size), streams) {
                return Some(transmit);
            }
        }
        if let Some(edge) = tunnels.tidy(now, connections, streams) {
            *buffer = Probe::OF_PATH.to_datagram();
            return Some(Transmit { to: edge, segment_size: buffer.len() });
        }
        relay.poll_transmit(now, download, buffer)
    }

    /// When [`Self::handle_timeout`] is due if nothing arrives first.
    pub fn poll_timeout(&self) -> Time {
        let repeaters = self.download.repeaters_deadline();
        [repeaters, self.connections.deadline(), self.relay.deadline(), self.tunnels.deadline()]
            .into_iter()
            .flatten()
            .fold(self.due, Time::min)
    }

    /// Answers [`Output::Opened`] with what the application already holds.
    pub fn resume(&mut self, holdings: Holdings) {
        self.download.resume(holdings);
        self.download.sources().into_iter().for_each(|it| it.has_https = self.streams.are_allowed);
        self.due = Time::default();
    }

    /// Says how fast the disk is, after [`Self::resume`]. Without this it is taken to be fast.
    pub fn set_disk_speed(&mut self, speed: DiskSpeed) {
        self.download.set_disk_speed(speed);
    }

    /// Adds blocks that the application has found by itself since then.
    pub fn have(&mut self, now: Time, blocks: &BlockSet) {
        self.download.have(now, blocks);
        self.due = Time::default();
    }

    /// Replaces the counts of the application's coded symbols, once it knows which rows of a
    /// previous version count. Those rows say nothing of the `changed` blocks, so whatever comes by
    /// unicast starts with these.
    pub fn have_rows(&mut self, symbols: &[[u32; 16]], changed: Vec<BlockIndex>) {
        self.download.have_rows(symbols, changed);
        self.due = Time::default();
    }

    /// Says what [`Output::Hashes`] is for, before [`Self::resume`].
    pub fn use_hashes_for(&mut self, purpose: crate::HashUse) {
        self.download.use_hashes_for(purpose);
    }

    /// Leaves its channel and joins no other, as the application has no room for more rows. The
    /// rows that it has still count.
    pub fn stop_channels(&mut self) {
        self.download.stop_channels();
    }

    /// Answers [`Output::Decode`], once the generation's missing blocks have been stored.
    pub fn decoded(&mut self, now: Time, generation: Generation, outcome: Decoded) {
        self.download.decoded(now, generation, outcome);
        self.due = Time::default();
    }

    /// Takes back the buffer of an [`Output::Row`], for another row to use.
    pub fn recycle_row(&mut self, row: ReceivedRow) {
        self.download.recycle_row(row);
    }

    /// Takes back the buffer of an [`Output::Block`], for another block to use.
    pub fn recycle(&mut self, block: ProvenBlock) {
        self.download.recycle(block);
    }

    /// Limits channels and unicast together, and stops or restarts both.
    pub fn restrain(&mut self, cap_bps: Option<u64>, paused: bool) {
        self.download.restrain(cap_bps, paused);
    }

    /// Replaces the token, on the present connection and for later ones. The same token changes nothing.
    pub fn renew_token(&mut self, now: Time, token: &str) {
        self.download.renew_token(now, token);
    }

    /// Has a new client show these in place of its config's token, and take up each that is added.
    /// Until an edge has said how long one has left, it warns of expiry by `guess_life`.
    pub fn share_tokens(&mut self, tokens: Tokens, guess_life: GuessLife) {
        self.download.share_tokens(tokens, guess_life);
    }

    /// Waits for ever for a token in place of one that has expired, even if the download has not begun.
    pub fn outwait_expiry(&mut self) {
        self.download.token.is_patient = true;
    }

    /// Puts out [`Event::TokenExpiring`] if that is due, and returns when it will be. It is for a
    /// client that has hung up, as [`Self::handle_timeout`] does the same.
    pub fn warn_of_expiry(&mut self, now: Time) -> Option<Time> {
        self.download.warn_of_expiry(now)
    }

    /// Starts any wait for a new token afresh. It is for an application that has yet to hear of the refusal.
    pub fn prolong_wait_for_token(&mut self, now: Time) {
        self.download.token.prolong_wait(now);
    }

    /// Whether it has been waiting for a new token for over [`RENEWAL_WAIT`](crate::RENEWAL_WAIT).
    pub fn lacks_token(&self, now: Time) -> bool {
        self.download.token.is_overdue(now)
    }

    /// Whether its edge has told it to wait for its title, and has not offered that since.
    pub fn awaits_release(&self) -> bool {
        self.download.awaits_release()
    }

    /// When an edge last sent it a message.
    pub fn edge_heard(&self) -> Time {
        self.download.edge_heard
    }

    /// Whether it must stay connected to learn when a renewal expires.
    pub fn has_untried_token(&self) -> bool {
        self.download.token.has_untried()
    }

    /// Replaces the ranges of bytes to fetch before the rest, the most urgent first.
    pub fn want(&mut self, ranges: Vec<Range<u64>>) {
        self.download.want(ranges);
    }

    /// The application has dropped a block, which comes again if a later [`Self::want`] names it.
    pub fn forget(&mut self, block: BlockIndex) {
        self.download.forget(block);
    }

    /// Has wanted ranges come at up to the fastest line's rate, on top of the channels, and even while
    /// they wait to be decoded. It is for a relay's port, and must come before [`Self::resume`].
    #[doc(hidden)]
    pub fn take_wanted_on_top(&mut self) {
        self.download.take_wanted_on_top();
    }

    /// Has channels make room for wanted ranges however many there have been.
    pub fn hurry_all_wanted(&mut self) {
        self.download.hurry_all_wanted();
    }

    /// Has it ask edges for what a [`Fallback`](crate::Fallback) must know, since it has a mirror.
    pub fn keep_allowance(&mut self) {
        self.download.keep_allowance();
    }

    /// Tells edges that it only looks the title up, so that they count no download.
    pub fn only_look(&mut self) {
        self.download.only_look();
    }

    /// Tells edges that an earlier client has completed this download, so that they don't count it again.
    pub fn report_as_repair(&mut self) {
        self.download.is_repair = true;
    }

    /// Asks edges whether its title is a version of the build that has this part. [`Event::Lineage`] says if it is.
    #[doc(hidden)]
    pub fn have_installed(&mut self, part: Name) {
        self.download.installed = Some(part);
    }

    /// Says whether it has the line. A client that is never told has it to itself.
    pub fn set_turn(&mut self, turn: Turn) {
        self.download.set_turn(turn);
    }

    /// What other titles on its line have to know.
    pub fn line_use(&self) -> LineUse {
        self.download.line_use()
    }

    /// Ends its connection, as one that waits for its turn needs none. It makes another at the next
    /// [`Self::handle_timeout`], which may be any time later.
    pub fn hang_up(&mut self) {
        self.download.hang_up(Duration::ZERO);
    }

    /// Gives an unfinished download up. Send what [`Self::poll_transmit`] then has before
    /// [`Self::close`], so that the edge can stop channels that nobody else wants.
    pub fn abandon(&mut self, now: Time) {
        self.download.leave_channels(now);
    }

    /// Closes its connections. [`Self::poll_transmit`] then has the datagrams that say so.
    pub fn close(&mut self, now: Time) {
        self.download.close_repeaters(now);
        self.connections.close(now);
        self.relay.close(now, &mut self.streams);
    }

    /// How far it has come.
    pub fn progress(&self) -> Progress {
        self.download.progress()
    }

    /// Where its time has gone.
    pub fn time_spent(&self) -> TimeSpent {
        self.download.time_spent()
    }

    /// Multicast packets that were malformed, or of a channel or key that it does not hold.
    pub fn dropped_packets(&self) -> u64 {
        self.download.dropped_packets()
    }
}
