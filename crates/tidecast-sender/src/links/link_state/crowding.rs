//! Keeps a link's [room](crate::links::room) up to date with what its witnesses see.

use std::time::Duration;

use tidecast_wire::crowding::SLOT;
use tidecast_wire::time::Time;

use super::LinkState;
use crate::base::tuning::{CHANNEL_FILL, CONTROL_BPS, MINORITY_SHARE};
use crate::links::claims::rate;
use crate::links::common_loss::{FEWEST_WITNESSES, Jury, read};
use crate::links::congestion::{LinkPart, OVERFLOW, SlotReading, Verdict};
use crate::links::division::Division;
use crate::links::feedback::Workload;
use crate::links::link_title::LinkTitle;
use crate::links::outlook::Outlook;
use crate::links::room::Overflow;
use crate::links::title_cost::Demand;
use crate::links::witnesses::Testimony;

/// A load under this share of a link's room hardly fills it, so it then takes this many witnesses. Fewer may
/// all have like lines, and can relieve a link by themselves.
const LIGHT: (f64, usize) = (0.01, 6);
/// A rise in its layers overflows a link within this long, if at all.
const RISE: Duration = Duration::from_millis(1200);
/// Nothing shows how many flows are behind neighbours' bursts, so they are taken for so many.
const NEIGHBOURS: f64 = 8.0;
/// A higher link explains a lower one's loss if it has this share of it.
const EXPLAINED: f64 = 0.67;
/// Its reading comes up to this much later.
const LATER_ABOVE: Duration = Duration::from_secs(1);

impl LinkState {
    /// Takes in a sample from one of this edge's own witnesses, or from another edge's. A late one is
    /// read at once, and this returns what its slot's witnesses have in common.
    pub fn hear_sample(
        &mut self,
        now: Time,
        testimony: Testimony,
        is_own: bool,
    ) -> Option<Testimony> {
        let title = self.titles.get_mut(&testimony.title.key).filter(|_| self.own.consoles > 0)?;
        if testimony.sample.is_late {
            return self.hear_late_sample(now, testimony, is_own);
        }
        let sample = title.note_sample(now, testimony.sample);
        self.samples.add(now, Testimony { sample, ..testimony }, is_own);
        None
    }

    fn hear_late_sample(
        &mut self,
        now: Time,
        testimony: Testimony,
        is_own: bool,
    ) -> Option<Testimony> {
        let (number, branches) = (testimony.sample.slot, self.all_witnesses());
        self.late_samples.review(now);
        self.late_samples.add(now, testimony, is_own);
        let mut testimonies = self.late_samples.slots().find(|it| it.number == number)?.testimonies;
        testimonies.retain(|it| it.branch.is_in(branches));
        let (reading, mut common) = read(&testimonies, self.jury(branches))?;
        if testimonies.len() >= self.fewest_witnesses(now) {
            self.is_stirred |= self.congestion.note_late(now, &reading);
        }
        common.sample.is_late = true;
        Some(common)
    }

    /// A bit for each, on any edge.
    fn all_witnesses(&self) -> u64 {
        let others = self.others.values().map(|(_, usage)| usage.witness_branches);
        others.fold(self.witnesses.bits(), |all, bits| all | bits)
    }

    fn fewest_witnesses(&self, now: Time) -> usize {
        let is_light = self.load_bps(now) < LIGHT.0 * self.room.bps(now) as f64;
        if is_light && !self.room.lower_effort { LIGHT.1 } else { FEWEST_WITNESSES }
    }

    pub fn has_new_samples(&self) -> bool {
        self.samples.has_news()
    }

    /// Its part in its consoles' trouble, if it has any now.
    pub fn part(&self, now: Time) -> Option<LinkPart> {
        Some(self.congestion.part).filter(|it| now < it.until)
    }

    /// The fastest line that a console below it has found.
    pub fn fastest_line_bps(&self) -> Option<f64> {
        self.titles.values().filter_map(LinkTitle::fastest_line).max().map(rate)
    }

    /// What following it costs this edge. Consoles count at their access links.
    pub fn workload(&self) -> Workload {
        let is_watched = self.supply.is_access && self.outlook.beat.is_some();
        let count = |it: u32| if is_watched { it } else { 0 };
        Workload {
            links: 1,
            busy_links: self.is_busy().into(),
            consoles: count(self.own.consoles),
            witnesses: count(self.witnesses.bits().count_ones()),
        }
    }

    /// Reads the new samples, where the links above lose the share `lost_above`. Returns what its
    /// witnesses have in common, for the next of those.
    pub fn read_samples(&mut self, now: Time, lost_above: f64) -> Vec<Testimony> {
        self.samples.review(now);
        let branches = self.all_witnesses();
        let (jury, fewest) = (self.jury(branches), self.fewest_witnesses(now));
        let mut shown = Vec::new();
        for mut slot in self.samples.slots().filter(|it| !self.congestion.has_read(it.number)) {
            slot.testimonies.retain(|it| it.branch.is_in(branches));
            let Some((reading, testimony)) = read(&slot.testimonies, jury) else { continue };
            let is_enough = slot.testimonies.len() >= fewest;
            let reading = SlotReading { slot: slot.number, heard: slot.heard, reading };
            shown.push((is_enough.then_some(reading), testimony));
        }
        for reading in shown.iter().filter_map(|it| it.0) {
            self.follow_reading(now, reading, lost_above);
        }
        shown.into_iter().map(|it| it.1).collect()
    }

    /// The samples that the other edges need. A higher link is read only if nearly all its witnesses agree.
    pub(super) fn tell_samples(&mut self, now: Time) -> Vec<Testimony> {
        let own = self.jury(self.witnesses.bits());
        let fewest = if own.are_homes { 1 } else { Jury { are_homes: true, ..own }.quorum() };
        self.late_samples.review(now);
        [self.samples.tell(fewest), self.late_samples.tell(fewest)].concat()
    }

    pub(super) fn demands(&self) -> Vec<Demand> {
        self.titles.values().map(LinkTitle::demand).collect()
    }

    pub(super) fn follow_division(&mut self, now: Time, division: &Division) {
        let is_crowded = self.room.is_crowded(now);
        let members = self.total.consoles.saturating_sub(self.total.unreached);
        let outlook = Outlook {
            is_short: division.is_short,
            is_crowded,
            lower_effort: self.room.lower_effort,
            part: self.congestion.part,
            members: 1 << members.max(1).ilog2(),
            can_be_read: members as usize >= FEWEST_WITNESSES,
            beat: (is_crowded || self.congestion.is_watched(now)).then_some(self.pace.beat),
        };
        self.has_news |= std::mem::replace(&mut self.outlook, outlook) != outlook;
    }

    fn jury(&self, branches: u64) -> Jury {
        Jury { witnesses: branches.count_ones() as usize, are_homes: self.supply.is_access }
    }

    fn follow_reading(&mut self, now: Time, reading: SlotReading, lost_above: f64) {
        let beat = SLOT * self.pace.beat.into();
        let verdict = self.congestion.note(now, reading, beat);
        tracing::debug!(?now, slot = reading.slot, reading = ?reading.reading, room = self.room.bps(now), load = self.load_bps(reading.heard - SLOT), "read a link");
        match verdict {
            Some(Verdict::Overflow { loss, .. }) if lost_above > EXPLAINED * loss => {
                self.room.take_back(now, now - LATER_ABOVE);
            }
            Some(Verdict::Overflow { heard, loss, carried, is_brief }) => {
                let (load_bps, mut least_bps) = (self.load_bps(heard - SLOT), self.least_bps());
                // A brief overflow undoes a rise of the link's own layers. If it lost packets, they
                // also give up what they hold beyond their share.
                if is_brief {
                    let held_bps = |at| self.titles.values().map(|it| it.held_bps(at)).sum::<f64>();
                    let gives_way = loss > OVERFLOW[0] && !self.room.lower_effort;
                    let share_bps = if gives_way { self.share_bps() } else { f64::MAX };
                    let before_bps = held_bps(heard - RISE).min(share_bps);
                    if held_bps(now) <= before_bps {
                        return;
                    }
                    let control_bps = f64::from(self.total.consoles) * CONTROL_BPS;
                    least_bps = least_bps.max((before_bps + control_bps) / CHANNEL_FILL + 1.0);
                }
                let overflow = Overflow { heard, carried_bps: carried * load_bps, loss, least_bps };
                self.room.note(now, overflow, self.pace.hold);
            }
            Some(Verdict::LosesAtAnyLoad { since }) => self.room.take_back(now, since),
            None => {}
        }
    }

    /// What its consoles would get by TCP beside [`NEIGHBOURS`].
    fn share_bps(&self) -> f64 {
        let consoles = f64::from(self.total.consoles);
        self.supply.rate_bps as f64 * consoles / (consoles + NEIGHBOURS)
    }

    /// What it takes to keep every title's lowest layer open, with room to spare for the rest.
    fn least_bps(&self) -> f64 {
        let lowest_bps: f64 = self.titles.values().map(|it| it.cost.layer_bps(0)).sum();
        (lowest_bps + f64::from(self.total.consoles) * CONTROL_BPS)
            / (CHANNEL_FILL - MINORITY_SHARE)
    }

    /// The most that has been offered to the link since then. A reading errs high, as the next can lower it.
    fn load_bps(&self, since: Time) -> f64 {
        let layers_bps: f64 = self.titles.values().map(|it| it.most_bps_since(since)).sum();
        layers_bps + self.total.unicast_bps as f64 + self.total.relay_bps as f64
    }
}
