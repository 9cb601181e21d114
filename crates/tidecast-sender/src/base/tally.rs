//! Counts consoles by how many layers each may use.

use tidecast_wire::catalogue::{LayerIndex, MAX_LAYERS};

/// Element `n` counts the consoles that may use the first `n` layers of a channel.
#[derive(Clone, Copy, Default)]
pub struct Tally([u32; MAX_LAYERS + 1]);

impl Tally {
    pub fn add(&mut self, layers: LayerIndex) {
        self.0[usize::from(layers)] += 1;
    }

    pub fn remove(&mut self, layers: LayerIndex) {
        self.0[usize::from(layers)] -= 1;
    }

    pub fn consoles(&self) -> u32 {
        self.0.iter().sum()
    }

    /// The most layers that any of them may use.
    pub fn most(&self) -> LayerIndex {
        self.0.iter().rposition(|count| *count > 0).unwrap_or(0) as LayerIndex
    }
}
