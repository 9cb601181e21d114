//! A scenario that is accepted gives a population.

#![no_main]

use tidecast_report::{Population, Scenario};

/// Larger crowds only make each run slower.
const MOST_CAST: usize = 5000;

libfuzzer_sys::fuzz_target!(|text: &str| {
    if let Ok(scenario) = Scenario::parse(text, &[1000; 4]) {
        let provider = scenario.provider();
        assert!((1..=provider.fastest_line_bps).contains(&provider.slowest_line_bps));
        let consoles: usize = scenario.crowds.iter().map(|crowd| crowd.consoles as usize).sum();
        if consoles <= MOST_CAST {
            assert_eq!(Population::new(&scenario).consoles.len(), consoles);
        }
    }
});
