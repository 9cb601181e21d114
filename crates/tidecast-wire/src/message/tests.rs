//! How messages are framed.

use proptest::prelude::*;
use proptest::test_runner::RngSeed;

use super::*;

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

    #[test]
    fn a_message_arrives_whole_or_not_at_all(blocks: Vec<u32>) {
        let sent = ToEdge::Own(Request::Fetch(blocks));
        let mut wire = Vec::new();
        sent.encode(&mut wire);
        for cut in 0..wire.len() {
            prop_assert_eq!(ToEdge::decode(&mut &wire[..cut], MAX_REQUEST_LEN), Ok(None));
        }
        let mut stream = &wire[..];
        prop_assert_eq!(ToEdge::decode(&mut stream, MAX_REQUEST_LEN), Ok(Some(sent)));
        prop_assert!(stream.is_empty());
    }

    #[test]
    fn whatever_decodes_encodes_to_the_same_message(kind in 0..6u8, tag in 0..8u8, fields in 0..3u8, rest in prop::collection::vec(0..4u8, 0..5)) {
        let wire = [&[rest.len() as u8 + 4, kind, 0x82, tag, 0xa0 + fields][..], &rest].concat();
        if let Ok(Some(message)) = ToConsole::decode(&mut &wire[..], MAX_NOTICE_LEN) {
            let mut again = Vec::new();
            message.encode(&mut again);
            prop_assert_eq!(ToConsole::decode(&mut &again[..], MAX_NOTICE_LEN), Ok(Some(message)));
        }
    }
}

#[test]
fn a_length_past_the_limit_is_an_error_before_the_body_arrives() {
    let mut wire = Vec::new();
    crate::varint::put(&mut wire, MAX_REQUEST_LEN as u64 + 1);
    assert!(ToEdge::decode(&mut &wire[..], MAX_REQUEST_LEN).is_err());
}
