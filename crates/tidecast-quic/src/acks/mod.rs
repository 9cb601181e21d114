//! Saves most acknowledgements of a long run of blocks, which would be most of a console's packets.
//!
//! While the edge's controller coasts at a steady rate, it says `Coasting`. The console then
//! acknowledges once in each [`STRIDE`] for as long as packets keep coming. Only the timer for
//! acknowledgements is held: a gap, or a probe from the edge, still draws one at once. [`AckHold`] is
//! the console's part, and [`AckWait`] the edge's.

mod bounds;
mod hold;
mod wait;

pub use self::bounds::DATA_BYTES;
pub(crate) use self::bounds::STRIDE;
pub(crate) use self::hold::AckHold;
pub(crate) use self::wait::AckWait;
