//! Only the whole answer to a console's own handshake sends that on, and it names the edge that was meant.

#![no_main]

use std::net::{IpAddr, SocketAddr};

use tidecast_fuzz::{Edit, edited};
use tidecast_quic::{Availability, Probe, direction, named_in_answer};

libfuzzer_sys::fuzz_target!(|input: (&[u8], IpAddr, u16, Vec<Edit<'_>>)| {
    let (packet, ip, port, edits) = input;
    let edge = SocketAddr::new(ip, port);
    let Some(answer) = direction(packet, edge) else { return };
    assert_eq!(named_in_answer(&answer, packet), Some(edge));
    assert!(Probe::from_datagram(&answer).is_none());
    assert!(Availability::from_answer(&answer).is_none());
    // Whatever is read from a changed answer, an edge would have written in just those bytes.
    let changed = edited(&answer, &edits);
    if let Some(named) = named_in_answer(&changed, packet) {
        assert_eq!(direction(packet, named), Some(changed));
    }
});
