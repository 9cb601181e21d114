//! Runs one download on the calling thread.

use std::io;

use tidecast_net::{Socket, now};
use tidecast_receiver::{self as console, Output, Settings};

use crate::edge_link::EdgeLink;
use crate::intake::Intake;
use crate::{
    ConsoleProfile, Control, Event, Layout, Name, Progress, ProvenBlock, Refusal, Sink, SinkError,
    TimeSpent,
};

/// What to download, and as whom.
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

/// One download.
pub struct Download {
    options: Options,
    control: Control,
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
    /// The sink could not take a block.
    #[error(transparent)]
    Sink(#[from] SinkError),
    /// The edges do not have certificates from the profile's authority.
    #[error("the edges are not the profile's fleet: {0}")]
    Untrusted(String),
    /// The console's socket failed.
    #[error("the network can't be used: {0}")]
    Network(#[from] io::Error),
}

impl Download {
    /// A download that has not started.
    pub fn new(options: Options) -> Self {
        Self { options, control: Control::default() }
    }

    /// A handle for other threads.
    pub fn control(&self) -> Control {
        self.control.clone()
    }

    /// Hands `sink` every block that it lacks, and tells `events` what happens meanwhile.
    pub fn run(self, sink: &mut dyn Sink, events: &mut dyn FnMut(Event)) -> Result<Summary, Error> {
        let Options { profile, token, name, multicast } = self.options;
        let no_edges = || io::Error::new(io::ErrorKind::InvalidInput, "the profile names no edges");
        let mut socket =
            Socket::console(&profile.network, *profile.edges.first().ok_or_else(no_edges)?)?;
        self.control.attach(socket.waker());
        let settings = Settings { token, name, multicast, seed: rand::random() };
        let mut running = Running {
            download: console::Download::new(now(), settings),
            edge: EdgeLink::new(&profile),
            layout: None,
            sink,
            events,
        };
        let outcome = running.until_complete(&mut socket, &self.control, profile.edges.len());
        let Running { download, edge, sink, .. } = running;
        edge.close(&mut socket);
        drop(socket);
        self.control.exchange(download.progress());
        let layout = outcome?;
        sink.finish()?;
        let (progress, time) = (download.progress(), download.time_spent());
        Ok(Summary { layout, progress, time, dropped_packets: download.dropped_packets() })
    }
}

struct Running<'a> {
    download: console::Download,
    edge: EdgeLink,
    layout: Option<Layout>,
    sink: &'a mut dyn Sink,
    events: &'a mut dyn FnMut(Event),
}

impl Running<'_> {
    fn until_complete(
        &mut self,
        socket: &mut Socket,
        control: &Control,
        edges: usize,
    ) -> Result<Layout, Error> {
        let mut intake = Intake::default();
        loop {
            let wishes = control.exchange(self.download.progress());
            if wishes.cancelled {
                return Err(Error::Cancelled);
            }
            self.download.restrain(wishes.cap_bps, wishes.paused);
            self.edge.listen(now(), &mut self.download, self.events);
            if let Some(why) = self.edge.distrust(edges) {
                return Err(Error::Untrusted(why.to_owned()));
            }
            self.obey(socket)?;
            if let Some(layout) = self.layout.filter(|_| self.download.is_complete()) {
                self.download.leave_channels(now());
                self.obey(socket)?;
                self.edge.transmit(now(), &mut self.download, socket);
                return Ok(layout);
            }
            let due = self.download.run(now());
            self.obey(socket)?;
            let timer = self.edge.transmit(now(), &mut self.download, socket);
            let mut stored = Ok(());
            let deadline = timer.map_or(due, |timer| timer.min(due));
            let Progress { unicast_bytes, multicast_bytes, .. } = self.download.progress();
            let streamed =
                unicast_bytes + if socket.batches_multicast() { 0 } else { multicast_bytes };
            if let Some(until) = intake.gather_until(now(), streamed) {
                socket.gather(until.min(deadline));
            }
            socket.receive(deadline, &mut |datagram| {
                intake.note(datagram.bytes.len());
                if datagram.multicast {
                    // A block goes on at once, while it is in cache and its buffer can serve the next.
                    self.download.hear_channel(datagram.arrived, datagram.bytes);
                    if stored.is_ok()
                        && let Some(block) = self.download.take_block()
                    {
                        stored = self.store(block);
                    }
                } else {
                    self.download.note_unicast(datagram.arrived, datagram.bytes.len());
                    self.edge.take_datagram(&datagram);
                }
            })?;
            stored?;
        }
    }

    fn store(&mut self, block: ProvenBlock) -> Result<(), SinkError> {
        self.sink.write(block.layout().block_range(block.index()).start, &block)?;
        self.download.recycle(block);
        Ok(())
    }

    fn obey(&mut self, socket: &mut Socket) -> Result<(), Error> {
        while let Some(output) = self.download.poll() {
            match output {
                Output::Send(message) => self.edge.tell(now(), &message),
                Output::Join(group, sources) => {
                    // To the download, this is a join that delivers nothing, so unicast takes over.
                    if let Err(error) = socket.join(group, &sources) {
                        tracing::debug!(%group, %error, "can't join a group");
                    }
                }
                Output::Leave(group) => socket.leave(group),
                Output::Opened(layout) => {
                    self.download.resume(self.sink.open(&layout)?);
                    self.layout = Some(layout);
                }
                Output::Block(block) => self.store(block)?,
                Output::Event(event) => {
                    match event {
                        Event::Progress(_) => self.edge.dialer.served(),
                        Event::Key { .. } => {}
                        _ => tracing::debug!(?event),
                    }
                    (self.events)(event);
                }
                Output::Edges(edges) => self.edge.dialer.learn(&edges),
                Output::HangUp(retry_after) => self.edge.hang_up(now(), retry_after),
                Output::Refused(reason) => return Err(Error::Refused(reason)),
            }
        }
        Ok(())
    }
}
