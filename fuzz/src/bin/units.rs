//! A size, rate, time or name that is read prints as something that reads the same.

#![no_main]

use std::fmt::{Debug, Display};
use std::str::FromStr;

use tidecast_trust::units::{Rate, Shift, Size, Span};
use tidecast_wire::ids::Name;

fn round_trip<T: FromStr + Display + PartialEq + Debug>(text: &str) {
    if let Ok(value) = text.parse::<T>() {
        assert_eq!(value.to_string().parse().ok(), Some(value));
    }
}

libfuzzer_sys::fuzz_target!(|text: &str| {
    round_trip::<Size>(text);
    round_trip::<Rate>(text);
    round_trip::<Span>(text);
    round_trip::<Shift>(text);
    round_trip::<Name>(text);
});
