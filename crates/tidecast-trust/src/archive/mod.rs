//! Where a fleet's archive is, the key that seals its entries, and the files of its server.

mod address;
mod key;
mod server_config;

pub use address::ArchiveAddress;
pub use key::ArchiveKey;
pub use server_config::{ARCHIVE_SERVER_NAME, ArchiveConfig};
