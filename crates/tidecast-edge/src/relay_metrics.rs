//! Metrics for the relays in the map. Every edge has them all, so relays need no scraping.

use prometheus::{GaugeVec, Opts, Registry};
use tidecast_sender::links::RelayStatus;
use tidecast_wire::relay::RelayState;

type Figure = (&'static str, &'static str, fn(&RelayState) -> f64);

const WHILE_UP: [Figure; 8] = [
    ("titles", "Titles that the relay can serve.", |it| it.titles.len() as f64),
    ("titles_lacking", "Titles that it has yet to fetch.", |it| it.titles_lacking.into()),
    ("titles_left_out", "Titles that it has no room for.", |it| it.titles_left_out.into()),
    ("consoles", "Consoles that it is serving.", |it| it.consoles.into()),
    ("sent_bps", "The rate of the blocks that it sends.", |it| it.sent_bps as f64),
    ("stored_bytes", "Disk that its copies take.", |it| it.stored_bytes as f64),
    ("damaged_blocks", "Its blocks that are known to be bad.", |it| it.damaged_blocks as f64),
    ("disk_failing", "1 if it can't store a title.", |it| u8::from(it.disk_failing).into()),
];

pub(crate) fn register(registry: &Registry, relays: &[RelayStatus]) -> prometheus::Result<()> {
    let add = |name, help, figure: &dyn Fn(&RelayStatus) -> Option<f64>| {
        let gauges = GaugeVec::new(Opts::new(format!("relay_{name}"), help), &["relay", "link"])?;
        for (relay, value) in relays.iter().filter_map(|relay| Some((relay, figure(relay)?))) {
            gauges.with_label_values(&[relay.name.as_str(), relay.link.as_str()]).set(value);
        }
        registry.register(Box::new(gauges))
    };
    add("up", "1 if the relay reports to an edge, or the cache answers its origin.", &|it| {
        Some(u8::from(it.state.is_some()).into())
    })?;
    add("rate_bps", "Its port's rate in the map.", &|it| Some(it.rate_bps as f64))?;
    let mut figures = WHILE_UP.into_iter();
    figures.try_for_each(|(name, help, of)| {
        let is_known =
            |it: &RelayStatus| it.origin.is_none() || matches!(name, "titles" | "consoles");
        add(name, help, &|it| it.state.as_ref().filter(|_| is_known(it)).map(of))
    })
}
