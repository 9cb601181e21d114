//! How much the catalogue can hold.

/// The most titles, withdrawn ones included. Each takes 256 of the 2^24 IPv4 SSM groups.
pub const MAX_TITLES: usize = 1 << 16;
/// The most consoles that are revoked at once.
pub const MAX_REVOKED: usize = 1 << 20;
/// The most branches that a fleet can have.
pub const MAX_BRANCHES: usize = 1024;
