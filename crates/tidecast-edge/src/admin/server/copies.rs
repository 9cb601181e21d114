//! The copies that this edge keeps of the others' totals.

use std::collections::BTreeMap;

use quinn::{RecvStream, SendStream};
use tidecast_fleet::rpc;
use tidecast_trust::{Certificate, Role};
use tidecast_wire::ids::EdgeId;
use tokio::sync::Mutex;

use crate::admin::protocol::Copies;
use crate::totals::Totals;

#[derive(Default)]
pub(super) struct Kept(Mutex<BTreeMap<EdgeId, Totals>>);

impl Kept {
    pub async fn take_in(&self, edge: EdgeId, mut send: SendStream, mut receive: RecvStream) {
        let Ok(news) = rpc::receive::<Totals>(&mut receive).await else { return };
        if news.is_question {
            let copy = self.0.lock().await.get(&edge).cloned().unwrap_or_default();
            let _others_are_asked_too = rpc::send(&mut send, &copy).await;
        } else {
            self.0.lock().await.entry(edge).or_default().update(news);
            let _sent_again_otherwise = rpc::send(&mut send, &()).await;
        }
    }

    /// As much of those of `edges` as the caller may see.
    pub async fn of(&self, edges: &[EdgeId], caller: &Certificate) -> Copies {
        let (kept, prefix) = (self.0.lock().await, caller.prefix());
        let visible = |(edge, totals): (&EdgeId, &Totals)| {
            let mut totals = totals.clone();
            totals.titles.retain(|name, _| name.as_str().starts_with(&prefix));
            if caller.role() != Some(Role::Admin) {
                totals = Totals { titles: totals.titles, ..Totals::default() };
            }
            (*edge, totals)
        };
        Copies {
            edges: kept.iter().filter(|(edge, _)| edges.contains(edge)).map(visible).collect(),
        }
    }
}
