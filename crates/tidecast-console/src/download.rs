//! One download, from its options to its outcome.

use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::num::NonZero;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use rustix::process::{Resource, getrlimit};
use tidecast_net::{KernelSockets, Network, Sockets, now};
use tidecast_profile::FLEET_SERVER_NAME;
use tidecast_receiver::{Client, Config, DiskSpeed, Failure, HashUse};
use tidecast_wire::message::ALPN;

use crate::application::{Application, Jobs};
use crate::driver::{Driver, Observer, WAS_TUNNELLED};
use crate::long_call::{Busy, telling, telling_while};
use crate::mirror::{self, Goal, KnownPart, Wanted};
use crate::resolver::Resolver;
use crate::scratch::temporary;
use crate::storage::{KeptRows, Settings};
use crate::streams::Streams;
use crate::{
    BlockReader, BlockSet, ConsoleProfile, Control, Event, Layout, Line, Mirror, MirrorError, Name,
    ObjectId, Origin, Progress, ProvenBlock, Refusal, Sink, SinkError, TimeSpent, Tokens, Wait,
};

/// A slow disk needs several seconds to read a title of this length.
const SLOW_TO_CHECK: u64 = 256 << 20;
/// Well over what a download and a small application have at once.
const AMPLE_THREADS: u64 = 32;

/// What to download, and as whom.
#[derive(Clone)]
pub struct Options {
    /// The fleet's edges and authority.
    pub profile: ConsoleProfile,
    /// This console's signed identity.
    pub token: String,
    /// The title.
    pub name: Name,
    /// Whether to use channels. Without them, everything comes by unicast.
    pub multicast: bool,
}

/// The same for an install, which may have a mirror beside its fleet or in place of one.
#[derive(Clone)]
#[allow(missing_docs, reason = "the others are those of `Options`")]
pub struct Order {
    pub profile: Option<ConsoleProfile>,
    pub token: String,
    pub name: Name,
    pub multicast: bool,
    pub mirror: Option<Mirror>,
    /// Whether the install checks the index against a build's hash.
    pub is_pinned: bool,
    pub part: Option<KnownPart>,
}

/// One download.
pub struct Download {
    order: Order,
    control: Control,
    line: Line,
    expected: Option<ObjectId>,
    first_edge: Option<SocketAddr>,
    reveal_channel_keys: bool,
    sockets: &'static dyn Sockets,
    on_one_thread: bool,
    hurries_all_wanted: bool,
    only_looks: bool,
    installed: Option<Name>,
    goal: Option<Goal>,
    takes_wanted_on_top: bool,
    outwaits_expiry: bool,
    /// Whether it has had every block, and its sink has since found some of them wrong.
    is_repairing: bool,
    settings: Settings,
    observer: Observer,
}

/// A finished download.
#[derive(Clone, Copy, Debug)]
pub struct Summary {
    /// The object, with its hash.
    pub layout: Layout,
    /// The final counts.
    pub progress: Progress,
    /// Where the time went.
    pub time: TimeSpent,
    /// Multicast packets that were malformed, or of a channel or key that the console did not hold.
    pub dropped_packets: u64,
}

/// Why a download ended early. Dead edges and passing refusals are not among these: a download
/// keeps trying until it is cancelled.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The fleet will not serve this download.
    #[error(transparent)]
    Refused(Refusal),
    /// [`Control::cancel`] was called.
    #[error("the download was cancelled")]
    Cancelled,
    /// The fleet's title is not the one given to [`Download::expect_hash`].
    #[error("the title's hash is {offered}, and {expected} was expected")]
    UnexpectedHash {
        /// The application's hash.
        expected: ObjectId,
        /// The edge's.
        offered: ObjectId,
    },
    /// The sink could not take a block.
    #[error(transparent)]
    Sink(#[from] SinkError),
    /// The edges do not have certificates from the profile's authority.
    #[error("the edges are not the profile's fleet: {0}")]
    Untrusted(String),
    /// The edges speak another major version of the protocol.
    #[error("the edges don't speak {}: update this console or the edges", ALPN.escape_ascii())]
    Incompatible,
    /// The mirror can't be used as it was given.
    #[error(transparent)]
    Mirror(#[from] MirrorError),
    /// The console's socket failed.
    #[error("the network can't be used: {0}")]
    Network(io::Error),
}

// With `#[from]` the cause would also be the source, and a chain of errors would print it twice.
impl From<io::Error> for Error {
    fn from(cause: io::Error) -> Self {
        Self::Network(cause)
    }
}

impl From<Options> for Order {
    fn from(Options { profile, token, name, multicast }: Options) -> Self {
        let (profile, (mirror, is_pinned, part)) = (Some(profile), Default::default());
        Self { profile, token, name, multicast, mirror, is_pinned, part }
    }
}

impl Order {
    /// Fails if it has a mirror that may not say which build a name stands for.
    pub fn check_mirror(&self) -> Result<(), MirrorError> {
        self.mirror.iter().try_for_each(|mirror| mirror.check_may_name(self.is_pinned))
    }

    /// The only origin that can be used, unless both can.
    fn only_origin(&self) -> Result<Option<Origin>, MirrorError> {
        let Some(mirror) = &self.mirror else { return Ok(Some(Origin::Fleet)) };
        let usable = mirror.check_may_name(self.is_pinned || self.part.is_some());
        match self.profile {
            Some(_) => Ok(usable.err().map(|_| Origin::Fleet)),
            None => usable.map(|()| Some(Origin::Mirror { cap_bps: None })),
        }
    }
}

impl Download {
    /// A download that has not started.
    pub fn new(options: Options) -> Self {
        Self::of(options.into())
    }

    /// For an install. The order must have a profile or a mirror.
    #[doc(hidden)]
    pub fn of(order: Order) -> Self {
        let control = Control::default();
        control.renew_token(&order.token);
        Self {
            settings: Settings { uses_channels: order.multicast, ..Settings::default() },
            order,
            control,
            line: Line::of_process(),
            expected: None,
            first_edge: None,
            reveal_channel_keys: false,
            sockets: &KernelSockets,
            on_one_thread: false,
            hurries_all_wanted: false,
            only_looks: false,
            installed: None,
            goal: None,
            takes_wanted_on_top: false,
            outwaits_expiry: false,
            is_repairing: false,
            observer: Box::new(|_| {}),
        }
    }

    /// Fails with [`Error::UnexpectedHash`], before the sink is opened, unless the title has this
    /// BLAKE3 hash. Without it, the console takes its edge's word for what the name stands for.
    pub fn expect_hash(self, hash: ObjectId) -> Self {
        Self { expected: Some(hash), ..self }
    }

    /// Dials `edge` before the profile's others, which it takes in a random order.
    pub fn dialling_first(self, edge: Option<SocketAddr>) -> Self {
        Self { first_edge: edge, ..self }
    }

    /// Takes turns with the downloads on `line`, instead of with all others of this process.
    pub fn on_line(self, line: &Line) -> Self {
        Self { line: line.clone(), ..self }
    }

    /// Shows `tokens` in place of its options' token. Downloads of one title may share them, and so
    /// each renewal and what edges have said of it. Another title needs tokens of its own.
    pub fn sharing_tokens(self, tokens: &Tokens) -> Self {
        self.control.set_tokens(tokens.clone());
        self
    }

    /// Waits for ever for a token in place of one that has expired. Otherwise only a download that has begun does.
    pub fn outwaiting_expiry(self) -> Self {
        Self { outwaits_expiry: true, ..self }
    }

    /// Takes over the handle of an earlier download of the title, with its tokens and its wishes.
    pub fn controlled_by(self, control: &Control) -> Self {
        Self { control: control.clone(), ..self }
    }

    /// Lifts the budget of [`Control::want`], for an application that wants only what can't wait.
    pub fn hurrying_all_wanted(self) -> Self {
        Self { hurries_all_wanted: true, ..self }
    }

    /// For a relay: see [`Client::take_wanted_on_top`].
    #[doc(hidden)]
    pub fn taking_wanted_on_top(self) -> Self {
        Self { takes_wanted_on_top: true, ..self }
    }

    /// For an install, once it has an index.
    #[doc(hidden)]
    pub fn towards(self, goal: Option<Goal>) -> Self {
        Self { goal, ..self }
    }

    /// For an install: see [`Client::have_installed`].
    #[doc(hidden)]
    pub fn having_installed(self, part: Name) -> Self {
        Self { installed: Some(part), ..self }
    }

    /// Asks for [`Event::Key`], which has the secrets that a channel's members share. It is for audits.
    pub fn reveal_channel_keys(self) -> Self {
        Self { reveal_channel_keys: true, ..self }
    }

    /// Shows `observer` each event as it happens, on the network's thread, however far the sink is
    /// behind. It is for audits, and must not wait.
    pub fn observe(self, observer: impl FnMut(&Event) + Send + 'static) -> Self {
        Self { observer: Box::new(observer), ..self }
    }

    /// Opens its socket through `sockets` instead of the kernel.
    pub fn with_sockets(self, sockets: &'static dyn Sockets) -> Self {
        Self { sockets, ..self }
    }

    /// Takes whatever is still right of `old_version`, at the same offsets, instead of fetching it.
    /// A [`FileSink`](crate::FileSink) does so by itself with the file that it replaces.
    pub fn reusing(mut self, old_version: Arc<dyn BlockReader>) -> Self {
        self.settings.old_versions.push(old_version);
        self
    }

    /// For the lab, whose disks are models that may be scaled down, and so can't be timed.
    #[doc(hidden)]
    pub fn on_disk_of_speed(mut self, speed: Option<DiskSpeed>) -> Self {
        self.settings.disk_speed = speed;
        self
    }

    /// Decodes on this many threads, which run only meanwhile. The default is four.
    pub fn decoding_threads(mut self, threads: NonZero<usize>) -> Self {
        self.settings.threads = threads.get();
        self
    }

    /// Saves a thread, for a sink and an event handler that never wait: the network waits for them.
    /// It still never waits for a decode, which gets one thread.
    pub fn on_one_thread(self) -> Self {
        Self { on_one_thread: true, ..self.decoding_threads(NonZero::<usize>::MIN) }
    }

    /// Has edges count it as no download, like a repair, since its sink takes only some of the title.
    #[doc(hidden)]
    pub fn uncounted(self) -> Self {
        Self { is_repairing: true, ..self }
    }

    /// A handle for other threads.
    pub fn control(&self) -> Control {
        self.control.clone()
    }

    /// Hands `sink` every block that it lacks, and tells `events` what happens meanwhile.
    ///
    /// Both are called on this thread, unless the sink [allows another](Sink::as_send). The network has
    /// its own. If they can't keep up, the download slows down.
    pub fn run(
        mut self,
        sink: &mut dyn Sink,
        events: &mut dyn FnMut(Event),
    ) -> Result<Summary, Error> {
        self.control.set_only_origin(self.order.only_origin()?);
        self.settings.extra_memory = self.line.extra_memory();
        sink.begin(self.expected, &self.control);
        self.fill(sink, events).map_err(|error| match error {
            Error::Sink(SinkError::Io(cause))
                if cause.kind() == io::ErrorKind::Interrupted && self.control.is_cancelled() =>
            {
                Error::Cancelled
            }
            error => error,
        })
    }

    /// Fetches until the sink confirms that it has everything.
    fn fill(
        &mut self,
        sink: &mut dyn Sink,
        events: &mut dyn FnMut(Event),
    ) -> Result<Summary, Error> {
        let (mut summary, mut rows) = self.fetch(sink, events)?;
        while !self.on_disk(sink, events, summary.progress, |sink| sink.confirm())? {
            drop(rows);
            self.is_repairing = true;
            let more;
            (more, rows) = self.fetch(sink, events)?;
            summary.layout = more.layout;
            summary.progress = more.progress.after(summary.progress);
            summary.dropped_packets += more.dropped_packets;
        }
        self.on_disk(sink, events, summary.progress, |sink| sink.finish())?;
        // Until now, the rows may have been all that would survive a power cut.
        match rows {
            Some(rows) => rows.finish(),
            // A sink that held every block was asked for no scratch space, though a crash may have left some.
            None if !sink.has_own_scratch() => temporary::remove(&summary.layout),
            None => {}
        }
        self.control.tokens().note_finished();
        self.control.exchange(summary.progress, false);
        let counted = Some(self.control.progress()).filter(|all| all.total_bytes > 0);
        Ok(Summary { progress: counted.unwrap_or(summary.progress), ..summary })
    }

    /// Makes a call for which the download has to wait.
    fn on_disk<T: Send>(
        &self,
        sink: &mut dyn Sink,
        events: &mut dyn FnMut(Event),
        progress: Progress,
        call: impl Fn(&mut dyn Sink) -> T + Sync,
    ) -> T {
        // It may read all of it back, and no event can be told from this thread meanwhile.
        if sink.as_send().is_none() && progress.total_bytes > SLOW_TO_CHECK {
            events(Event::Waiting(Wait::Storage));
        }
        telling(sink, events, call)
    }

    /// Finds out the title's length and hash, and downloads nothing. Like [`Self::run`], it keeps
    /// trying until it has an answer or is cancelled.
    pub fn look_up(self, events: &mut dyn FnMut(Event)) -> Result<Layout, Error> {
        let mut sink = LayoutOnly(None);
        let outcome = Self { only_looks: true, ..self }.run(&mut sink, events);
        sink.0.map_or_else(|| outcome.map(|summary| summary.layout), Ok)
    }

    /// Opens the sink, and hands it the blocks that it says it lacks.
    fn fetch(
        &mut self,
        sink: &mut dyn Sink,
        events: &mut dyn FnMut(Event),
    ) -> Result<(Summary, KeptRows), Error> {
        let busy = &Busy::from_now();
        // This thread can be done without, and those of the network and of decodes can't.
        let are_threads_scarce =
            getrlimit(Resource::Nproc).current.is_some_and(|most| most < AMPLE_THREADS);
        if self.on_one_thread || are_threads_scarce {
            return self.fetch_here(sink, events, busy);
        }
        let fetch = |sink: &mut dyn Sink, events: &mut dyn FnMut(Event)| {
            self.fetch_here(sink, events, busy)
        };
        telling_while(sink, events, || busy.has_lasted(), fetch)
    }

    fn fetch_here(
        &mut self,
        sink: &mut dyn Sink,
        events: &mut dyn FnMut(Event),
        busy: &Busy,
    ) -> Result<(Summary, KeptRows), Error> {
        loop {
            let outcome = match self.control.origin() {
                Origin::Fleet => self.fetch_from_fleet(sink, events, busy),
                Origin::Mirror { .. } => {
                    mirror::fetch(&self.wanted_of_mirror(), sink, events, busy)
                }
            };
            match outcome {
                // A turn ends either as a cancel does, with all that it had in the sink.
                Err(Error::Cancelled) if !self.control.is_cancelled() => self.control.note_turn(),
                outcome => return outcome,
            }
        }
    }

    fn wanted_of_mirror(&self) -> Wanted<'_> {
        let Self { order, only_looks, settings, control, line, .. } = self;
        let mirror = order.mirror.as_ref().expect("no download turns to a mirror that it lacks");
        let (name, part, is_pinned) = (&order.name, order.part, order.is_pinned);
        let (goal, only_looks) = (self.goal.as_ref(), *only_looks);
        let has_fleet = order.profile.is_some();
        Wanted {
            mirror,
            name,
            part,
            goal,
            is_pinned,
            only_looks,
            has_fleet,
            settings,
            control,
            line,
        }
    }

    fn fetch_from_fleet(
        &mut self,
        sink: &mut dyn Sink,
        events: &mut dyn FnMut(Event),
        busy: &Busy,
    ) -> Result<(Summary, KeptRows), Error> {
        let profile =
            self.order.profile.as_ref().expect("no download turns to a fleet that it lacks");
        let config = self.config(profile);
        let network = |jobs: &mut dyn Jobs| {
            let socket = self.sockets.console(&profile.network, first_address(profile)?)?;
            let resolver = Resolver::new(profile, socket.waker());
            let place = self.line.join(now(), socket.waker());
            let mut client = Client::new(now(), config);
            client.share_tokens(self.control.tokens(), crate::expiry::guess_life);
            if self.outwaits_expiry {
                client.outwait_expiry();
            }
            if self.takes_wanted_on_top {
                client.take_wanted_on_top();
            }
            if self.is_repairing {
                client.report_as_repair();
            }
            if self.order.mirror.is_some() {
                client.keep_allowance();
            }
            if self.only_looks {
                client.only_look();
            }
            if let Some(part) = &self.installed {
                client.have_installed(part.clone());
            }
            // A part is named by its hash, so it has no later version.
            if !self.order.name.is_part() {
                client.use_hashes_for(HashUse::Hotfixes);
            }
            if self.hurries_all_wanted {
                client.hurry_all_wanted();
            }
            if matches!(profile.network, Network::Kernel { .. }) {
                client.allow_https(WAS_TUNNELLED.load(Relaxed));
            }
            Driver::new(
                client,
                (resolver, Streams::new(socket.waker())),
                jobs,
                place,
                self.expected,
                &mut self.observer,
            )
            .run(socket, &self.control)
        };
        let mut application = Application::new(sink, events, &self.settings, &self.control);
        let outcome = if self.on_one_thread {
            network(&mut application)
        } else {
            application.serve(busy, network)?
        };
        let rows = application.close()?;
        Ok((outcome?, rows))
    }

    fn config(&self, profile: &ConsoleProfile) -> Config {
        let Order { token, name, .. } = &self.order;
        Config {
            tls: profile.tls(),
            server_name: FLEET_SERVER_NAME.to_owned(),
            edges: Vec::from_iter(self.first_edge),
            token: token.clone(),
            name: name.clone(),
            multicast: self.settings.uses_channels,
            hashes: false,
            reveal_channel_keys: self.reveal_channel_keys,
            seed: rand::random(),
        }
    }
}

/// An address in the family that the socket will probably need. It opens the other when it has to.
fn first_address(profile: &ConsoleProfile) -> io::Result<SocketAddr> {
    let no_edges = || io::Error::new(io::ErrorKind::InvalidInput, "the profile names no edges");
    let first = profile.edges.first().ok_or_else(no_edges)?;
    Ok(first.ip().unwrap_or((Ipv4Addr::UNSPECIFIED, 0).into()))
}

/// Ends a download as soon as its object is known.
struct LayoutOnly(Option<Layout>);

impl Sink for LayoutOnly {
    fn open(&mut self, layout: &Layout) -> Result<BlockSet, SinkError> {
        self.0 = Some(*layout);
        Err(io::Error::from(io::ErrorKind::Interrupted).into())
    }

    fn write(&mut self, _: u64, _: &ProvenBlock) -> Result<(), SinkError> {
        unreachable!("it never opens")
    }

    fn finish(&mut self) -> Result<(), SinkError> {
        unreachable!("it never opens")
    }
}

impl From<Failure> for Error {
    fn from(failure: Failure) -> Self {
        match failure {
            Failure::Refused(reason) => Self::Refused(reason),
            Failure::Untrusted(why) => Self::Untrusted(why),
            Failure::Incompatible => Self::Incompatible,
        }
    }
}
