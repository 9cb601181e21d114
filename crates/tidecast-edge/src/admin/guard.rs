//! Keeps a long command from sending anything more to an edge that is revoked while it runs.
//!
//! The revoked edge is the one that is never told, so the command asks every edge to pass on what it learns.

use std::sync::Arc;

use tidecast_trust::FleetDir;
use tidecast_wire::ids::EdgeId;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::link::{Link, RETRY, answer};
use super::protocol::{Answer, Failure, Request, RevokedCertificates};

/// A folder that hears of the fleet's revocations for as long as any clone lasts.
#[derive(Clone)]
pub(super) struct Guard {
    fleet: watch::Receiver<FleetDir>,
    _listeners: Arc<JoinSet<()>>,
}

impl Guard {
    pub fn start(fleet: FleetDir, edges: &[EdgeId]) -> Self {
        let (informed, fleet) = watch::channel(fleet);
        let listeners = edges.iter().map(|&edge| listen(edge, informed.clone()));
        Self { fleet, _listeners: Arc::new(listeners.collect()) }
    }

    /// The folder, with every revocation that has been heard of so far.
    pub fn fleet(&self) -> FleetDir {
        self.fleet.borrow().clone()
    }

    /// Connects to an edge and does some work there, which is cut short if the edge is revoked.
    pub async fn with_link<T>(
        &self,
        edge: EdgeId,
        work: impl AsyncFnOnce(&Link) -> Answer<T>,
    ) -> Answer<T> {
        let link = Link::connect_patiently(&self.fleet(), edge).await?;
        tokio::select! {
            biased;
            failure = self.shut_out(&link) => Err(failure),
            outcome = work(&link) => outcome,
        }
    }

    async fn shut_out(&self, link: &Link) -> Failure {
        let mut news = self.fleet.clone();
        loop {
            let fleet = news.borrow_and_update().clone();
            if let Err(failure) = link.check(&fleet) {
                return failure;
            }
            // Another command may add to the folder's own list, even while no edge can pass that on.
            if let Ok(Err(_)) = timeout(RETRY, news.changed()).await {
                sleep(RETRY).await;
            }
        }
    }
}

/// Adds one edge's revocations to the folder's, through restarts of the edge.
async fn listen(edge: EdgeId, informed: watch::Sender<FleetDir>) {
    loop {
        let fleet = informed.borrow().clone();
        let followed: Answer<()> = async {
            let link = Link::connect_patiently(&fleet, edge).await?;
            let (_keep_open, mut receive) = link.start(&Request::FollowRevocations {}).await?;
            loop {
                let RevokedCertificates { lists } = answer(&mut receive).await?;
                informed.send_modify(|fleet| *fleet = fleet.having_heard(&lists));
            }
        }
        .await;
        // An edge of 0.7 does not know the call.
        if let Err(Failure::Incompatible(_) | Failure::Refused(_)) = followed {
            return;
        }
        sleep(RETRY).await;
    }
}
