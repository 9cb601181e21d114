//! Lines of a feed, as people and their tools write them.

use std::path::Path;
use std::sync::Arc;

use tidecast_trust::{FeedReader, parse_map};
use tidecast_wire::network_map::{AddressTable, Addresses, Feed, NetworkMap};

fn map() -> Arc<NetworkMap> {
    let link = |name| format!("[[link]]\nname = '{name}'\nparent = 'root'\nrate = '1Gbit'\n");
    let links = String::from_iter(["pon-1", "pon-2", "Main St, \"north\""].map(link));
    let text = format!("[[link]]\nname = 'root'\nrate = '1Gbit'\n{links}");
    parse_map(Path::new("map.toml"), &text, (1, 1)).unwrap().into()
}

fn link_of(table: &AddressTable, address: &str) -> u32 {
    Addresses::new(map(), Feed::of(table.clone())).link_of(address.parse().unwrap())
}

#[test]
fn separators_quotes_headings_comments_and_line_ends_change_nothing() {
    let read = |text| FeedReader::new(&map()).whole(text).unwrap();
    let plain = read("10.0.0.1/32,pon-1\n2001:db8::/56,Main St, \"north\"");
    assert_eq!(["10.0.0.1", "2001:db8::9", "10.0.0.2"].map(|it| link_of(&plain, it)), [1, 3, 0]);
    for text in [
        "Prefix,Link\r\n10.0.0.1, pon-1 \r\n,\r\n2001:DB8::/56, \"Main St, \"\"north\"\"\",\r\n",
        "sep=;\r\"10.0.0.1\";\"pon-1\"\r# a remark\r2001:db8::/56;Main St, \"north\"\r",
        "\n 10.0.0.1\tpon-1\n10.0.0.1 pon-1\n2001:db8::/56 | Main St, \"north\"\n\n",
    ] {
        assert_eq!(read(text), plain, "{text:?}");
    }
}

#[test]
fn a_bad_line_is_named_and_fails_a_whole_feed_but_only_itself_among_changes() {
    let reader = FeedReader::new(&map());
    for (line, cause) in [
        ("10.0.0.2", "no link follows 10.0.0.2/32"),
        ("10.0.0.2, pon-3", "no link named \"pon-3\""),
        ("10.0.0.2, pon-1, pon-2", "no link named \"pon-1, pon-2\""),
        ("pon-1, 10.0.0.2", "\"pon-1\" is not a prefix"),
        ("10.0.0.2/33, pon-1", "is not a prefix"),
        ("010.0.0.2, pon-1", "is not a prefix"),
        ("10.0.0.2/24, pon-1", "is 10.0.0.0/24 meant?"),
        ("::ffff:10.0.0.2, pon-1", "write it as IPv4"),
    ] {
        let text = format!("10.0.0.1, pon-1\r\n\r\n{line}\r\n10.0.0.3, pon-2\r\n");
        let bad = reader.whole(&text).unwrap_err().to_string();
        assert!(bad.starts_with("line 3: ") && bad.contains(cause), "{bad}");
        let (table, bad) = reader.changes(&text, 11);
        assert!(bad.to_string().starts_with("line 13: ") && table.prefixes() == 2, "{bad}");
    }
    assert!(reader.whole(&"x\n".repeat(25)).unwrap_err().to_string().ends_with("\nand 5 more"));
}

#[test]
fn only_changes_may_move_or_remove_a_prefix() {
    let (reader, text) = (FeedReader::new(&map()), "10.0.0.1,pon-1\n10.0.0.1,pon-2\n10.0.0.2,-");
    assert_eq!(
        reader.whole(text).unwrap_err().to_string(),
        "line 2: line 1 puts 10.0.0.1/32 on another link\nline 3: the map has no link named \"-\""
    );
    let (table, bad) = reader.changes(text, 1);
    assert!(bad.is_empty());
    assert_eq!((table.prefixes(), link_of(&table, "10.0.0.1")), (2, 2));
}
