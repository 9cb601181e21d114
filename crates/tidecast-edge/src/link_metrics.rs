//! Metrics for the worst of the links that have had consoles on this edge.

use prometheus::{GaugeVec, IntCounterVec, Opts, Registry};
use tidecast_sender::links::LinkStatus;

use crate::admin::WORST_LINKS;

type Figure<T> = (&'static str, &'static str, fn(&LinkStatus) -> T);

const GAUGES: [Figure<f64>; 14] = [
    ("consoles", "Consoles below the link, on any edge.", |link| link.consoles.into()),
    ("consoles_receiving_multicast", "Those that get most bytes from channels.", |link| {
        link.receiving_multicast.into()
    }),
    ("consoles_missing_multicast", "Those that get most by unicast, with channels open.", |link| {
        link.missing_multicast.into()
    }),
    ("consoles_repeated", "Those that get channels through a repeater.", |link| {
        link.repeated.into()
    }),
    ("consoles_slowed", "Those on channels at under half of their best rate.", |link| {
        link.slowed.into()
    }),
    ("rate_bps", "The link's rate in the map.", |link| link.rate_bps as f64),
    ("room_bps", "What the edges find that it can carry now.", |link| {
        link.room_bps.unwrap_or(link.rate_bps) as f64
    }),
    ("multicast_bps", "The channels with members below it.", |link| link.multicast_bps as f64),
    ("unicast_bps", "Unicast sent down it, by any edge.", |link| link.unicast_bps as f64),
    ("relay_bps", "What relays and repeaters send to those consoles.", |link| {
        link.relay_bps as f64
    }),
    ("load_bps", "All that crosses it, with their copies from above.", |link| {
        link.load_bps() as f64
    }),
    ("own_waiting", "This edge's consoles below it that wait for a release.", |link| {
        link.crowd.waiting as f64
    }),
    ("own_missing_bytes", "What this edge's consoles below it have yet to receive.", |link| {
        link.crowd.missing_bytes as f64
    }),
    ("own_delivered_bps", "The rate at which they receive it.", |link| {
        link.crowd.delivered_bps.total() as f64
    }),
];
const COUNTERS: [Figure<u64>; 2] = [
    ("completed_total", "Downloads below it that finished on this edge.", |link| link.completed),
    (
        "failed_total",
        "Those that left it unfinished, and came to no edge for 10 minutes.",
        |link| link.failed,
    ),
];

/// Registers the first of `links`, which are sorted worst first.
pub(crate) fn register(registry: &Registry, links: &[LinkStatus]) -> prometheus::Result<()> {
    let options = |name, help| Opts::new(format!("link_{name}"), help);
    let worst = || links.iter().take(WORST_LINKS).map(|link| ([link.name.as_str()], link));
    for (name, help, figure) in GAUGES {
        let gauges = GaugeVec::new(options(name, help), &["link"])?;
        worst().for_each(|(label, link)| gauges.with_label_values(&label).set(figure(link)));
        registry.register(Box::new(gauges))?;
    }
    for (name, help, figure) in COUNTERS {
        let counters = IntCounterVec::new(options(name, help), &["link"])?;
        worst().for_each(|(label, link)| counters.with_label_values(&label).inc_by(figure(link)));
        registry.register(Box::new(counters))?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ten_thousand_links_make_series_for_fifty() {
        let link = |n: u32| LinkStatus::idle(format!("\"{n}\\").parse().unwrap(), 1, 1, 0);
        let registry = Registry::new();
        register(&registry, &(0..10_000).map(link).collect::<Vec<_>>()).unwrap();
        let text = prometheus::TextEncoder::new().encode_to_string(&registry.gather()).unwrap();
        assert_eq!(
            text.lines().filter(|line| line.starts_with("link_")).count(),
            50 * (GAUGES.len() + COUNTERS.len())
        );
        assert!(text.contains(r#"link_completed_total{link="\"49\\"} 1"#), "{text}");
    }
}
