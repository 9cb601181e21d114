//! What one host's checker found.

use serde::{Deserialize, Serialize};

/// The result of checking one host's channel packets.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Findings {
    /// Packets that were opened and checked.
    pub checked: u64,
    /// Packets that could not be. Any makes the run void.
    pub unchecked: u64,
    /// Secret and packet number pairs seen with two contents.
    pub nonce_reuses: u64,
    /// Stream offsets seen with a byte other than the published one.
    pub offset_conflicts: u64,
}
