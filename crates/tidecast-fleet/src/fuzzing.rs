//! What `fuzz/` checks of this crate's private formats.

use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{RngCore, SeedableRng};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tidecast_trust::{ArchiveKey, Peer};
use tidecast_wire::ids::EdgeId;
use tidecast_wire::time::Time;

use crate::codec::{decode, encode};
use crate::history::entry::{Body, Start, Verdict};
use crate::node::{Answer, ArchiveRequest, CopyBytes, CopyWrite, Host, Input, Message, Node, TICK};
use crate::transport::datagram::{Datagram, StalenessFilter};
use crate::{Chain, Edit, Error, Genesis, Members};

/// Datagrams, each so many microseconds after the last, round-trip whatever their clocks say.
pub fn datagrams(arrivals: Vec<(u32, Vec<u8>)>) {
    let (mut staleness, mut now) = (StalenessFilter::default(), Time::default());
    for (gap, bytes) in arrivals {
        now += Duration::from_micros(gap.into());
        if let Some(datagram) = Datagram::decode(bytes.clone().into()) {
            assert_eq!(datagram.encode(), bytes);
            staleness.admits(datagram.sent, now);
        }
    }
}

/// Reads bytes as messages between edges, as an edit and as entries, and acts on what they hold.
pub fn messages(bytes: &[u8]) {
    let mut chain = sample_chain();
    let (mut node, mut host) =
        (node_from(CopyWrite::of(&chain, 0, usize::MAX).0.entries), Alone::default());
    for mut message in recode::<Vec<Message>>(bytes).unwrap_or_default() {
        if let Message::Group(group, _) = &mut message {
            *group = chain.state().group;
        }
        host.now += TICK;
        node.handle(Input::Message(EdgeId(1), message), &mut host);
    }
    let state = chain.state();
    let made = recode(bytes)
        .and_then(|edit| state.judge((edit, &Default::default()), 0, &state.catalogue).ok());
    let made =
        made.map(|edits| Body::Verdicts((0..).zip(edits.into_iter().map(Verdict::Made)).collect()));
    for body in recode::<Vec<Body>>(bytes).into_iter().flatten().chain(made) {
        chain.push(chain.seal_next(body, [0; 12])).unwrap();
    }
}

/// Whatever is read is written in a form that reads back the same.
fn recode<T: Serialize + DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    let written = encode(&decode::<T>(bytes).ok()?);
    let again = decode(&written).unwrap();
    assert_eq!(encode(&again), written);
    Some(again)
}

/// The file of a local copy, with each common kind of entry.
pub fn sample_copy() -> Vec<u8> {
    CopyWrite::of(&sample_chain(), 0, usize::MAX).0.entries
}

/// An edge starts from any damaged form of that file, with only entries that it held. Returns how many.
pub fn start_from_damaged_copy(file: Vec<u8>) -> u64 {
    let head = node_from(file).chain().head();
    assert!(sample_chain().contains(head), "a damaged entry was believed");
    head.slot
}

fn key() -> ArchiveKey {
    ArchiveKey::new([7; 32])
}

fn node_from(file: Vec<u8>) -> Node {
    Node::new(EdgeId(0), &key(), CopyBytes { history: file.into(), ..CopyBytes::default() })
}

fn sample_chain() -> Chain {
    let (peer_address, console_address) = (([192, 0, 2, 1], 1).into(), ([192, 0, 2, 1], 2).into());
    let edge = |id| Peer { id: EdgeId(id), peer_address, console_address, ipv6_address: None };
    let members = Members::first((0..3).map(|id| edge(id).into()));
    let start = Body::Start(Start { voters: members.voters.clone(), ..Start::default() });
    let ban = Verdict::Made(Edit::Revoke(vec!["thief".parse().unwrap()]));
    let mut chain = Chain::begin(&key(), Genesis { members, ..Genesis::default() }, [0; 12]);
    for body in [start, Body::Reserve(9), Body::Verdicts(vec![(1, ban)])] {
        chain.push(chain.seal_next(body, [0; 12])).unwrap();
    }
    chain
}

/// A host from which nothing ever comes back.
#[derive(Default)]
struct Alone {
    now: Time,
    rng: Option<SmallRng>,
}

impl Host for Alone {
    fn now(&self) -> Time {
        self.now
    }

    fn time_of_day(&self) -> Option<std::time::Duration> {
        None
    }

    fn random(&mut self) -> &mut dyn RngCore {
        self.rng.get_or_insert_with(|| SmallRng::seed_from_u64(0))
    }

    fn send(&mut self, _: EdgeId, _: Message) {}

    fn write_copy(&mut self, _: CopyWrite) {}

    fn ask_archive(&mut self, _: ArchiveRequest) {}

    fn answer(&mut self, _: u64, _: Result<Answer, Error>) {}
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_prefix_of_a_message_is_refused_or_handled() {
        let chain = sample_chain();
        let next = chain.seal_next(Body::Reserve(10), [0; 12]);
        let bytes = encode(&vec![Message::Entries(chain.head(), vec![next])]);
        assert!(recode::<Vec<Message>>(&bytes).is_some());
        (0..=bytes.len()).for_each(|length| messages(&bytes[..length]));
    }

    #[test]
    fn no_flipped_bit_in_a_copy_is_believed_or_stops_an_edge() {
        let file = sample_copy();
        assert_eq!(start_from_damaged_copy(file.clone()), 4);
        for at in 0..file.len() {
            let mut damaged = file.clone();
            damaged[at] ^= 1;
            assert!(start_from_damaged_copy(damaged) < 4, "byte {at}");
        }
    }
}
