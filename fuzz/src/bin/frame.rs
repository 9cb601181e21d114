//! An `MC_*` frame that is read survives a round trip.

#![no_main]

use tidecast_wire::frame::Frame;
use tidecast_wire::varint::Reader;

libfuzzer_sys::fuzz_target!(|input: (u8, &[u8])| {
    let (kind, body) = input;
    if let Ok(Some(frame)) = Frame::decode(0xff3_e800 + u64::from(kind), &mut Reader::new(body)) {
        let mut bytes = Vec::new();
        frame.encode(&mut bytes);
        let mut reader = Reader::new(&bytes);
        assert_eq!(Frame::decode(reader.varint().unwrap(), &mut reader), Ok(Some(frame)));
        assert!(reader.is_empty());
    }
});
