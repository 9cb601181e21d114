//! How a report spells its numbers.

use super::row::INCOMPLETE_STRETCH;
use super::verdict::Check;

impl Check {
    pub(super) fn value_text(&self) -> String {
        self.value.map_or("not in the report".to_owned(), number)
    }

    pub(super) fn bounds_text(&self) -> String {
        match (self.bounds.min.map(number), self.bounds.max.map(number)) {
            (Some(min), Some(max)) => format!("{min} to {max}"),
            (Some(min), None) => format!("at least {min}"),
            (None, Some(max)) if max != "0" => format!("at most {max}"),
            (None, _) => "0".to_owned(),
        }
    }
}

pub(super) fn stretch(value: f64) -> String {
    if value >= INCOMPLETE_STRETCH { "incomplete".to_owned() } else { format!("{value:.3}") }
}

/// A time that may never have come, such as `45.0 s` or `12 min 05 s`.
pub(super) fn time(seconds: f64) -> String {
    match seconds.round() as u64 {
        _ if seconds >= INCOMPLETE_STRETCH => "never".to_owned(),
        0..120 => format!("{seconds:.1} s"),
        whole => format!("{} min {:02} s", whole / 60, whole % 60),
    }
}

pub(super) fn percent(share: f64) -> String {
    format!("{:.2}%", 100.0 * share)
}

/// To five significant figures or the whole number, with no zeros after the point.
pub(super) fn number(value: f64) -> String {
    if value >= 10_000.0 {
        return grouped(value.round() as u64);
    }
    let decimals = 4 - value.abs().max(1e-4).log10().floor().min(3.0) as isize;
    let text = format!("{value:.*}", decimals as usize);
    text.trim_end_matches('0').trim_end_matches('.').to_owned()
}

/// With a comma between thousands.
pub(super) fn grouped(count: u64) -> String {
    match count / 1000 {
        0 => count.to_string(),
        thousands => format!("{},{:03}", grouped(thousands), count % 1000),
    }
}

/// To three figures, with a decimal prefix: `1.5 Gbit/s`.
pub(super) fn scaled(value: f64, unit: &str) -> String {
    const PREFIXES: [&str; 6] = ["", "k", "M", "G", "T", "P"];
    let power = ((value.max(1.0).log10() / 3.0) as usize).min(PREFIXES.len() - 1);
    let value = value / 1000f64.powi(power as i32);
    let precision = 10f64.powi(2 - value.max(1.0).log10() as i32);
    format!("{} {}{unit}", number((value * precision).round() / precision), PREFIXES[power])
}

pub(super) fn bits_per_second(value: f64) -> String {
    scaled(value, "bit/s")
}
