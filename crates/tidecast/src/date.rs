//! Reads a date and a time of day with its zone, as people and programs write them.

use jiff::Timestamp;
use jiff::civil::DateTime;
use jiff::fmt::temporal::DateTimeParser;
use jiff::tz::{Offset, TimeZone};

const EXAMPLES: &str =
    "2030-06-01T09:00Z, '2030-06-01 11:00 +0200' or '2030-06-01 11:00 Europe/Paris'";
/// How a date is written, where `_` stands for one of the [`TIMES`]. None has a month that could be taken for a day.
const DATES: [&str; 7] = [
    "%F _",
    "%d %b %Y _",
    "%b %d %Y _",
    "%d %B %Y _",
    "%B %d %Y _",
    "%a %d %b %Y _",
    "%a %b %d _ %Y",
];
const TIMES: [&str; 4] = ["%H:%M", "%H:%M:%S", "%I:%M %p", "%I:%M:%S %p"];

pub fn parse(text: &str) -> Result<Timestamp, String> {
    if let Ok(time) = text.trim().parse() {
        return Ok(time);
    }
    let (mut zones, mut words) = (Vec::new(), Vec::new());
    for word in text.split_whitespace().map(|word| word.trim_end_matches(',')) {
        match zone(word) {
            Some(zone) => zones.push(zone),
            None => words.push(word),
        }
    }
    match (civil(&words.join(" ")), &zones[..]) {
        (Some(time), [zone]) => zone.to_ambiguous_timestamp(time).unambiguous().map_err(|_| {
            format!("that zone's clocks skip or repeat {time}, so give an offset such as +0200")
        }),
        (Some(_), []) => Err(format!("Give the time zone too, as in {EXAMPLES}")),
        _ => Err(format!(
            "write it as in {EXAMPLES}. A zone's abbreviation is not enough, since some stand for several"
        )),
    }
}

fn civil(text: &str) -> Option<DateTime> {
    let mut forms = DATES.iter().flat_map(|date| TIMES.map(|time| date.replace('_', time)));
    // A date alone would be read as midnight.
    let iso = text.parse().ok().filter(|_| text.contains(':'));
    let time = iso.or_else(|| forms.find_map(|form| DateTime::strptime(form, text).ok()));
    // A year of two digits would lie in the past, and release the title at once.
    time.filter(|time| time.year() >= 1970)
}

/// Reads `UTC`, `+0200`, `GMT+2` or `Europe/Paris`.
fn zone(word: &str) -> Option<TimeZone> {
    if word.contains('/') {
        return TimeZone::get(word).ok();
    }
    let word = word.to_ascii_uppercase();
    let offset = ["UTC", "GMT", "Z"].iter().find_map(|name| word.strip_prefix(name));
    match offset.unwrap_or(&word) {
        "" => offset.map(|_| TimeZone::UTC),
        offset if !offset.starts_with(['+', '-']) => None,
        hours if hours.len() == 2 => {
            Some(Offset::from_hours(hours.parse().ok()?).ok()?.to_time_zone())
        }
        offset => DateTimeParser::new().parse_time_zone(offset).ok(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_time_with_a_zone_is_read_as_people_write_it() {
        for text in [
            "2030-06-01T09:00Z",
            "2030-06-01 11:00:00+02:00",
            "2030-06-01 09:00 UTC",
            "2030-06-01T09:00:00 gmt",
            "2030-06-01 09:00 Z",
            "2030-06-01 11:00:00 +0200",
            "2030-06-01 14:30 +05:30",
            "2030-06-01 02:00 UTC-7",
            "2030-06-01 11:00 GMT+02:00",
            "2030-06-01 11:00 Europe/Paris",
            "Sat Jun  1 09:00:00 UTC 2030",
            "Sat Jun  1 09:00:00 AM UTC 2030",
            "Sat 01 Jun 2030 09:00:00 AM UTC",
            "Sat, 01 Jun 2030 11:00:00 +0200",
            "June 1, 2030 6:00\u{202f}PM GMT+9",
            "1 June 2030 09:00 UTC",
        ] {
            assert_eq!(
                parse(text).map(|it| it.to_string()).as_deref(),
                Ok("2030-06-01T09:00:00Z"),
                "{text}"
            );
        }
    }

    #[test]
    fn a_time_that_could_be_misread_is_refused() {
        for (text, cause) in [
            ("2030-06-01 09:00", "Give the time zone"),
            ("2030-06-01 09:00 CST", "abbreviation"),
            ("Sat, 01 Jun 2030 11:00:00 CEST", "abbreviation"),
            ("2030-10-27 02:30 Europe/Paris", "skip or repeat"),
            ("2030-06-01 09:00 Europe/Nowhere", "write it as"),
            ("2030-06-01 09:00 UTC +0200", "write it as"),
            ("2030-06-01 UTC", "write it as"),
            ("06/01/2030 09:00 UTC", "write it as"),
            ("1 Jun 30 09:00 UTC", "write it as"),
            ("Mon Jun  1 09:00:00 UTC 2030", "write it as"),
        ] {
            assert!(parse(text).is_err_and(|error| error.contains(cause)), "{text}");
        }
    }
}
