//! The best that a scenario's lines, links and drives allow, from a fluid model.
//!
//! Every console knows its rate at once, layers are infinitely fine, and a title crosses a link once, at its fastest
//! taker's rate. Headers, random loss and pauses cost their time, and edges' faults cost nothing. A drive writes each
//! byte once and reads it back once. With one title on a link, no scheme that leaves others their share does better.
//! With several, this is the best schedule that a few rounds of weighting the slowest consoles find.

use std::collections::BTreeMap;

use super::statistics::percentile;
use crate::conditions::{Conditions, stream_of};
use crate::{Customer, Scenario};

const HEADERS: f64 = 1.06;
const TCP_HEADERS: f64 = 1.04;
const ROUNDS: usize = 6;

/// For each console, the seconds that its own line needs for the bare bytes.
pub(super) fn line_times(scenario: &Scenario) -> Vec<f64> {
    times(scenario, |now, _| now.homes.iter().map(|home| home.line_bps).collect())
}

/// Each console's stretch, if each link's neighbours are owed so many bits a second.
pub(super) fn stretches(scenario: &Scenario, owed_bps: &[f64]) -> Vec<f64> {
    let (ideal, mut weights) = (line_times(scenario), vec![1.0; scenario.customers.len()]);
    let p99 = |stretches: &Vec<f64>| percentile(stretches.iter().copied(), 99);
    let round = |_| {
        let times = times(scenario, |now, is_on| rates(scenario, now, is_on, owed_bps, &weights));
        let times = times
            .iter()
            .zip(&scenario.customers)
            .map(|(time, it)| time.max(drive_time(scenario, it)));
        let stretches = Vec::from_iter(times.zip(&ideal).map(|(time, ideal)| time / ideal));
        let p90 = percentile(stretches.iter().copied(), 90);
        for (weight, stretch) in weights.iter_mut().zip(&stretches) {
            *weight = (*weight * (stretch / p90).powi(2)).clamp(0.01, 100.0);
        }
        stretches
    };
    (0..ROUNDS).map(round).min_by(|one, other| p99(one).total_cmp(&p99(other))).unwrap_or_default()
}

/// Each console's stretch with the rival to multicast: a perfect cache just above its access link, and TCP that
/// starts at once and shares that link evenly.
pub(super) fn with_caches(scenario: &Scenario, owed_bps: &[f64]) -> Vec<f64> {
    let mut scenario = scenario.clone();
    scenario.customers.iter_mut().for_each(|customer| customer.multicast = false);
    let rates = |now: &Conditions, is_on: &[bool]| {
        let mut rates = now.shares(&scenario, |console| is_on[console]);
        for (link, (rate_bps, delivered)) in now.links.iter().enumerate() {
            let is_below = |it: &usize| scenario.customers[*it].link == link && rates[*it] > 0.0;
            let below = Vec::from_iter((0..rates.len()).filter(is_below));
            let room = (rate_bps - owed_bps.get(link).unwrap_or(&0.0)).max(0.0);
            let level = water_level(below.iter().map(|it| (rates[*it], 1.0)).collect(), room);
            for console in below {
                let delivered = delivered * now.homes[console].delivered;
                rates[console] = rates[console].min(level) * delivered / TCP_HEADERS;
            }
        }
        rates
    };
    let (times, ideal) = (times(&scenario, rates), line_times(&scenario));
    let stretch = |(console, customer): (usize, &Customer)| {
        times[console].max(drive_time(&scenario, customer)) / ideal[console]
    };
    scenario.customers.iter().enumerate().map(stretch).collect()
}

fn drive_time(scenario: &Scenario, customer: &Customer) -> f64 {
    let bytes = scenario.length_of(customer.title) as f64;
    customer.drive.map_or(0.0, |drive| {
        let bytes = bytes * drive.scale * drive.folder.map_or(1.0, |folder| folder.growth());
        bytes / drive.spec.write_rate + bytes / drive.spec.read_rate
    })
}

/// Each console's time, given the bits a second that all get under some conditions while some are downloading.
fn times(scenario: &Scenario, rates: impl Fn(&Conditions, &[bool]) -> Vec<f64>) -> Vec<f64> {
    let starts = Vec::from_iter(scenario.customers.iter().map(|it| it.arrives.as_secs_f64()));
    let faults = scenario.faults.iter().flat_map(|it| [it.at, it.at + it.lasts]);
    let mut changes =
        Vec::from_iter(faults.map(|at| at.as_secs_f64()).chain(starts.iter().copied()));
    changes.sort_by(f64::total_cmp);
    let mut bits = Vec::from_iter(
        scenario.customers.iter().map(|it| 8.0 * scenario.length_of(it.title) as f64),
    );
    let (mut now, mut times) = (0.0, vec![f64::INFINITY; starts.len()]);
    while now < f64::INFINITY && times.contains(&f64::INFINITY) {
        let is_on = Vec::from_iter(
            starts.iter().zip(&times).map(|(at, took)| *at <= now && took.is_infinite()),
        );
        let rates = rates(&Conditions::at(scenario, now), &is_on);
        let on = || (0..starts.len()).filter(|console| is_on[*console]);
        let change =
            changes.get(changes.partition_point(|at| *at <= now)).unwrap_or(&f64::INFINITY);
        let next = on().map(|it| now + bits[it] / rates[it]).fold(*change, f64::min);
        for console in on() {
            if now + bits[console] / rates[console] <= next {
                times[console] = next - starts[console];
            }
            bits[console] -= rates[console] * (next - now);
        }
        now = next;
    }
    times
}

fn rates(
    scenario: &Scenario,
    now: &Conditions,
    is_on: &[bool],
    owed_bps: &[f64],
    weights: &[f64],
) -> Vec<f64> {
    let customers = &scenario.customers;
    let running = || (0..customers.len()).filter(|it| is_on[*it] && now.homes[*it].runs);
    let key = |console: usize| stream_of(scenario, console);
    let mut rates = now.shares(scenario, |console| is_on[console]);
    // A link comes after its parent, so this goes from the homes up.
    for (link, (rate_bps, _)) in now.links.iter().enumerate().rev() {
        let below = Vec::from_iter(
            running().filter(|it| scenario.path_up(customers[*it].link).any(|it| it == link)),
        );
        let mut claims = BTreeMap::<_, (f64, f64)>::new();
        for &console in &below {
            let (demand, weight) = claims.entry(key(console)).or_default();
            *demand = demand.max(rates[console]);
            *weight = weight.max(weights[console] * customers[console].rate_bps as f64);
        }
        let room = (rate_bps - owed_bps.get(link).unwrap_or(&0.0)).max(0.0);
        let level = water_level(claims.values().copied().collect(), room);
        below.into_iter().for_each(|it| rates[it] = rates[it].min(level * claims[&key(it)].1));
    }
    let useful = |(console, rate): (usize, f64)| {
        let links = scenario.path_up(customers[console].link).map(|link| now.links[link].1);
        rate * now.homes[console].delivered * links.product::<f64>() / HEADERS
    };
    rates.into_iter().enumerate().map(useful).collect()
}

/// The rate for each unit of weight at which these demands and weights just fill `room`.
fn water_level(mut claims: Vec<(f64, f64)>, mut room: f64) -> f64 {
    claims.sort_by(|one, other| (one.0 / one.1).total_cmp(&(other.0 / other.1)));
    let mut weights: f64 = claims.iter().map(|(_, weight)| weight).sum();
    for (demand, weight) in claims {
        if demand * weights > room * weight {
            return room / weights;
        }
        (room, weights) = (room - demand, weights - weight);
    }
    f64::INFINITY
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tidecast_fabric::{Change, DriveKind, Rival, ScaledDrive};

    use super::*;
    use crate::{Fault, Trouble};

    /// Two consoles that arrive together on lines of 2 Mbit/s, which need 28 s. It gives their stretches less headers.
    fn best(change: impl FnOnce(&mut Scenario)) -> Vec<f64> {
        let mut scenario = Scenario::steady(1, 2);
        scenario.customers[1].arrives = scenario.customers[0].arrives;
        change(&mut scenario);
        stretches(&scenario, &[]).iter().map(|it| (100.0 * it / HEADERS).round() / 100.0).collect()
    }

    #[test]
    fn a_title_crosses_a_link_or_a_line_once_and_two_titles_share_it() {
        let narrow = |it: &mut Scenario| it.provider.backbone_bps = 2_000_000;
        let one_home = |it: &mut Scenario| it.customers[1].housemate = Some(0);
        for share in [narrow as fn(&mut Scenario), one_home] {
            assert_eq!(best(share), [1.0, 1.0]);
            let two_titles = best(|it| {
                share(it);
                it.customers[1].title = 1;
            });
            assert_eq!(two_titles, [2.0, 2.0]);
        }
    }

    #[test]
    fn with_caches_one_title_crosses_a_link_once_for_each_console() {
        let mut scenario = Scenario::steady(1, 2);
        scenario.customers[1].arrives = scenario.customers[0].arrives;
        for (link_bps, owed_bps, slowed) in [(4e6, 0.0, 1.0), (2e6, 0.0, 2.0), (4e6, 3e6, 4.0)] {
            scenario.provider.backbone_bps = link_bps as u64;
            let stretches = with_caches(&scenario, &[owed_bps]);
            assert!(stretches.iter().all(|it| (it - slowed * 1.04).abs() < 1e-6), "{stretches:?}");
        }
    }

    #[test]
    fn a_slow_link_a_rival_and_a_drive_count_but_a_slow_line_does_not() {
        let halved = Change::Rate { factor: 0.5 };
        let fault = |trouble| {
            vec![Fault { at: Duration::from_secs(5), lasts: Duration::from_secs(14), trouble }]
        };
        assert_eq!(best(|it| it.faults = fault(Trouble::Backbone(Change::Cut))), [1.47, 1.47]);
        assert_eq!(best(|it| it.faults = fault(Trouble::Line(0, halved))), [0.99, 1.0]);
        assert_eq!(best(|it| it.customers[0].line.rival = Some(Rival::Bbr)), [2.0, 1.0]);
        let drive = ScaledDrive { spec: DriveKind::HardDisk.typical(), scale: 848.0, folder: None };
        assert_eq!(best(|it| it.customers[0].drive = Some(drive)), [4.0, 1.0]);
    }
}
