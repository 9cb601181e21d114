//! This host's fabric node, as the lab sees it: a child process at the end of two pipes.

mod forger;
mod map;
mod measured;
mod node;
mod topology;

use std::fs;
use std::io::{self, BufRead, BufReader, Write};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::process::{ChildStdin, ChildStdout, Stdio};
use std::sync::Arc;
use std::time::Duration;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tidecast_fabric::Fabric;
use tidecast_report::record::{EventRecord, Run};
use tidecast_wire::time::Time;

use crate::child::{self, Part, Process};
use crate::clock::Clock;
use crate::error::{At, Error};
use crate::log::Log;
use crate::precoded::PrecodedCopy;
use crate::progress::Progress;
pub(crate) use map::{network_map, with_relays};
pub(crate) use measured::Measured;
pub(crate) use node::main;
pub(crate) use topology::lay_out;

/// What a node is started with.
#[derive(Serialize, Deserialize)]
pub(crate) struct NodeSetup {
    pub run: Run,
    pub precoded: Vec<PrecodedCopy>,
    pub fabric: Arc<Fabric>,
    pub host: usize,
    /// The fleet's folder, from which summary consoles get their profile and tokens.
    pub fleet: PathBuf,
    /// Those of this host's edges.
    pub key_logs: Vec<PathBuf>,
    pub capture: Option<PathBuf>,
}

/// Each has one reply, of the type that its method in [`FabricNode`] returns.
#[derive(Serialize, Deserialize)]
enum Request {
    Check,
    Start { time_zero: Time },
    Downloading(Range<u32>),
    Begin { event: usize, edges: Vec<u16>, consoles: Vec<u32> },
    End { event: usize },
    BusiestSource,
    BackboneBytes,
    PacketsSent,
    Finish { time_zero: Time, end: Duration, events: Vec<EventRecord> },
}

pub(crate) struct FabricNode {
    requests: ChildStdin,
    replies: BufReader<ChildStdout>,
    _process: Process,
    // After the process, whose end it waits for.
    _log: Log,
}

impl FabricNode {
    /// Returns once the node is listening. `file` is a free name for its setup.
    pub fn start(setup: &NodeSetup, file: &Path, log: Log) -> Result<Self, Error> {
        fs::File::create(file).and_then(|mut file| send(&mut file, setup)).at(file)?;
        let spawn = |log| {
            child::command(Part::Fabric, file, log)
                .stdin(Stdio::piped())
                .stdout(Stdio::piped())
                .spawn()
        };
        let mut child = log.stdio().and_then(spawn).to("start the fabric")?;
        let (requests, replies) =
            child.stdin.take().zip(child.stdout.take()).expect("both are piped");
        let mut node = Self {
            requests,
            replies: BufReader::new(replies),
            _process: Process::adopt(&child),
            _log: log,
        };
        node.check()?;
        Ok(node)
    }

    /// How its summary consoles are doing, and whether all have ended.
    pub fn check(&mut self) -> Result<(Progress, bool), Error> {
        self.ask(&Request::Check)
    }

    pub fn start_consoles(&mut self, clock: Clock) -> Result<(), Error> {
        self.ask(&Request::Start { time_zero: clock.zero })
    }

    /// Its summary consoles among `numbers` that are downloading now.
    pub fn downloading(&mut self, numbers: Range<u32>) -> Result<Vec<u32>, Error> {
        self.ask(&Request::Downloading(numbers))
    }

    /// Does the network's part of an event on a link, or on these edges or consoles.
    pub fn begin(&mut self, event: usize, edges: &[u16], consoles: &[u32]) -> Result<(), Error> {
        self.ask(&Request::Begin { event, edges: edges.to_vec(), consoles: consoles.to_vec() })
    }

    pub fn end(&mut self, event: usize) -> Result<(), Error> {
        self.ask(&Request::End { event })
    }

    /// The edge whose channels reach the most consoles.
    pub fn busiest_source(&mut self) -> Result<Option<u16>, Error> {
        self.ask(&Request::BusiestSource)
    }

    pub fn backbone_bytes(&mut self) -> Result<u64, Error> {
        self.ask(&Request::BackboneBytes)
    }

    /// Each of this host's lines, and how many packets its console has sent so far.
    pub fn packets_sent(&mut self) -> Result<Vec<(u32, u64)>, Error> {
        self.ask(&Request::PacketsSent)
    }

    /// Stops all traffic, and waits for the checker to see the last of it.
    pub fn finish(
        mut self,
        clock: Clock,
        end: Duration,
        events: Vec<EventRecord>,
    ) -> Result<Measured, Error> {
        self.ask(&Request::Finish { time_zero: clock.zero, end, events })
    }

    fn ask<T: DeserializeOwned>(&mut self, request: &Request) -> Result<T, Error> {
        let reply = send(&mut self.requests, request).and_then(|()| receive(&mut self.replies));
        reply.to("reach the fabric node, whose log may say why")
    }
}

fn send(to: &mut impl Write, message: &impl Serialize) -> io::Result<()> {
    to.write_all(&postcard::to_stdvec_cobs(message).map_err(io::Error::other)?)?;
    to.flush()
}

fn receive<T: DeserializeOwned>(from: &mut impl BufRead) -> io::Result<T> {
    let mut frame = Vec::new();
    if from.read_until(0, &mut frame)? == 0 {
        return Err(io::ErrorKind::UnexpectedEof.into());
    }
    postcard::from_bytes_cobs(&mut frame).map_err(io::Error::other)
}
