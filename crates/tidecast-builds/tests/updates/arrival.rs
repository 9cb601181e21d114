//! The orders in which a title's bytes can arrive.

use std::ops::Range;

use rand::prelude::*;

#[derive(Clone, Copy, Debug)]
pub struct Arrival {
    pub span_bytes: u64,
    pub spans_per_generation: usize,
    /// Whether spans are dealt to the generations in turn, as in a title of 0.6.
    pub is_striped: bool,
    /// With none, all comes in order.
    pub seed: Option<u64>,
}

impl Default for Arrival {
    fn default() -> Self {
        Self { span_bytes: 1 << 20, spans_per_generation: 8, is_striped: false, seed: None }
    }
}

impl Arrival {
    pub fn drawn(random: &mut StdRng) -> Self {
        Self {
            span_bytes: *[100_003, 256 << 10, 1 << 20].choose(random).unwrap(),
            spans_per_generation: random.random_range(1..12),
            is_striped: random.random_bool(0.3),
            seed: Some(random.random()),
        }
    }

    /// Each with its spans.
    pub fn generations(self, length: u64) -> Vec<Vec<Range<u64>>> {
        let spans = length.div_ceil(self.span_bytes) as usize;
        let count = spans.div_ceil(self.spans_per_generation);
        let mut generations = vec![Vec::new(); count];
        for span in 0..spans {
            let own = if self.is_striped { span % count } else { span / self.spans_per_generation };
            let start = span as u64 * self.span_bytes;
            generations[own].push(start..length.min(start + self.span_bytes));
        }
        if let Some(random) = &mut self.seed.map(StdRng::seed_from_u64) {
            generations.shuffle(random);
            generations.iter_mut().for_each(|spans| spans.shuffle(random));
        }
        generations
    }
}
