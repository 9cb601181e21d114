//! A generation in the decoder's memory, as a sink gets it.

use std::io;
use std::sync::{Mutex, OnceLock};

use tidecast_wire::code::Solved;

use crate::{Generation, ProvenSpan, Threads, lock};

/// A generation that has been solved. Its bytes are given out a span at a time, each as it is proven.
pub struct DecodedGeneration<'a> {
    pub(crate) generation: Generation,
    pub(crate) solved: Solved<'a>,
    pub(crate) spans: &'a [u32],
    pub(crate) threads: &'a (dyn Fn(&Work<'_>) + Sync),
    pub(crate) is_stopped: &'a (dyn Fn() -> bool + Sync),
}

impl DecodedGeneration<'_> {
    /// Which generation it is.
    pub fn generation(&self) -> Generation {
        self.generation
    }

    /// Its spans that the sink may lack a block of, in rising order.
    pub fn spans(&self) -> &[u32] {
        self.spans
    }

    /// Puts any of the generation's spans at the start of `buffer`, and proves it unless it is spoiled.
    /// It may be called on any thread, and for the same span again.
    pub fn prove<'b>(&self, span: u32, buffer: &'b mut [u8]) -> Option<ProvenSpan<'b>> {
        self.solved.prove(span, buffer)
    }

    /// Says that one of [`Self::spans`] is not needed again, so that its memory can take rows that
    /// arrive. After the first call, only those of them that have not been released may be proven.
    pub fn release(&self, span: u32) {
        self.solved.release(span);
    }

    /// Calls `work` on each of the decoding threads at once, and waits for them all. Each gets a
    /// buffer of 1 MiB that starts on a page of memory. `work` must not call this again.
    pub fn spread(&self, work: &(dyn Fn(&mut [u8]) + Sync)) {
        (self.threads)(work);
    }

    /// Whether the download is ending, so that the rest need not be stored. That is never so once
    /// the generation's rows have been dropped to make room for it.
    pub fn is_stopped(&self) -> bool {
        (self.is_stopped)()
    }

    /// Gives `store` each of [`Self::spans`] that is not spoiled, on all threads, and returns
    /// those. It releases them all.
    pub fn for_each_span(&self, store: &StoreSpan<'_>) -> io::Result<Vec<u32>> {
        let prove: &ProveSpan<'_> = &|span, buffer| {
            let proven = self.prove(span, buffer);
            self.release(span);
            proven
        };
        store_spans(self.spans, self.threads, self.is_stopped, prove, store)
    }
}

/// What one thread does with its buffer.
pub(crate) type Work<'a> = dyn Fn(&mut [u8]) + Sync + 'a;
type StoreSpan<'a> = dyn Fn(&ProvenSpan<'_>) -> io::Result<()> + Sync + 'a;
pub(crate) type ProveSpan<'a> = dyn Fn(u32, &mut [u8]) -> Option<ProvenSpan<'_>> + Sync + 'a;

/// Stores each of `spans` that `prove` can make in a buffer, and returns those.
pub(crate) fn store_spans(
    spans: &[u32],
    threads: &Threads<'_>,
    is_stopped: &(dyn Fn() -> bool + Sync),
    prove: &ProveSpan<'_>,
    store: &StoreSpan<'_>,
) -> io::Result<Vec<u32>> {
    let (spans, stored, failure) =
        (Mutex::new(spans.iter()), Mutex::new(Vec::new()), OnceLock::new());
    threads(&|buffer| {
        while let Some(&span) = { lock(&spans).next() }
            && !is_stopped()
            && failure.get().is_none()
        {
            match prove(span, buffer).map(|proven| store(&proven)) {
                Some(Ok(())) => lock(&stored).push(span),
                Some(Err(error)) => _ = failure.set(error),
                None => {}
            }
        }
    });
    failure.into_inner().map_or_else(|| Ok(lock(&stored).clone()), Err)
}
