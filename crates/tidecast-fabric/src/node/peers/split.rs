//! Dividing hosts among relays, and packets among frames.

use crate::node::message::{Destination, Fitness};

/// How many copies of a multicast packet one host makes.
const FAN_OUT: usize = 8;
/// Leaves room in a frame for a relay's list of hosts.
const MESSAGE_BYTES: usize = 50_000;

/// Splits hosts into the branches below one relay. Each starts with the host that takes it from there.
pub(super) fn branches(hosts: &[Destination]) -> Vec<Vec<Destination>> {
    let mut branches = Vec::new();
    for branch in hosts.chunks(hosts.len().div_ceil(FAN_OUT).max(1)) {
        // A slow host forwards only to hosts that are no better.
        let heard = (0..branch.len()).filter(|at| branch[*at].fitness != Fitness::Silent);
        match heard.min_by_key(|at| branch[*at].fitness) {
            Some(relay) => branches.push([&branch[relay..], &branch[..relay]].concat()),
            None => branches.extend(branch.iter().map(|&host| vec![host])),
        }
    }
    branches
}

/// Splits packets into messages that each fit in a frame.
pub(super) fn messages<T>(packets: Vec<T>, size: impl Fn(&T) -> usize) -> Vec<Vec<T>> {
    let (mut messages, mut room) = (Vec::<Vec<T>>::new(), 0);
    for packet in packets {
        if size(&packet) > room {
            messages.push(Vec::new());
            room = MESSAGE_BYTES;
        }
        room = room.saturating_sub(size(&packet));
        messages.last_mut().expect("no packet has size zero").push(packet);
    }
    messages
}
