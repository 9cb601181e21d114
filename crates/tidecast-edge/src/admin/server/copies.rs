//! The copies that this edge keeps of the others' totals.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use quinn::{RecvStream, SendStream};
use tidecast_fleet::{Fleet, rpc};
use tidecast_sender::finished::Update;
use tidecast_trust::{Certificate, Role};
use tidecast_wire::ids::EdgeId;
use tokio::sync::Mutex;

use super::Server;
use crate::Stats;
use crate::admin::protocol::Copies;
use crate::totals::{SetUpdate, Totals, recall_absent};
use crate::traffic::{SAVE_EVERY, save_if_changed};

const FILE_NAME: &str = "absent-edges";

#[derive(Default)]
pub(super) struct Kept(Mutex<BTreeMap<EdgeId, Totals>>);

impl Server {
    /// An edge that is down or has left gives no new copies, so its last must outlast the others' restarts and disks.
    pub(super) async fn keep_copies_of_absent(
        self: Arc<Self>,
        data_dir: PathBuf,
        mut saved: String,
    ) {
        let path = data_dir.join(FILE_NAME);
        let mut answered = BTreeSet::new();
        loop {
            for edge in self.fleet.status().reachable {
                if !answered.contains(&edge)
                    && let Some(copies) = recall_absent(&self.fleet, edge).await
                {
                    self.copies.keep_later(copies).await;
                    answered.insert(edge);
                }
            }
            let absent = self.copies.of_absent(&self.fleet).await;
            let text = serde_json::to_string(&absent).expect("its keys are names and numbers");
            save_if_changed(&path, text, &mut saved).await;
            tokio::time::sleep(SAVE_EVERY).await;
        }
    }

    pub(super) async fn take_in_totals(
        &self,
        edge: EdgeId,
        mut send: SendStream,
        mut receive: RecvStream,
    ) {
        let Ok(mut news) = rpc::receive::<Totals>(&mut receive).await else { return };
        let _asked_again_otherwise = if let Some(bytes) = news.finished {
            let Ok(update) = Update::from_bytes(&bytes) else { return };
            let answer = self.stats.finished().answer(update);
            rpc::send(&mut send, &SetUpdate { finished: Some(answer.to_bytes().into()) }).await
        } else if news.is_of_absent {
            rpc::send(&mut send, &self.copies.of_absent(&self.fleet).await).await
        } else if news.is_question {
            let copy = self.copies.0.lock().await.get(&edge).cloned().unwrap_or_default();
            rpc::send(&mut send, &copy).await
        } else {
            if let Some(newest) = news.newest.take() {
                self.stats.note_old_completions(tidecast_net::now(), &newest.completions);
            }
            self.copies.0.lock().await.entry(edge).or_default().update(news);
            rpc::send(&mut send, &()).await
        };
    }
}

impl Kept {
    /// Takes in the saved copies, and returns their text. Each other edge asks for them only once.
    pub async fn load(&self, data_dir: &Path) -> String {
        let saved = tokio::fs::read_to_string(data_dir.join(FILE_NAME)).await;
        let saved = saved.unwrap_or_else(|_| "{}".into());
        self.keep_later(serde_json::from_str(&saved).unwrap_or_default()).await;
        saved
    }

    async fn keep_later(&self, copies: BTreeMap<EdgeId, Totals>) {
        let mut kept = self.0.lock().await;
        copies.into_iter().for_each(|(edge, it)| kept.entry(edge).or_default().keep_later(it));
    }

    async fn of_absent(&self, fleet: &Fleet) -> BTreeMap<EdgeId, Totals> {
        let (status, kept) = (fleet.status(), self.0.lock().await);
        let is_absent = |edge: &EdgeId| *edge != status.edge && !status.reachable.contains(edge);
        kept.iter().filter(|(edge, _)| is_absent(edge)).map(|(id, it)| (*id, it.clone())).collect()
    }

    /// As much of those of `edges` as the caller may see.
    pub async fn of(&self, edges: &[EdgeId], caller: &Certificate, stats: &Stats) -> Copies {
        let (kept, prefix) = (self.0.lock().await, caller.prefix());
        let visible = |(edge, totals): (&EdgeId, &Totals)| {
            let mut totals = totals.clone();
            totals.titles.retain(|name, _| name.as_str().starts_with(&prefix));
            if caller.role() != Some(Role::Admin) {
                totals = Totals { titles: totals.titles, ..Totals::default() };
            }
            (*edge, totals)
        };
        let edges =
            BTreeMap::from_iter(kept.iter().filter(|(edge, _)| edges.contains(edge)).map(visible));
        drop(kept);
        let named = BTreeSet::from_iter(edges.values().flat_map(|totals| totals.links.keys()));
        let rates = if named.is_empty() { Vec::new() } else { stats.link_rates() };
        let link_rates = rates.into_iter().filter(|(link, _)| named.contains(link)).collect();
        Copies { edges, link_rates }
    }
}
