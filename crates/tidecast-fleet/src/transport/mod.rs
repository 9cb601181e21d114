//! QUIC between edges, and from the operator, with mutual TLS.
//!
//! Each edge keeps a control connection to every other, for its node's messages and for datagrams. Bulk streams
//! go on connections of their own, which are driven by the application's runtime.

pub mod admin;
pub mod certificates;
pub mod datagram;
pub mod gatekeeper;
pub mod listener;
pub mod mesh;
mod peer;
pub mod quic;
pub mod service;
mod too_old;
