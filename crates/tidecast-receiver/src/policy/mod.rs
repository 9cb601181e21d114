//! What a console decides: which channel, which of its layers, and what by unicast.

mod channel;
mod layers;
mod rate;
mod unicast;
mod wanted;

pub(crate) use channel::choose_channel;
pub(crate) use layers::Menu;
pub(crate) use rate::{Conditions, RateController};
pub(crate) use unicast::{is_small, is_top_up};
pub(crate) use wanted::Wanted;
pub use wanted::{LineUse, Turn};
