//! The gateway's own pages: its status for people, and its metrics for Prometheus.

use std::fmt::Write;

use prometheus::core::Collector;
use prometheus::{IntCounter, IntCounterVec, IntGauge, Opts, Registry, TextEncoder};
use tidecast_console::Progress;

use crate::Store;
use crate::object::Reader;

/// What a gateway has done since it started.
pub(crate) struct Metrics {
    registry: Registry,
    pub responses: IntCounterVec,
    pub cut_responses: IntCounter,
    pub unstored: IntCounter,
    pub sent_bytes: IntCounter,
    pub connections: IntGauge,
    multicast_bytes: IntCounter,
    unicast_bytes: IntCounter,
    downloads: IntGauge,
    store_bytes: IntGauge,
    store_limit_bytes: IntGauge,
}

impl Metrics {
    pub fn new() -> Self {
        let registry = Registry::new();
        let named = |name: &str, help: &str| Opts::new(name, help).namespace("tidecast_gateway");
        let counter = |name, help| register(&registry, IntCounter::with_opts(named(name, help)));
        let gauge = |name, help| register(&registry, IntGauge::with_opts(named(name, help)));
        let responses = named("responses_total", "Responses to requests for titles, by status.");
        Self {
            responses: register(&registry, IntCounterVec::new(responses, &["status"])),
            cut_responses: counter("cut_responses_total", "Responses that it had to end early."),
            unstored: counter(
                "unstored_downloads_total",
                "Responses that went by way of memory, as the store could not serve them.",
            ),
            sent_bytes: counter("sent_bytes_total", "Bytes of titles sent to clients."),
            multicast_bytes: counter("multicast_bytes_total", "Bytes received on channels."),
            unicast_bytes: counter("unicast_bytes_total", "Bytes received by unicast."),
            connections: gauge("connections", "Open HTTP connections."),
            downloads: gauge(
                "downloads",
                "Titles that are downloading, or waiting for their turn.",
            ),
            store_bytes: gauge("store_bytes", "What the titles in the store are charged."),
            store_limit_bytes: gauge("store_limit_bytes", "The most that the store may take."),
            registry,
        }
    }

    /// Counts what a download has received between two of its reports.
    pub fn advance(&self, last: Progress, now: Progress) {
        self.multicast_bytes.inc_by(now.multicast_bytes.saturating_sub(last.multicast_bytes));
        self.unicast_bytes.inc_by(now.unicast_bytes.saturating_sub(last.unicast_bytes));
    }

    /// The metrics in Prometheus's text format. It may wait for the store's disk.
    pub fn exposition(&self, store: &Store) -> String {
        self.measure(store);
        TextEncoder::new().encode_to_string(&self.registry.gather()).expect("no family is empty")
    }

    /// The status page. It is plain text, so no title's name can be taken for markup.
    pub fn page(&self, store: &Store) -> String {
        self.measure(store);
        let mut page = format!(
            "Tidecast gateway {}\n\nConnections: {}\nStore: {} of {} bytes\n\
             Received: {} bytes by multicast, {} by unicast\nSent to clients: {} bytes\n\n",
            env!("CARGO_PKG_VERSION"),
            self.connections.get(),
            self.store_bytes.get(),
            self.store_limit_bytes.get(),
            self.multicast_bytes.get(),
            self.unicast_bytes.get(),
            self.sent_bytes.get(),
        );
        let mut objects = store.open_objects();
        objects.sort_by(|a, b| a.access.name.cmp(&b.access.name));
        for object in objects {
            let (state, length) = (object.state(), object.layout.length());
            let proven = match &state.reader {
                Some(Reader::Stored(reader)) => reader.proven_bytes(),
                _ => 0,
            };
            let doing = match state.failure.or(state.hindrance) {
                _ if proven == length => "whole".into(),
                Some(problem) => problem.to_string(),
                None if state.reader.is_none() => "checking what is on disk".into(),
                None if object.control.is_waiting_for_turn() => "waiting for its turn".into(),
                None if object.control.is_decoding() => "decoding".into(),
                None => {
                    let cap = object.demand().cap_bps().flatten();
                    let cap = cap.map(|bps| {
                        format!(", at its client's limit of {:.1} Mbit/s", bps as f64 / 1e6)
                    });
                    format!(
                        "on {} layers{}",
                        object.control.progress().channels,
                        cap.unwrap_or_default()
                    )
                }
            };
            let received = proven.max(object.control.progress().received_bytes);
            let _infallible =
                writeln!(page, "{}: {received} of {length} bytes, {doing}", object.access.name);
        }
        page
    }

    fn measure(&self, store: &Store) {
        let signed = |number: u64| i64::try_from(number).unwrap_or(i64::MAX);
        let (bytes, limit) = store.usage();
        self.store_bytes.set(signed(bytes));
        self.store_limit_bytes.set(signed(limit));
        let running = store.open_objects().iter().filter(|object| object.is_running()).count();
        self.downloads.set(signed(running as u64));
    }
}

fn register<M: Collector + Clone + 'static>(
    registry: &Registry,
    metric: prometheus::Result<M>,
) -> M {
    let metric = metric.expect("its name is valid");
    registry.register(Box::new(metric.clone())).expect("its name is its own");
    metric
}
