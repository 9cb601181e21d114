//! Small duties beside the node's.

use std::sync::Arc;
use std::time::Duration;

use tidecast_trust::{EdgeConfig, Peer};
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use super::handle::{Running, View};
use crate::history::edit::Edit;
use crate::history::entry::{Place, Stamp};
use crate::node::Call;
use crate::transport::datagram::Clocks;

const LOOK_EVERY: Duration = Duration::from_millis(250);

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

/// Keeps the settled time of day in its file.
pub async fn remember_time(clocks: Arc<Clocks>) {
    loop {
        sleep(LOOK_EVERY).await;
        if clocks.wall.has_unsaved_memory() {
            let clocks = clocks.clone();
            spawn_blocking(move || clocks.wall.save_memory()).await.ok();
        }
    }
}
