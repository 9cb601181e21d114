//! Shares each link of the provider's network among the consoles below it.
//!
//! A console's `attachment` counts it on every link between it and the edges. Edges tell each other
//! those counts, and each works out the same `division` of a link from their sum: how many layers
//! of each title are open, and what is left for unicast. Unicast then waits in a `queue` on each
//! link, and at the edge's own `port`. The map says what a link carries, unless its `witnesses`
//! have a `common_loss` that shows `congestion`, and so less `room`.

mod attachment;
mod branch;
mod brief_loads;
mod claims;
mod common_loss;
mod congestion;
mod division;
mod extras;
mod feedback;
mod handover;
mod histogram;
mod home;
mod item;
mod jam;
mod ladder;
mod link_state;
mod link_title;
mod outcomes;
mod outlook;
mod placement;
mod port;
mod post;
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
mod word;

pub(crate) use attachment::{Attachment, Needs, Reception, Relayed};
pub(crate) use branch::Branch;
pub(crate) use brief_loads::BriefLoads;
pub(crate) use claims::Claim;
pub use claims::Claims;
pub use division::{Division, Opening, Supply, divide};
pub(crate) use home::EdgeLoads;
pub use home::Homes;
pub use item::LinkItem;
pub(crate) use outcomes::{ASKED_AT_ONCE, Completion, OutcomeCounter};
pub use outcomes::{Departed, DownloadId, Outcomes, SavedOutcomes};
pub(crate) use port::Port;
pub(crate) use post::Letters;
pub(crate) use queue::{Class, Ticket};
pub(crate) use relays::{Asking, Choice};
pub use relays::{RelayItem, RelayStatus, Relays};
pub use repeater_probes::{ListedRepeater, RepeaterProbes};
pub(crate) use review::LinkReview;
pub use status::LinkStatus;
pub(crate) use table::LinkTable;
pub use table::LiveLinks;
pub use title_cost::{Demand, TitleCost};
pub use usage::{LinkUsage, TitleUsage};
