//! The receiver's `Client`, as one queue of actions.

use std::collections::VecDeque;
use std::ffi::{CString, c_char};
use std::mem::{self, MaybeUninit};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use tidecast_profile::{EdgeAddress, FLEET_SERVER_NAME};
use tidecast_receiver::{Client, Config, Holdings, Output, Transmit};
use tidecast_wire::block_set::BlockSet;
use tidecast_wire::code::{Coding, Decoded, Generation, HashList, ReceivedRow};
use tidecast_wire::ids::ObjectId;
use tidecast_wire::layout::Layout;
use tidecast_wire::proof::ProvenBlock;
use tidecast_wire::time::Time;

use super::action::{Action, ActionKind, Address};
use super::decoder::read_outcome;
use super::row;
use super::tcp::Connections;
use crate::arguments::{
    array, array_mut, create, invalid, read_struct, required, size, text, write_struct,
};
use crate::event::Happening;
use crate::options::{Options, Range, cap, read_profile, read_ranges};
use crate::progress::Progress;
use crate::status::{Failure, Result, Status, c_text, free, guard};
use crate::title::Title;

/// One download of one title, with no socket, thread, clock or file. One thread may use it at a time.
/// Times are microseconds on any one clock that never goes back.
pub struct Receiver {
    client: Client,
    expected: Option<ObjectId>,
    layout: Option<Layout>,
    hashes: Option<Arc<HashList>>,
    /// What the program has passed in since `OPEN`, until the next poll.
    holdings: Option<Holdings>,
    /// The profile's host names, and those that the program has yet to be asked for in this look-up.
    names: Vec<(String, u16)>,
    unresolved: Vec<(String, u16)>,
    discards: VecDeque<Generation>,
    decodes: usize,
    /// Whether the client has had its turn since the last `WAIT`.
    has_run: bool,
    /// The datagrams in `datagrams`, and how many of its bytes have been given out.
    sending: Option<(Transmit, usize)>,
    datagrams: Vec<u8>,
    tcp: Connections,
    outcome: Option<Result<()>>,
    is_closed: bool,
    lent: Lent,
}

/// What the last action points to.
#[derive(Default)]
struct Lent {
    row: Vec<u8>,
    block: Option<ProvenBlock>,
    sources: Vec<Address>,
    host: CString,
    title: Option<Title>,
    happening: Option<Happening>,
}

/// Makes a receiver from the `length` bytes of a profile. Of the options, `on_event` and `old_version`
/// must be NULL. On failure, `*receiver` is NULL.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tidecast_receiver_new(
    profile: *const c_char,
    length: usize,
    options: *const Options,
    now: u64,
    receiver: Option<&mut MaybeUninit<*mut Receiver>>,
) -> Status {
    // SAFETY: the header's rules.
    let make = || unsafe {
        let (profile, options) = (read_profile(profile, length)?, read_struct(options, "options")?);
        if options.on_event.is_some() || !options.old_version.is_null() {
            return Err(invalid(
                "options",
                "sets `on_event` or `old_version`, which a receiver lacks",
            ));
        }
        #[cfg(target_os = "linux")]
        crate::linux::reserve::set_aside();
        let (mut edges, mut unresolved) = (Vec::new(), Vec::new());
        for edge in profile.edges.iter().cloned() {
            match edge {
                EdgeAddress::Ip(address) => edges.push(address),
                EdgeAddress::Name(host, port) => unresolved.insert(0, (host, port)),
            }
        }
        let config = Config {
            edges,
            tls: profile.tls(),
            server_name: FLEET_SERVER_NAME.to_owned(),
            token: text(options.token, "token")?.to_owned(),
            name: options.name()?,
            multicast: options.unicast_only == 0,
            hashes: false,
            reveal_channel_keys: false,
            seed: rand::random(),
        };
        Ok(Receiver::new(Client::new(time(now), config), options.expected_hash(), unresolved))
    };
    guard(|| create(receiver, "receiver", make))
}

/// Fills `action` with the next thing to do. Do it and poll again, until the action is `DONE` or this
/// fails. It fails as a download would, once the edge has been told.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tidecast_receiver_poll(
    receiver: Option<&mut Receiver>,
    now: u64,
    action: *mut Action,
) -> Status {
    // SAFETY: the header's rules.
    guard(|| unsafe {
        size(action, "action")?;
        write_struct(action, required(receiver, "receiver")?.poll(time(now))?, "action")
    })
}

/// Passes in a datagram that came `from` an address to your own port. `arrived` is when it came off the
/// line, if the system tells you: the rate is set by those times.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tidecast_receiver_unicast(
    receiver: Option<&mut Receiver>,
    arrived: u64,
    from: Option<&Address>,
    bytes: *const u8,
    length: usize,
) -> Status {
    guard(|| {
        let (it, from) =
            (required(receiver, "receiver")?, required(from, "from")?.checked("from")?);
        // SAFETY: the header's rules.
        it.client.handle_unicast(time(arrived), from, unsafe { array(bytes, length, "bytes") }?);
        Ok(())
    })
}

/// Says which router leads to the edges, or with NULL that none does. If that has a repeater, the
/// receiver can get its channels from there by unicast. The port is ignored.
#[unsafe(no_mangle)]
pub extern "C" fn tidecast_receiver_set_router(
    receiver: Option<&mut Receiver>,
    router: Option<&Address>,
) -> Status {
    guard(|| {
        let router = router.map(|router| router.checked("router")).transpose()?;
        required(receiver, "receiver")?.client.set_router(router);
        Ok(())
    })
}

/// Passes in a datagram that came to a group, and overwrites it.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tidecast_receiver_multicast(
    receiver: Option<&mut Receiver>,
    arrived: u64,
    bytes: *mut u8,
    length: usize,
) -> Status {
    guard(|| {
        // SAFETY: the header's rules.
        let bytes = unsafe { array_mut(bytes, length, "bytes") }?;
        required(receiver, "receiver")?.client.handle_multicast(time(arrived), bytes);
        Ok(())
    })
}

/// Says, before the first poll, that you carry out the `TCP_` actions. The receiver does its own TLS.
/// Without them, a home that blocks UDP can't download, and no cache is used.
#[unsafe(no_mangle)]
pub extern "C" fn tidecast_receiver_allow_tcp(receiver: Option<&mut Receiver>) -> Status {
    guard(|| required(receiver, "receiver").map(|it| it.client.allow_https(false)))
}

/// Says that a TCP connection has been made.
#[unsafe(no_mangle)]
pub extern "C" fn tidecast_receiver_tcp_connected(
    receiver: Option<&mut Receiver>,
    connection: u32,
) -> Status {
    guard(|| required(receiver, "receiver").map(|it| it.tcp.connected(connection, &mut it.client)))
}

/// Passes in a TCP connection's next bytes. A `length` of 0 says that it has failed or ended.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tidecast_receiver_tcp_received(
    receiver: Option<&mut Receiver>,
    now: u64,
    connection: u32,
    bytes: *const u8,
    length: usize,
) -> Status {
    guard(|| {
        // SAFETY: the header's rules.
        let (it, bytes) =
            (required(receiver, "receiver")?, unsafe { array(bytes, length, "bytes") }?);
        it.tcp.receive(time(now), connection, bytes, &mut it.client);
        Ok(())
    })
}

/// Adds an edge to try, at any time.
#[unsafe(no_mangle)]
pub extern "C" fn tidecast_receiver_add_edge(
    receiver: Option<&mut Receiver>,
    now: u64,
    edge: Option<&Address>,
) -> Status {
    guard(|| {
        let edge = required(edge, "edge")?.checked("edge")?;
        required(receiver, "receiver")?.client.learn_edges(time(now), vec![edge]);
        Ok(())
    })
}

/// Says, after `OPEN`, that you hold a block of a title with this hash and this `block_length`, which
/// differs between providers. It is taken on trust.
#[unsafe(no_mangle)]
pub extern "C" fn tidecast_receiver_hold_block(
    receiver: Option<&mut Receiver>,
    block: u32,
) -> Status {
    guard(|| {
        let (layout, holdings) = required(receiver, "receiver")?.opening()?;
        if block >= layout.blocks() {
            return Err(invalid("block", "is not one of the title's"));
        }
        holdings.blocks.insert(block);
        Ok(())
    })
}

/// Passes in, after `OPEN`, a row that an earlier receiver had you keep. One that is damaged or of
/// another title is ignored.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tidecast_receiver_hold_row(
    receiver: Option<&mut Receiver>,
    bytes: *const u8,
    length: usize,
) -> Status {
    guard(|| {
        let ((layout, holdings), mut row) =
            (required(receiver, "receiver")?.opening()?, ReceivedRow::default());
        // SAFETY: the header's rules.
        if row::read(&layout, unsafe { array(bytes, length, "bytes") }?, &mut row).is_some()
            && let Some(symbols) = holdings.symbols.get_mut(row.generation as usize)
        {
            row.symbols().for_each(|(column, _)| symbols[column] += 1);
        }
        Ok(())
    })
}

/// Answers a `DECODE` action with what `tidecast_decoder_finish` said, once its blocks are stored.
#[unsafe(no_mangle)]
pub extern "C" fn tidecast_receiver_decoded(
    receiver: Option<&mut Receiver>,
    now: u64,
    generation: u32,
    outcome: u32,
) -> Status {
    guard(|| {
        let (it, outcome) = (required(receiver, "receiver")?, read_outcome(outcome));
        it.decodes =
            it.decodes.checked_sub(1).ok_or_else(|| invalid("receiver", "awaits no decode"))?;
        it.client.decoded(time(now), generation, outcome);
        if !matches!(outcome, Decoded::Short(_)) {
            it.discards.push_back(generation);
        }
        Ok(())
    })
}

/// Limits the download, in bits a second of whole IP packets, or not with 0. While `paused` is not 0,
/// it takes nothing from the line: use that also when your storage falls behind.
#[unsafe(no_mangle)]
pub extern "C" fn tidecast_receiver_restrain(
    receiver: Option<&mut Receiver>,
    bits_per_second: u64,
    paused: u32,
) -> Status {
    guard(|| {
        required(receiver, "receiver")
            .map(|it| it.client.restrain(cap(bits_per_second), paused != 0))
    })
}

/// Like `tidecast_download_want`.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tidecast_receiver_want(
    receiver: Option<&mut Receiver>,
    ranges: *const Range,
    count: usize,
) -> Status {
    guard(|| {
        // SAFETY: the header's rules.
        required(receiver, "receiver")?.client.want(unsafe { read_ranges(ranges, count) }?);
        Ok(())
    })
}

/// Like `tidecast_download_renew_token`.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tidecast_receiver_renew_token(
    receiver: Option<&mut Receiver>,
    now: u64,
    token: *const c_char,
) -> Status {
    guard(|| {
        // SAFETY: the header's rules.
        required(receiver, "receiver")?
            .client
            .renew_token(time(now), unsafe { text(token, "token") }?);
        Ok(())
    })
}

/// Fills `progress`.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tidecast_receiver_progress(
    receiver: Option<&Receiver>,
    progress: *mut Progress,
) -> Status {
    guard(|| {
        let it = required(receiver, "receiver")?;
        let now = Progress { decoding: (it.decodes > 0).into(), ..it.client.progress().into() };
        // SAFETY: the header's rules.
        unsafe { write_struct(progress, now, "progress") }
    })
}

/// Gives the download up. The next polls say goodbye to the edge, and then fail with `CANCELLED`.
#[unsafe(no_mangle)]
pub extern "C" fn tidecast_receiver_cancel(receiver: Option<&mut Receiver>, now: u64) -> Status {
    let cancelled = Err(Status::Cancelled.because("the download was cancelled"));
    guard(|| required(receiver, "receiver").map(|it| it.end(time(now), cancelled)))
}

/// Frees a receiver, or does nothing with NULL. Leave the groups that are still joined.
#[unsafe(no_mangle)]
pub extern "C" fn tidecast_receiver_free(receiver: Option<Box<Receiver>>) {
    free(receiver);
}

impl Receiver {
    fn new(client: Client, expected: Option<ObjectId>, names: Vec<(String, u16)>) -> Self {
        let (layout, hashes, holdings, discards, decodes, has_run) = Default::default();
        let (sending, datagrams, tcp, outcome, is_closed, lent) = Default::default();
        Self {
            client,
            expected,
            layout,
            hashes,
            holdings,
            names,
            unresolved: Vec::new(),
            discards,
            decodes,
            has_run,
            sending,
            datagrams,
            tcp,
            outcome,
            is_closed,
            lent,
        }
    }

    /// What a decoder needs, once it is known.
    pub(crate) fn code(&self) -> Option<(Layout, Arc<HashList>)> {
        self.layout.zip(self.hashes.clone())
    }

    fn opening(&mut self) -> Result<(Layout, &mut Holdings)> {
        let opening = self.layout.zip(self.holdings.as_mut());
        opening.ok_or_else(|| invalid("receiver", "takes this only straight after OPEN"))
    }

    fn poll(&mut self, now: Time) -> Result<Action> {
        if let Some(holdings) = self.holdings.take() {
            self.client.resume(holdings);
        }
        if self.outcome.is_none() && self.unresolved.is_empty() && self.client.poll_lookup(now) {
            self.unresolved.clone_from(&self.names);
        }
        if let Some((host, port)) = self.unresolved.pop() {
            self.lent.host = c_text(host);
            let (host, address) = (self.lent.host.as_ptr(), Address { port, ..Address::default() });
            return Ok(Action { host, address, ..Action::of(ActionKind::Resolve) });
        }
        if let Some(generation) = self.discards.pop_front() {
            return Ok(Action { generation, ..Action::of(ActionKind::DiscardRows) });
        }
        if !mem::replace(&mut self.has_run, true) && self.goes_on() {
            self.client.handle_timeout(now);
        }
        while self.outcome.is_none()
            && let Some(output) = self.client.poll_output()
        {
            if let Some(action) = self.translate(now, output) {
                return Ok(action);
            }
        }
        if let Some(action) =
            self.next_datagram(now).or_else(|| self.tcp.poll(now, &mut self.client))
        {
            return Ok(action);
        }
        match self.outcome.clone().filter(|_| !self.goes_on()) {
            Some(_) if !mem::replace(&mut self.is_closed, true) => {
                self.client.close(now);
                self.poll(now)
            }
            Some(outcome) => {
                self.tcp.close();
                let last = self.tcp.poll(now, &mut self.client);
                last.map_or_else(|| outcome.map(|()| Action::of(ActionKind::Done)), Ok)
            }
            None => {
                self.has_run = false;
                let until = self.client.poll_timeout().0.as_nanos().div_ceil(1000);
                Ok(Action {
                    until: until.try_into().unwrap_or(u64::MAX),
                    ..Action::of(ActionKind::Wait)
                })
            }
        }
    }

    fn translate(&mut self, now: Time, output: Output) -> Option<Action> {
        let lent = &mut self.lent;
        Some(match output {
            Output::Join(group, sources) => {
                lent.sources =
                    sources.into_iter().map(|ip| SocketAddr::new(ip, 0).into()).collect();
                let (sources, length) = (lent.sources.as_ptr(), lent.sources.len());
                Action { address: group.into(), sources, length, ..Action::of(ActionKind::Join) }
            }
            Output::Leave(group) => {
                Action { address: group.into(), ..Action::of(ActionKind::Leave) }
            }
            Output::Opened(layout) => return self.open(now, layout),
            Output::Block(block) => {
                let block = lent.block.insert(block);
                let offset = block.layout().block_range(block.index()).start;
                Action { offset, ..Action::with_bytes(ActionKind::Write, block.data()) }
            }
            Output::Row(received) => {
                row::write(self.layout.as_ref()?, &received, &mut lent.row);
                let generation = received.generation;
                self.client.recycle_row(received);
                Action { generation, ..Action::with_bytes(ActionKind::KeepRow, &lent.row) }
            }
            Output::Hashes(hashes) => {
                self.hashes = Some(hashes);
                return None;
            }
            Output::Decode(generation) => {
                self.decodes += 1;
                Action { generation, ..Action::of(ActionKind::Decode) }
            }
            Output::Discard(generation) => {
                Action { generation, ..Action::of(ActionKind::DiscardRows) }
            }
            Output::Event(event) => {
                let event = &raw const lent.happening.insert(Happening::of(event)?).event;
                Action { event, ..Action::of(ActionKind::Event) }
            }
            Output::Finished(outcome) => {
                self.end(now, outcome.map(drop).map_err(Failure::from));
                self.outcome.as_ref()?.as_ref().ok()?;
                Action::of(ActionKind::Verified)
            }
        })
    }

    fn open(&mut self, now: Time, layout: Layout) -> Option<Action> {
        if let Some(expected) = self.expected.filter(|expected| *expected != layout.object()) {
            let why =
                format!("the title's hash is {}, and {expected} was expected", layout.object());
            self.end(now, Err(Status::UnexpectedHash.because(why)));
            return None;
        }
        let generation = Coding::new(&layout).generations();
        let symbols = vec![[0; 16]; generation as usize];
        self.holdings = Some(Holdings { blocks: BlockSet::empty(layout.blocks()), symbols });
        self.layout = Some(layout);
        let title = self.lent.title.insert((&layout).into());
        Some(Action { title, generation, ..Action::of(ActionKind::Open) })
    }

    fn next_datagram(&mut self, now: Time) -> Option<Action> {
        if self.sending.as_ref().is_none_or(|(_, given)| *given == self.datagrams.len()) {
            self.sending = self.client.poll_transmit(now, &mut self.datagrams).map(|it| (it, 0));
        }
        let (transmit, given) = self.sending.as_mut()?;
        let datagram = self.datagrams[*given..].chunks(transmit.segment_size).next()?;
        *given += datagram.len();
        Some(Action {
            address: transmit.to.into(),
            ..Action::with_bytes(ActionKind::Send, datagram)
        })
    }

    fn goes_on(&self) -> bool {
        self.outcome.as_ref().is_none_or(|it| it.is_ok() && self.client.is_reporting())
    }

    fn end(&mut self, now: Time, outcome: Result<()>) {
        if self.outcome.is_none() {
            self.client.abandon(now);
            self.outcome = Some(outcome);
        }
    }
}

fn time(microseconds: u64) -> Time {
    Time(Duration::from_micros(microseconds))
}
