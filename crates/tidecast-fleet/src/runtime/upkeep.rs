//! Small duties beside the node's.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use tidecast_trust::{EdgeConfig, Peer};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep};

use super::handle::{Event, Running, View};
use crate::copy::{first_damaged, store_checkpoint};
use crate::history::edit::Edit;
use crate::history::entry::{Place, Stamp};
use crate::node::{Call, Input, Node};
use crate::transport::datagram::Clocks;

const LOOK_EVERY: Duration = Duration::from_millis(250);
/// The local copy is read back this often, and a second later for each megabyte that it has.
const READ_BACK_EVERY: Duration = Duration::from_secs(2);
/// After a checkpoint, the next waits so many times as long as it took, so that they take little of a core.
const REST_AFTER_CHECKPOINT: u32 = 20;

/// Keeps the history's addresses for this edge as its config has them, if consoles are to find it elsewhere.
pub async fn announce_addresses(running: Running, config: EdgeConfig) -> Option<()> {
    let listed = config.peers.iter().find(|peer| peer.id == config.id)?;
    let EdgeConfig { console_address, ipv6_address, .. } = config;
    let own = Peer { console_address, ipv6_address, ..*listed };
    let has_moved = |view: &View| {
        let known = view.committed.members.edges.get(&own.id).filter(|_| view.status.current);
        known.is_some_and(|known| Peer { peer_address: own.peer_address, ..known.peer } != own)
    };
    loop {
        if has_moved(&running.view.borrow()) {
            running
                .call(Call::Edit(Stamp::new(Place::default()), Edit::MoveEdge(own).into()))
                .await
                .ok();
        }
        sleep(LOOK_EVERY).await;
    }
}

/// Keeps the settled time of day in its files.
pub async fn remember_time(clocks: Arc<Clocks>) {
    for looks in 0u64.. {
        sleep(LOOK_EVERY).await;
        let (clocks, now) = (clocks.clone(), tidecast_net::now());
        let is_due = looks % 4 == 0;
        if clocks.wall.has_unsaved_memory() {
            spawn_blocking(move || clocks.wall.save_memory()).await.ok();
        } else if is_due {
            spawn_blocking(move || clocks.wall.save_reached(now)).await.ok();
        }
    }
}

/// Reads the local copy back, so that damage is mended while the node still has the entries in memory.
pub async fn check_copy(running: Running, folder: Arc<Path>) -> Option<()> {
    let mut bytes = 0;
    loop {
        sleep(READ_BACK_EVERY + Duration::from_micros(bytes)).await;
        let (synced, folder) = (running.inspect(Node::synced).await.ok()?, folder.clone());
        bytes = synced.iter().map(|sealed| sealed.len() as u64).sum();
        if let Some(entry) = spawn_blocking(move || first_damaged(&folder, &synced)).await.ok()? {
            running.events.send(Event::Input(Input::CopyDamaged(entry))).await.ok()?;
        }
    }
}

/// Stores a checkpoint whenever one is due. No entry's write waits for that.
pub async fn keep_checkpoint(running: Running, folder: Arc<Path>) -> Option<()> {
    loop {
        sleep(LOOK_EVERY).await;
        let Some(checkpoint) = running.inspect(Node::due_checkpoint).await.ok()? else { continue };
        let (began, folder) = (Instant::now(), folder.clone());
        match spawn_blocking(move || store_checkpoint(&folder, &checkpoint)).await.ok()? {
            Some(it) => running.events.send(Event::Input(Input::Checkpointed(it))).await.ok()?,
            None => sleep(READ_BACK_EVERY).await,
        }
        sleep(began.elapsed() * REST_AFTER_CHECKPOINT).await;
    }
}
