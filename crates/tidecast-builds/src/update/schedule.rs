//! Decides before which frames an update frees old bytes.
//!
//! It does so as late as it may, since the old build can be played until the first time.

/// What the frames that an update needs do to the free space.
pub struct Demand {
    /// The room that each takes.
    pub costs: Vec<u64>,
    /// The room that can newly be had back before each, and after the last.
    pub gains: Vec<u64>,
    /// Freeing costs a sync, so it waits until it would gain this much.
    pub batch: u64,
}

#[derive(Debug, PartialEq)]
pub struct Schedule {
    /// For each frame, whether to free first.
    pub frees: Vec<bool>,
    /// The most room that is taken at once.
    pub peak: u64,
}

impl Demand {
    /// Frees whenever the next frame would take more room in all than `allowance`.
    pub fn schedule(&self, allowance: u64) -> Schedule {
        let (mut taken, mut freed, mut freeable, mut peak) = (0, 0, 0, 0);
        let frees = self.costs.iter().zip(&self.gains).map(|(cost, gain)| {
            (taken, freeable) = (taken + cost, freeable + gain);
            let frees = taken > freed + allowance && freeable >= self.batch;
            if frees {
                freed += std::mem::take(&mut freeable);
            }
            peak = u64::saturating_sub(taken, freed).max(peak);
            frees
        });
        Schedule { frees: frees.collect(), peak }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn old_bytes_go_only_when_the_allowance_needs_it() {
        let demand = Demand { costs: vec![10; 5], gains: vec![0, 10, 10, 10, 10, 10], batch: 15 };
        assert_eq!(demand.schedule(50), Schedule { frees: vec![false; 5], peak: 50 });
        let frees = vec![false, false, false, true, false];
        assert_eq!(demand.schedule(30), Schedule { frees, peak: 30 });
        let frees = vec![false, false, true, false, true];
        assert_eq!(demand.schedule(0), Schedule { frees, peak: 20 });
    }
}
