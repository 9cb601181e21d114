//! Reads a request: which title, and which of its bytes (RFC 9110, sections 13 and 14).

use std::ops::Range;

use headers::{ETag, HeaderMapExt, IfMatch, IfNoneMatch, IfRange};
use hyper::header::{IF_RANGE, RANGE};
use hyper::{HeaderMap, Method};
use percent_encoding::percent_decode_str;
use tidecast_console::Name;

use crate::problem::Problem;

/// Section 15.5.17 lets a server refuse many small ranges.
const MAX_RANGES: usize = 256;
/// The least urgent that counts as urgent. RFC 9218 has 0 for the most, and 3 for the usual.
const URGENT: u8 = 2;

#[derive(Debug, PartialEq)]
pub(crate) enum Selection {
    NotModified,
    Whole,
    /// At least one, in the order asked for, and none empty.
    Ranges(Vec<Range<u64>>),
}

/// The title that a path names. It is text, with no meaning for `.`, `..` or `/`.
pub(crate) fn name(path: &str) -> Result<Name, Problem> {
    let text = percent_decode_str(path.strip_prefix('/').unwrap_or(path)).decode_utf8();
    let text = text.map_err(|_| Problem::BadName("a name must be UTF-8".into()))?;
    Name::try_from(text.into_owned()).map_err(|error| Problem::BadName(error.to_string()))
}

/// Applies the preconditions in the order of section 13.2.2. A title has no date, so those on dates
/// are passed over, and an `If-Range` with one never matches.
pub(crate) fn select(
    method: &Method,
    headers: &HeaderMap,
    etag: &ETag,
    length: u64,
) -> Result<Selection, Problem> {
    if headers.typed_get::<IfMatch>().is_some_and(|tags| !tags.precondition_passes(etag)) {
        return Err(Problem::Precondition);
    }
    if headers.typed_get::<IfNoneMatch>().is_some_and(|tags| !tags.precondition_passes(etag)) {
        return Ok(Selection::NotModified);
    }
    let is_same = |condition: IfRange| !condition.is_modified(Some(etag), None);
    let applies = method == Method::GET
        && (!headers.contains_key(IF_RANGE) || headers.typed_get().is_some_and(is_same));
    let Some(specs) = specs(headers).filter(|_| applies) else { return Ok(Selection::Whole) };
    let ranges: Option<Vec<_>> = specs.map(|spec| range(spec, length)).collect();
    let mut ranges = ranges.unwrap_or_default();
    ranges.retain(|range| !range.is_empty());
    let total =
        ranges.iter().fold(0, |sum: u64, range| sum.saturating_add(range.end - range.start));
    match ranges.len() {
        // No part of an empty title can be named, and a client that resumes needs it all the same.
        0 if length == 0 => Ok(Selection::Whole),
        // Ranges that overlap could make a response many times the title's size.
        1..=MAX_RANGES if total > length => Ok(Selection::Whole),
        1..=MAX_RANGES => Ok(Selection::Ranges(ranges)),
        _ => Err(Problem::Range { length }),
    }
}

fn specs(headers: &HeaderMap) -> Option<impl Iterator<Item = &str>> {
    let (unit, set) = headers.get(RANGE)?.to_str().ok()?.split_once('=')?;
    let specs = set.split(',').map(str::trim).filter(|spec| !spec.is_empty());
    unit.eq_ignore_ascii_case("bytes").then_some(specs)
}

/// Whether the request has an urgent `Priority` (RFC 9218, section 4.1).
pub(crate) fn is_urgent(headers: &HeaderMap) -> bool {
    let values = headers.get_all("priority").into_iter().filter_map(|value| value.to_str().ok());
    let urgency = |member: &str| member.trim().strip_prefix("u=")?.parse::<u8>().ok();
    let last = values.flat_map(|value| value.split(',')).filter_map(urgency).next_back();
    last.is_some_and(|urgency| urgency <= URGENT)
}

/// The bytes that one `range-spec` names, which may be none. `None` if it is malformed.
fn range(spec: &str, length: u64) -> Option<Range<u64>> {
    match spec.split_once('-')? {
        ("", suffix) => Some(length.saturating_sub(number(suffix)?)..length),
        (first, "") => Some(number(first)?..length),
        (first, last) => {
            let (first, last) = (number(first)?, number(last)?);
            (first <= last).then(|| first..last.saturating_add(1).min(length))
        }
    }
}

/// Section 14.1.1 allows any number of digits.
fn number(digits: &str) -> Option<u64> {
    let is_number = !digits.is_empty() && digits.bytes().all(|digit| digit.is_ascii_digit());
    is_number.then(|| digits.parse().unwrap_or(u64::MAX))
}

#[cfg(test)]
#[allow(clippy::single_range_in_vec_init, reason = "a list of one range is meant")]
mod tests {
    use hyper::header::HeaderName;
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::Selection::{NotModified, Ranges, Whole};
    use super::*;

    const UNSATISFIABLE: Result<Selection, Problem> = Err(Problem::Range { length: 100 });

    fn headers(pairs: &[(&'static str, &str)]) -> HeaderMap {
        let pair = |(name, value): &(&'static str, &str)| {
            (HeaderName::from_static(name), value.parse().unwrap())
        };
        pairs.iter().map(pair).collect()
    }

    fn get(pairs: &[(&'static str, &str)]) -> Result<Selection, Problem> {
        select(&Method::GET, &headers(pairs), &"\"a\"".parse().unwrap(), 100)
    }

    #[test]
    fn ranges_follow_rfc_9110() {
        let huge = "9".repeat(30);
        for (set, expected) in [
            ("bytes=0-0", Ok(Ranges(vec![0..1]))),
            ("BYTES=10-", Ok(Ranges(vec![10..100]))),
            ("bytes=-10", Ok(Ranges(vec![90..100]))),
            ("bytes=-500", Ok(Ranges(vec![0..100]))),
            (&format!("bytes=99-{huge}"), Ok(Ranges(vec![99..100]))),
            ("bytes=50-59, ,0-9,200-", Ok(Ranges(vec![50..60, 0..10]))),
            ("bytes=0-,0-", Ok(Whole)),
            ("pages=1-2", Ok(Whole)),
            ("bytes=100-", UNSATISFIABLE),
            (&format!("bytes={huge}-"), UNSATISFIABLE),
            ("bytes=-0", UNSATISFIABLE),
            ("bytes=5-4", UNSATISFIABLE),
            ("bytes=+1-4", UNSATISFIABLE),
            ("bytes=0-1,x", UNSATISFIABLE),
            ("bytes=", UNSATISFIABLE),
            (&format!("bytes={}", "0-0,".repeat(MAX_RANGES + 1)), UNSATISFIABLE),
        ] {
            assert_eq!(get(&[("range", set)]), expected, "{set}");
        }
    }

    #[test]
    fn preconditions_come_before_ranges() {
        let range = ("range", "bytes=1-2");
        for (condition, expected) in [
            (("if-range", "\"a\""), Ok(Ranges(vec![1..3]))),
            (("if-range", "\"b\""), Ok(Whole)),
            (("if-range", "W/\"a\""), Ok(Whole)),
            (("if-range", "Sat, 29 Oct 1994 19:43:31 GMT"), Ok(Whole)),
            (("if-range", "nonsense"), Ok(Whole)),
            (("if-none-match", "\"b\", W/\"a\""), Ok(NotModified)),
            (("if-none-match", "*"), Ok(NotModified)),
            (("if-none-match", "\"b\""), Ok(Ranges(vec![1..3]))),
            (("if-match", "\"a\""), Ok(Ranges(vec![1..3]))),
            (("if-match", "\"b\""), Err(Problem::Precondition)),
        ] {
            assert_eq!(get(&[range, condition]), expected, "{condition:?}");
        }
    }

    #[test]
    fn a_name_is_only_text() {
        assert_eq!(name("/..%2F../a%20b+%C3%A9").unwrap().as_str(), "../../a b+é");
        for path in ["/", "/%00", "/%FF", &"/a".repeat(100)] {
            assert!(matches!(name(path), Err(Problem::BadName(_))), "{path}");
        }
    }

    #[test]
    fn only_a_raised_priority_is_urgent() {
        let urgent = ["u=0", "i, u=2", "u=3", "i", "u=x"]
            .map(|value| is_urgent(&headers(&[("priority", value)])));
        assert_eq!(urgent, [true, true, false, false, false]);
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn no_range_leaves_the_title(set in "bytes=([0-9]{0,3}-[0-9]{0,3},?){1,4}") {
            if let Ok(Ranges(ranges)) = get(&[("range", &set)]) {
                prop_assert!(ranges.iter().all(|range| range.start < range.end && range.end <= 100));
            }
        }
    }
}
