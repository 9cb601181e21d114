//! The load of downloads that end before they have told their edge which layers they hold.
//!
//! Each is shown on its links after it has ended, for as long as it took, so that a link's mean load comes out right.

use std::collections::HashMap;
use std::time::Duration;

use tidecast_wire::ids::Name;
use tidecast_wire::message::PROMPT_REPORTS;
use tidecast_wire::time::Time;

use super::status::LinkStatus;
use crate::finished::Record;

/// A download's first report may come before it is on any layer, and its second names them.
const BRIEF: Duration = PROMPT_REPORTS.saturating_mul(2);
/// Loads are means over this long or more.
const SHORTEST: Duration = Duration::from_secs(1);

#[derive(Debug, Default)]
pub(crate) struct BriefLoads(HashMap<Name, Load>);

#[derive(Debug)]
struct Load {
    bps: u64,
    until: Time,
}

impl BriefLoads {
    /// Takes in a download that has just finished. Those of one link share its layers, so the fastest stands for all.
    pub fn note(&mut self, now: Time, record: &Record, took: Duration, fastest_line_bps: u64) {
        if took >= BRIEF || record.bytes.channel == 0 {
            return;
        }
        let took = took.max(SHORTEST);
        let bps =
            fastest_line_bps.min((8.0 * record.bytes.channel as f64 / took.as_secs_f64()) as u64);
        for link in &record.place.links {
            if self.0.get(link).is_none_or(|load| load.bps <= bps || load.until < now + SHORTEST) {
                self.0.insert(link.clone(), Load { bps, until: now + took });
            }
        }
    }

    pub fn forget_past(&mut self, now: Time) {
        self.0.retain(|_, load| now < load.until);
    }

    pub fn show_on(&self, link: &mut LinkStatus) {
        let brief_bps = self.0.get(&link.name).map_or(0, |load| load.bps);
        link.multicast_bps = link.multicast_bps.max(brief_bps);
    }
}
