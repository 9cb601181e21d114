//! The real clock, disk and archive, as a node's host.

use std::sync::{Arc, mpsc as blocking};
use std::time::Duration;

use rand::rand_core::UnwrapErr;
use rand::rngs::OsRng;
use rand::{RngCore, TryRngCore};
use tidecast_wire::ids::EdgeId;
use tidecast_wire::time::Time;
use tokio::sync::mpsc;

use super::handle::Event;
use crate::archive::following::Following;
use crate::archive::{ArchiveError, ArchiveRequest};
use crate::copy::{CopyWrite, LocalCopy};
use crate::error::Error;
use crate::history::state::State;
use crate::node::{Answer, Host, Input, Message};
use crate::transport::mesh::Mesh;

/// The room on the disk is measured this often, and after each write.
const MEASURE_EVERY: Duration = Duration::from_millis(250);

pub struct Machine {
    /// Straight from the kernel: a generator in memory would repeat itself in a cloned machine.
    random: UnwrapErr<OsRng>,
    archive: Arc<Following>,
    mesh: Arc<Mesh>,
    writes: blocking::Sender<CopyWrite>,
    events: mpsc::Sender<Event>,
    /// These wait until the application can see the state that they tell of.
    pub messages: Vec<(EdgeId, Message)>,
    pub answers: Vec<(u64, Result<Answer, Error>)>,
}

impl Machine {
    /// Starts a thread for the disk, which ends when this is dropped.
    pub fn new(
        mut copy: LocalCopy,
        archive: Arc<Following>,
        mesh: Arc<Mesh>,
        events: mpsc::Sender<Event>,
    ) -> std::io::Result<Self> {
        let ((writes, queue), written) = (blocking::channel(), events.clone());
        std::thread::Builder::new().name("fleet-disk".into()).spawn(move || {
            copy.keep_room();
            let tell = |input| _ = written.blocking_send(Event::Input(input));
            loop {
                let outcome = match queue.recv_timeout(MEASURE_EVERY) {
                    Ok(write) => Some(copy.write(&write).map_err(|error| error.to_string())),
                    Err(blocking::RecvTimeoutError::Timeout) => None,
                    Err(blocking::RecvTimeoutError::Disconnected) => return,
                };
                tell(Input::DiskRoom(copy.room()));
                if let Some(outcome) = outcome {
                    tell(Input::Written(outcome));
                    copy.keep_room();
                }
            }
        })?;
        let (messages, answers) = Default::default();
        Ok(Self { random: OsRng.unwrap_err(), archive, mesh, writes, events, messages, answers })
    }
}

impl Host for Machine {
    fn now(&self) -> Time {
        tidecast_net::now()
    }

    fn time_of_day(&self) -> Option<Duration> {
        self.mesh.clocks.wall.agreed(self.now())
    }

    fn random(&mut self) -> &mut dyn RngCore {
        &mut self.random
    }

    fn send(&mut self, to: EdgeId, message: Message) {
        self.messages.push((to, message));
    }

    fn write_copy(&mut self, write: CopyWrite) {
        self.writes.send(write).expect("the disk's thread outlives this");
    }

    fn ask_archive(&mut self, request: ArchiveRequest) {
        let (archive, events) = (self.archive.clone(), self.events.clone());
        let is_revoked = self.mesh.gatekeeper.is_own_revoked();
        tokio::spawn(async move {
            let reply = match is_revoked {
                true => Err(ArchiveError::Revoked),
                false => archive.perform(request).await,
            };
            events.send(Event::Input(Input::Archive(reply))).await.ok();
        });
    }

    fn answer(&mut self, call: u64, answer: Result<Answer, Error>) {
        self.answers.push((call, answer));
    }

    fn is_revoked_by(&mut self, state: &State) -> bool {
        let gatekeeper = &self.mesh.gatekeeper;
        state.revoked_certificates.iter().for_each(|lists| gatekeeper.learn(lists));
        gatekeeper.is_own_revoked()
    }
}
