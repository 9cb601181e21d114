//! Any lines give a table that reads back and places addresses on the map's links. So do any bytes that pass for a table.

#![no_main]

use std::path::Path;
use std::sync::{Arc, LazyLock};

use tidecast_fuzz::{Edit, edited};
use tidecast_trust::{FeedReader, parse_map};
use tidecast_wire::network_map::{AddressTable, Addresses, Feed, NetworkMap};

const MAP: &str =
    "[[link]]\nname = 'a'\nrate = '1Gbit'\n[[link]]\nname = 'b'\nparent = 'a'\nrate = '1Gbit'";
const LINES: &str =
    "10.0.0.1, b\r\n10.0.0.0/8;a\n# é\n\"2001:db8::/56\"\t\"b\"\n::/0 a\n10.0.0.1,-\n";

static NETWORK: LazyLock<Arc<NetworkMap>> =
    LazyLock::new(|| parse_map(Path::new("map"), MAP, (1, 1)).unwrap().into());

libfuzzer_sys::fuzz_target!(|edits: (Vec<Edit<'_>>, Vec<Edit<'_>>)| {
    let text = String::from_utf8_lossy(&edited(LINES.as_bytes(), &edits.0)).into_owned();
    let reader = FeedReader::new(&NETWORK);
    let (table, bad) = reader.changes(&text, 1);
    match reader.whole(&text) {
        Ok(whole) => assert!(bad.is_empty() && whole == table),
        Err(bad) => assert!(bad.to_string().starts_with("line ")),
    }
    let bytes = table.pieces().concat();
    assert_eq!(AddressTable::read(bytes.clone().into()).as_ref(), Some(&table));
    let other = AddressTable::read(edited(&bytes, &edits.1).into()).unwrap_or_default();
    let addresses = Addresses::new(NETWORK.clone(), Feed::of(other).with(&table).unwrap());
    for address in ["10.0.0.1", "::ffff:10.1.0.0", "2001:db8::1"] {
        assert!(addresses.link_of(address.parse().unwrap()) < 2);
    }
});
