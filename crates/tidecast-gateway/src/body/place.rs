//! Keeps a response on an object that can serve it, in the store or in memory.

use std::io::ErrorKind;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use tokio::time::{Instant, timeout};

use super::{DRIP_INTERVAL, Writer, proven_until};
use crate::disk::DISK_PATIENCE;
use crate::names::PATIENCE;
use crate::object::{Reader, State};
use crate::problem::Problem;
use crate::read_ahead::ReadAhead;

/// How often a response that goes by way of memory tries the store again.
pub(super) const STORE_RETRY: Duration = Duration::from_secs(5);

impl Writer {
    /// The object's state. If the fleet has stopped serving a download under another name of the same
    /// bytes or another client's token, or its files are gone, it first ends that, and starts one of its own.
    pub(super) async fn state(&mut self, must_be_served: bool) -> Result<State, Problem> {
        loop {
            self.lease.narrow_to(self.rest.front());
            let state = self.lease.state.borrow_and_update().clone();
            if self.find_better_place(&state, must_be_served).await? {
                continue;
            }
            let (object, access) = (self.lease.object(), self.credentials.in_use());
            let problem = [&state.failure, &state.token_refusal, &state.hindrance]
                .into_iter()
                .flatten()
                .next();
            let lacks = |range: &Range<u64>| proven_until(&state.reader, range.start) < range.end;
            let is_mendable = |it: &&Problem| {
                **it == Problem::Restarting || it.is_verdict() && object.access != *access
            };
            let Some(problem) = problem.filter(is_mendable).filter(|_| self.rest.iter().any(lacks))
            else {
                return Ok(state);
            };
            // The other access's responses may yet get a renewal.
            object.fail(if problem.is_about_the_token() {
                Problem::Restarting
            } else {
                problem.clone()
            });
            drop(state);
            let (title, deadline) = ((access, self.layout), Instant::now() + PATIENCE);
            self.lease = self.gateway.lease(title, deadline, must_be_served).await?;
        }
    }

    /// Moves to memory once the store can't serve it, and back once that can. Returns whether it has moved.
    async fn find_better_place(
        &mut self,
        state: &State,
        must_be_served: bool,
    ) -> Result<bool, Problem> {
        let lacks = |range: &Range<u64>| proven_until(&state.reader, range.start) < range.end;
        let is_starved = self.last_sent.elapsed() >= DISK_PATIENCE
            && lacks(&(self.rest[0].start..self.rest[0].start + 1));
        // Any other request is told to come back, since checking a large title takes minutes.
        let cannot_wait = state.reader.is_none() && (self.slice_due.is_some() || self.has_begun);
        match (&state.reader, &state.failure) {
            (Some(Reader::Memory(_)), _) => Ok(self.return_to_store().await),
            (_, Some(why)) if why.is_a_miss(must_be_served) && self.rest.iter().any(lacks) => {
                self.move_to_memory(why, *why == Problem::LateDisk).map(|()| true)
            }
            (_, None)
                if is_starved
                    && (cannot_wait
                        || self.gateway.disk.is_late()
                        || self.lease.object().is_disk_behind()) =>
            {
                Ok(self.move_to_memory(&Problem::LateDisk, true).is_ok())
            }
            _ => Ok(false),
        }
    }

    /// It tries the store again later if the problem `may_pass`.
    fn move_to_memory(&mut self, why: &Problem, may_pass: bool) -> Result<(), Problem> {
        self.lease = self.gateway.lease_memory((self.credentials.in_use(), self.layout), why)?;
        self.store_retry = may_pass.then(|| Instant::now() + STORE_RETRY);
        self.reads = ReadAhead::default();
        Ok(())
    }

    /// A response that is waiting for a block stays, since a move would start its wait afresh.
    async fn return_to_store(&mut self) -> bool {
        let now = Instant::now();
        if self.store_retry.is_none_or(|at| now < at) || now - self.last_sent >= 2 * DRIP_INTERVAL {
            return false;
        }
        self.store_retry = Some(now + STORE_RETRY);
        let opened = async {
            let title = (self.credentials.in_use(), self.layout);
            let mut lease = self.gateway.lease_stored(title).await.ok()?;
            lease.state.wait_for(State::is_settled).await.ok()?;
            Some(lease)
        };
        let Ok(Some(lease)) = timeout(DRIP_INTERVAL, opened).await else { return false };
        if lease.object().has_failed() {
            self.store_retry = None;
            return false;
        }
        self.lease = lease;
        true
    }

    /// As much of the start of `range` as is proven, or nothing if it has had to leave the store.
    pub(super) async fn read(
        &mut self,
        reader: Reader,
        range: Range<u64>,
        ready: u64,
    ) -> Result<Bytes, Problem> {
        let read = self.reads.read((&self.gateway.disk, reader), range, ready);
        let (why, may_pass) = match timeout(DISK_PATIENCE, read).await {
            Ok(Ok(bytes)) => return Ok(bytes),
            Ok(Err(error)) => {
                // Whoever needs the object next opens it again, and fetches what is damaged.
                self.lease.object().fail(Problem::Restarting);
                (Problem::BadStore(error.to_string()), error.kind() == ErrorKind::InvalidData)
            }
            Err(_) => (Problem::LateDisk, true),
        };
        self.move_to_memory(&why, may_pass).map(|()| Bytes::new())
    }
}
