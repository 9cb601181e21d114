//! The tables of a scenario file for Wi-Fi, disks and a link's neighbours.

use serde::Deserialize;
use tidecast_fabric::{Activity, DriveKind, FolderKind, Neighbours, Rival, Wifi};
use tidecast_trust::units::{Rate, Span};

/// The drives of a crowd's consoles.
#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ConsoleDisk {
    /// What they are.
    pub kind: DriveKind,
    /// How many times smaller than real ones the scenario's sizes and rates are.
    pub scale: Option<f64>,
    /// What the consoles unpack their titles to, unless they keep each as one file.
    pub folder: Option<FolderKind>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct WifiTable {
    rate: Rate,
    basic_rate: Option<Rate>,
    #[serde(default)]
    fair: bool,
    pub buffer: Option<Span>,
    pub dtim: Option<Span>,
    #[serde(default)]
    multicast_loss: f64,
    #[serde(default)]
    fading: f64,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct NeighboursTable {
    count: u32,
    line: Rate,
    tcp: Option<Rival>,
    on: Option<Span>,
    off: Option<Span>,
    video: Option<Rate>,
}

impl WifiTable {
    pub fn resolve(&self) -> Result<Wifi, String> {
        if self.basic_rate.is_none() && (self.dtim.is_some() || self.multicast_loss != 0.0) {
            return Err("Wi-Fi's `dtim` and `multicast_loss` need a `basic_rate`".into());
        }
        let usual = Wifi::new(self.rate.0);
        let wifi = Wifi {
            basic_rate_bps: self.basic_rate.map(|rate| rate.0),
            fair: self.fair,
            buffer: self.buffer.map_or(usual.buffer, |span| span.0),
            dtim: self.dtim.map(|span| span.0),
            multicast_loss: self.multicast_loss,
            fading: self.fading,
            ..usual
        };
        Ok(wifi.check().map(|()| wifi)?)
    }
}

impl NeighboursTable {
    pub fn resolve(&self) -> Result<Neighbours, String> {
        let activity = match (self.on, self.off, self.video) {
            (None, None, None) => Activity::Endless,
            (Some(on), Some(off), None) => Activity::Spells { on: on.0, off: off.0 },
            (None, None, Some(best)) => Activity::Video { best_bps: best.0 },
            _ => return Err("neighbours take `on` with `off`, or `video`, or none of those".into()),
        };
        let control = self.tcp.unwrap_or(Rival::Cubic);
        let neighbours = Neighbours { count: self.count, line_bps: self.line.0, control, activity };
        Ok(neighbours.check().map(|()| neighbours)?)
    }
}
