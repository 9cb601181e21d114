//! A message between console and edge that is read survives a round trip.

#![no_main]

use std::fmt::Debug;

use tidecast_wire::message::{Addition, MAX_NOTICE_LEN, Message, Notice, Request};

fn read_all<Own: Addition + PartialEq + Debug>(mut stream: &[u8]) {
    while let Ok(Some(message)) = Message::<Own>::decode(&mut stream, MAX_NOTICE_LEN) {
        let mut bytes = Vec::new();
        message.encode(&mut bytes);
        assert_eq!(Message::decode(&mut &bytes[..], MAX_NOTICE_LEN), Ok(Some(message)));
    }
}

libfuzzer_sys::fuzz_target!(|stream: &[u8]| {
    read_all::<Request>(stream);
    read_all::<Notice>(stream);
});
