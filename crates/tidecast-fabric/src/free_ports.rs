//! Free loopback ports for a fleet on one machine.

use std::io;
use std::net::{Ipv4Addr, TcpListener, UdpSocket};
use std::ops::Range;

/// Below the ephemeral ports of any usual kernel setting, so that nothing takes a dead edge's port.
const PORTS: Range<u16> = 4096..16_384;
const ATTEMPTS: usize = 100;
/// Claims are made on an address that nothing serves on, so the ports themselves stay free to bind.
const CLAIMS: Ipv4Addr = Ipv4Addr::new(127, 255, 255, 254);

/// A run of ports that were free for UDP and TCP. No other `FreePorts` has them while it lives.
#[derive(Debug)]
pub struct FreePorts {
    /// The first of the run.
    pub first: u16,
    _claims: Vec<TcpListener>,
}

impl FreePorts {
    /// Finds `count` ports in a row.
    pub fn claim(count: u16) -> io::Result<Self> {
        let starts = PORTS.start..PORTS.end.saturating_sub(count);
        if starts.is_empty() {
            return Err(io::ErrorKind::AddrNotAvailable.into());
        }
        let attempt = || {
            let free = Self::keep(rand::random_range(starts.clone()), count)?;
            for port in free.first..free.first + count {
                UdpSocket::bind((Ipv4Addr::LOCALHOST, port))?;
                TcpListener::bind((Ipv4Addr::LOCALHOST, port))?;
            }
            Ok(free)
        };
        (1..ATTEMPTS).fold(attempt(), |tried, _| tried.or_else(|_| attempt()))
    }

    /// Keeps other runs off these ports, even while the fleet that uses them is stopped.
    pub fn keep(first: u16, count: u16) -> io::Result<Self> {
        let claims = (first..first + count).map(|port| TcpListener::bind((CLAIMS, port)));
        Ok(Self { first, _claims: claims.collect::<io::Result<_>>()? })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_claimed_port_can_be_served_on_but_not_claimed_again() {
        let free = FreePorts::claim(2).unwrap();
        drop(TcpListener::bind((Ipv4Addr::LOCALHOST, free.first + 1)).unwrap());
        assert!(FreePorts::keep(free.first + 1, 1).is_err());
    }
}
