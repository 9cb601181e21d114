//! How an edge's own consoles are getting on, for each title and each link. Only operators go by this.
//!
//! Each console's `Counted` changes two [`Crowd`]s when a report comes: its title's, and its own
//! link's. So reading them looks at no console. Whoever asks adds up the edges' answers, and
//! [`stays`] keeps a download that has had several edges from being counted twice.

mod counted;
mod crowd;
mod histogram;
mod mark;
pub mod stays;
mod table;
mod tally;

pub(crate) use counted::Counted;
pub use crowd::{ByRoute, Crowd};
pub use histogram::Histogram;
pub use table::Census;
pub(crate) use tally::Provisional;
