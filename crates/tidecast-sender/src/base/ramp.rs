//! How fast a shard that has been out of CPU takes consoles again.
//!
//! A crowd that was refused is still waiting. Let in at once, its handshakes would use up the CPU
//! that has just come free. So the rate is halved each second that the shard is strained, and
//! grows by a fifth each second that it is not.

use std::time::Duration;

use tidecast_wire::pacer::Pacer;
use tidecast_wire::time::Time;

const STEP: Duration = Duration::from_secs(1);
const GROWTH: f64 = 1.2;
/// Newcomers a second. One thread can't shake hands with as many as the most, so that is no limit.
const RATES: std::ops::Range<f64> = 25.0..10_000.0;
const BURST: Duration = Duration::from_millis(200);

#[derive(Default)]
pub(crate) struct Ramp {
    limit: Option<f64>,
    step_began: Time,
    /// Handshakes that began in this step, and in the one before.
    admitted: (u32, u32),
    was_strained: bool,
    invitations: Pacer,
    handshakes: Pacer,
}

impl Ramp {
    pub fn update(&mut self, now: Time, strained: bool) {
        self.was_strained |= strained;
        if now - self.step_began < STEP {
            return;
        }
        let (latest, before) = self.admitted;
        self.limit = match std::mem::take(&mut self.was_strained) {
            true => Some((self.limit.unwrap_or(latest.max(before).into()) / 2.0).max(RATES.start)),
            false => self.limit.map(|limit| limit * GROWTH).filter(|limit| *limit < RATES.end),
        };
        (self.step_began, self.admitted) = (now, (0, latest));
    }

    /// Whether to tell one more console that there is room.
    pub fn invite(&mut self, now: Time) -> bool {
        spend(&mut self.invitations, now, self.limit)
    }

    /// Whether to begin one more handshake. Consoles may come uninvited.
    pub fn admit(&mut self, now: Time) -> bool {
        let admitted = spend(&mut self.handshakes, now, self.limit);
        self.admitted.0 += u32::from(admitted);
        admitted
    }
}

fn spend(pacer: &mut Pacer, now: Time, limit: Option<f64>) -> bool {
    limit.is_none_or(|limit| pacer.try_spend(now, STEP.div_f64(limit), BURST))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn strain_halves_the_rate_and_calm_restores_it() {
        let mut ramp = Ramp::default();
        // A thousand consoles come each second, and a strained shard refuses them by itself.
        let second = |(second, strained): (u64, bool)| {
            let admit = |millis: &u64| {
                let now = Time(Duration::from_millis(second * 1000 + millis));
                ramp.update(now, strained);
                !strained && ramp.admit(now)
            };
            (0..1000).filter(admit).count()
        };
        let strained = |second| (2..4).contains(&second) || (20..30).contains(&second);
        let admitted = Vec::from_iter((1..60).map(|at| (at, strained(at))).map(second));
        let at = |second: usize| admitted[second - 1];
        assert_eq!([at(1), at(19), at(59)], [1000; 3]);
        assert!((120..=320).contains(&at(4)), "{admitted:?}");
        assert!((25..=32).contains(&at(30)) && at(33) < 100, "{admitted:?}");
    }
}
