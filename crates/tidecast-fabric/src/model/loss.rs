//! Seeded loss, in bursts: a Gilbert chain that loses every packet in its bad state and none in its good one.

use rand::rngs::SmallRng;
use rand::{RngCore, SeedableRng};

/// A probability, scaled so that one 32-bit draw decides it.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Chance(u64);

impl Chance {
    pub fn new(probability: f64) -> Self {
        Self((probability * (1u64 << 32) as f64) as u64)
    }

    #[inline]
    pub fn happens(self, random: &mut SmallRng) -> bool {
        self.0 > 0 && u64::from(random.next_u32()) < self.0
    }
}

/// Which way through which part of the topology, so that each has random numbers of its own.
#[derive(Clone, Copy, Debug)]
pub(super) enum Stream {
    LinkDown { link: usize, shard: usize },
    LinkUp { link: usize, shard: usize },
    LineDown(u32),
    LineUp(u32),
    Spells(u32),
    Gateway(u32),
    Rival(u32),
    Air(u32),
    Video(u32),
    Game(u32),
    Neighbours { link: usize, shard: usize },
}

impl Stream {
    pub fn generator(self, seed: u64) -> SmallRng {
        let (kind, index) = match self {
            Self::LinkDown { link, shard } => (0, (shard << 16 | link) as u64),
            Self::LinkUp { link, shard } => (1, (shard << 16 | link) as u64),
            Self::LineDown(line) => (2, line.into()),
            Self::LineUp(line) => (3, line.into()),
            Self::Spells(line) => (0, 1 << 48 | u64::from(line)),
            Self::Gateway(line) => (1, 1 << 48 | u64::from(line)),
            Self::Rival(line) => (2, 1 << 48 | u64::from(line)),
            Self::Air(line) => (3, 1 << 48 | u64::from(line)),
            Self::Video(line) => (0, 2 << 48 | u64::from(line)),
            Self::Game(line) => (1, 2 << 48 | u64::from(line)),
            Self::Neighbours { link, shard } => (2, 2 << 48 | (shard << 16 | link) as u64),
        };
        SmallRng::seed_from_u64(SmallRng::seed_from_u64(seed).next_u64() ^ (index << 2 | kind))
    }
}

#[derive(Debug, Default)]
pub(super) struct Loss {
    after_delivery: Chance,
    after_loss: Chance,
    losing: bool,
}

impl Loss {
    pub fn set(&mut self, loss: f64, burst: f64) {
        // Runs are never shorter than chance makes them, so a burst of 1 means independent loss.
        let stay = (1.0 - 1.0 / burst).max(loss);
        let enter = if loss >= 1.0 { 1.0 } else { loss * (1.0 - stay) / (1.0 - loss) };
        self.after_delivery = Chance::new(enter);
        self.after_loss = Chance::new(if loss > 0.0 { stay } else { 0.0 });
    }

    #[inline]
    pub fn loses(&mut self, random: &mut SmallRng) -> bool {
        self.losing =
            if self.losing { self.after_loss } else { self.after_delivery }.happens(random);
        self.losing
    }
}
