//! Turns the edge's advice on the console's links into what rate control acts on.

use tidecast_wire::ids::ChannelIndex;
use tidecast_wire::message::ChannelStatus;
use tidecast_wire::time::Time;

use crate::link_part::LinkPart;
use crate::policy::{LinkWord, Menu};
use crate::tuning::{DOUBT, HEAVY_LOSS};

pub(crate) struct SharedLinks {
    /// Whether advice has come since the last turn.
    has_news: bool,
    pub part: LinkPart,
    /// Until when the edge has told the console to hold off.
    pub held_until: Time,
    /// Until when a lower-effort class counts as starved.
    starved_until: Time,
    last_turn: Time,
}

impl SharedLinks {
    pub fn new() -> Self {
        let (part, held_until, starved_until, last_turn) = Default::default();
        Self { has_news: true, part, held_until, starved_until, last_turn }
    }

    pub fn note_advice(&mut self) {
        self.has_news = true;
    }

    pub fn is_full(&self) -> bool {
        self.last_turn < self.part.during.end
    }

    /// Whether neighbours have lately left a lower-effort class far less than its channels.
    pub fn are_channels_starved(&self, now: Time) -> bool {
        now < self.starved_until
    }

    /// The word for this turn, where `menu` has every layer.
    pub fn word(
        &mut self,
        now: Time,
        menu: Menu,
        status: &ChannelStatus,
        channel: ChannelIndex,
    ) -> LinkWord {
        let (advice, open) = (status.advice, status.open(channel));
        self.last_turn = now;
        if std::mem::take(&mut self.has_news) {
            self.part = LinkPart::new(now, &advice);
        }
        let loss = self.part.loss;
        if advice.lower_effort && self.is_full() && loss > HEAVY_LOSS {
            self.starved_until = now + DOUBT;
        }
        LinkWord {
            open_bps: menu.rate(open & menu.open()),
            is_short: !menu.open().without(open).is_empty(),
            is_full: self.is_full(),
            loss,
            is_crowded: advice.is_crowded,
            lower_effort: advice.lower_effort,
        }
    }
}
