//! Other people's traffic on a line or link. It is run only when the line is next used.

mod bulk;
mod game;
mod tcp;
mod video;

use std::cmp::Reverse;
use std::collections::BinaryHeap;

pub(super) use self::bulk::Bulk;
pub(super) use self::game::Game;
pub(super) use self::tcp::Server;
pub(super) use self::video::Video;
use super::{Fate, Nanos, SECOND};

/// How long other traffic has been running when a console starts.
pub(super) const LEAD: Nanos = 5 * SECOND;

/// Sources whose packets are sent in the order of their times.
#[derive(Debug)]
pub(super) struct Traffic {
    sources: Vec<Source>,
    due: BinaryHeap<Reverse<(Nanos, usize)>>,
    /// How far it has run, once it has started.
    clock: Option<Nanos>,
}

#[derive(Debug)]
pub(super) enum Source {
    Bulk(Box<Bulk>),
    Video(Box<Video>),
    Game(Game),
}

/// One packet of a source.
#[derive(Clone, Copy, Debug)]
pub(super) struct Sending {
    pub at: Nanos,
    pub bytes: u64,
    /// How many its connection had sent with it.
    number: u64,
}

/// Takes a packet, and returns its fate unless that is to be told later.
trait Wire: FnMut(Sending) -> Option<Fate> {}
impl<F: FnMut(Sending) -> Option<Fate>> Wire for F {}

impl Traffic {
    pub fn new(sources: Vec<Source>) -> Self {
        Self { sources, due: BinaryHeap::new(), clock: None }
    }

    pub fn sources(&self) -> &[Source] {
        &self.sources
    }

    pub fn clock(&self) -> Option<Nanos> {
        self.clock
    }

    /// Starts every source afresh.
    pub fn start(&mut self, at: Nanos) {
        self.clock = Some(at);
        self.alter(|source| match source {
            Source::Bulk(bulk) => bulk.start(at),
            Source::Video(video) => video.start(at),
            Source::Game(game) => game.start(at),
        });
    }

    /// Forgets what games and videos have suffered until now.
    pub fn begin_measuring(&mut self, now: Nanos) {
        self.alter(|source| match source {
            Source::Bulk(_) => {}
            Source::Video(video) => video.begin_measuring(now),
            Source::Game(game) => game.begin_measuring(),
        });
    }

    pub fn alter(&mut self, change: impl FnMut(&mut Source)) {
        self.sources.iter_mut().for_each(change);
        self.reschedule();
    }

    /// Tells a source the fate of a packet that was held.
    pub fn settle(&mut self, source: usize, sending: Sending, fate: Fate) {
        match &mut self.sources[source] {
            Source::Bulk(bulk) => bulk.settle(sending, fate),
            Source::Video(video) => video.settle(sending, fate),
            Source::Game(game) => game.settle(sending, fate),
        }
        self.reschedule();
    }

    fn reschedule(&mut self) {
        self.due.clear();
        self.due.extend(self.sources.iter().map(Source::next_event).zip(0..).map(Reverse));
    }

    pub fn next_due(&self) -> Nanos {
        self.due.peek().map_or(Nanos::MAX, |first| first.0.0)
    }

    /// Runs up to `until`. `line` takes a source's number and a packet, and returns its fate unless that is to be told later.
    pub fn run(&mut self, until: Nanos, mut line: impl FnMut(usize, Sending) -> Option<Fate>) {
        while let Some(mut first) = self.due.peek_mut().filter(|first| first.0.0 <= until) {
            let Reverse((at, index)) = *first;
            let line = |sending| line(index, sending);
            match &mut self.sources[index] {
                Source::Bulk(bulk) => bulk.step(at, line),
                Source::Video(video) => video.step(at, line),
                Source::Game(game) => game.step(line),
            }
            *first = Reverse((self.sources[index].next_event(), index));
        }
        self.clock = self.clock.map(|clock| clock.max(until));
    }
}

impl Source {
    fn next_event(&self) -> Nanos {
        match self {
            Self::Bulk(bulk) => bulk.next_event(),
            Self::Video(video) => video.next_event(),
            Self::Game(game) => game.next_event(),
        }
    }
}
