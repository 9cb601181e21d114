//! Shares each link of the provider's network among the consoles below it.
//!
//! A console's `attachment` counts it on every link between it and the edges. Edges tell each other
//! those counts, and each works out the same `division` of a link from their sum: how many layers
//! of each title are open, and what is left for unicast. Unicast then waits in a `queue` on each
//! link, and at the edge's own `port`. The map says what a link carries, unless its `witnesses`
//! show that it has less `room`.

mod attachment;
mod branch;
mod claims;
mod common_loss;
mod congestion;
mod division;
mod extras;
mod feedback;
mod handover;
mod histogram;
mod home;
mod jam;
mod ladder;
mod link_state;
mod link_title;
mod outcomes;
mod outlook;
mod placement;
mod port;
mod queue;
mod relays;
mod repeater_probes;
mod repeaters;
mod review;
mod room;
mod shortage;
mod slow_start;
mod status;
mod table;
mod title_cost;
mod usage;
mod witnesses;

pub(crate) use attachment::{Attachment, Needs, Reception, Relayed};
pub(crate) use branch::Branch;
pub use claims::Claims;
pub(crate) use claims::{Claim, Lines};
pub use division::{Division, Opening, Supply, divide};
pub(crate) use home::EdgeLoads;
pub(crate) use outcomes::{ASKED_AT_ONCE, Completion, OutcomeCounter};
pub use outcomes::{Departed, DownloadId, Outcomes, SavedOutcomes};
pub(crate) use port::Port;
pub(crate) use queue::{Class, Ticket};
pub(crate) use relays::{Asking, Choice};
pub use relays::{RelayItem, RelayStatus, Relays};
pub use repeater_probes::{ListedRepeater, RepeaterProbes};
pub use review::LinkItem;
pub(crate) use review::LinkReview;
pub use status::LinkStatus;
pub(crate) use table::LinkTable;
pub use table::LiveLinks;
pub use title_cost::{Demand, TitleCost};
pub use usage::{LinkUsage, TitleUsage};

pub(crate) fn knob(name: &str, usual: f64) -> f64 {
    static ALL: std::sync::LazyLock<Vec<(String, f64)>> = std::sync::LazyLock::new(|| {
        let all = std::env::var("K").unwrap_or_default();
        all.split(',').filter_map(|it| it.split_once('=')).map(|(a, b)| (a.into(), b.parse().unwrap())).collect()
    });
    ALL.iter().find(|it| it.0 == name).map_or(usual, |it| it.1)
}
