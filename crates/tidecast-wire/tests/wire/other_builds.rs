//! This build beside a made-up later one, which has more kinds, fields and reasons.

use std::fmt::Debug;
use std::time::Duration;

use minicbor::{Decode, Encode};
use tidecast_wire::message::{
    Addition, Fetch, MAX_NOTICE_LEN, Message, Notice, Report, Request, ToConsole,
};
use tidecast_wire::refusal::Refusal;

use crate::unhex;

#[derive(Clone, Debug, PartialEq, Encode, Decode)]
#[cbor(map)]
enum LaterRequest {
    #[n(3)]
    Report(#[n(0)] LaterReport),
    #[n(5)]
    Allow(#[n(0)] u64, #[cbor(n(900), default)] String),
    #[n(900)]
    Relay(#[n(0)] Vec<String>),
}

#[derive(Clone, Debug, Default, PartialEq, Encode, Decode)]
#[cbor(map)]
struct LaterReport {
    #[n(0)]
    losses: Vec<u32>,
    #[n(1)]
    shortfalls: Vec<(u16, u64)>,
    #[n(2)]
    wants_channel_status: bool,
    #[cbor(n(900), default)]
    relays: Vec<(String, f64)>,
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
        LaterRequest::Report(LaterReport { losses: vec![7], relays, ..Default::default() }),
        LaterRequest::Relay(vec!["south".into()]),
        LaterRequest::Allow(5, "gently".into()),
    ]);
    let report = Report { losses: vec![7], ..Report::default() };
    assert_eq!(read_all::<Request>(&stream), [Request::Report(report), Request::Allow(5)]);
}

#[test]
fn a_later_build_does_without_its_new_fields() {
    let report = Report { losses: vec![7], ..Report::default() };
    let stream = stream_of([Request::Report(report), Request::Allow(5)]);
    let report = LaterReport { losses: vec![7], ..Default::default() };
    let expected = [LaterRequest::Report(report), LaterRequest::Allow(5, String::new())];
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
    let then_symbols = unhex("06 8ff3e805 aaaa  04 02 07 01 ff");
    let symbols = Message::Symbols { block: 7, first: 1, bytes: &[0xff] };
    assert_eq!(ToConsole::decode(&mut &then_symbols[..], 64), Ok(Some(symbols)));
    assert!(ToConsole::decode(&mut &unhex("04 01 8205 a0")[..], 64).is_err());
}

/// The example in docs/internals/messages.md.
#[test]
fn a_fetch_has_the_documented_bytes() {
    let fetch = Request::Fetch(vec![Fetch { block: 300, symbols: vec![4, 9] }]);
    assert_eq!(stream_of([fetch]), unhex("0f 01 8204 a1 00 81 a2 00 19012c 01 420409"));
}
