//! What a session needs of its console's links, from its hello to its log line.

use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use tidecast_wire::catalogue::{Stack, Title};
use tidecast_wire::ids::{ConsoleId, EdgeId, Name};
use tidecast_wire::message::{ChannelStatus, Measurements};
use tidecast_wire::refusal::Refusal;
use tidecast_wire::time::Time;

use super::allocator::Opening;
use super::attachment::Attachment;
use super::channel_set::ChannelSet;
use super::home::EdgeLoads;
use super::table::LinkTable;

/// A console's measurements count once in this long, however often it sends them.
const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
/// A move can cost half a second, so a download with less than this to go stays where it is.
const WORTH_MOVING: Duration = Duration::from_secs(60);
/// A console that leaves this soon after an invitation has moved, and its download goes on.
const MOVE_TIME: Duration = Duration::from_secs(10);

pub(crate) struct ConsoleLinks {
    pub attachment: Attachment,
    title: Arc<Title>,
    address: IpAddr,
    arrived: Time,
    /// The share of the edge's latest packets to the console that were lost.
    pub unicast_loss: f32,
    /// The console's latest measurements, and the last that were counted.
    measured: Option<Measurements>,
    sampled: (Time, Option<Measurements>),
    /// What its last channel status allowed.
    told: Opening,
    told_congested: bool,
    invited: Option<Time>,
}

impl ConsoleLinks {
    pub fn new(
        now: Time,
        table: Arc<LinkTable>,
        (address, stack): (IpAddr, Stack),
        title: &Arc<Title>,
    ) -> Self {
        let attachment = Attachment::new(table, address, stack, title);
        Self {
            told: attachment.opening(),
            told_congested: false,
            attachment,
            title: title.clone(),
            address,
            arrived: now,
            unicast_loss: 0.0,
            measured: None,
            sampled: (now, None),
            invited: None,
        }
    }

    /// Finds the console's links again if the map or its address has changed.
    pub fn follow(&mut self, table: &Arc<LinkTable>, address: IpAddr) {
        if !Arc::ptr_eq(table, self.attachment.table()) || address != self.address {
            self.address = address;
            self.attachment = self.attachment.moved_to(table.clone(), address, &self.title);
        }
    }

    /// The title's channel status, with what the console's links allow.
    pub fn channel_status(&mut self, title_wide: &ChannelStatus) -> ChannelStatus {
        (self.told, self.told_congested) =
            (self.attachment.opening(), self.attachment.link_congested);
        let Opening { tier: open_tier, shed, unicast_price, is_tight, .. } = self.told;
        ChannelStatus {
            open_tier,
            shed: shed.iter().collect(),
            unicast_price,
            link_congested: self.told_congested,
            link_tight: is_tight,
            link_narrow: self.attachment.is_narrow(),
            ..title_wide.clone()
        }
    }

    /// What the console takes its line's rate to be.
    pub fn line_bps(&self) -> u64 {
        self.measured.map_or(0, |measured| measured.line_bps)
    }

    /// Whether its links allow other channels than it was told.
    pub fn has_news(&self) -> bool {
        let opening = self.attachment.opening();
        (opening.tier, opening.shed) != (self.told.tier, self.told.shed)
    }

    /// Whether it has yet to be told to leave one of these channels, or of congestion.
    pub fn has_urgent_news(&self, channels: ChannelSet) -> bool {
        let untold = self.attachment.opening().shed.without(self.told.shed);
        channels.without(untold) != channels
            || self.attachment.link_congested != self.told_congested
    }

    /// Takes in measurements. They are evidence about its links only if the console `speaks`.
    pub fn measure(&mut self, now: Time, measured: Measurements, speaks: bool) {
        self.measured = Some(measured);
        // Totals that go back to an earlier connection say nothing of the links as they are now.
        let stayed = now - self.arrived + SAMPLE_INTERVAL;
        let is_first_stay = Duration::from_millis(measured.elapsed_ms) < stayed;
        let (then, before) = self.sampled;
        match before.or(is_first_stay.then(Measurements::default)) {
            Some(_) if now - then < SAMPLE_INTERVAL => return,
            Some(before) if speaks => {
                self.attachment.measure(&before, &measured, self.unicast_loss)
            }
            _ => {}
        }
        self.sampled = (now, Some(measured));
    }

    /// The home edge to invite the console to, if it should move and has not been invited yet.
    pub fn invite_home(&mut self, now: Time, loads: &EdgeLoads) -> Option<EdgeId> {
        let measured = self.measured.filter(|_| self.invited.is_none())?;
        let bits = 8.0 * f64::from(measured.missing_blocks) * self.title.layout.block_size() as f64;
        if bits < WORTH_MOVING.as_secs_f64() * measured.line_bps as f64 {
            return None;
        }
        let home = self.attachment.table().homes.better_edge(self.attachment.link(), loads)?;
        self.invited = Some(now);
        Some(home)
    }

    /// Logs how the download ended here, and counts it on its links.
    pub fn finish(&self, (console, name): (&ConsoleId, &Name), refusal: Option<Refusal>) {
        let completed = self.measured.is_some_and(|measured| measured.missing_blocks == 0);
        let outcome = match refusal {
            _ if completed => "completed",
            Some(_) => "refused",
            None if self.invited.is_some_and(|at| self.sampled.0 - at < MOVE_TIME) => return,
            None => "disconnected",
        };
        self.attachment.count_outcome(completed);
        let measured = self.measured.unwrap_or_default();
        let bytes = |symbols: u64| symbols.saturating_mul(self.title.layout.symbol_size() as u64);
        tracing::info!(
            outcome,
            reason = refusal.filter(|_| !completed).map(|reason| reason.to_string()),
            console = console.as_str(),
            address = %self.address,
            title = name.as_str(),
            link = self.attachment.table().map.link(self.attachment.link()).name.as_str(),
            seconds = measured.elapsed_ms as f64 / 1000.0,
            multicast_bytes = bytes(measured.channel_packets),
            unicast_bytes = bytes(measured.unicast_symbols),
            "a download ended"
        );
    }
}
