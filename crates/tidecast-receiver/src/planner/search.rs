//! Improving a schedule: undo or change part of it, finish it afresh, and keep it if it costs less.

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::builder;
use super::outlook::Outlook;
use super::schedule::{Schedule, Step, Turn};
use tidecast_wire::layout::Layout;

/// Trials before a switch, for an object of [`USUAL_BYTES`] with [`USUAL_SPANS`] to go.
const USUAL_TRIALS: f64 = 16.0;
const USUAL_BYTES: f64 = (64 << 20) as f64;
const USUAL_SPANS: f64 = 16.0;
/// A search holds up the socket and the joins that it decides, so none takes more than this many
/// times the usual trials, or about 5 ms.
const MOST_EFFORT: f64 = 40.0;
/// A console that is short of CPU slips, and must not spend more for that. It saves up for this many
/// of its longest searches, and earns one by receiving this share of the object, or these bytes.
const SAVED_SEARCHES: f64 = 3.0;
const EARNS_A_SEARCH: (f64, f64) = (0.125, (64 << 20) as f64);
/// What a search gets when that has run out.
const LEAST_EFFORT: f64 = 2.0;

/// Why a search is made.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Occasion {
    /// A switch is about to be made.
    Switch,
    /// The schedule has fallen behind, so that the joined channels are in question too.
    Slip,
    /// The room for channels has changed. What is joined or left now can't be taken back cheaply.
    Upset,
}

#[derive(Debug)]
pub(super) struct Search {
    rng: SmallRng,
    /// A larger object pays for more search.
    effort: f64,
    /// The effort that it may spend now.
    credit: f64,
    blocks_a_search: f64,
    /// The fewest blocks that have been needed.
    least_needed: u32,
    trial: Schedule,
    order: Vec<Turn>,
}

impl Search {
    /// The seed is fixed, so that a download can be replayed.
    pub fn new(layout: &Layout) -> Self {
        let effort = (layout.length() as f64 / USUAL_BYTES).clamp(0.4, 10.0);
        Self {
            rng: SmallRng::seed_from_u64(0),
            effort,
            credit: f64::INFINITY,
            blocks_a_search: (f64::from(layout.blocks()) * EARNS_A_SEARCH.0)
                .clamp(1.0, EARNS_A_SEARCH.1 / layout.block_size() as f64),
            least_needed: layout.blocks(),
            trial: Schedule::default(),
            order: Vec::new(),
        }
    }

    /// Earns the credit for the blocks that have come, now that so many are `needed`.
    pub fn earn(&mut self, needed: u32) {
        let came = self.least_needed.saturating_sub(needed);
        self.least_needed -= came;
        let longest = self.effort_for(Occasion::Upset);
        self.credit = (self.credit + longest * f64::from(came) / self.blocks_a_search)
            .min(longest * SAVED_SEARCHES);
    }

    /// Adds steps until nothing is left to bring.
    pub fn complete(&mut self, schedule: &mut Schedule, outlook: &Outlook) {
        builder::complete(schedule, f64::INFINITY, &mut self.rng, outlook);
    }

    /// Tries a bounded number of variations on `best`.
    pub fn improve(&mut self, best: &mut Schedule, occasion: Occasion, outlook: &Outlook) {
        if outlook.spans.is_empty() {
            return;
        }
        let effort = self.effort_for(occasion).min(self.credit.max(LEAST_EFFORT));
        self.credit = (self.credit - effort).max(0.0);
        let restart_chance = if occasion == Occasion::Switch { 0.1 } else { 0.6 };
        // Trials get cheaper toward the end, where they also matter most. After trouble has left
        // many spans, each step of a trial is dearer too.
        let ease = (USUAL_SPANS + 4.0) / (outlook.spans.len() as f64 + 4.0);
        let trials = USUAL_TRIALS * effort * ease * ease.min(1.0);
        for _ in 0..trials as u32 {
            self.vary(&best.steps, restart_chance, outlook);
            self.trial.replay(&self.order, outlook);
            let bound = if best.spans.is_empty() { best.cost(outlook) } else { f64::INFINITY };
            if builder::complete(&mut self.trial, bound, &mut self.rng, outlook)
                && self.trial.cost(outlook) < bound
            {
                std::mem::swap(best, &mut self.trial);
            }
        }
    }

    fn effort_for(&self, occasion: Occasion) -> f64 {
        let weight = match occasion {
            Occasion::Switch => 1.0,
            Occasion::Slip => 4.0,
            Occasion::Upset => 24.0,
        };
        (weight * self.effort).min(MOST_EFFORT)
    }

    /// Sets `order` to that of `steps`, with one random change.
    fn vary(&mut self, steps: &[Step], restart_chance: f64, outlook: &Outlook) {
        let (rng, order) = (&mut self.rng, &mut self.order);
        order.clear();
        order.extend(steps.iter().map(|step| step.turn));
        let ahead = steps.iter().take_while(|step| step.stays).count()..steps.len();

        if ahead.is_empty() || rng.random_bool(restart_chance) {
            // Keep only some of the joined channels.
            let kept = rng.random::<f64>().sqrt();
            order.truncate(ahead.start);
            order.retain(|_| rng.random_bool(kept));
        } else if rng.random_bool(0.6) {
            // Cut off the end, mostly near the front: that is what is about to be settled.
            order.truncate(
                ahead.start + (rng.random::<f64>().powi(4) * ahead.len() as f64) as usize,
            );
        } else {
            let (from, to) = (rng.random_range(ahead.clone()), rng.random_range(ahead));
            let mut channel = order.remove(from).channel;
            if rng.random() {
                let rates = &outlook.segments[outlook.channels[channel].segment].usable;
                channel = rates[rng.random_range(0..rates.len())];
            }
            order.insert(to, Turn { channel, not_before: 0.0, interrupts: false });
        }
    }
}
