//! Looks for a new token before each request, since a launcher writes a title's token and then asks at once.

use std::convert::Infallible;
use std::sync::Mutex;
use std::time::Duration;

use tokio::sync::{Notify, oneshot};
use tokio::time::timeout;

use crate::lock;

/// How often it looks unasked. A token that is overwritten sooner is never seen.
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

    /// Waits for a look that begins after this call.
    pub async fn catch_up(&self) {
        let (waiting, looked) = oneshot::channel();
        lock(&self.waiting).push(waiting);
        self.asked.notify_one();
        let _or_the_last_token_serves = timeout(PATIENCE, looked).await;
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
