//! Counts the packets that TCP sends again, which take the relay's port like any others.
//!
//! The kernel's count for the whole machine serves, as they all share that port.

use std::fs;

#[derive(Default)]
pub(crate) struct Repeats(Option<u64>);

impl Repeats {
    /// How many there have been since the last call.
    pub fn take(&mut self) -> u64 {
        let count = fs::read_to_string("/proc/net/snmp").ok().and_then(|text| count_in(&text));
        let before = std::mem::replace(&mut self.0, count);
        count.zip(before).map_or(0, |(count, before)| count.saturating_sub(before))
    }
}

fn count_in(snmp: &str) -> Option<u64> {
    let mut rows =
        snmp.lines().filter_map(|line| line.strip_prefix("Tcp:")).map(str::split_whitespace);
    let (_, count) = rows.next()?.zip(rows.next()?).find(|(name, _)| *name == "RetransSegs")?;
    count.parse().ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_count_is_found_by_its_heading() {
        assert_eq!(count_in("Ip: A\nIp: 1\nTcp: OutSegs RetransSegs\nTcp: 900 37\n"), Some(37));
        assert!(count_in(&fs::read_to_string("/proc/net/snmp").unwrap()).is_some());
    }
}
