//! An archive's store in memory.

use std::collections::BTreeMap;
use std::fmt;
use std::future::poll_fn;
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Poll, Waker};

use bytes::Bytes;
use futures_util::{FutureExt, TryFutureExt};
use tidecast_archive::{Answer, Created, Error, Store};

/// A store that takes no time, but counts the round trips that a caller would wait for.
#[derive(Default)]
pub struct MemoryStore(Mutex<Contents>);

/// What a store holds, and how it behaves.
#[derive(Clone, Default)]
pub struct Contents {
    /// Its objects, by their keys.
    pub objects: BTreeMap<String, Bytes>,
    /// What befalls the next put.
    pub mishap: Option<Mishap>,
    /// Puts that have failed, and have yet to land.
    pub late: Vec<(String, Bytes)>,
    /// The slots that a listing in parts skips, as it can in a bucket that is nearly sorted.
    pub skipped_by_parts: Range<u64>,
    /// How many bytes it has given out.
    pub bytes_read: usize,
    /// How many round trips it has been asked for.
    pub round_trips: u32,
    /// The calls that end with the present round trip.
    waiting: Vec<Waker>,
}

/// What goes wrong with a put.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mishap {
    /// It lands, and its caller gets an error.
    LostReply,
    /// Its caller gets an error, and it lands later.
    LatePut,
    /// Its caller gets an error, and it never lands.
    Refused,
}

impl MemoryStore {
    /// Its objects, to look at or to harm.
    pub fn contents(&self) -> MutexGuard<'_, Contents> {
        self.0.lock().unwrap()
    }

    /// Runs a job on this store, and returns its round trips too. Calls that are made together share one.
    pub(crate) fn finish<T>(&self, job: impl Future<Output = T>) -> (T, u32) {
        self.finish_among(&[], job)
    }

    /// The same for a job that may go on to other stores.
    pub(crate) fn finish_among<T>(
        &self,
        others: &[Arc<Self>],
        job: impl Future<Output = T>,
    ) -> (T, u32) {
        let (mut job, mut round_trips) = (std::pin::pin!(job), 0);
        loop {
            match job.as_mut().now_or_never() {
                Some(outcome) => return (outcome, round_trips),
                None => {
                    let ended = others.iter().filter(|it| it.end_round_trip()).count();
                    round_trips += u32::from(self.end_round_trip() || ended > 0);
                }
            }
        }
    }

    /// Returns whether any call was waiting.
    fn end_round_trip(&self) -> bool {
        let mut contents = self.contents();
        let had_calls = !contents.waiting.is_empty();
        contents.round_trips += u32::from(had_calls);
        contents.waiting.drain(..).for_each(Waker::wake);
        had_calls
    }

    fn answer<'a, T: Send + 'a>(
        &'a self,
        call: impl FnOnce(&mut Contents) -> Result<T, Error>,
    ) -> Answer<'a, T> {
        let outcome = call(&mut self.contents());
        let began = self.contents().round_trips;
        let round_trip = poll_fn(move |context| {
            let mut contents = self.contents();
            if contents.round_trips > began {
                return Poll::Ready(());
            }
            contents.waiting.push(context.waker().clone());
            Poll::Pending
        });
        Box::pin(round_trip.map(|()| outcome))
    }
}

impl Store for MemoryStore {
    fn create<'a>(&'a self, key: &'a str, bytes: Bytes) -> Answer<'a, Created> {
        self.answer(|contents| {
            let created =
                if contents.objects.contains_key(key) { Created::Exists } else { Created::New };
            if contents.mishap == Some(Mishap::LatePut) {
                contents.late.push((key.into(), bytes));
            } else if contents.mishap != Some(Mishap::Refused) {
                contents.objects.entry(key.into()).or_insert(bytes);
            }
            contents.mishap.map_or(Ok(created), |_| Err(Error("it timed out".into())))
        })
    }

    fn get<'a>(&'a self, key: &'a str) -> Answer<'a, Option<Bytes>> {
        self.answer(|all| {
            Ok(all.objects.get(key).inspect(|it| all.bytes_read += it.len()).cloned())
        })
    }

    fn list<'a>(&'a self, folder: &'a str) -> Answer<'a, Vec<String>> {
        let within = |key: &String| Some(key.strip_prefix(folder)?.strip_prefix('/')?.to_owned());
        self.answer(|contents| Ok(contents.objects.keys().filter_map(within).collect()))
    }

    fn list_in_parts<'a>(&'a self, folder: &'a str, ends: Vec<String>) -> Answer<'a, Vec<String>> {
        let skipped = self.contents().skipped_by_parts.clone();
        let is_listed = move |name: &String| {
            ends.is_empty() || !name.parse().is_ok_and(|slot| skipped.contains(&slot))
        };
        Box::pin(self.list(folder).map_ok(|names| names.into_iter().filter(is_listed).collect()))
    }
}

impl fmt::Display for MemoryStore {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("memory")
    }
}
