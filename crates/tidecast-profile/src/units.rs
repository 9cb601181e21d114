//! Sizes, rates and times as configs, scenarios and the command line spell them.

use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// A number of bytes: `1500B`, `48GB`, `256MiB`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Size(pub u64);

/// Bits a second: `800kbit`, `25Mbit`, `1.5Gbit`, or as in `10Gbps` and `10 Gbit/s`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Rate(pub u64);

/// A length of time: `20ms`, `2s`, `10m`, `12h`, `30d`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Span(pub Duration);

/// A [`Span`] that may have a sign, in seconds: `-90s`.
#[derive(Clone, Copy, Debug, Default, PartialEq, PartialOrd, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Shift(pub f64);

/// Why a text is not a quantity.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum UnitError {
    /// It is not a decimal number followed by a known unit.
    #[error("{text:?} is not a number followed by one of {units}")]
    Spelling {
        /// What was given.
        text: String,
        /// The units that would do.
        units: String,
    },
    /// It doesn't fit in 64 bits.
    #[error("{0:?} is too large")]
    TooLarge(String),
}

/// Units, smallest first, and how many of the base unit each is.
struct Scale(&'static [(&'static str, u64)]);

const SECOND: u64 = 1_000_000_000;
const BYTES: Scale = Scale(&[
    ("B", 1),
    ("kB", 1_000),
    ("KiB", 1 << 10),
    ("MB", 1_000_000),
    ("MiB", 1 << 20),
    ("GB", 1_000_000_000),
    ("GiB", 1 << 30),
    ("TB", 1_000_000_000_000),
    ("TiB", 1 << 40),
]);
const BITS: Scale = Scale(&[
    ("kbit", 1_000),
    ("Mbit", 1_000_000),
    ("Gbit", 1_000_000_000),
    ("Tbit", 1_000_000_000_000),
]);
const NANOSECONDS: Scale = Scale(&[
    ("ms", SECOND / 1000),
    ("s", SECOND),
    ("m", 60 * SECOND),
    ("h", 3600 * SECOND),
    ("d", 86_400 * SECOND),
]);

impl Scale {
    /// Integer arithmetic throughout, so that `0.1s` is exact.
    fn parse(&self, text: &str) -> Result<u64, UnitError> {
        let misspelt = || UnitError::Spelling {
            text: text.to_owned(),
            units: self.0.iter().map(|(name, _)| *name).collect::<Vec<_>>().join(", "),
        };
        let number = text.trim().trim_end_matches(|c: char| c.is_ascii_alphabetic() || c == '/');
        let unit = usual_spelling(&text.trim()[number.len()..]);
        let &(_, factor) = self.0.iter().find(|(name, _)| *name == unit).ok_or_else(misspelt)?;
        let (whole, fraction) =
            number.trim_end().split_once('.').unwrap_or((number.trim_end(), ""));
        let digits = [whole, fraction].concat();
        if whole.is_empty() || !digits.bytes().all(|byte| byte.is_ascii_digit()) {
            return Err(misspelt());
        }
        let value = || {
            let divisor = 10u128.checked_pow(fraction.len().try_into().ok()?)?;
            let scaled = digits.parse::<u128>().ok()?.checked_mul(factor.into())?;
            u64::try_from(scaled.checked_add(divisor / 2)? / divisor).ok()
        };
        value().ok_or_else(|| UnitError::TooLarge(text.to_owned()))
    }

    /// Exact: in the largest unit that divides the value, or as a fraction of the smallest.
    fn spell(&self, value: u64) -> String {
        let divides =
            |(_, factor): &&(&str, u64)| value >= *factor && value.is_multiple_of(*factor);
        let &(unit, factor) = self.0.iter().rfind(divides).unwrap_or(&self.0[0]);
        let fraction = format!(".{:0width$}", value % factor, width = factor.ilog10() as usize);
        format!("{}{}{unit}", value / factor, fraction.trim_end_matches('0').trim_end_matches('.'))
    }
}

/// A capital B always means bytes, so `MBps` and `MB/s` are no rates, and `Mb` is no size.
fn usual_spelling(unit: &str) -> String {
    let (prefix, rest) = unit.split_at(unit.len().min(1));
    let is_bits = matches!(rest, "bps" | "b/s")
        || matches!(&*rest.to_ascii_lowercase(), "bit" | "bits" | "bit/s" | "bits/s");
    match unit {
        _ if is_bits => format!("{}bit", prefix.to_ascii_uppercase().replace('K', "k")),
        "KB" => "kB".into(),
        "sec" => "s".into(),
        "min" => "m".into(),
        _ => unit.into(),
    }
}

macro_rules! spelt {
    ($name:ident, |$text:ident| $parse:expr, |$value:ident| $spell:expr) => {
        impl FromStr for $name {
            type Err = UnitError;
            fn from_str($text: &str) -> Result<Self, UnitError> {
                $parse.map(Self)
            }
        }

        impl TryFrom<String> for $name {
            type Error = UnitError;
            fn try_from(text: String) -> Result<Self, UnitError> {
                text.parse()
            }
        }

        impl From<$name> for String {
            fn from($name($value): $name) -> String {
                $spell
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                f.pad(&String::from(*self))
            }
        }
    };
}

spelt!(Size, |text| BYTES.parse(text), |bytes| BYTES.spell(bytes));
spelt!(Rate, |text| BITS.parse(text), |bps| BITS.spell(bps));
spelt!(Span, |text| NANOSECONDS.parse(text).map(Duration::from_nanos), |span| {
    NANOSECONDS.spell(span.as_nanos().try_into().unwrap_or(u64::MAX))
});
spelt!(Shift, |text| parse_shift(text.trim()), |seconds| format!("{seconds}s"));

fn parse_shift(text: &str) -> Result<f64, UnitError> {
    let Span(span) = text.strip_prefix(['-', '+']).unwrap_or(text).parse()?;
    Ok(if text.starts_with('-') { -span.as_secs_f64() } else { span.as_secs_f64() })
}
