//! Prometheus metrics at `/metrics` and a health check at `/health`, over HTTP.

use std::sync::Arc;

use axum::Router;
use axum::extract::State;
use axum::http::{StatusCode, header};
use axum::response::IntoResponse;
use axum::routing::get;
use prometheus::{IntCounter, IntGauge, IntGaugeVec, Opts, Registry, TEXT_FORMAT, TextEncoder};
use tidecast_fleet::Fleet;
use tidecast_store::Store;
use tokio::net::TcpListener;
use tokio::sync::watch;

use crate::Stats;
use crate::admin::{EdgeReport, Health, TitleStatus};
use crate::stats::Kind::{self, Counter, Gauge};

/// Answers requests on `listener` for as long as the edge runs.
pub async fn serve(
    listener: TcpListener,
    fleet: Fleet,
    store: Store,
    stats: Arc<Stats>,
    draining: watch::Receiver<bool>,
) {
    let routes = Router::new().route("/metrics", get(metrics)).route("/health", get(health));
    let routes = routes.with_state(Edge { fleet, store, stats, draining });
    if let Err(error) = axum::serve(listener, routes).await {
        tracing::error!(%error, "the metrics server stopped");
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
    fn report(&self) -> EdgeReport {
        let draining = *self.draining.borrow();
        EdgeReport::gather(&self.fleet, &self.store, &self.stats, draining)
    }
}

async fn health(State(edge): State<Edge>) -> impl IntoResponse {
    let health = edge.report().health;
    let code = match health {
        Health::Serving => StatusCode::OK,
        _ => StatusCode::SERVICE_UNAVAILABLE,
    };
    (code, format!("{health}\n"))
}

async fn metrics(State(edge): State<Edge>) -> impl IntoResponse {
    render(&edge.report(), &TitleStatus::gather(&edge.fleet, &edge.store))
        .map(|text| ([(header::CONTENT_TYPE, TEXT_FORMAT)], text))
        .map_err(|error| (StatusCode::INTERNAL_SERVER_ERROR, error.to_string()))
}

fn render(report: &EdgeReport, titles: &[TitleStatus]) -> prometheus::Result<String> {
    let registry = Registry::new_custom(Some("tidecast".into()), None)?;
    for (name, help, kind, value) in figures(report) {
        match kind {
            Counter => {
                let counter = IntCounter::new(format!("{name}_total"), help)?;
                counter.inc_by(value);
                registry.register(Box::new(counter))?;
            }
            Gauge => {
                let gauge = IntGauge::new(name, help)?;
                gauge.set(value as i64);
                registry.register(Box::new(gauge))?;
            }
        }
    }
    let held = Opts::new("title_held", "1 if this edge has a whole copy of the title's object.");
    let held = IntGaugeVec::new(held, &["title"])?;
    for title in titles.iter().filter(|title| !title.withdrawn) {
        held.with_label_values(&[title.name.as_str()]).set(title.held_by.len() as i64);
    }
    registry.register(Box::new(held))?;
    TextEncoder::new().encode_to_string(&registry.gather())
}

fn figures(report: &EdgeReport) -> Vec<(&'static str, &'static str, Kind, u64)> {
    let EdgeReport { health, fleet, store, stats } = report;
    let (serving, leading) = (*health == Health::Serving, fleet.leader == Some(fleet.edge));
    let mut figures = stats.figures();
    figures.extend([
        ("serving", "1 if this edge serves consoles.", Gauge, serving.into()),
        ("leader", "1 if this edge coordinates the fleet.", Gauge, leading.into()),
        ("key_epoch", "The key epoch in use, or 0.", Gauge, fleet.epoch.unwrap_or(0)),
        ("edges", "Edges that vote.", Gauge, fleet.voters.len() as u64),
        ("edges_reachable", "Edges that this one hears.", Gauge, fleet.reachable.len() as u64),
        ("whole_objects", "Objects that this edge has in full.", Gauge, store.whole_objects),
        ("partial_objects", "Objects still being filled.", Gauge, store.partial_objects),
        ("stored_bytes", "Disk that objects take.", Gauge, store.stored_bytes),
        ("damaged_blocks", "Blocks known to be bad.", Gauge, store.damaged_blocks),
        ("healed_blocks", "Bad blocks mended from peers.", Counter, store.healed_blocks),
    ]);
    figures
}
