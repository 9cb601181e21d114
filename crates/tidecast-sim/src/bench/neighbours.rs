//! What each link's neighbours got, and what they are owed.

use tidecast_fabric::{LinkCounters, SharedLinks, TcpDownload};

use crate::{Customer, Outcome, Scenario};

/// Bits a second, while consoles used the link.
#[derive(Clone, Copy, Default)]
pub(super) struct NeighbourRates {
    pub got: f64,
    /// What they get beside the same downloads by TCP. With a lower-effort class, it is what they get alone.
    pub owed: f64,
}

pub(super) fn rates(scenario: &Scenario, outcome: &Outcome) -> Vec<NeighbourRates> {
    let rates = |(index, counters): (usize, &LinkCounters)| {
        let (link, lasted) = (&scenario.links[index], counters.neighbour_time);
        if lasted.is_zero() {
            return NeighbourRates::default();
        }
        let below =
            scenario.customers.iter().filter(|it| scenario.path_up(it.link).any(|it| it == index));
        let download = |customer: &Customer| TcpDownload {
            at: customer.arrives,
            line_bps: customer.rate_bps,
            bytes: scenario.length_of(customer.title),
        };
        let changes = scenario.faults.iter().filter_map(|fault| {
            let (_, change) = fault.trouble.of_link().filter(|(link, _)| *link == index)?;
            Some((fault.at..fault.at + fault.lasts, change))
        });
        let (downloads, changes) = (Vec::from_iter(below.map(download)), Vec::from_iter(changes));
        let owed = SharedLinks::neighbours_beside_tcp(
            (scenario.seed, index, link),
            &downloads,
            &changes,
            lasted,
        );
        let [got, owed] =
            [counters.neighbour_bytes, owed].map(|it| 8.0 * it as f64 / lasted.as_secs_f64());
        NeighbourRates { got, owed }
    };
    outcome.links.iter().enumerate().map(rates).collect()
}
