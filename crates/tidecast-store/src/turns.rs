//! Has publishes take turns, so that many need no more memory and threads than a few.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::{Instant, timeout};

/// Uploads that are taken at once. Each has 5 MiB of buffers.
const UPLOADS: usize = 4;
/// After this long an upload makes way for one that waits, so that no hotfix waits for a large title.
const TURN: Duration = Duration::from_secs(2);
/// Titles of up to this length have a queue of their own.
const SMALL: u64 = 1 << 20;
/// Threads that make room for copies, check them and seal them.
const THREADS: usize = 8;

#[derive(Debug)]
pub(crate) struct Turns {
    uploads: Semaphore,
    small_uploads: Semaphore,
    /// Each upload that waits has a clone.
    waiting: Arc<()>,
    /// How many turns have brought blocks.
    fruitful: AtomicU64,
    threads: Arc<Semaphore>,
}

/// One upload's turn.
#[derive(Debug)]
pub struct Turn<'a> {
    turns: &'a Turns,
    began: Instant,
    _permit: SemaphorePermit<'a>,
}

impl Turns {
    pub fn new() -> Self {
        let (waiting, fruitful) = Default::default();
        Self {
            uploads: Semaphore::new(UPLOADS),
            small_uploads: Semaphore::new(UPLOADS),
            waiting,
            fruitful,
            threads: Semaphore::new(THREADS).into(),
        }
    }

    /// Waits for a turn to upload, and calls `moved` now and then while other uploads get on.
    pub async fn upload(&self, length: u64, mut moved: impl FnMut()) -> Turn<'_> {
        let queue = if length <= SMALL { &self.small_uploads } else { &self.uploads };
        let (_waiting, mut permit) = (self.waiting.clone(), pin!(queue.acquire()));
        loop {
            let before = self.fruitful.load(Relaxed);
            if let Ok(permit) = timeout(TURN, &mut permit).await {
                return Turn {
                    turns: self,
                    began: Instant::now(),
                    _permit: permit.expect("it is never closed"),
                };
            }
            if self.fruitful.load(Relaxed) != before {
                moved();
            }
        }
    }

    /// Runs disk work that each of any number of publishes asks for.
    pub async fn blocking<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let permit = self.threads.clone().acquire_owned().await;
        crate::blocking(move || (work(), permit).0).await
    }
}

impl Turn<'_> {
    pub(crate) fn is_over(&self) -> bool {
        Arc::strong_count(&self.turns.waiting) > 1 && self.began.elapsed() >= TURN
    }

    pub(crate) fn end(self, brought_blocks: bool) {
        self.turns.fruitful.fetch_add(brought_blocks.into(), Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures_util::future::join_all;
    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn an_upload_makes_way_only_for_one_that_waits_and_that_hears_only_of_progress() {
        let (turns, news) = (Turns::new(), Cell::new(0));
        let mut taken = join_all((0..UPLOADS).map(|_| turns.upload(SMALL + 1, || ()))).await;
        sleep(TURN).await;
        assert!(!taken[0].is_over());

        let (mut next, mut last) = (
            pin!(turns.upload(SMALL + 1, || ())),
            pin!(turns.upload(SMALL + 1, || news.set(news.get() + 1))),
        );
        assert!(
            timeout(TURN, &mut next).await.is_err() && timeout(3 * TURN, &mut last).await.is_err()
        );
        assert!(taken[0].is_over() && news.get() == 0);
        assert!(timeout(TURN, turns.upload(SMALL, || ())).await.is_ok());
        taken.remove(0).end(true);
        let next = next.await;
        assert!(!next.is_over());
        assert!(timeout(3 * TURN, &mut last).await.is_err() && news.get() == 1);
    }
}
