//! Repeaters on the kernel's multicast, for homes behind NAT.

mod program;
mod provider;
mod routes;
