//! The create-only stores that hold a fleet's history.
//!
//! A [`Store`] keeps opaque objects under keys such as `log/00000000000000000007`. It never
//! changes or deletes one, and of several writers of one key exactly one wins. What the objects
//! mean is the business of `tidecast-fleet`.

mod folder;
mod store;

pub use folder::Folder;
pub use store::{Answer, Created, Error, Store};
