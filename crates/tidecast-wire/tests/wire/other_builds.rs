//! This build beside a made-up later one, which has more kinds, fields and reasons.

use std::fmt::Debug;
use std::time::Duration;

use minicbor::{Decode, Encode};
use tidecast_wire::message::{Addition, MAX_NOTICE_LEN, Message, Notice, Request, ToConsole};
use tidecast_wire::refusal::Refusal;

use crate::unhex;

#[derive(Clone, Debug, PartialEq, Encode, Decode)]
#[cbor(map)]
enum LaterRequest {
    #[n(4)]
    Fetch(#[n(0)] Vec<u32>, #[cbor(n(900), default)] Vec<(String, f64)>),
    #[n(5)]
    Allow(#[n(0)] u64, #[cbor(n(900), default)] String),
    #[n(900)]
    Relay(#[n(0)] Vec<String>),
}

#[derive(Clone, Debug, PartialEq, Encode, Decode)]
#[cbor(map)]
enum LaterNotice {
    #[n(6)]
    Refused(#[n(0)] u16, #[n(1)] Duration, #[n(2)] Vec<u8>),
}

impl Addition for LaterRequest {
    fn is_urgent(&self) -> bool {
        false
    }
}

impl Addition for LaterNotice {
    fn is_urgent(&self) -> bool {
        false
    }
}

fn stream_of(messages: impl IntoIterator<Item = impl Addition>) -> Vec<u8> {
    let mut stream = Vec::new();
    messages.into_iter().for_each(|message| Message::Own(message).encode(&mut stream));
    stream
}

fn read_all<Own: Addition + Debug>(mut stream: &[u8]) -> Vec<Own> {
    let mut read = Vec::new();
    while let Some(message) = Message::decode(&mut stream, MAX_NOTICE_LEN).unwrap() {
        let Message::Own(own) = message else { panic!("{message:?} was not sent") };
        read.push(own);
    }
    assert!(stream.is_empty());
    read
}

#[test]
fn this_build_skips_a_later_builds_kinds_and_fields() {
    let relays = vec![("north".into(), 0.5)];
    let stream = stream_of([
        LaterRequest::Fetch(vec![7], relays),
        LaterRequest::Relay(vec!["south".into()]),
        LaterRequest::Allow(5, "gently".into()),
    ]);
    assert_eq!(read_all::<Request>(&stream), [Request::Fetch(vec![7]), Request::Allow(5)]);
}

#[test]
fn a_later_build_does_without_its_new_fields() {
    let stream = stream_of([Request::Fetch(vec![7]), Request::Allow(5)]);
    let expected =
        [LaterRequest::Fetch(vec![7], Vec::new()), LaterRequest::Allow(5, String::new())];
    assert_eq!(read_all::<LaterRequest>(&stream), expected);
}

#[test]
fn a_refusal_for_an_unknown_reason_keeps_its_retry_time() {
    let wait = Duration::from_secs(3);
    let stream = stream_of([LaterNotice::Refused(900, wait, Vec::new())]);
    assert!(matches!(
        read_all::<Notice>(&stream)[..],
        [Notice::Refused { reason: Refusal::Unknown, retry_after, .. }] if retry_after == wait
    ));
}

#[test]
fn an_unknown_frame_is_skipped_and_a_known_message_with_a_field_missing_is_not() {
    let then_piece = unhex("06 8ff3e805 aaaa  04 02 07 01 ff");
    let piece = Message::Block { block: 7, offset: 1, bytes: &[0xff] };
    assert_eq!(ToConsole::decode(&mut &then_piece[..], 64), Ok(Some(piece)));
    assert!(ToConsole::decode(&mut &unhex("04 01 8205 a0")[..], 64).is_err());
}

/// The example in docs/internals/messages.md.
#[test]
fn a_fetch_has_the_documented_bytes() {
    let fetch = Request::Fetch(vec![300, 4]);
    assert_eq!(stream_of([fetch]), unhex("0a 01 8204 a1 00 82 19012c 04"));
}
