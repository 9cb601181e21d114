//! Opens a title's sweeps and parts, in the room that a link has left.
//!
//! A channel is charged only for the layers that have members, and may open as many more as would
//! fit by themselves. If several grow at once, the next division takes layers from the last in order.

use tidecast_wire::catalogue::{LayerIndex, MAX_CHANNELS, Plan};

/// A channel stays closed unless it can have this share of the ordinary layers' rate.
const LEAST_SHARE: f64 = 0.2;

/// How many channels of each kind follow a title's first.
#[derive(Clone, Copy)]
pub(super) struct Extras {
    pub parts: usize,
    pub sweeps: usize,
}

/// What a link has left for them.
pub(super) struct Room {
    pub free_bps: f64,
    /// What the first channel's idle layers may take back. Only sweeps borrow that, as their members lose little if they close.
    pub kept_bps: f64,
    /// What unicast lacks. Channels that have no members leave that.
    pub unmet_bps: f64,
}

impl Extras {
    pub fn of(plan: &Plan) -> Self {
        Self { parts: plan.parts().len(), sweeps: plan.sweeps().len() }
    }

    /// Opens each as far as the first channel at most, and returns the rate that flows. `bps` gives the
    /// rate of so many layers. Sweeps go first, as they serve the slowest downloads. Then come the last
    /// parts, whose members would waste most of the first channel.
    pub fn open(
        self,
        (bps, ordinary): (impl Fn(LayerIndex) -> f64, LayerIndex),
        flowing: &[LayerIndex; MAX_CHANNELS],
        opening: &mut [LayerIndex; MAX_CHANNELS],
        room: Room,
    ) -> f64 {
        let most = opening[0];
        let within = |room_bps: f64| {
            let layers = (1..=most).rfind(|layers| bps(*layers) <= room_bps);
            layers.filter(|layers| bps(*layers) >= LEAST_SHARE * bps(ordinary)).unwrap_or(0)
        };
        let parts = 1..1 + self.parts;
        let channels = (parts.end..parts.end + self.sweeps).chain(parts.rev());
        let free_bps =
            |channel| room.free_bps - if channel <= self.parts { room.kept_bps } else { 0.0 };
        let mut taken_bps = 0.0;
        for channel in channels.clone() {
            opening[channel] = flowing[channel].min(within(free_bps(channel) - taken_bps));
            taken_bps += bps(opening[channel]);
        }
        for channel in channels {
            let open = &mut opening[channel];
            let own_bps = if *open > 0 { bps(*open) } else { -room.unmet_bps };
            *open = within(own_bps + free_bps(channel) - taken_bps).max(*open);
        }
        taken_bps
    }
}
