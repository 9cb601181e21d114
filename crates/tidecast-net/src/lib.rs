//! Sockets for Tidecast: kernel source-specific multicast, or the fabric's.
