//! The create-only stores that hold a fleet's history.
//!
//! A [`Store`] keeps opaque objects under keys such as `log/00000000000000000007`. It never
//! changes or deletes one, and of several writers of one key exactly one wins. What the objects
//! mean is the business of `tidecast-fleet`.

mod bucket;
mod client;
mod folder;
mod location;
mod open;
mod probe;
mod protocol;
mod server;
mod server_time;
mod store;
mod threads;

pub use bucket::Bucket;
pub use folder::Folder;
pub use location::Location;
pub use open::{for_admin, for_admin_at, for_edge, for_edge_at};
pub use probe::probe;
pub use server::serve;
pub use store::{Answer, Created, Error, MAX_OBJECT, Store};
