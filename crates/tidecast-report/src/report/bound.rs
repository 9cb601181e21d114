//! The stretch that a run's lines and links allow, from a fluid model.
//!
//! Every console knows its rate at once, and a title crosses a link once, at its fastest taker's rate.
//! Headers, random loss, one read-back and what TCP would leave to neighbours cost their time. Faults
//! of edges, relays and consoles cost nothing. Only the link that a line hangs from is shared, and
//! one above it limits each console by itself. All of that errs towards a bound that is too strict.

use std::collections::BTreeMap;
use std::num::NonZero;
use std::thread;

use tidecast_fabric::{Activity, Change, Neighbours};

use super::row::{Row, rank, seconds, to_micros};
use crate::population::{Console, Population};
use crate::scenario::{LinkCopy, Scenario, Target};

const HEADERS: f64 = 1.06;
const STEP_S: f64 = 0.25;
/// Where a link fills, the slowest consoles are weighted up so many times, and the best schedule stands.
const ROUNDS: usize = 6;

/// One console's download.
struct Taker {
    number: usize,
    from_s: f64,
    ideal_s: f64,
    /// The bits that its line must carry, with headers and what the line loses.
    bits: f64,
    /// What it takes of its line.
    rate_bps: f64,
    /// Takers of one stream share their packets. It is `None` for one that a relay on its link serves.
    stream: Option<usize>,
    read_back_s: f64,
}

/// What one stream or neighbour asks of a link.
#[derive(Clone, Copy, Default)]
struct Claim {
    demand: f64,
    weight: f64,
}

/// Sets the bound of every row that has a stretch.
pub(super) fn add_bounds(scenario: &Scenario, population: &Population, rows: &mut [Row]) {
    let mut by_link = BTreeMap::<_, Vec<_>>::new();
    for (number, (row, console)) in rows.iter().zip(&population.consoles).enumerate() {
        if row.stretch.is_some() {
            by_link.entry(row.under).or_default().push((number, row, console));
        }
    }
    let threads = thread::available_parallelism().map_or(1, NonZero::get);
    let share = |first| {
        let links = by_link.iter().skip(first).step_by(threads);
        Vec::from_iter(links.flat_map(|(&link, below)| bounds(scenario, link, below)))
    };
    let bounds = thread::scope(|scope| {
        let parts = Vec::from_iter((0..threads).map(|first| scope.spawn(move || share(first))));
        Vec::from_iter(parts.into_iter().flat_map(|part| part.join().expect("it does not panic")))
    });
    for (number, bound) in bounds {
        rows[number].bound = Some(to_micros(bound));
    }
}

fn bounds(
    scenario: &Scenario,
    link: LinkCopy,
    below: &[(usize, &Row, &Console)],
) -> Vec<(usize, f64)> {
    let has_relay = scenario.relays.iter().any(|relay| relay.under == link);
    let taker = |(place, &(number, row, console)): (usize, &(usize, &Row, &Console))| {
        let kind = &scenario.crowds[console.crowd].line_kind;
        let bare_bits = 8.0 * console.lacks as f64;
        let own_stream = (!has_relay).then_some(scenario.objects.len() + place);
        Taker {
            number,
            from_s: row.start_s + row.early_s,
            ideal_s: row.ideal_s,
            bits: bare_bits * HEADERS / (1.0 - kind.loss),
            rate_bps: bare_bits / row.ideal_s / if kind.rival.is_some() { 2.0 } else { 1.0 },
            stream: if kind.has_usable_multicast() { Some(console.object) } else { own_stream },
            read_back_s: console.drive(scenario).map_or(0.0, |drive| {
                let growth = drive.folder.map_or(1.0, |folder| folder.growth());
                scenario.objects[console.object].size as f64 * drive.scale * growth
                    / drive.spec.read_rate
            }),
        }
    };
    let mut takers = Vec::from_iter(below.iter().enumerate().map(taker));
    takers.sort_by(|one, other| one.from_s.total_cmp(&other.from_s));
    let (mut weights, mut best) = (vec![1.0; takers.len()], (f64::INFINITY, Vec::new()));
    for _ in 0..ROUNDS {
        let (stretches, has_filled) = schedule(scenario, link, &takers, &weights);
        let mut sorted = stretches.clone();
        sorted.sort_by(f64::total_cmp);
        let [p90, p99] = [90, 99].map(|percent| sorted[rank(percent, sorted.len())]);
        for (weight, stretch) in weights.iter_mut().zip(&stretches) {
            *weight = (*weight * (stretch / p90).powi(2)).clamp(0.01, 100.0);
        }
        if p99 < best.0 {
            best = (p99, stretches);
        }
        if !has_filled {
            break;
        }
    }
    takers.iter().map(|taker| taker.number).zip(best.1).collect()
}

/// Each taker's stretch, and whether the link was ever full. They are in order of arrival.
fn schedule(
    scenario: &Scenario,
    link: LinkCopy,
    takers: &[Taker],
    weights: &[f64],
) -> (Vec<f64>, bool) {
    let limit_s = seconds(scenario.time_limit);
    // One that can't finish is given the whole run, or what its own line needs.
    let mut ends =
        Vec::from_iter(takers.iter().map(|it| limit_s.max(it.from_s + it.bits / it.rate_bps)));
    let (mut running, mut arrived, mut has_filled) = (Vec::<(usize, f64)>::new(), 0, false);
    let (mut now, mut streams) = (0.0_f64, BTreeMap::<usize, Claim>::new());
    while now < limit_s && (arrived < takers.len() || !running.is_empty()) {
        if running.is_empty() {
            now = now.max(takers[arrived].from_s);
        }
        while let Some(taker) = takers.get(arrived).filter(|taker| taker.from_s < now + STEP_S) {
            running.push((arrived, taker.bits));
            arrived += 1;
        }
        let path = Vec::from_iter(scenario.path_up(link).map(|it| state(scenario, it, now)));
        let narrowest = path.iter().map(|(rate_bps, _)| *rate_bps).fold(f64::MAX, f64::min);
        let delivered: f64 = path.iter().map(|(_, delivered)| delivered).product();
        streams.clear();
        for &(index, _) in &running {
            let Taker { stream: Some(stream), rate_bps, .. } = takers[index] else { continue };
            let claim = streams.entry(stream).or_default();
            claim.demand = claim.demand.max(rate_bps.min(narrowest));
            claim.weight = claim.weight.max(weights[index] * rate_bps);
        }
        let lines = running.iter().map(|&(index, _)| takers[index].rate_bps);
        let room = path[0].0 - owed(&scenario.links[link.link].neighbours, lines, path[0].0);
        let level = water_level(streams.values().copied().collect(), room);
        has_filled |= level.is_finite();
        running.retain_mut(|(index, bits)| {
            let Taker { from_s, rate_bps, stream, .. } = takers[*index];
            let allowed = |stream| narrowest.min(level * streams[&stream].weight);
            let rate_bps = stream.map_or(rate_bps, |it| rate_bps.min(allowed(it)) * delivered);
            let (from_s, left) = (from_s.max(now), *bits);
            *bits -= rate_bps * (now + STEP_S - from_s);
            if *bits <= 0.0 {
                ends[*index] = from_s + left / rate_bps;
            }
            *bits > 0.0
        });
        now += STEP_S;
    }
    let stretch = |(it, end_s): (&Taker, f64)| (end_s + it.read_back_s - it.from_s) / it.ideal_s;
    (takers.iter().zip(ends).map(stretch).collect(), has_filled)
}

/// A link's rate at this second, and the share of its packets that it delivers.
fn state(scenario: &Scenario, link: LinkCopy, now: f64) -> (f64, f64) {
    let settings = &scenario.links[link.link];
    let (mut factor, mut lost, mut is_cut) = (1.0, settings.loss, false);
    for event in scenario.events.iter().take_while(|event| seconds(event.at) <= now) {
        let hits = matches!(&event.target, Target::Link(copies) if copies.contains(link));
        let has_ended = event.lasts.is_some_and(|it| seconds(event.at) + seconds(it) <= now);
        match event.action.change().filter(|_| hits && !has_ended) {
            Some(Change::Rate { factor: new }) => factor = new,
            Some(Change::Loss { loss, .. }) => lost = loss,
            Some(Change::Cut) => is_cut = true,
            _ => {}
        }
    }
    (if is_cut { 0.0 } else { settings.rate_bps as f64 * factor }, 1.0 - lost)
}

/// What a link's neighbours get on average beside downloads by TCP on these `lines`.
fn owed(neighbours: &[Neighbours], lines: impl Iterator<Item = f64>, rate_bps: f64) -> f64 {
    if neighbours.is_empty() {
        return 0.0;
    }
    let claim = |it: &Neighbours| {
        let (active, each_bps) = match it.activity {
            Activity::Endless => (1.0, it.line_bps),
            Activity::Spells { on, off } => (on.div_duration_f64(on + off), it.line_bps),
            Activity::Video { best_bps } => (1.0, best_bps.min(it.line_bps)),
        };
        let weight = active * f64::from(it.count);
        Claim { demand: weight * each_bps as f64, weight }
    };
    let downloads = lines.map(|demand| Claim { demand, weight: 1.0 });
    let level = water_level(neighbours.iter().map(claim).chain(downloads).collect(), rate_bps);
    neighbours.iter().map(claim).map(|it| it.demand.min(level * it.weight)).sum()
}

/// The rate for each unit of weight at which these claims just fill `room`. It is infinite if all fit.
fn water_level(mut claims: Vec<Claim>, mut room: f64) -> f64 {
    if claims.iter().map(|claim| claim.demand).sum::<f64>() <= room {
        return f64::INFINITY;
    }
    claims
        .sort_by(|one, other| (one.demand / one.weight).total_cmp(&(other.demand / other.weight)));
    let mut weights: f64 = claims.iter().map(|claim| claim.weight).sum();
    for Claim { demand, weight } in claims {
        if demand * weights > room * weight {
            return room.max(0.0) / weights;
        }
        (room, weights) = (room - demand, weights - weight);
    }
    f64::INFINITY
}
