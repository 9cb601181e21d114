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
use super::{Nanos, SECOND};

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
        self.due = self.sources.iter().map(Source::next_event).zip(0..).map(Reverse).collect();
    }

    /// Runs up to `until`. `line` takes a source's number, a time and a packet's bytes, and says when
    /// that packet arrives, if it does.
    pub fn run(&mut self, until: Nanos, mut line: impl FnMut(usize, Nanos, u64) -> Option<Nanos>) {
        while let Some(mut first) = self.due.peek_mut().filter(|first| first.0.0 <= until) {
            let Reverse((at, index)) = *first;
            let line = |sent, bytes| line(index, sent, bytes);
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
