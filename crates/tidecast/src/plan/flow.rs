//! Like consoles, taken as a fluid: all that are downloading get one rate, and finish in order.

use std::collections::VecDeque;

use serde::Serialize;

use crate::spread::Spread;

/// The consoles below one link that have one rate of line, and have multicast or don't.
pub(super) struct Flow {
    pub line_bps: f64,
    pub has_multicast: bool,
    /// How many arrive together.
    pub cohort: f64,
    /// What each gets now.
    pub rate_bps: f64,
    /// The bits that one which was always downloading would have had by now.
    served: f64,
    /// For each cohort that is downloading, when it arrived and what `served` was then.
    cohorts: VecDeque<(f64, f64)>,
}

/// When consoles finish, in seconds from the end of any preload, and their stretch.
#[derive(Clone, Serialize)]
pub(super) struct Completion {
    pub finish_s: Spread,
    pub stretch: Spread,
}

impl Flow {
    pub fn new(line_bps: f64, has_multicast: bool, cohort: f64) -> Self {
        let cohorts = VecDeque::new();
        Self { line_bps, has_multicast, cohort, rate_bps: 0.0, served: 0.0, cohorts }
    }

    pub fn arrive(&mut self, now: f64) {
        self.cohorts.push_back((now, self.served));
    }

    /// How many are downloading.
    pub fn consoles(&self) -> f64 {
        self.cohort * self.cohorts.len() as f64
    }

    /// Serves them for `step` seconds. Calls `finish` with the arrival and the end of each cohort
    /// that has then had `bits`.
    pub fn advance(
        &mut self,
        (now, step): (f64, f64),
        bits: f64,
        mut finish: impl FnMut(f64, f64),
    ) {
        let before = self.served;
        self.served += self.rate_bps * step;
        let served = self.served;
        while let Some((arrived, from)) = self.cohorts.pop_front_if(|it| it.1 + bits <= served) {
            finish(arrived, now + (from + bits - before) / self.rate_bps);
        }
    }
}

/// The rate to which `claims`, each some consoles and what each wants, must be held to fit `room_bps`.
pub(super) fn fair_rate(claims: impl Iterator<Item = (f64, f64)> + Clone, room_bps: f64) -> f64 {
    if claims.clone().map(|(consoles, bps)| consoles * bps).sum::<f64>() <= room_bps {
        return f64::INFINITY;
    }
    let mut rate_bps = 0.0;
    loop {
        let (mut held, mut left_bps) = (0.0, room_bps);
        for (consoles, wanted_bps) in claims.clone() {
            match wanted_bps > rate_bps {
                true => held += consoles,
                false => left_bps -= consoles * wanted_bps,
            }
        }
        if held == 0.0 {
            return f64::INFINITY;
        }
        if left_bps / held <= rate_bps {
            return rate_bps;
        }
        rate_bps = left_bps / held;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn those_who_want_little_leave_the_rest_to_the_others() {
        let claims = [(2.0, 1.0), (1.0, 4.0), (3.0, 100.0)];
        let rates = [0.0, 3.0, 10.0, 36.0, 400.0].map(|room| fair_rate(claims.into_iter(), room));
        assert_eq!(rates, [0.0, 0.5, 2.0, 10.0, f64::INFINITY]);
    }
}
