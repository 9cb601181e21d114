//! Plays a release step by step, with the crowd as a fluid. No link or edge fails, and no rate changes.

use std::ops::RangeInclusive;

use anyhow::Result;
use tidecast_report::scenario::Shape;
use tidecast_sender::plan;
use tidecast_wire::catalogue::Provider;
use tidecast_wire::code::ROW_BYTES;
use tidecast_wire::ids::ObjectId;
use tidecast_wire::layout::Layout;
use tidecast_wire::network_map::NetworkMap;

use super::flow::{Completion, Flow};
use super::network::{Load, Network};
use crate::spread::Histogram;

/// The rates of line that stand for the crowd's, which are spread evenly on a logarithmic scale.
const LINES: u32 = 16;
/// The crowd arrives in this many cohorts. A large map has fewer, so that all its flows together
/// have about `MOST_COHORTS`.
const COHORTS: RangeInclusive<usize> = 40..=1000;
const MOST_COHORTS: usize = 4_000_000;
/// The seconds that a console loses to its handshake, and to finding its line's rate.
const START: f64 = 2.0;
/// A step is this share of the fastest download. Once all have arrived, it may grow to as much of
/// the time since.
const STEP: f64 = 0.02;

pub(super) struct Release {
    pub length: u64,
    pub consoles: f64,
    /// The seconds over which they arrive.
    pub over: f64,
    pub shape: Shape,
    /// The seconds before those in which some arrive, evenly, and the share that do.
    pub preload: f64,
    pub preloaded: f64,
    pub lines_bps: RangeInclusive<f64>,
    /// The share of consoles without multicast, and the share of the others' bytes that is unicast.
    pub without_multicast: f64,
    pub repair: f64,
    /// What the edges can send in all.
    pub ports_bps: f64,
    /// What each repeater in the map can send.
    pub repeater_bps: f64,
    /// Whether a link that is short of room for unicast gets the relays that it lacks.
    pub adds_relays: bool,
}

#[derive(Clone)]
pub(super) struct Forecast {
    pub consoles_at_once: f64,
    pub from_edges_bps: f64,
    /// Each link's peaks, in the map's order.
    pub links: Vec<Load>,
    pub completion: Completion,
}

pub(super) fn forecast(map: &NetworkMap, release: &Release) -> Result<Forecast> {
    let unknown = Provider {
        slowest_line_bps: 0,
        fastest_line_bps: 0,
        backbone_bps: 0,
        narrowest_link_bps: 0,
    };
    let provider = map.provider(unknown);
    let block_log2 = plan::block_log2(release.length, &provider);
    let layout = Layout::new(ObjectId([0; 32]), release.length, block_log2)?;
    let bare_bits = 8.0 * release.length as f64;
    let packets = release.length as f64 / ROW_BYTES as f64 * layout.columns() as f64;
    let bits = packets * layout.packet_bits() as f64;

    let access_links = map.access_links().count();
    let cohorts = MOST_COHORTS / (access_links * 2 * LINES as usize);
    let cohorts = cohorts.clamp(*COHORTS.start(), *COHORTS.end());
    let cohort = release.consoles / (access_links * cohorts) as f64;
    let plan = plan::derive(&layout, &provider, None);
    let mut network = Network::new(map, (&plan, &layout), &|| release.flows(cohort));

    let arrival = |nth| release.arrival((nth as f64 + 0.5) / cohorts as f64);
    let mut arrivals = (0..cohorts).map(arrival).peekable();
    let least_step =
        (STEP * bits / release.lines_bps.end()).max(release.over / cohorts as f64 / 2.0);
    let (mut finishes, mut stretches) = (Histogram::default(), Histogram::default());
    let (mut now, mut consoles_at_once) = (-release.preload, 0.0);
    loop {
        let preload_step = (release.preload / cohorts as f64 / 2.0).min(-now / 2.0);
        let step = least_step.max(preload_step).max(STEP * (now - release.over));
        while arrivals.next_if(|at| *at < now + step / 2.0).is_some() {
            network.flows.iter_mut().for_each(|flow| flow.arrive(now));
        }
        let consoles: f64 = network.flows.iter().map(Flow::consoles).sum();
        if consoles == 0.0 && arrivals.peek().is_none() {
            break;
        }
        consoles_at_once = consoles.max(consoles_at_once);
        network.share(release);
        for flow in &mut network.flows {
            let (cohort, need) = (flow.cohort, bare_bits / flow.line_bps);
            flow.advance((now, step), bits, |arrived, end| {
                finishes.add((end + START).max(0.0), cohort);
                stretches.add((end + START - arrived) / need, cohort);
            });
        }
        now += step;
    }
    let (from_edges_bps, links) = network.peaks();
    let completion = Completion { finish_s: finishes.spread(), stretch: stretches.spread() };
    Ok(Forecast { consoles_at_once, from_edges_bps, links, completion })
}

impl Release {
    /// When this share of the crowd has arrived. A preload's times are negative.
    fn arrival(&self, share: f64) -> f64 {
        if share < self.preloaded {
            return self.preload * (share / self.preloaded - 1.0);
        }
        self.over * self.shape.time_of((share - self.preloaded) / (1.0 - self.preloaded))
    }

    /// The flows of one link, the fastest first, where so many consoles arrive together.
    fn flows(&self, cohort: f64) -> Vec<Flow> {
        let (slowest, fastest) = self.lines_bps.clone().into_inner();
        let lines = (0..LINES).map(|nth| (f64::from(nth) + 0.5) / f64::from(LINES));
        let lines = lines.map(|place| fastest * (slowest / fastest).powf(place));
        let kinds = [(true, 1.0 - self.without_multicast), (false, self.without_multicast)];
        let flows = lines.flat_map(|line_bps| {
            kinds.map(|(kind, share)| Flow::new(line_bps, kind, cohort * share / f64::from(LINES)))
        });
        flows.filter(|flow| flow.cohort > 0.0).collect()
    }
}
