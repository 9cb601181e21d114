//! Runs one download on the calling thread.

use std::io;
use std::net::{IpAddr, SocketAddr};

use tidecast_net::{Socket, now};
use tidecast_receiver::{Client, Config, Failure, Output};
use tidecast_trust::FLEET_SERVER_NAME;
use tidecast_wire::message::ALPN;

use crate::intake::Intake;
use crate::{
    ConsoleProfile, Control, Event, Layout, Name, Progress, Refusal, Sink, SinkError, TimeSpent,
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
    reveal_channel_keys: bool,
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
    /// The edges speak another major version of the protocol.
    #[error("the edges don't speak {}: update this console or the edges", ALPN.escape_ascii())]
    Incompatible,
    /// The console's socket failed.
    #[error("the network can't be used: {0}")]
    Network(#[from] io::Error),
}

impl Download {
    /// A download that has not started.
    pub fn new(options: Options) -> Self {
        Self { options, control: Control::default(), reveal_channel_keys: true }
    }

    /// Asks for [`Event::Key`], which has the secrets that a channel's members share. It is for audits.
    pub fn reveal_channel_keys(self) -> Self {
        Self { reveal_channel_keys: true, ..self }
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
        let config = Config {
            tls: profile.tls(),
            server_name: FLEET_SERVER_NAME.to_owned(),
            edges: profile.edges,
            token,
            name,
            multicast,
            reveal_channel_keys: self.reveal_channel_keys,
            seed: rand::random(),
        };
        let client = Client::new(now(), config);
        let (memberships, buffer, outcome) = Default::default();
        let mut driver = Driver { client, sink, events, memberships, buffer, outcome };
        let outcome = driver.run(&mut socket, &self.control);
        driver.client.close(now());
        driver.transmit(&mut socket);
        socket.flush();
        drop(socket);
        let Driver { client, sink, .. } = driver;
        self.control.exchange(client.progress());
        let layout = outcome?;
        sink.finish()?;
        let (progress, time) = (client.progress(), client.time_spent());
        Ok(Summary { layout, progress, time, dropped_packets: client.dropped_packets() })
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

/// Connects a [`Client`] to its socket, its sink and the application.
struct Driver<'a> {
    client: Client,
    sink: &'a mut dyn Sink,
    events: &'a mut dyn FnMut(Event),
    /// Groups to join for these sources, or to leave, once the socket is not being read.
    memberships: Vec<(SocketAddr, Option<Vec<IpAddr>>)>,
    buffer: Vec<u8>,
    outcome: Option<Result<Layout, Error>>,
}

impl Driver<'_> {
    fn run(&mut self, socket: &mut Socket, control: &Control) -> Result<Layout, Error> {
        let mut intake = Intake::default();
        loop {
            let wishes = control.exchange(self.client.progress());
            if wishes.cancelled {
                return Err(Error::Cancelled);
            }
            self.client.restrain(wishes.cap_bps, wishes.paused);
            self.client.handle_timeout(now());
            self.take_outputs();
            self.change_memberships(socket);
            self.transmit(socket);
            if let Some(outcome) = self.outcome.take() {
                return outcome;
            }
            let deadline = self.client.poll_timeout();
            let Progress { unicast_bytes, multicast_bytes, .. } = self.client.progress();
            let streamed =
                unicast_bytes + if socket.batches_multicast() { 0 } else { multicast_bytes };
            if let Some(until) = intake.gather_until(now(), streamed) {
                socket.gather(until.min(deadline));
            }
            socket.receive(deadline, &mut |datagram| {
                intake.note(datagram.bytes.len());
                if datagram.multicast {
                    self.client.handle_multicast(datagram.arrived, datagram.bytes);
                    // A block goes on at once, while it is in cache and its buffer can serve the next.
                    self.take_outputs();
                } else {
                    self.client.handle_unicast(datagram.arrived, datagram.from, datagram.bytes);
                }
            })?;
        }
    }

    fn take_outputs(&mut self) {
        while self.outcome.is_none()
            && let Some(output) = self.client.poll_output()
        {
            if let Err(error) = self.obey(output) {
                self.outcome = Some(Err(error));
            }
        }
    }

    fn obey(&mut self, output: Output) -> Result<(), Error> {
        match output {
            Output::Join(group, sources) => self.memberships.push((group, Some(sources))),
            Output::Leave(group) => self.memberships.push((group, None)),
            Output::Opened(layout) => self.client.resume(self.sink.open(&layout)?),
            Output::Block(block) => {
                self.sink.write(block.layout().block_range(block.index()).start, &block)?;
                self.client.recycle(block);
            }
            Output::Event(event) => {
                if !matches!(event, Event::Progress(_) | Event::Key { .. }) {
                    tracing::debug!(?event);
                }
                (self.events)(event);
            }
            Output::Finished(result) => self.outcome = Some(Ok(result?)),
        }
        Ok(())
    }

    fn change_memberships(&mut self, socket: &mut Socket) {
        for (group, sources) in self.memberships.drain(..) {
            let Some(sources) = sources else {
                socket.leave(group);
                continue;
            };
            // To the client, this is a join that delivers nothing, so unicast takes over.
            if let Err(error) = socket.join(group, &sources) {
                tracing::debug!(%group, %error, "can't join a group");
            }
        }
    }

    fn transmit(&mut self, socket: &mut Socket) {
        while let Some(transmit) = self.client.poll_transmit(now(), &mut self.buffer) {
            socket.send(transmit.to, &self.buffer, transmit.segment_size);
        }
    }
}
