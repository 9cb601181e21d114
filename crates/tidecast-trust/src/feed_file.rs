//! The lines of "prefix, link" in which a provider says where its homes' addresses are.

use std::borrow::Cow;
use std::collections::HashSet;
use std::fmt;
use std::net::IpAddr;

use tidecast_wire::ids::Name;
use tidecast_wire::network_map::{
    AddressLines, AddressTable, Conflict, MAX_FED_PREFIXES, NetworkMap, Prefix,
};

/// What may stand between a prefix and its link. No prefix has any of these.
const SEPARATORS: [char; 5] = [',', ';', '|', '\t', ' '];
/// In place of a link, it takes a prefix out of the feed.
const NO_LINK: &str = "-";
/// So many bad lines are named, and the rest counted.
const MOST_NAMED: usize = 20;
/// A longer field is cut short in a message.
const MOST_QUOTED: usize = 80;

/// Reads the lines of a feed, for the links of one map.
pub struct FeedReader {
    links: HashSet<Name>,
}

/// The lines that could not be used.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct BadLines {
    /// The first few, each with its number and its fault.
    named: Vec<(u64, String)>,
    count: u64,
}

impl FeedReader {
    /// A line may name any of this map's links.
    pub fn new(map: &NetworkMap) -> Self {
        Self { links: map.indices().map(|index| map.link(index).name.clone()).collect() }
    }

    /// Reads a whole feed. It fails if any line is bad, since leaving that out would drop its prefix.
    pub fn whole(&self, text: &str) -> Result<AddressTable, BadLines> {
        let (lines, mut bad) = self.read(text, 1, false);
        let table = lines.finish(|Conflict { prefix, lines: [earlier, later] }| {
            let line = |nth| 1 + u64::from(nth);
            bad.add(line(later), || {
                format!("line {} puts {prefix} on another link", line(earlier))
            });
        });
        if bad.is_empty() { Ok(table) } else { Err(bad) }
    }

    /// Reads changes, whose first line has this number. Bad lines are left out, and a prefix's last line counts.
    pub fn changes(&self, text: &str, first_line: u64) -> (AddressTable, BadLines) {
        let (lines, bad) = self.read(text, first_line, true);
        (lines.finish(drop), bad)
    }

    fn read(&self, text: &str, first_line: u64, may_remove: bool) -> (AddressLines, BadLines) {
        let (mut lines, mut bad) = (AddressLines::default(), BadLines::default());
        let name = |link: &str| {
            let name = link.parse().ok().filter(|name| self.links.contains(name));
            name.ok_or_else(|| format!("the map has no link named {}", quoted(link)))
        };
        let mut room = 0..MAX_FED_PREFIXES;
        for (nth, line) in (0..=u32::MAX).zip(text.lines().flat_map(|line| line.split('\r'))) {
            let number = first_line + u64::from(nth);
            let Some((prefix, link)) = fields(line) else { continue };
            if room.next().is_none() {
                bad.add(number, || format!("a feed has at most {MAX_FED_PREFIXES} lines"));
                break;
            }
            let added = parse_prefix(prefix).and_then(|prefix| match &*link {
                "" => Err(format!("no link follows {prefix}")),
                NO_LINK if may_remove => lines.add((nth, prefix, None), name),
                link => lines.add((nth, prefix, Some(link)), name),
            });
            added.unwrap_or_else(|cause| bad.add(number, || cause));
        }
        (lines, bad)
    }
}

impl BadLines {
    /// Whether every line was good.
    pub fn is_empty(&self) -> bool {
        self.count == 0
    }

    fn add(&mut self, line: u64, cause: impl FnOnce() -> String) {
        self.count += 1;
        if self.named.len() < MOST_NAMED {
            self.named.insert(self.named.partition_point(|it| it.0 < line), (line, cause()));
        }
    }
}

impl fmt::Display for BadLines {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let named = self.named.iter().map(|(line, cause)| format!("line {line}: {cause}"));
        let others = self.count - self.named.len() as u64;
        let rest = (others > 0).then(|| format!("and {others} more"));
        f.write_str(&Vec::from_iter(named.chain(rest)).join("\n"))
    }
}

/// A line's prefix and link, unless it is empty, a comment or the columns' headings.
fn fields(line: &str) -> Option<(&str, Cow<'_, str>)> {
    let is_between = |c: char| SEPARATORS.contains(&c) || c.is_whitespace();
    let line = line.trim_matches(is_between);
    let (prefix, link) = line.split_once(is_between).unwrap_or((line, ""));
    let (prefix, link) = (prefix.trim_matches('"'), link.trim_start_matches(is_between));
    let link = match link.strip_prefix('"').and_then(|it| it.strip_suffix('"')) {
        Some(inner) => inner.replace("\"\"", "\"").into(),
        None => Cow::from(link),
    };
    let is_heading = prefix.eq_ignore_ascii_case("prefix") && link.eq_ignore_ascii_case("link");
    let is_empty = prefix.is_empty() && link.is_empty();
    let is_remark = prefix.starts_with('#') || prefix == "sep=";
    (!is_heading && !is_empty && !is_remark).then_some((prefix, link))
}

/// An address alone is a prefix of its whole length.
fn parse_prefix(text: &str) -> Result<Prefix, String> {
    let parsed = match text.split_once('/') {
        Some((address, length)) => (address.parse().ok().zip(length.parse().ok()))
            .and_then(|(address, length)| Prefix::new(address, length).ok()),
        None => text.parse::<IpAddr>().ok().map(Prefix::from),
    };
    parsed.ok_or_else(|| {
        format!("{} is not a prefix such as 192.0.2.7 or 2001:db8::/56", quoted(text))
    })
}

fn quoted(field: &str) -> String {
    format!("{:?}", &field[..field.floor_char_boundary(MOST_QUOTED)])
}
