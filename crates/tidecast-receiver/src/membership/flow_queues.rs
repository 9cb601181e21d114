//! Finds a queue that only the largest layer meets.
//!
//! Under fair queuing each layer is a flow, and small ones pass at once however full the line is.
//! Rate control goes by the quickest packet of each sample, so it would see no queue. Each packet is
//! therefore counted as late as the largest layer's, as far as that is due to a queue and not to a longer path.

use tidecast_wire::catalogue::MAX_LAYERS;
use tidecast_wire::ids::LayerIndex;
use tidecast_wire::time::Time;

use crate::path::Arrival;

/// Seconds by which two packets that leave one queue together may differ in lateness.
const JITTER: f64 = 0.01;

#[derive(Default)]
pub(super) struct FlowQueues {
    flows: [Option<Flow>; MAX_LAYERS],
    largest: usize,
}

#[derive(Clone, Copy)]
struct Flow {
    at: Time,
    lateness: f64,
    /// The least since it was joined, which is when a fair queue had nothing of it.
    least: f64,
}

impl FlowQueues {
    /// Takes in a packet of a layer that is held, and adds the queue that it has passed by.
    pub fn note(&mut self, layer: LayerIndex, arrival: Arrival) -> Arrival {
        let (Arrival { at, lateness, .. }, layer) = (arrival, usize::from(layer));
        let least = self.flows[layer].map_or(lateness, |own| own.least.min(lateness));
        self.flows[layer] = Some(Flow { at, lateness, least });
        self.largest = self.largest.max(layer);
        let Some(largest) = self.flows[self.largest] else { return arrival };
        let longer_path = (largest.least - least).max(0.0);
        // Its queue may have been emptying since its last packet.
        let passed = largest.lateness - lateness - longer_path - (at - largest.at).as_secs_f64();
        Arrival { lateness: lateness + if passed > JITTER { passed } else { 0.0 }, ..arrival }
    }

    pub fn leave(&mut self, layer: LayerIndex) {
        self.flows[usize::from(layer)] = None;
        self.largest = self.flows.iter().rposition(Option::is_some).unwrap_or(0);
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn a_small_layer_takes_on_the_largest_ones_queue_but_not_its_path() {
        let mut queues = FlowQueues::default();
        let mut note = |layer, millis, lateness| {
            let at = Time(Duration::from_millis(millis));
            queues.note(layer, Arrival { at, lateness, advance: 1 }).lateness
        };
        assert_eq!([note(1, 0, 1.0), note(5, 0, 1.25), note(1, 0, 1.0)], [1.0, 1.25, 1.0]);
        assert_eq!([note(5, 900, 1.75), note(1, 900, 1.0), note(1, 1400, 1.0)], [1.75, 1.5, 1.0]);
    }
}
