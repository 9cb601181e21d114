//! What a console decides: which channel, which of its layers, and what by unicast.

mod channel;
mod decodes;
mod disk;
mod head_start;
mod layers;
mod rate;
mod reception;
mod sweeps;
mod unicast;
mod wanted;

pub(crate) use channel::{Outlook, Prospect};
pub(crate) use decodes::Decodes;
pub use decodes::ROWS_IN_MEMORY;
pub(crate) use disk::Disk;
pub use disk::DiskSpeed;
pub(crate) use head_start::{HeadStart, Supply};
pub(crate) use layers::Menu;
pub(crate) use rate::{Conditions, LinkWord, RateController};
pub(crate) use reception::Reception;
pub(crate) use sweeps::SweepProspect;
pub(crate) use unicast::{is_small, is_top_up};
pub(crate) use wanted::Wanted;
pub use wanted::{LineUse, Turn};
