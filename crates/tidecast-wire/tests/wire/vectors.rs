//! Published test vectors, through the code that real packets use.

use tidecast_wire::ids::ChannelId;
use tidecast_wire::keys::{CHANNEL_SUITE, HeaderKey, PacketKey, Suite, TAG_LEN};
use tidecast_wire::packet::{NUMBER_AT, Opened, Opener};
use tidecast_wire::secret::Secret;
use tidecast_wire::varint::{self, Reader};

use crate::unhex;

const CHACHA_SECRET: &str = "9ac312a7f877468ebe69422748ad00a15443f18203a07d6060f688f30f21632b";
const PING: u8 = 0x01;

fn secret(text: &str) -> Secret {
    Secret::new(unhex(text).try_into().unwrap())
}

fn chacha_ping(header: &str, number: u64, number_at: usize) -> Vec<u8> {
    let header = unhex(header);
    let mut packet = [&header[..], &[PING], &[0; TAG_LEN]].concat();
    let (suite, secret) = (Suite::ChaCha20Poly1305, secret(CHACHA_SECRET));
    PacketKey::new(suite, &secret).seal(number, &mut packet, header.len());
    HeaderKey::new(suite, &secret).protect(&mut packet, number_at);
    packet
}

#[test]
fn rfc_9000_a1_varints() {
    let samples = [
        ("c2197c5eff14e88c", 151_288_809_941_952_652),
        ("9d7f3e7d", 494_878_333),
        ("7bbd", 15_293),
        ("25", 37),
    ];
    for (text, value) in samples {
        let mut out = Vec::new();
        varint::put(&mut out, value);
        assert_eq!(hex::encode(&out), text);
        assert_eq!(Reader::new(&out).varint(), Ok(value));
    }
    assert_eq!(Reader::new(&unhex("4025")).varint(), Ok(37));
}

/// A.1 derives the server's AES keys from this secret, and A.3 protects a packet with them.
#[test]
fn rfc_9001_a1_and_a3_aes_keys() {
    let secret = secret("3c199828fd139efd216c155ad844cc81fb82fa8d7446fa7d78be803acdda951b");
    let header = unhex("c1000000010008f067a5502a4262b50040750001");
    let payload = unhex(
        "02000000000600405a020000560303ee fce7f7b37ba1d1632e96677825ddf739 \
         88cfc79825df566dc5430b9a045a1200 130100002e00330024001d00209d3c94 \
         0d89690b84d08a60993c144eca684d10 81287c834d5311bcf32bb9da1a002b00 020304",
    );
    let mut packet = [&header[..], &payload, &[0; TAG_LEN]].concat();
    PacketKey::new(CHANNEL_SUITE, &secret).seal(1, &mut packet, header.len());
    HeaderKey::new(CHANNEL_SUITE, &secret).protect(&mut packet, header.len() - 2);
    let expected = unhex(
        "cf000000010008f067a5502a4262b500 4075c0d95a482cd0991cd25b0aac406a \
         5816b6394100f37a1c69797554780bb3 8cc5a99f5ede4cf73c3ec2493a1839b3 \
         dbcba3f6ea46c5b7684df3548e7ddeb9 c3bf9c73cc3f3bded74b562bfb19fb84 \
         022f8ef4cdd93795d77d06edbb7aaf2f 58891850abbdca3d20398c276456cbc4 2158407dd074ee",
    );
    assert_eq!(packet, expected);
}

#[test]
fn rfc_9001_a5_short_header_packet() {
    let packet = chacha_ping("4200bff4", 654_360_564, 1);
    assert_eq!(hex::encode(packet), "4cfe4189655e5cd55c41f69080575d7999c25a5bfb");
}

#[test]
fn the_multicast_drafts_packets() {
    let samples = [
        (654_360_564, "498394c8f03e515708c232c2f465ddc0fea10a2a521305590135fbba5297"),
        (654_360_565, "508394c8f03e5157086fe8daad91ed1bdd8fe00db5e04d2d3dbc564a13f1"),
    ];
    let channel = ChannelId(0x8394_c8f0_3e51_5708_u64.to_be_bytes());
    let mut opener = Opener::with_suite(Suite::ChaCha20Poly1305, channel, &secret(CHACHA_SECRET));
    opener.add_key(2, 654_360_000, &secret(CHACHA_SECRET));
    for (number, protected) in samples {
        let mut packet = chacha_ping(&format!("438394c8f03e515708{number:08x}"), number, NUMBER_AT);
        assert_eq!(hex::encode(&packet), protected);
        assert_eq!(opener.open(&mut packet), Ok(Opened { number, sequence: 2, payload: &[PING] }));
    }
}
