//! Prometheus metrics at `/metrics` and a health check at `/health`, over HTTP.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use hyper::header::{CONTENT_TYPE, HeaderValue};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Response, StatusCode};
use hyper_util::rt::TokioIo;
use prometheus::{
    IntCounter, IntCounterVec, IntGauge, IntGaugeVec, Opts, Registry, TEXT_FORMAT, TextEncoder,
};
use tidecast_fleet::{ArchiveId, Fleet, State};
use tidecast_sender::faults::Fault;
use tidecast_store::Store;
use tidecast_wire::refusal::Refusal;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::Stats;
use crate::admin::{EdgeReport, Health, LinkStatus, RelayStatus, TitleStatus};
use crate::stats::Kind::{self, Counter, Gauge};

/// Connections served at once. More wait in the kernel's backlog.
const MAX_CONNECTIONS: usize = 64;
/// How long a connection has for its one request.
const CONNECTION_TIME: Duration = Duration::from_secs(5);
/// The pause after `accept` fails, as it does when the process is out of descriptors.
const ACCEPT_RETRY: Duration = Duration::from_millis(100);
/// The reasons that alerts read. Their series begin at 0, or a rate would miss their first burst.
const ALERTED_REFUSALS: [Refusal; 4] =
    [Refusal::Overloaded, Refusal::BadToken, Refusal::TokenExpired, Refusal::TokenNotYetValid];

/// Answers requests on `listener` for as long as the edge runs.
pub async fn serve(
    listener: TcpListener,
    fleet: Fleet,
    store: Store,
    stats: Arc<Stats>,
    draining: watch::Receiver<bool>,
) {
    let edge = Edge { fleet, store, stats, draining };
    let mut connections = JoinSet::new();
    loop {
        if connections.len() >= MAX_CONNECTIONS {
            connections.join_next().await;
        }
        match listener.accept().await {
            Ok((stream, _)) => {
                connections.spawn(timeout(CONNECTION_TIME, edge.clone().converse(stream)));
            }
            Err(_) => sleep(ACCEPT_RETRY).await,
        }
    }
}

#[derive(Clone)]
struct Edge {
    fleet: Fleet,
    store: Store,
    stats: Arc<Stats>,
    draining: watch::Receiver<bool>,
}

impl Edge {
    async fn converse(self, stream: TcpStream) -> hyper::Result<()> {
        let service = service_fn(|request| {
            let (status, text) = self.page(request.uri().path());
            let mut response = Response::new(text);
            *response.status_mut() = status;
            response.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static(TEXT_FORMAT));
            async { Ok::<_, Infallible>(response) }
        });
        let mut http = http1::Builder::new();
        http.keep_alive(false)
            .half_close(true)
            .serve_connection(TokioIo::new(stream), service)
            .await
    }

    fn page(&self, path: &str) -> (StatusCode, String) {
        let draining = *self.draining.borrow();
        let report = EdgeReport::gather(&self.fleet, &self.store, &self.stats, draining);
        match (path, report.health) {
            ("/health", Health::Serving) => (StatusCode::OK, report.condition() + "\n"),
            ("/health", _) => (StatusCode::SERVICE_UNAVAILABLE, report.condition() + "\n"),
            ("/metrics", _) => {
                // Prometheus takes a counter that falls for one that has started again from 0.
                let outcomes = self.stats.settled_outcomes();
                let mut titles = TitleStatus::gather(&self.fleet, &self.store, &self.stats);
                let mut credited = self.stats.credited().titles;
                for title in &mut titles {
                    if let Some(own) = credited.remove(&title.name) {
                        title.crowd.get_or_insert_default().seconds_taken = own.seconds_taken;
                    }
                    title.completed = outcomes.titles.get(&title.name).copied().unwrap_or(0);
                    title.failed = outcomes.failed_titles.get(&title.name).copied().unwrap_or(0);
                }
                let catalogue = self.fleet.catalogue().borrow().clone();
                match render(
                    (&report, &self.fleet.confirmed()),
                    &self.stats,
                    &titles,
                    &self.stats.link_statuses(&outcomes),
                    &self.stats.relays.statuses(&catalogue, *self.fleet.wall_clock().start()),
                ) {
                    Ok(text) => (StatusCode::OK, text),
                    Err(error) => (StatusCode::INTERNAL_SERVER_ERROR, format!("{error}\n")),
                }
            }
            _ => (StatusCode::NOT_FOUND, "try /metrics or /health\n".into()),
        }
    }
}

fn render(
    (report, confirmed): (&EdgeReport, &State),
    stats: &Stats,
    titles: &[TitleStatus],
    links: &[LinkStatus],
    relays: &[RelayStatus],
) -> prometheus::Result<String> {
    let registry = Registry::new_custom(Some("tidecast".into()), None)?;
    for (name, help, kind, value) in figures(report) {
        match kind {
            Counter if name == "refusals" => {
                let counters = IntCounterVec::new(Opts::new("refusals_total", help), &["reason"])?;
                for reason in ALERTED_REFUSALS {
                    counters.with_label_values(&[format!("{reason:?}")]);
                }
                for (reason, count) in &report.stats.refusals_by_reason {
                    counters.with_label_values(&[reason]).inc_by(*count);
                }
                registry.register(Box::new(counters))?;
            }
            Counter => {
                let counter = IntCounter::new(format!("{name}_total"), help)?;
                counter.inc_by(value);
                registry.register(Box::new(counter))?;
            }
            // Prometheus wants times in seconds.
            Gauge if let Some(name) = name.strip_suffix("_ms") => {
                let help = help.replace("Milliseconds", "Seconds");
                let gauge = prometheus::Gauge::new(format!("{name}_seconds"), help)?;
                gauge.set(value as f64 / 1e3);
                registry.register(Box::new(gauge))?;
            }
            Gauge => {
                let gauge = IntGauge::new(name, help)?;
                gauge.set(value as i64);
                registry.register(Box::new(gauge))?;
            }
        }
    }
    let labelled = |name: &str, help: &str, label: &str| {
        let gauges = IntGaugeVec::new(Opts::new(name, help), &[label])?;
        registry.register(Box::new(gauges.clone())).map(|()| gauges)
    };
    let held = labelled("title_held", "1 if this edge has a whole copy of the title.", "title")?;
    for title in titles.iter().filter(|title| !title.withdrawn) {
        held.with_label_values(&[title.name.as_str()]).set(title.held_by.len() as i64);
    }
    let all = labelled("site_edges", "The fleet's edges at the site.", "site")?;
    let heard = labelled("site_edges_reachable", "Those that this edge hears, or is.", "site")?;
    for (edge, site) in &report.fleet.sites {
        let site = [site.as_ref().map_or("", |site| site.as_str())];
        let is_heard = *edge == report.fleet.edge || report.fleet.reachable.contains(edge);
        all.with_label_values(&site).inc();
        heard.with_label_values(&site).add(is_heard.into());
    }
    let faults = labelled("fault", "1 while this edge has the fault.", "fault")?;
    for name in Fault::ALL.iter().map(|fault| fault.name()) {
        faults.with_label_values(&[name]).set(report.faults.contains_key(name).into());
    }
    let help = "When a certificate expires: this edge's, and the longest lasting of each admin that it has seen.";
    let expiries = labelled("certificate_expiry_timestamp_seconds", help, "holder")?;
    for certificate in report.certificate.iter().chain(&report.admins) {
        let expiry = expiries.with_label_values(&[&certificate.holder]);
        expiry.set(expiry.get().max(certificate.expires as i64));
    }
    let help =
        "Confirmed changes. This falls only if the history that the label names has lost some.";
    let changes = labelled("confirmed_changes", help, "history")?;
    let help = "Rises with each seeding of an archive, and falls only if a restore undoes one.";
    let generations = labelled("archive_generation", help, "fleet")?;
    // An edge that has only just started may not know yet how much is confirmed.
    let is_level = report.fleet.current && report.fleet.group <= Some(confirmed.head.slot);
    let is_known = is_level && report.fleet.matches_archive;
    if let Some(fleet) = report.fleet.fleet_id.as_ref().filter(|_| is_known) {
        // Only a seeding changes this, and that settles which history stands.
        let ArchiveId { generation, random } = report.fleet.archive;
        let history = format!("{fleet}-{generation}-{random}");
        changes.with_label_values(&[&history]).set(confirmed.changes as i64);
        generations.with_label_values(&[fleet]).set(generation.into());
    }
    let build = labelled("build_info", "Always 1. The label is this edge's version.", "version")?;
    build.with_label_values(&[&report.version]).set(1);
    crate::link_metrics::register(&registry, links)?;
    crate::relay_metrics::register(&registry, relays)?;
    crate::repeaters::register_metrics(&registry, stats)?;
    let histograms = crate::title_metrics::register(&registry, titles)?;
    TextEncoder::new().encode_to_string(&[registry.gather(), histograms].concat())
}

fn figures(report: &EdgeReport) -> Vec<(&'static str, &'static str, Kind, u64)> {
    let EdgeReport { health, titles_lacking, fleet, store, stats, .. } = report;
    let (serving, leading) = (health.takes_consoles(), fleet.leader == Some(fleet.edge));
    let reachable = fleet.reachable.len() as u64 + 1;
    let mut figures = stats.figures();
    figures.extend([
        (
            "serving",
            "1 if this edge serves consoles, or is meant only to vote and does.",
            Gauge,
            serving.into(),
        ),
        ("admitting", "1 if this edge serves consoles.", Gauge, health.admits_consoles().into()),
        (
            "archive_failing",
            "1 while this edge can't use the archive.",
            Gauge,
            fleet.archive_fault.is_some().into(),
        ),
        (
            "unconfirmed_entries",
            "Entries of the history that are not yet confirmed.",
            Gauge,
            fleet.applied.saturating_sub(fleet.confirmed),
        ),
        ("titles_lacking", "Titles that this edge has no copy of.", Gauge, *titles_lacking),
        ("leader", "1 if this edge coordinates the fleet.", Gauge, leading.into()),
        ("key_epoch", "The key epoch in use, or 0.", Gauge, fleet.epoch.unwrap_or(0)),
        ("edges", "Edges that vote.", Gauge, fleet.voters.len() as u64),
        ("edges_reachable", "This edge and those that it hears.", Gauge, reachable),
        ("whole_objects", "Objects that this edge has in full.", Gauge, store.whole_objects),
        ("partial_objects", "Objects still being filled.", Gauge, store.partial_objects),
        ("stored_bytes", "Disk that objects take.", Gauge, store.stored_bytes),
        ("damaged_blocks", "Blocks known to be bad.", Gauge, store.damaged_blocks),
        ("healed_blocks", "Bad blocks mended from peers.", Counter, store.healed_blocks),
        (
            "mended_generations",
            "Generations precoded again after rot.",
            Counter,
            store.mended_generations,
        ),
    ]);
    figures
}
