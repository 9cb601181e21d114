//! Plays downloads of the real length on homes and links that change, and sums them up.
//!
//! A [`Case`] and a seed give a scenario. Bytes and rates are divided by a scale, and no time is,
//! so a download meets as many changes, key epochs and probes as a real one.

mod best;
mod case;
mod draw;
mod earlier;
mod figures;
mod home_kind;
mod lab;
mod neighbours;
mod random_links;
mod regaining;
mod sharing;
mod statistics;
mod supply;
pub mod table;
mod word;

pub use case::Case;
pub use draw::Size;
pub(crate) use draw::scenario;
pub use figures::{Download, Figures, HEADING, row};
pub use word::{Word, vocabulary};

/// Plays one seed of a case. With `trace`, it prints what happens.
pub fn play(case: &Case, size: Size, seed: u64, trace: bool) -> Figures {
    let mut scenario = scenario(case, size, seed);
    earlier::remember(case, &mut scenario);
    let outcome = crate::run(&scenario, trace).expect("a measured run lists its breaches");
    Figures::new(&scenario, &outcome)
}
