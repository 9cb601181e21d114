//! Chooses the companions that suit a console's loss, if any do.
//!
//! Every choice is tried on the losses as they happen, as a leaky bucket that its parity drains.
//! What overflows would have gone by unicast. The console moves to a choice once that has been
//! cheaper than the present one for long enough.

use std::time::Duration;

use tidecast_wire::companion::{Protection, UNICAST_COST};
use tidecast_wire::layout::Layout;
use tidecast_wire::time::Time;

/// Costs are compared after at least this long, and this many packets. They are in packets' times.
const PERIOD: Duration = Duration::from_millis(500);
const PERIOD_PACKETS: u64 = 200;
/// The savings that call for a first companion: this much of the line, and this many packets.
const FIRST_STEP: Duration = Duration::from_millis(250);
const FIRST_STEP_PACKETS: f64 = 400.0;
/// One period counts for no more than this share of that, so that a lone burst changes nothing.
const MOST_PER_PERIOD: f64 = 0.4;
/// Early in a download a change costs little, so two bad periods are enough.
const EARLY_PERIODS: u32 = 16;
const EARLY_STEP: f64 = 1.5 * MOST_PER_PERIOD;
/// Congestion is noticed within this many periods.
const RECENT_PERIODS: u32 = 6;
/// A later change drops channels in mid-lap, so it takes this many times the savings.
const STEP_UP: f64 = 4.0;
const STEP_DOWN: f64 = 8.0;
/// A change must last this many times as long as it took to see the need for it, and as the
/// packets that it wastes.
const PAYBACK: f64 = 8.0;
const CHANGE_PACKETS: f64 = 700.0;
/// More protection must save this share of the line, or chance would soon add up to a step.
const LEAST_GAIN: f64 = 0.03;
/// A console with no companion gets about this share repaired on its channels. That slows their other
/// members, so it counts on that only in a download of under about this many packets.
const CHANNEL_REPAIR: f64 = 0.0125;
const SHORT_PACKETS: f64 = 1e6;
/// That repair can't mend a spell: a loss of everything for this long, and this many packets.
const SPELL: (Duration, f64) = (Duration::from_millis(15), 8.0);
/// A period that loses more is an outage or an overfull line, which no parity mends.
const HOPELESS: f64 = 0.4;
/// A window's parity can't be carried over to the next, so a bucket holds only this much of it.
const DEPTH: f64 = 0.75;
/// Where parity is free, loss may use up only this much of it, as a full queue's loss swings widely.
const FREE_HEADROOM: f64 = 0.55;
/// Each channel's parity mends only that channel, so about this many symbols are on the wrong one.
const STRANDED: f64 = 5.0;
/// The weight of one period in the mean rate of damaged blocks.
const DAMAGE_WEIGHT: f64 = 0.25;

const CHOICES: [Option<Protection>; 5] = [
    None,
    Some(Protection::Light),
    Some(Protection::Medium),
    Some(Protection::Heavy),
    Some(Protection::Heaviest),
];

pub(crate) struct ProtectionChoice {
    layout: Layout,
    /// The most damaged blocks that can wait for their windows.
    most_waiting: usize,
    /// Whether parity comes on top of the channels, so that more of it displaces none.
    is_free: bool,
    /// The choice from before it was free.
    unshared: Option<Protection>,
    chosen: Option<Protection>,
    /// The period of the last change, and the choice before it.
    former: (u32, Option<Protection>),
    trials: [Trial; CHOICES.len()],
    period: Period,
    /// How many have ended.
    periods: u32,
    /// Packets a second in the period before.
    pace: f64,
    /// Blocks damaged a second, lately.
    damage: f64,
    /// Packets that have come since the last loss.
    run: u64,
    last_arrival: Time,
    /// Whether the line has lost everything for a while.
    has_spells: bool,
    /// Whether one of its links is tight. A crowd that took companions for that link's passing loss
    /// would fill it, so a first companion then needs as much evidence as a later change.
    pub link_tight: bool,
}

#[derive(Default)]
struct Period {
    start: Option<Time>,
    packets: u64,
    lost: u64,
    damaged_blocks: usize,
}

#[derive(Clone, Copy, Default)]
struct Trial {
    /// Losses that its parity has yet to make up for.
    backlog: f64,
    /// Losses of this period that it would have left for unicast.
    unmended: f64,
    /// What it would have saved over the present choice, since it last saved nothing, in first steps.
    savings: f64,
    /// The packets that those savings took.
    packets: f64,
    /// What it has cost over each period's cheapest choice, since no choice had any savings.
    regret: f64,
}

impl ProtectionChoice {
    pub fn new(layout: Layout, most_waiting: usize) -> Self {
        let (trials, period) = Default::default();
        Self {
            layout,
            most_waiting,
            is_free: false,
            unshared: None,
            chosen: None,
            former: (0, None),
            trials,
            period,
            pace: 0.0,
            periods: 0,
            damage: 0.0,
            run: 0,
            last_arrival: Time::default(),
            has_spells: false,
            link_tight: false,
        }
    }

    pub fn chosen(&self) -> Option<Protection> {
        self.chosen
    }

    /// Says whether the line is shared with another download. The loss that it causes ends with it.
    /// Such a download that `is_harsh` does most harm in its first seconds, before any trial has ended.
    pub fn set_shared(&mut self, is_shared: bool, is_harsh: bool) {
        match (std::mem::replace(&mut self.is_free, is_shared), is_shared) {
            (false, true) => {
                self.unshared = self.chosen;
                if is_harsh || self.period.start.is_none() && self.periods == 0 && self.run == 0 {
                    self.chosen = Some(Protection::Heaviest);
                }
            }
            (true, false) => {
                self.chosen = self.chosen.min(self.unshared);
                (self.trials, self.period) = Default::default();
            }
            _ => {}
        }
    }

    /// Notes a source packet, and how many of its channel were `lost` just before it. Every block
    /// comes with `parity` symbols of its own, and `blocks_left` are still to come.
    pub fn note_packet(&mut self, arrived: Time, lost: u64, parity: u8, blocks_left: u32) {
        let elapsed = arrived - *self.period.start.get_or_insert(arrived);
        if elapsed >= PERIOD && self.period.packets >= PERIOD_PACKETS {
            let left = f64::from(blocks_left) * self.layout.source_symbols(0) as f64;
            self.end_period(elapsed.as_secs_f64(), left);
        }
        let silence = arrived - std::mem::replace(&mut self.last_arrival, arrived);
        self.has_spells |=
            lost > 0 && silence > SPELL.0 && silence.as_secs_f64() * self.pace > SPELL.1;
        self.period.packets += 1 + lost;
        self.period.lost += lost;
        self.run += 1;
        if lost > 0 {
            self.note_loss(lost as f64, parity.into());
        }
    }

    /// Takes back what the last seconds' loss suggested, as it came of taking too much.
    pub fn discount_recent_loss(&mut self) {
        if self.periods < self.former.0 + RECENT_PERIODS {
            self.chosen = self.chosen.min(self.former.1);
        }
        (self.trials, self.period) = Default::default();
    }

    pub fn note_damaged_block(&mut self) {
        self.period.damaged_blocks += 1;
    }

    fn note_loss(&mut self, lost: f64, parity: f64) {
        let run = std::mem::take(&mut self.run) as f64;
        for (trial, choice) in self.trials.iter_mut().zip(CHOICES) {
            let window = choice.map_or(0.0, |protection| {
                let most = protection.window_bytes() as f64 / self.layout.symbol_size() as f64;
                most.min(self.pace * protection.window_time().as_secs_f64())
            });
            let trusted = if self.is_free { FREE_HEADROOM } else { 1.0 };
            let drain = share(choice) * trusted + parity / self.layout.source_symbols(0) as f64;
            let depth = parity + (DEPTH * share(choice) * window - STRANDED).max(0.0);
            let backlog = (trial.backlog - run * drain).max(0.0) + lost;
            trial.unmended += (backlog - depth).max(0.0);
            trial.backlog = backlog.min(depth);
        }
    }

    fn end_period(&mut self, seconds: f64, packets_left: f64) {
        let Period { packets, lost, damaged_blocks, .. } = std::mem::take(&mut self.period);
        let mut unmended = self.trials.each_mut().map(|trial| std::mem::take(&mut trial.unmended));
        let packets = packets as f64;
        let on_channel = CHANNEL_REPAIR * (SHORT_PACKETS / packets_left).min(1.0) * packets;
        unmended[0] =
            (unmended[0] - if self.is_free || self.has_spells { 0.0 } else { on_channel }).max(0.0);
        (self.pace, self.periods) = (packets / seconds, self.periods.saturating_add(1));
        // Until the pace is known, no bucket has its depth.
        if self.periods == 1 || (lost as f64 >= HOPELESS * packets && !self.is_free) {
            return;
        }
        self.damage += (damaged_blocks as f64 / seconds - self.damage) * DAMAGE_WEIGHT;
        // Only the longest windows can outgrow a console's memory.
        let waiting = self.damage * Protection::Medium.window_time().as_secs_f64();
        let cost = |place: usize| {
            let fits =
                CHOICES[place] != Some(Protection::Medium) || waiting <= self.most_waiting as f64;
            let unmended = unmended[if fits { place } else { 0 }];
            share(CHOICES[place]) * packets + f64::from(UNICAST_COST) * unmended
        };
        let present = cost(self.chosen.map_or(0, |protection| 1 + protection.index()));
        let cheapest = (0..CHOICES.len()).map(cost).fold(present, f64::min);
        let first_step = FIRST_STEP_PACKETS.max(self.pace * FIRST_STEP.as_secs_f64());
        for (place, trial) in self.trials.iter_mut().enumerate() {
            let least = if CHOICES[place] > self.chosen { LEAST_GAIN * packets } else { 0.0 };
            let saved = (present - cost(place) - least) / first_step;
            trial.savings = (trial.savings + saved.min(MOST_PER_PERIOD)).max(0.0);
            trial.packets = if trial.savings > 0.0 { trial.packets + packets } else { 0.0 };
            trial.regret += ((cost(place) - cheapest) / first_step).min(MOST_PER_PERIOD);
        }
        self.decide(packets_left, first_step);
    }

    fn decide(&mut self, packets_left: f64, first_step: f64) {
        let trials = || self.trials.iter().zip(CHOICES);
        let step = |choice| match self.chosen {
            chosen if self.is_free && choice > chosen => EARLY_STEP / 2.0,
            None if self.link_tight => STEP_UP,
            None if self.periods < EARLY_PERIODS => EARLY_STEP,
            None => 1.0,
            chosen if choice > chosen || self.is_free => STEP_UP,
            _ => STEP_DOWN,
        };
        let is_due = trials().any(|(trial, choice)| {
            // Less protection drops no channel, so it has little to pay back.
            let seen = if choice > self.chosen { trial.packets } else { 0.0 };
            trial.savings > step(choice)
                && (self.is_free || packets_left > PAYBACK * seen.max(CHANGE_PACKETS))
        });
        if is_due {
            let saving = trials().filter(|(trial, _)| trial.savings > 0.0);
            // A bucket takes seconds to fill with a loss that it can't keep up with. Only spells
            // call for a deep one, and a full queue's loss is steady.
            let cost = |(trial, choice): &(&Trial, Option<Protection>)| {
                let is_owed = self.is_free || *choice == Some(Protection::Light);
                let owed = if is_owed { trial.backlog } else { 0.0 };
                trial.regret + f64::from(UNICAST_COST) * owed * 0.6 / first_step
            };
            let best = saving.min_by(|a, b| cost(a).total_cmp(&cost(b)));
            self.former = (self.periods, self.chosen);
            // The first few spells say little of how much the line loses.
            let is_guess = self.has_spells && self.chosen.is_none() && !self.is_free;
            let most = Some(if is_guess { Protection::Medium } else { Protection::Heaviest });
            self.chosen = best.and_then(|(_, choice)| choice).min(most);
        }
        if is_due || self.trials.iter().all(|trial| trial.savings == 0.0) {
            self.trials
                .iter_mut()
                .for_each(|trial| (trial.savings, trial.packets, trial.regret) = (0.0, 0.0, 0.0));
        }
    }
}

fn share(choice: Option<Protection>) -> f64 {
    choice.map_or(0.0, Protection::share)
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};
    use tidecast_wire::ids::ObjectId;

    use super::*;
    use Protection::{Heaviest, Heavy, Light, Medium};

    /// The choice at the end of each of 120 seconds. `loss` gives the share that is lost in a
    /// second, and spells last `spell` packets on average.
    fn choices(
        seed: u64,
        pace: u32,
        spell: f64,
        loss: impl Fn(u32) -> f64,
    ) -> Vec<Option<Protection>> {
        choices_below(false, seed, pace, spell, loss)
    }

    fn choices_below(
        link_tight: bool,
        seed: u64,
        pace: u32,
        spell: f64,
        loss: impl Fn(u32) -> f64,
    ) -> Vec<Option<Protection>> {
        let layout = Layout::new(ObjectId([0; 32]), 1 << 30, 18).unwrap();
        let mut choice = ProtectionChoice { link_tight, ..ProtectionChoice::new(layout, 96) };
        let mut rng = SmallRng::seed_from_u64(seed);
        let (mut lost, mut damaged) = (0, false);
        let second = |second: u32| {
            for packet in second * pace..(second + 1) * pace {
                let starts = loss(second) / (1.0 - loss(second)) / spell;
                if rng.random_bool(if lost > 0 { 1.0 - 1.0 / spell } else { starts }) {
                    (lost, damaged) = (lost + 1, true);
                } else {
                    let now = Time(Duration::from_secs(packet.into()) / pace);
                    choice.note_packet(now, std::mem::take(&mut lost), 1, u32::MAX);
                }
                if packet % 200 == 0 && std::mem::take(&mut damaged) {
                    choice.note_damaged_block();
                }
            }
            choice.chosen()
        };
        (0..120).map(second).collect()
    }

    #[test]
    fn each_kind_of_line_settles_on_its_companion() {
        for (pace, spell, loss, expected) in [
            (1000, 1.0, 0.001, None),
            (500, 2.0, 0.002, None),
            (30, 1.0, 0.002, None),
            (1000, 1.0, 0.01, Some(Light)),
            (1000, 1.0, 0.03, Some(Medium)),
            (1000, 20.0, 0.025, Some(Medium)),
            (30_000, 600.0, 0.025, Some(Medium)),
            (1000, 1.0, 0.08, Some(Heavy)),
            (1000, 1.0, 0.18, Some(Heaviest)),
            // So many damaged blocks would not fit in memory for a long window.
            (30_000, 1.0, 0.04, Some(Heavy)),
        ] {
            let runs = (0..10).flat_map(|seed| choices(seed, pace, spell, |_| loss).split_off(20));
            let right = runs.filter(|choice| *choice == expected).count();
            assert!(right >= 950, "{right} of 1000 for {loss} in spells of {spell} at {pace}");
        }
    }

    #[test]
    fn below_a_tight_link_only_loss_that_lasts_calls_for_a_companion() {
        let takes_one = |link_tight, lasts: u32| {
            let loss = |second| if (8..8 + lasts).contains(&second) { 0.1 } else { 0.0 };
            choices_below(link_tight, 1, 55, 1.0, loss).iter().any(Option::is_some)
        };
        assert_eq!(
            [takes_one(false, 15), takes_one(true, 15), takes_one(true, 100)],
            [true, false, true]
        );
    }

    #[test]
    fn a_lone_burst_changes_nothing() {
        let burst = |second| if second == 10 { 0.2 } else { 0.0 };
        assert!(choices(1, 1000, 1.0, burst).iter().all(Option::is_none));
    }

    #[test]
    fn protection_comes_within_seconds_and_ends_after_the_loss_does() {
        let choices = choices(1, 1000, 1.0, |second| if second < 30 { 0.08 } else { 0.0 });
        assert!(choices[4] >= Some(Medium));
        assert_eq!((choices[14], choices[30], choices[70]), (Some(Heavy), Some(Heavy), None));
    }
}
