//! Turns the edge's advice on the console's links into what rate control acts on.

use tidecast_wire::ids::ChannelIndex;
use tidecast_wire::message::ChannelStatus;
use tidecast_wire::time::Time;

use crate::link_part::LinkPart;
use crate::path::Monitor;
use crate::policy::{LinkWord, Menu};
use crate::tuning::{DOUBT, HEAVY_LOSS, ROUND};

#[derive(Default)]
pub(crate) struct SharedLinks {
    /// Whether it has taken in the latest advice.
    is_current: bool,
    pub part: LinkPart,
    /// Until when the edge has told the console to hold off.
    pub held_until: Time,
    /// Whether that is for the edge's want of CPU. The links are then not to blame, and another edge may have time.
    pub edge_lacks_cpu: bool,
    /// Until when a lower-effort class counts as starved.
    starved_until: Time,
    last_turn: Time,
}

impl SharedLinks {
    pub fn note_advice(&mut self) {
        self.is_current = false;
    }

    pub fn is_full(&self) -> bool {
        self.last_turn < self.part.during.end
    }

    /// Whether neighbours have lately left a lower-effort class far less than its channels.
    pub fn are_channels_starved(&self, now: Time) -> bool {
        now < self.starved_until
    }

    /// The word for this turn, where `menu` has every layer. It takes the links' part out of the `monitor`.
    pub fn word(
        &mut self,
        now: Time,
        menu: Menu,
        (status, channel): (&ChannelStatus, ChannelIndex),
        monitor: &mut Monitor,
    ) -> LinkWord {
        let (advice, mut troubled_since) = (status.advice, None);
        self.last_turn = now;
        if !std::mem::replace(&mut self.is_current, true) {
            let before = std::mem::replace(&mut self.part, LinkPart::new(now, &advice));
            let began = self.part.during.start.max(now - ROUND);
            troubled_since = self.part.exceeds(now, &before).then_some(began);
            monitor.leave_out(self.part.clone());
        }
        if advice.lower_effort && self.is_full() && self.part.loss > HEAVY_LOSS {
            self.starved_until = now + DOUBT;
        }
        LinkWord {
            is_short: !menu.open().without(status.open(channel)).is_empty(),
            is_full: self.is_full(),
            is_crowded: advice.is_crowded,
            is_lower_effort: advice.lower_effort,
            troubled_since,
        }
    }
}
