//! What a server gives up as its thread runs out of CPU.

/// How short of CPU a [`crate::Server`]'s thread is. Each level also does what those before it do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Strain {
    /// It keeps up.
    None,
    /// Its consoles have just used up their share of its time. Newcomers wait for what comes next.
    Busy,
    /// It has no time for more consoles, and refuses them.
    Full,
    /// It has too little for those that it has. They are told to hold off, and unicast all but
    /// stops, which leaves the time for keys.
    Swamped,
}
