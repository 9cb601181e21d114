//! Channel packets cross between hosts as stubs, since a virtual machine may send only about 1 Gbit/s.

/// Shortens channel packets on their edge's host, and makes them whole again on another.
pub trait Stubs: Send {
    /// What another host must learn before it is given any stub that is made from now on.
    fn take_keys(&mut self) -> Vec<u8>;
    /// Takes in what another host's [`Self::take_keys`] gave.
    fn learn_keys(&mut self, keys: &[u8]);
    /// The stub of a packet, unless the packet must go as it is.
    fn shorten(&self, packet: &[u8]) -> Option<Vec<u8>>;
    /// The very bytes that a stub was made from, or nothing.
    fn restore(&mut self, stub: &[u8]) -> Option<&[u8]>;
}
