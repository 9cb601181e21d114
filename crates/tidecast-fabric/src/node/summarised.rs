//! The switch's side of this host's [summarised lines](crate::summary), which other threads drive.

use std::collections::BTreeMap;
use std::sync::Arc;

use rustc_hash::FxHashMap;
use tidecast_net::Waker;

use super::batch::{Arrival, Batch};
use super::message::Upstream;
use crate::address::{Flow, edge_of};
use crate::model::Nanos;
use crate::model::group_stats::GroupStats;
use crate::summary::{FlowTallies, LineEvent, Mailbox, Membership, TallyReport, ToLines, ToSwitch};
use crate::{Change, ChangeId, Fabric, Health, SummaryLines};

/// A thread that leaves this much unread gets no more packets, and they count as unplanned drops.
const MAX_HELD_BYTES: usize = 1 << 30;

#[derive(Default)]
pub(super) struct Summarised {
    mailboxes: Vec<Mailbox>,
    /// By line, its thread and its place there.
    places: FxHashMap<u32, (usize, usize)>,
    /// By thread, this round's unicast.
    arrivals: Vec<Vec<(usize, Arrival)>>,
    /// How many threads need each flow under each link.
    interests: FxHashMap<(Flow, u32), u32>,
    pub interest_changes: Vec<(Flow, u32, bool)>,
    /// How many consoles have joined each channel for each source.
    audiences: FxHashMap<Flow, i64>,
}

impl Summarised {
    /// Deals the host's summarised lines to so many threads.
    pub fn new(
        fabric: &Arc<Fabric>,
        (host, threads): (usize, usize),
        switch: &Waker,
    ) -> (Self, Vec<SummaryLines>) {
        let here = fabric.directory().lines_on(host);
        // The lines of a summarised link stay together.
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for line in here.filter(|&line| fabric.topology.is_summarised(line)) {
            let link = fabric.topology.summarised_link_of(line);
            groups.entry(link.ok_or(line)).or_default().push(line);
        }
        let (mut all, threads) = (Self::default(), threads.max(1).min(groups.len()));
        let share = |thread| {
            let own = groups.values().skip(thread).step_by(threads);
            let mut lines = Vec::from_iter(own.flatten().copied());
            lines.sort_unstable();
            all.places.extend(lines.iter().zip(0..).map(|(&line, place)| (line, (thread, place))));
            all.arrivals.push(Vec::new());
            all.mailboxes.push(Mailbox::default());
            SummaryLines::new(fabric.clone(), lines, all.mailboxes[thread].clone(), switch.clone())
        };
        let shares = (0..threads).map(share).collect();
        (all, shares)
    }

    /// Takes a unicast packet of this round's batch, and returns whether the line is one of these.
    pub fn take_unicast(&mut self, line: u32, arrival: Arrival) -> bool {
        let place = self.places.get(&line);
        place.inspect(|&&(thread, place)| self.arrivals[thread].push((place, arrival))).is_some()
    }

    pub fn hand_on(&mut self, batch: &Arc<Batch>) {
        let threads = self.mailboxes.iter().zip(&mut self.arrivals);
        for (mailbox, arrivals) in threads.filter(|(_, arrivals)| !arrivals.is_empty()) {
            let size = (arrivals.len(), batch.bytes.capacity());
            post(mailbox, size, ToLines::Unicast(Arc::clone(batch), std::mem::take(arrivals)));
        }
    }

    pub fn take_tallies(&self, host: usize, report: TallyReport, stats: &mut GroupStats) {
        report.flows.iter().for_each(|news| stats.packet(news.flow, news.stamp));
        let size = (report.flows.len(), report.flows.iter().map(FlowTallies::size).sum());
        let report = Arc::new(report);
        self.mailboxes.iter().for_each(|it| post(it, size, ToLines::Tallies(host, report.clone())));
    }

    pub fn tell(&self, line: usize, event: LineEvent) {
        if let Some(&(thread, place)) = line.try_into().ok().and_then(|it| self.places.get(&it)) {
            self.mailboxes[thread].lock().to_lines.push(ToLines::Event(place, event));
        }
    }

    pub fn apply_to_links(&self, links: &[usize], id: ChangeId, change: Change) {
        for mailbox in &self.mailboxes {
            mailbox.lock().to_lines.push(ToLines::ChangeLinks(links.to_vec(), id, change));
        }
    }

    pub fn undo(&self, id: ChangeId) {
        self.mailboxes.iter().for_each(|it| it.lock().to_lines.push(ToLines::Undo(id)));
    }

    /// Takes in the threads' news, and returns the packets that have come up their lines.
    pub fn collect(&mut self, stats: &mut GroupStats, now: Nanos) -> Vec<Upstream> {
        let mut packets = Vec::new();
        for thread in 0..self.mailboxes.len() {
            let letters = self.mailboxes[thread].lock().take_for_switch();
            for letter in letters {
                match letter {
                    ToSwitch::Packet(packet) => packets.push(packet),
                    ToSwitch::Interest(flow, link, wanted) => self.count(flow, link, wanted),
                    ToSwitch::Membership([before, after]) => {
                        self.count_member(&after, 1, stats, now);
                        self.count_member(&before, -1, stats, now);
                    }
                }
            }
        }
        packets
    }

    pub fn interests(&self) -> impl Iterator<Item = (Flow, u32)> {
        self.interests.iter().filter(|(_, threads)| **threads > 0).map(|(interest, _)| *interest)
    }

    /// Adds, for each edge, the consoles that are joined to a group that it is sending to.
    pub fn add_reach(&self, reach: &mut [u32], stats: &GroupStats, now: Nanos) {
        for (&flow, &consoles) in self.audiences.iter().filter(|it| stats.is_flowing(*it.0, now)) {
            reach.get_mut(edge_of(flow.source)).into_iter().for_each(|it| *it += consoles as u32);
        }
    }

    pub fn health(&self) -> Health {
        let mut health = Health::default();
        self.mailboxes.iter().for_each(|mailbox| health.merge(&mailbox.lock().health));
        health
    }

    fn count(&mut self, flow: Flow, link: u32, wanted: bool) {
        let threads = self.interests.entry((flow, link)).or_default();
        *threads = if wanted { *threads + 1 } else { *threads - 1 };
        if *threads == u32::from(wanted) {
            self.interest_changes.push((flow, link, wanted));
        }
    }

    fn count_member(&mut self, of: &Membership, step: i64, stats: &mut GroupStats, now: Nanos) {
        of.channels.iter().for_each(|&flow| *self.audiences.entry(flow).or_default() += step);
        for channel in of.channels.chunk_by(|a, b| a.group == b.group) {
            stats.change(channel[0].group, step, step * i64::from(of.is_watched), now);
        }
    }
}

fn post(mailbox: &Mailbox, (packets, bytes): (usize, usize), letter: ToLines) {
    let mut mail = mailbox.lock();
    if mail.held_bytes < MAX_HELD_BYTES {
        mail.held_bytes += bytes;
        mail.to_lines.push(letter);
    } else {
        mail.health.unplanned_drops += packets as u64;
    }
}
