//! Someone who downloads by TCP as fast as it goes.

use rand::Rng;
use rand::rngs::SmallRng;

use super::tcp::{Download, Server};
use super::{Sending, Source, Wire};
use crate::model::{Fate, Nanos};

#[derive(Debug)]
pub(in crate::model) struct Bulk {
    server: Server,
    schedule: Schedule,
    download: Option<Download>,
    /// When it next begins or ends a download.
    switches: Nanos,
}

#[derive(Debug)]
enum Schedule {
    Endless,
    /// The mean length of a download and of a rest. They are drawn apart, so that they depend on no other traffic.
    Spells(Nanos, Nanos, SmallRng),
    Once {
        after: Nanos,
        bytes: u64,
    },
}

impl Bulk {
    pub fn endless(server: Server) -> Source {
        Self::source(server, Schedule::Endless)
    }

    pub fn in_spells(server: Server, on: Nanos, off: Nanos, random: SmallRng) -> Source {
        Self::source(server, Schedule::Spells(on, off, random))
    }

    pub fn once(server: Server, after: Nanos, bytes: u64) -> Source {
        Self::source(server, Schedule::Once { after, bytes })
    }

    fn source(server: Server, schedule: Schedule) -> Source {
        Source::Bulk(Box::new(Self { server, schedule, download: None, switches: Nanos::MAX }))
    }

    pub fn start(&mut self, at: Nanos) {
        match &mut self.schedule {
            Schedule::Endless => self.switch(at, true),
            Schedule::Spells(on, off, random) => {
                let is_on = random.random_range(0..*on + *off) < *on;
                self.switch(at, is_on);
            }
            Schedule::Once { after, .. } => self.switches = at + *after,
        }
    }

    pub fn switch(&mut self, at: Nanos, is_on: bool) {
        let bytes;
        (self.switches, bytes) = match &mut self.schedule {
            Schedule::Endless => (Nanos::MAX, None),
            Schedule::Once { bytes, .. } => (Nanos::MAX, Some(*bytes)),
            Schedule::Spells(on, off, random) => {
                let mean = if is_on { *on } else { *off } as f64;
                (at + 1 + (-mean * (1.0 - random.random::<f64>()).ln()) as Nanos, None)
            }
        };
        self.download = is_on.then(|| self.server.serve(at, bytes));
    }

    pub(super) fn settle(&mut self, sending: Sending, fate: Fate) {
        self.download.iter_mut().for_each(|download| download.settle(sending, fate));
    }

    pub(super) fn next_event(&self) -> Nanos {
        self.download.as_ref().map_or(Nanos::MAX, Download::next_event).min(self.switches)
    }

    pub(super) fn step(&mut self, now: Nanos, line: impl Wire) {
        if now >= self.switches {
            self.switch(now, self.download.is_none());
        } else if let Some(download) = &mut self.download {
            download.run(now, line);
        }
    }
}
