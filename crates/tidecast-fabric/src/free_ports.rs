//! Free loopback ports for a fleet on one machine.

use std::io;
use std::net::{Ipv4Addr, TcpListener, UdpSocket};
use std::ops::Range;

/// Below the ephemeral ports of any usual kernel setting, so that nothing takes a dead edge's port.
const PORTS: Range<u16> = 4096..16_384;
const ATTEMPTS: usize = 100;

/// A run of ports that were free for UDP and TCP. No other `FreePorts` has them while it lives.
#[derive(Debug)]
pub struct FreePorts {
    /// The first of the run.
    pub first: u16,
    /// Holding the TCP ports keeps other runs off the UDP ones, which stay free to bind.
    _claims: Vec<TcpListener>,
}

impl FreePorts {
    /// Finds `count` ports in a row.
    pub fn claim(count: u16) -> io::Result<Self> {
        let starts = PORTS.start..PORTS.end.saturating_sub(count);
        if starts.is_empty() {
            return Err(io::ErrorKind::AddrNotAvailable.into());
        }
        let claim = |port| {
            UdpSocket::bind((Ipv4Addr::LOCALHOST, port))?;
            TcpListener::bind((Ipv4Addr::LOCALHOST, port))
        };
        let attempt = || {
            let first = rand::random_range(starts.clone());
            Ok(Self {
                first,
                _claims: (first..first + count).map(claim).collect::<io::Result<_>>()?,
            })
        };
        (1..ATTEMPTS).fold(attempt(), |tried, _| tried.or_else(|_| attempt()))
    }
}
