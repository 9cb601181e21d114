//! openraft's calls to other edges.
//!
//! For entries and votes, openraft suggests limits of 0.1 and 0.2 s. A large entry or a slow disk takes
//! longer, and would be sent again for ever, so these calls have limits of their own. A dead peer needs
//! none: every call fails as soon as the peer stops answering pings.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::RPCOption;
use openraft::raft::{
    AppendEntriesRequest, AppendResult, SnapshotResponse, StreamAppendResult,
    TransferLeaderRequest, TransferLeaderResponse, VoteRequest, VoteResponse,
};
use openraft::{RaftNetworkFactory, RaftNetworkV2};
use serde::de::DeserializeOwned;
use tidecast_wire::ids::EdgeId;

use crate::log::snapshot::Snapshot;
use crate::log::store::LogStore;
use crate::log::types::{Addresses, DiskId, NodeId, Types, Vote};
use crate::protocol::{RaftCall, Request, Unavailable, ask, poll};
use crate::raft_config::{SLOW_VOTE_TIMEOUT, TRANSFER_TIMEOUT, VOTE_TIMEOUT};
use crate::recovery::gate::Gate;
use crate::transport::mesh::Mesh;

#[derive(Clone)]
pub struct Network {
    pub mesh: Arc<Mesh>,
    pub store: LogStore,
    pub gate: Arc<Gate>,
    /// The disk that each edge had when it last answered. The leader brings the membership in line with it.
    pub disks: Arc<Mutex<BTreeMap<EdgeId, DiskId>>>,
}

impl RaftNetworkFactory<Types> for Network {
    type Network = Client;

    async fn new_client(&mut self, to: NodeId, _: &Addresses) -> Client {
        Client { network: self.clone(), to }
    }
}

pub struct Client {
    network: Network,
    to: NodeId,
}

impl Client {
    async fn call<T: DeserializeOwned>(
        &self,
        call: RaftCall,
        limit: Duration,
    ) -> Result<T, Unreachable<Types>> {
        let Network { mesh, store, disks, .. } = &self.network;
        let request = Request::Raft {
            fleet: store.contents().fleet.unwrap_or_default(),
            to: self.to.disk,
            call,
        };
        let reply: Result<(DiskId, T), _> = ask(mesh, self.to.edge, &request, limit).await;
        if let Ok((disk, _)) | Err(Unavailable::OtherDisk(disk)) = reply {
            disks.lock().unwrap().insert(self.to.edge, disk);
        }
        reply.map(|(_, reply)| reply).map_err(|unavailable| Unreachable::new(&unavailable))
    }

    /// Sends what only a leader sends.
    async fn lead<T: DeserializeOwned>(
        &self,
        call: RaftCall,
        limit: Duration,
    ) -> Result<T, Unreachable<Types>> {
        if self.network.store.elections.is_silent() {
            return Err(Unreachable::new(&Unavailable::NotLeading));
        }
        self.call(call, limit).await
    }

    async fn campaign(
        &self,
        request: VoteRequest<Types>,
        call: fn(VoteRequest<Types>) -> RaftCall,
        limit: Duration,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        match self
            .network
            .gate
            .check_campaign(&request)
            .map_err(|unavailable| Unreachable::new(&unavailable))?
        {
            Some(denial) => Ok(denial),
            None => Ok(self.call(call(request), limit).await?),
        }
    }
}

/// Whether each of these edges answers now, in the session that it had.
///
/// A vote that is cast late might otherwise be counted beside one from an edge that has since restarted, and
/// has forgotten its own and found no other in its survey.
async fn are_still_up(mesh: &Mesh, sessions: &[(EdgeId, u64)]) -> bool {
    let answers = poll::<bool>(mesh, &Request::Revoking).await;
    let now = mesh.sessions();
    sessions
        .iter()
        .all(|session| now.contains(session) && answers.iter().any(|(edge, ..)| *edge == session.0))
}

impl RaftNetworkV2<Types> for Client {
    type SnapshotData = Bytes;

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<Types>,
        _: RPCOption,
    ) -> Result<AppendResult<Types>, RPCError<Types>> {
        let result: StreamAppendResult<Types> =
            self.lead(RaftCall::Append(request), TRANSFER_TIMEOUT).await?;
        Ok(result.map_err(Into::into))
    }

    async fn vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        let Network { mesh, disks, .. } = &self.network;
        // Disks that it knew of in an earlier term may have been replaced since.
        disks.lock().unwrap().clear();
        let (asked, sessions) = (tidecast_net::now(), mesh.sessions());
        let _awaited = self.network.store.elections.await_vote(self.to.edge);
        let answer = self.campaign(request, RaftCall::Vote, SLOW_VOTE_TIMEOUT).await?;
        if tidecast_net::now() - asked > VOTE_TIMEOUT && !are_still_up(mesh, &sessions).await {
            return Err(Unreachable::new(&Unavailable::Silent).into());
        }
        Ok(answer)
    }

    async fn pre_vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        let elections = &self.network.store.elections;
        if elections.is_resting() || elections.awaits_vote(self.to.edge) {
            return Err(Unreachable::new(&Unavailable::NotLeading).into());
        }
        self.campaign(request, RaftCall::PreVote, VOTE_TIMEOUT).await
    }

    async fn full_snapshot(
        &mut self,
        vote: Vote,
        snapshot: Snapshot,
        cancel: impl Future<Output = ReplicationClosed> + Send + 'static,
        option: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        tokio::select! {
            reply = self.lead(RaftCall::Snapshot(vote, snapshot.snapshot), option.soft_ttl()) => Ok(reply?),
            closed = cancel => Err(closed.into()),
        }
    }

    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<Types>,
        _: RPCOption,
    ) -> Result<TransferLeaderResponse<Types>, RPCError<Types>> {
        Ok(self.call(RaftCall::Transfer(request), VOTE_TIMEOUT).await?)
    }
}
