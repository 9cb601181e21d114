//! Connects a [`Client`] to its socket, and to the application's jobs.

use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use tidecast_net::{Socket, now};
use tidecast_receiver::{Client, Output};

use crate::application::{Done, Job, Jobs};
use crate::backlog::Backlog;
use crate::diagnosis::Diagnosis;
use crate::intake::Intake;
use crate::{Control, Error, Event, Layout, Progress, ProvenBlock, Summary};

/// How often a download that waits for its sink looks whether it has caught up.
const SINK_POLL: Duration = Duration::from_millis(20);
/// Buffers of written blocks that are kept for new ones.
const SPARE_BUFFERS: usize = 16;
/// Events that may wait for an application that hangs. Later ones are dropped.
const MAX_EVENTS: usize = 1 << 16;

pub(crate) struct Driver<'a> {
    client: Client,
    jobs: &'a mut dyn Jobs,
    backlog: Backlog,
    diagnosis: Diagnosis,
    opening: bool,
    events_waiting: usize,
    spare: Vec<ProvenBlock>,
    /// Groups to join for these sources, or to leave, once the socket is not being read.
    memberships: Vec<(SocketAddr, Option<Vec<IpAddr>>)>,
    buffer: Vec<u8>,
    outcome: Option<Result<Layout, Error>>,
}

impl<'a> Driver<'a> {
    pub fn new(client: Client, jobs: &'a mut dyn Jobs) -> Self {
        let (backlog, diagnosis, opening, events_waiting, spare, memberships, buffer, outcome) =
            Default::default();
        Self {
            client,
            jobs,
            backlog,
            diagnosis,
            opening,
            events_waiting,
            spare,
            memberships,
            buffer,
            outcome,
        }
    }

    /// Runs until every block that the sink lacked is on its way there.
    pub fn run(mut self, mut socket: Socket, control: &Control) -> Result<Summary, Error> {
        control.attach(socket.waker());
        let outcome = self.until_finished(&mut socket, control);
        self.client.abandon(now());
        self.transmit(&mut socket);
        self.client.close(now());
        self.transmit(&mut socket);
        socket.flush();
        let client = self.client;
        let (progress, time) = (client.progress(), client.time_spent());
        control.exchange(progress, true);
        Ok(Summary { layout: outcome?, progress, time, dropped_packets: client.dropped_packets() })
    }

    fn until_finished(&mut self, socket: &mut Socket, control: &Control) -> Result<Layout, Error> {
        let mut intake = Intake::new(socket.receive_buffer());
        loop {
            self.exchange_jobs();
            let waiting = self.opening || self.backlog.is_paused();
            let wishes = control.exchange(self.client.progress(), waiting);
            if wishes.cancelled {
                return Err(Error::Cancelled);
            }
            let cap_bps = wishes.cap_bps.into_iter().chain(self.backlog.cap_bps()).min();
            self.client.restrain(cap_bps, wishes.paused || waiting);
            if let Some(token) = &wishes.token {
                self.client.renew_token(now(), token);
            }
            self.client.handle_timeout(now());
            self.take_outputs();
            self.change_memberships(socket);
            if let Some(cause) = self.diagnosis.review(now(), || socket.multicast_path()) {
                self.tell(Event::NoMulticast(cause));
            }
            self.exchange_jobs();
            self.transmit(socket);
            if let Some(outcome) = self.outcome.take() {
                return outcome;
            }
            let mut deadline = self.client.poll_timeout();
            if waiting {
                deadline = deadline.min(now() + SINK_POLL);
            }
            let Progress { unicast_bytes, multicast_bytes, .. } = self.client.progress();
            let streamed =
                unicast_bytes + if socket.batches_multicast() { 0 } else { multicast_bytes };
            if let Some(until) = intake.gather_until(now(), streamed) {
                socket.gather(until.min(deadline));
            }
            socket.receive(deadline, &mut |datagram| {
                intake.note(datagram.bytes.len());
                if datagram.multicast {
                    self.diagnosis.heard_channel();
                    self.client.handle_multicast(datagram.arrived, datagram.bytes);
                    // A finished block makes way for a spare buffer before the next one begins.
                    self.take_outputs();
                } else {
                    self.diagnosis.heard_unicast(datagram.bytes.len());
                    self.client.handle_unicast(datagram.arrived, datagram.from, datagram.bytes);
                }
            })?;
        }
    }

    fn take_outputs(&mut self) {
        while self.outcome.is_none()
            && let Some(output) = self.client.poll_output()
        {
            match output {
                Output::Join(group, sources) => self.memberships.push((group, Some(sources))),
                Output::Leave(group) => self.memberships.push((group, None)),
                Output::Opened(layout) => {
                    (self.opening, self.diagnosis.packet_len) = (true, layout.packet_len());
                    self.submit(Job::Open(layout));
                }
                Output::Block(block) => {
                    self.backlog.queued(block.data().len());
                    self.submit(Job::Write(block));
                    self.spare.pop().into_iter().for_each(|spare| self.client.recycle(spare));
                }
                Output::Event(event) => self.tell(event),
                Output::Finished(result) => self.outcome = Some(result.map_err(Error::from)),
            }
        }
    }

    fn tell(&mut self, event: Event) {
        if !matches!(event, Event::Progress(_) | Event::Key { .. }) {
            tracing::debug!(?event);
        }
        if self.events_waiting < MAX_EVENTS {
            self.events_waiting += 1;
            self.submit(Job::Tell(event));
        }
    }

    fn submit(&mut self, job: Job) {
        self.jobs.submit(job).into_iter().for_each(|done| self.note(done));
    }

    fn exchange_jobs(&mut self) {
        self.jobs.exchange().into_iter().for_each(|done| self.note(done));
    }

    fn note(&mut self, done: Done) {
        match done {
            Done::Opened(held) => {
                self.opening = false;
                self.client.resume(held);
            }
            Done::Written(block) => {
                self.backlog.written(now(), block.data().len());
                if self.spare.len() < SPARE_BUFFERS {
                    self.spare.push(block);
                }
            }
            Done::Told => self.events_waiting -= 1,
            // The application has the error itself.
            Done::Failed => self.outcome = Some(Err(Error::Cancelled)),
        }
    }

    fn change_memberships(&mut self, socket: &mut Socket) {
        for (group, sources) in self.memberships.drain(..) {
            let Some(sources) = sources else {
                socket.leave(group);
                self.diagnosis.left(group);
                continue;
            };
            // To the client, a join that fails is one that delivers nothing, so unicast takes over.
            self.diagnosis.joined(group, socket.join(group, &sources));
        }
    }

    fn transmit(&mut self, socket: &mut Socket) {
        while let Some(transmit) = self.client.poll_transmit(now(), &mut self.buffer) {
            socket.send(transmit.to, &self.buffer, transmit.segment_size);
        }
    }
}
