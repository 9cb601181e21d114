//! How the rest of each home fared, and each link's neighbours.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::Serialize;
use tidecast_fabric::{SharedLinks, TcpDownload};

use super::merged::Merged;
use super::row::{Row, seconds};
use super::sums::{longest, median, ratio};
use crate::scenario::{LinkCopy, Scenario, Target};

/// The games of a crowd's homes: the worst lag, and otherwise medians. A late second has a lag of over 100 ms.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Games {
    median_lag_s: f64,
    worst_lag_s: f64,
    late_share: f64,
    loss: f64,
}

/// The videos of a crowd's homes: the longest stall, and otherwise medians. Quality is the mean rate over the best.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Videos {
    quality: f64,
    longest_stall_s: f64,
    loss: f64,
}

impl Games {
    pub(super) fn new(rows: &[&Row]) -> Self {
        Self {
            median_lag_s: median(rows, |row| {
                seconds(row.game.as_deref().copied().unwrap_or_default().median_lag)
            }),
            worst_lag_s: longest(
                rows.iter().flat_map(|row| &row.game).map(|it| seconds(it.worst_lag)),
            ),
            late_share: median(rows, |row| {
                row.game.as_deref().copied().unwrap_or_default().late_share
            }),
            loss: median(rows, |row| row.game.as_deref().copied().unwrap_or_default().loss),
        }
    }
}

impl Videos {
    pub(super) fn new(rows: &[&Row]) -> Self {
        Self {
            quality: median(rows, |row| row.video.as_deref().copied().unwrap_or_default().quality),
            longest_stall_s: longest(
                rows.iter().flat_map(|row| &row.video).map(|it| seconds(it.stalled)),
            ),
            loss: median(rows, |row| row.video.as_deref().copied().unwrap_or_default().loss),
        }
    }
}

/// What the neighbours on all copies of a link got, over what they get beside the same downloads by TCP.
pub(super) fn neighbours_keep(
    scenario: &Scenario,
    merged: &Merged,
    link: usize,
    below: &BTreeMap<LinkCopy, Vec<&Row>>,
) -> f64 {
    let (mut got, mut owed) = (0, 0);
    let copies = below.range(LinkCopy { link, copy: 0 }..LinkCopy { link: link + 1, copy: 0 });
    for (&copy, rows) in copies.filter(|_| !scenario.links[link].neighbours.is_empty()) {
        let traffic = merged.links.get(&copy).map_or(&[][..], Vec::as_slice);
        let lasted =
            Duration::from_millis(traffic.iter().map(|it| it.neighbour_ms).max().unwrap_or(0));
        let downloads = rows.iter().filter(|row| row.recorded).map(|row| TcpDownload {
            at: Duration::from_secs_f64(row.start_s.min(seconds(scenario.time_limit))),
            line_bps: row.line_bps,
            bytes: row.delivered_bytes,
        });
        let changes = scenario.events.iter().filter_map(|event| {
            let hits = matches!(&event.target, Target::Link(copies) if copies.contains(copy));
            let ends = event.at.saturating_add(event.lasts.unwrap_or(Duration::MAX));
            Some((event.at..ends, event.action.change().filter(|_| hits)?))
        });
        got += traffic.iter().map(|it| it.neighbour_bytes).sum::<u64>();
        owed += SharedLinks::neighbours_beside_tcp(
            (scenario.seed, scenario.index_of(copy), &scenario.fabric_link(copy)),
            &Vec::from_iter(downloads),
            &Vec::from_iter(changes),
            lasted.min(scenario.time_limit),
        );
    }
    ratio(got, owed)
}
