//! Takes tokens from requests and files. Files are read before each request, since a launcher writes a
//! token and then asks at once.

use std::convert::Infallible;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use headers::authorization::Bearer;
use headers::{Authorization, HeaderMap, HeaderMapExt};
use tidecast_console::Name;
use tidecast_net::now;
use tokio::sync::{Notify, oneshot};
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use crate::access::{Access, Credentials};
use crate::lock;
use crate::names::Names;

/// How often it looks for the default token unasked. A token that is overwritten sooner is never seen.
const INTERVAL: Duration = Duration::from_millis(25);
/// The longest that a request waits for a look.
const PATIENCE: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(crate) struct TokenSource {
    waiting: Mutex<Vec<oneshot::Sender<Infallible>>>,
    asked: Notify,
}

impl TokenSource {
    /// Never ends. Only its caller's thread waits for a slow `look`.
    pub async fn follow(&self, mut look: impl FnMut()) {
        loop {
            let waiting = std::mem::take(&mut *lock(&self.waiting));
            look();
            drop(waiting);
            // Requests may never stop coming, and its caller also watches for signals.
            tokio::task::yield_now().await;
            let _or_it_is_time = timeout(INTERVAL, self.asked.notified()).await;
        }
    }

    /// The tokens by which a request may be served.
    pub async fn credentials(
        &self,
        names: &Arc<Names>,
        name: &Name,
        headers: &HeaderMap,
    ) -> Credentials {
        self.catch_up().await;
        let header = headers.typed_get::<Authorization<Bearer>>();
        let mut filed = None;
        if names.fleet.token_files.is_some() {
            let (names, name) = (names.clone(), name.clone());
            let read = spawn_blocking(move || names.fleet.token_files.as_ref()?(&name));
            filed = timeout(PATIENCE, read).await.ok().and_then(Result::ok).flatten();
        }
        names
            .change_tokens(|all| all.request(now(), name, filed).then(|| Access::of_gateway(name)));
        lock(&names.fleet.tokens).credentials(now(), name, header.as_ref().map(|it| it.token()))
    }

    /// Waits for a look that begins after this call.
    async fn catch_up(&self) {
        let (waiting, looked) = oneshot::channel();
        lock(&self.waiting).push(waiting);
        self.asked.notify_one();
        let _or_the_last_token_serves = timeout(PATIENCE, looked).await;
    }
}

/// Renews the titles that are being read from their own files. It may wait for the disk.
pub(crate) fn read_files(names: &Names) {
    let Some(read) = &names.fleet.token_files else { return };
    let in_use = lock(&names.fleet.tokens).own_in_use(now());
    for (filed, access) in in_use.into_iter().filter_map(|it| Some((read(&it.name)?, it))) {
        names.change_tokens(|all| all.refile(now(), &access, filed).then_some(access));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn its_caller_has_a_turn_after_each_look_however_many_requests_come() {
        let (source, mut looks) = (TokenSource::default(), 0);
        let look = || {
            looks += 1;
            (looks < 9).then(|| source.asked.notify_one());
        };
        tokio::select! {
            biased;
            () = source.follow(look) => {}
            () = std::future::ready(()) => {}
        }
        assert_eq!(looks, 1);
    }
}
