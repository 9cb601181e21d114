//! Starting and stopping the node's thread, which it has so that heartbeats never queue behind the application's work.

use std::sync::Arc;
use std::time::Duration;

use tidecast_archive::{Location, for_edge_at};
use tidecast_trust::EdgeConfig;
use tokio::runtime::{Builder, Handle};
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::timeout;

use super::deadlines::with_deadlines;
use super::driver::Driver;
use super::handle::{Event, Running, View};
use super::machine::Machine;
use super::{pause_watch, upkeep};
use crate::archive::Archive;
use crate::archive::following::Following;
use crate::copy::LocalCopy;
use crate::error::Error;
use crate::history::memory::{MemoryLimit, fits};
use crate::history::seal::Flaw;
use crate::node::{Input, Node};
use crate::transport::certificates;
use crate::transport::datagram::Clocks;
use crate::transport::listener::{Inbox, listen};
use crate::transport::mesh::Mesh;

/// Events that may wait for the node. Later ones wait for room.
const EVENT_QUEUE: usize = 1024;
/// The stack of each thread that waits for the archive. A limit on memory counts all of it, used or not.
const STACK_BYTES: usize = 512 << 10;
/// How long a leader that stops waits for its successor.
const HANDOVER_TIMEOUT: Duration = Duration::from_millis(700);

/// Runs a node on a new thread until `stop` is true or has no sender left. The thread drops its
/// receiver once the socket is closed.
pub async fn spawn(
    config: EdgeConfig,
    memory: Option<MemoryLimit>,
    mut stop: watch::Receiver<bool>,
) -> Result<(Running, Inbox), Error> {
    let (application, (started, outcome)) = (Handle::current(), oneshot::channel());
    let run = move || {
        let runtime = Builder::new_current_thread()
            .thread_name("fleet-archive")
            .thread_stack_size(STACK_BYTES)
            .enable_all()
            .build();
        let runtime = match runtime {
            Ok(runtime) => runtime,
            Err(error) => return drop(started.send(Err(cant_start(error)))),
        };
        runtime.block_on(async {
            let outcome = start(&config, memory, application);
            let running = outcome.as_ref().ok().map(|(running, _)| running.clone());
            started.send(outcome).ok();
            if let Some(running) = running {
                stop.wait_for(|stop| *stop).await.ok();
                wind_down(running).await;
            }
        });
        // A call to a folder whose mount hangs may never return.
        runtime.shutdown_background();
    };
    std::thread::Builder::new().name("fleet-log".into()).spawn(run).map_err(cant_start)?;
    outcome.await.map_err(cant_start)?
}

fn start(
    config: &EdgeConfig,
    memory: Option<MemoryLimit>,
    application: Handle,
) -> Result<(Running, Inbox), Error> {
    let key = config.archive_key()?;
    let mesh = Arc::new(Mesh::bind(config, application, Arc::new(Clocks::new(config)))?);
    let copy = LocalCopy::open(&config.data_dir)?;
    let no_room = || Error::NoRoom(memory.map_or(usize::MAX, |it| it.spare.max_revoked()));
    if !fits(memory, copy.bytes()) {
        return Err(no_room());
    }
    let parsed = copy.read()?.parse(&key, memory).map_err(|flaw| match flaw {
        Flaw::NoRoom => no_room(),
        other => copy.unusable(&other),
    })?;
    let node = Node::from_copy(config.id, parsed, (memory, copy.room()));
    let node = node.among(config.peers.iter().map(|peer| peer.id));
    let node = node.placing_in(config.channels.group_range(config.console_address.ip()));
    if node.is_outgrown(tidecast_net::now()) {
        return Err(no_room());
    }
    let (place, credentials) =
        (Location::here(&config.archive), mesh.gatekeeper.credentials.clone());
    let store = for_edge_at(&place, credentials.clone());
    let archive = Archive::new(with_deadlines(store.map_err(cant_start)?), &key).within(memory);
    let archive = Arc::new(Following::new(place.to_string(), archive, move |marks| {
        let place = marks.iter().try_fold(place.clone(), |place, mark| place.follow(mark)).ok()?;
        for_edge_at(&place, credentials.clone()).ok().map(with_deadlines)
    }));
    let (events, queue) = mpsc::channel(EVENT_QUEUE);
    let machine = Machine::new(copy, archive, mesh.clone(), events.clone()).map_err(cant_start)?;
    let driver = Driver::new(node, machine, mesh.clone());
    let (catalogue, view) = (driver.catalogue.subscribe(), driver.view.subscribe());
    let (arrivals, inbox) = listen(mesh.clone());
    pause_watch::start(events.clone()).map_err(cant_start)?;
    tokio::spawn(driver.run(queue, arrivals));
    tokio::spawn(certificates::spread(mesh.clone()));
    tokio::spawn(certificates::store(mesh.clone()));
    tokio::spawn(upkeep::remember_time(mesh.clocks.clone()));
    let running = Running { events, catalogue, view, mesh };
    tokio::spawn(upkeep::announce_addresses(running.clone(), config.clone()));
    tokio::spawn(upkeep::check_copy(running.clone(), config.data_dir.as_path().into()));
    tokio::spawn(upkeep::keep_checkpoint(running.clone(), config.data_dir.as_path().into()));
    Ok((running, inbox))
}

async fn wind_down(Running { events, mut view, mesh, .. }: Running) {
    events.send(Event::Input(Input::Stopping)).await.ok();
    let status = view.borrow().status.clone();
    if status.leader == Some(status.edge) && status.voters.len() > 1 {
        let has_heir = |view: &View| view.status.leader.is_some_and(|leader| leader != status.edge);
        timeout(HANDOVER_TIMEOUT, view.wait_for(has_heir)).await.ok();
    }
    mesh.close().await;
}

fn cant_start(error: impl ToString) -> Error {
    Error::Start(error.to_string())
}
