//! The ways to the task that owns a node.

use std::sync::Arc;

use tidecast_wire::catalogue::Catalogue;
use tokio::sync::{mpsc, oneshot, watch};

use crate::error::Error;
use crate::history::state::State;
use crate::node::{Answer, Call, Input, Node};
use crate::status::FleetStatus;
use crate::transport::mesh::Mesh;

#[derive(Clone)]
pub struct Running {
    pub events: mpsc::Sender<Event>,
    pub catalogue: watch::Receiver<Arc<Catalogue>>,
    pub view: watch::Receiver<View>,
    pub mesh: Arc<Mesh>,
}

impl Running {
    pub async fn call(&self, call: Call) -> Result<Answer, Error> {
        self.ask(|reply| Event::Call(call, reply)).await?
    }

    pub async fn inspect<T: Send + 'static>(
        &self,
        look: impl FnOnce(&Node) -> T + Send + 'static,
    ) -> Result<T, Error> {
        self.ask(|reply| Event::Inspect(Box::new(move |node| _ = reply.send(look(node))))).await
    }

    /// A node that has stopped reaches no quorum.
    pub async fn ask<T>(
        &self,
        event: impl FnOnce(oneshot::Sender<T>) -> Event,
    ) -> Result<T, Error> {
        let (reply, answer) = oneshot::channel();
        self.events.send(event(reply)).await.ok();
        answer.await.map_err(|_| Error::NoQuorum)
    }
}

pub enum Event {
    Input(Input),
    Call(Call, oneshot::Sender<Result<Answer, Error>>),
    Inspect(Box<dyn FnOnce(&Node) + Send>),
}

/// What the node showed after its last event.
pub struct View {
    pub status: FleetStatus,
    pub committed: State,
    pub confirmed: State,
    pub has_orphans: bool,
    pub is_outgrown: bool,
    pub footprint: u64,
}

impl View {
    pub fn of(node: &Node) -> Self {
        let (committed, confirmed) = (node.chain().state().clone(), node.confirmed().clone());
        let now = tidecast_net::now();
        Self {
            status: node.status(now),
            committed,
            confirmed,
            has_orphans: node.has_orphans(),
            is_outgrown: node.is_outgrown(now),
            footprint: node.chain().footprint(),
        }
    }
}
