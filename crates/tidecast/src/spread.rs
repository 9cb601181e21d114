//! Percentiles of consoles' times and stretches.

use std::collections::BTreeMap;

use serde::Serialize;

/// Times and stretches are counted in steps of this factor.
const RESOLUTION: f64 = 1.002;

#[derive(Clone, Serialize)]
pub struct Spread {
    pub p50: f64,
    pub p99: f64,
    pub max: f64,
}

/// How many consoles had each value.
#[derive(Default)]
pub struct Histogram(BTreeMap<i32, f64>);

impl Histogram {
    pub fn add(&mut self, value: f64, consoles: f64) {
        *self.0.entry(value.log(RESOLUTION).round() as i32).or_default() += consoles;
    }

    pub fn spread(&self) -> Spread {
        let all: f64 = self.0.values().sum();
        let value = |share_above: f64| {
            let mut above = 0.0;
            let found = self.0.iter().rev().find(|(_, consoles)| {
                above += **consoles;
                above > share_above * all
            });
            found.map_or(0.0, |(step, _)| RESOLUTION.powi(*step))
        };
        Spread { p50: value(0.5), p99: value(0.01), max: value(0.0) }
    }
}
