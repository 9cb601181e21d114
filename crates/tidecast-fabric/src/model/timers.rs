//! Things that are due later, handed back in time order and otherwise first in, first out.

use std::collections::BTreeMap;

use super::Nanos;

#[derive(Debug)]
pub(crate) struct Timers<T> {
    waiting: BTreeMap<(Nanos, u64), T>,
    added: u64,
}

impl<T> Default for Timers<T> {
    fn default() -> Self {
        Self { waiting: BTreeMap::new(), added: 0 }
    }
}

impl<T> Timers<T> {
    pub fn add(&mut self, due: Nanos, item: T) {
        self.added += 1;
        self.waiting.insert((due, self.added), item);
    }

    pub fn next_due(&self) -> Option<Nanos> {
        self.waiting.first_key_value().map(|(&(due, _), _)| due)
    }

    pub fn pop_due(&mut self, now: Nanos) -> Option<(Nanos, T)> {
        let first = self.waiting.first_entry().filter(|first| first.key().0 <= now)?;
        Some((first.key().0, first.remove()))
    }
}

/// A job that comes round at a fixed interval.
#[derive(Debug)]
pub(crate) struct Every {
    interval: Nanos,
    last: Nanos,
}

impl Every {
    pub fn new(interval: Nanos) -> Self {
        Self { interval, last: 0 }
    }

    pub fn next_due(&self) -> Nanos {
        self.last + self.interval
    }

    /// If the job is due, starts the next interval and returns the time since it last was.
    pub fn take(&mut self, now: Nanos) -> Option<Nanos> {
        (now >= self.next_due()).then(|| now - std::mem::replace(&mut self.last, now))
    }
}
