//! What a link opens of a title, and what that leaves a console that is below several.

use tidecast_wire::message::UnicastPrice;

use super::channel_set::ChannelSet;
use super::title_cost::TitleCost;

/// What a link, or a path of links, allows of one title.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Opening {
    pub tier: usize,
    /// Channels that there is no room for, in the tier or not.
    pub shed: ChannelSet,
    /// Whether the title has channels at all. If not, they are all shed.
    pub multicast: bool,
    pub unicast_price: UnicastPrice,
}

/// Which of a title's channels one console may be on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Access {
    /// Channels that can be finished, and not joined.
    pub closed: ChannelSet,
    /// Channels that can't be joined, and must be left.
    pub shed: ChannelSet,
    /// Whether some segment has no channel that can be joined.
    pub lacks_segment: bool,
}

impl Opening {
    /// What a path of no links allows.
    pub(super) fn unlimited() -> Self {
        let (shed, unicast_price) = (ChannelSet::default(), UnicastPrice::Usual);
        Self { tier: usize::MAX, shed, multicast: true, unicast_price }
    }

    /// What two links allow between them.
    pub(super) fn and(self, other: Self) -> Self {
        Self {
            tier: self.tier.min(other.tier),
            shed: self.shed.union(other.shed),
            multicast: self.multicast && other.multicast,
            unicast_price: std::cmp::max_by_key(self.unicast_price, other.unicast_price, |price| {
                *price as u8
            }),
        }
    }

    /// What it comes to for a console that is on the `joined` channels.
    ///
    /// A link may be full of other channels than the tier's: those of the tier before, or of
    /// another link's. A segment that would have none may then use any that there is room for.
    pub(super) fn access(self, title: &TitleCost, joined: ChannelSet) -> Access {
        let (all, tier) = (title.tier(usize::MAX), title.tier(self.tier));
        let (mut open, mut lacks_segment) = (tier.without(self.shed), false);
        if open != tier {
            for segment in title.segments() {
                if segment.intersection(open).is_empty() {
                    let others = segment.without(self.shed);
                    (open, lacks_segment) =
                        (open.union(others), lacks_segment || others.is_empty());
                }
            }
        }
        // Whether a closed channel would fit is no news.
        let shed = if self.multicast { self.shed.intersection(tier.union(joined)) } else { all };
        Access { closed: all.without(open).without(shed), shed, lacks_segment }
    }
}

impl Access {
    /// The channels that can't be joined.
    pub fn barred(&self) -> ChannelSet {
        self.closed.union(self.shed)
    }
}
