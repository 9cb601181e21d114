//! Giving an operator this edge's log of a title's downloads.

use std::io;

use quinn::SendStream;
use tidecast_fleet::rpc;
use tidecast_wire::ids::Name;
use tokio::sync::mpsc;
use tokio::task::spawn_blocking;

use super::{Server, refused};
use crate::admin::protocol::{Answer, Logged};

const ENTRIES_IN_AN_ANSWER: usize = 200;

impl Server {
    pub(super) async fn send_log(&self, title: Name, send: &mut SendStream) {
        let (log, (pages, mut unsent)) = (self.download_log.clone(), mpsc::channel(2));
        spawn_blocking(move || {
            let send_all = || {
                let mut rest = log.about(&title)?;
                loop {
                    let entries: Vec<_> =
                        rest.by_ref().take(ENTRIES_IN_AN_ANSWER).collect::<io::Result<_>>()?;
                    let is_last = entries.is_empty();
                    if pages.blocking_send(Ok(Logged { entries })).is_err() || is_last {
                        return io::Result::Ok(());
                    }
                }
            };
            let failure = |cause| refused(format!("can't read its log of downloads: {cause}"));
            send_all().or_else(|cause| pages.blocking_send(Answer::Err(failure(cause)))).ok()
        });
        while let Some(page) = unsent.recv().await
            && rpc::send(send, &page).await.is_ok()
        {}
    }
}
