//! How an edge's own consoles are getting on, for each title and each link. Only operators go by this.
//!
//! Each console's `Counted` changes two [`Crowd`]s when a report comes: its title's, and its own
//! link's. So reading them looks at no console. Whoever asks adds up the edges' answers.

mod counted;
mod crowd;
mod histogram;
mod table;

pub(crate) use counted::Counted;
pub use crowd::{ByRoute, Crowd};
pub(crate) use crowd::{Bytes, Routes};
pub use histogram::Histogram;
pub(crate) use histogram::TITLE_DIGITS;
pub use table::Census;
