//! A socket's queue.

use std::collections::VecDeque;

use tidecast_wire::time::Time;

/// Packets that a socket holds for a process that is not reading.
const SOCKET_PACKETS: usize = 8192;

/// What is on its way to one socket, or waiting in it.
pub(crate) struct Mailbox<T> {
    /// In order of arrival.
    items: VecDeque<(Time, T)>,
}

impl<T> Mailbox<T> {
    pub(super) fn new() -> Self {
        Self { items: VecDeque::new() }
    }

    pub(super) fn many(count: usize) -> Vec<Self> {
        (0..count).map(|_| Self::new()).collect()
    }

    pub(super) fn put(&mut self, arrives: Time, item: T) {
        if self.items.len() < SOCKET_PACKETS {
            let later = self.items.iter().rev().take_while(|(at, _)| *at > arrives).count();
            self.items.insert(self.items.len() - later, (arrives, item));
        }
    }

    /// The next item that has arrived by `now`, and when it did.
    pub fn take(&mut self, now: Time) -> Option<(Time, T)> {
        self.items.pop_front_if(|(arrives, _)| *arrives <= now)
    }

    pub fn clear(&mut self) {
        self.items.clear();
    }
}
