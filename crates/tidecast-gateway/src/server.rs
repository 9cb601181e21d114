//! Accepts connections, and answers their requests.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use hyper::http::request::Parts;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Method, Request, Response};
use hyper_util::rt::{TokioIo, TokioTimer};
use rustix::net::sockopt::set_tcp_user_timeout;
use tidecast_console::{Layout, Name, Refusal};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::{Instant, sleep, timeout};

use crate::body::{Body, Cut, Piece, Writer};
use crate::hosts::Hosts;
use crate::names::{Found, Names};
use crate::object::{Lease, State};
use crate::problem::Problem;
use crate::selection::{self, Selection};
use crate::status::Metrics;
use crate::unread::Ends;
use crate::{Fleet, Store, response};

/// Connections served at once. More wait in the kernel's backlog.
pub const MAX_CONNECTIONS: usize = 1024;
/// How long a connection may take to send its next request.
const IDLE: Duration = Duration::from_secs(30);
/// A client that takes nothing for this long is cut off, so that its title can be evicted.
const STUCK_MILLIS: u32 = 300_000;
/// The most that a request's head may take, and that is queued for a client.
const BUFFER_BYTES: usize = 64 << 10;
/// How long a response's head waits for the object to open, as a failure could still be its status.
const OPENING: Duration = Duration::from_secs(2);
/// How long a request waits for one of too many downloads to end.
const QUEUEING: Duration = Duration::from_secs(6);
/// The pause between its looks, and after `accept` fails for want of descriptors.
const RETRY: Duration = Duration::from_millis(100);
const REVIEW_INTERVAL: Duration = Duration::from_secs(1);

/// Serves a fleet's titles over HTTP/1.1.
pub struct Gateway {
    fleet: Arc<Fleet>,
    names: Names,
    store: Arc<Store>,
    hosts: Hosts,
    pub(crate) metrics: Arc<Metrics>,
}

impl Gateway {
    /// A gateway that keeps what it downloads in `store`. It answers to IP addresses, `localhost`
    /// and the names in `hosts`.
    pub fn new(fleet: Fleet, store: Store, hosts: Vec<String>) -> Arc<Self> {
        let (fleet, hosts, metrics) = (Arc::new(fleet), Hosts(hosts), Metrics::new().into());
        Arc::new(Self {
            names: Names::new(fleet.clone()),
            fleet,
            store: store.into(),
            hosts,
            metrics,
        })
    }

    /// Answers requests until the future is dropped.
    pub async fn serve(self: Arc<Self>, listener: TcpListener) {
        let (mut connections, mut upkeep) = (JoinSet::new(), JoinSet::new());
        upkeep.spawn(self.clone().review());
        loop {
            tokio::select! {
                accepted = listener.accept(), if connections.len() < MAX_CONNECTIONS => match accepted {
                    Ok((stream, _)) => drop(connections.spawn(self.clone().converse(stream))),
                    Err(_) => sleep(RETRY).await,
                },
                Some(_) = connections.join_next() => {}
            }
            self.metrics.connections.set(connections.len() as i64);
        }
    }

    /// Replaces the token, for the downloads that are running too.
    pub fn renew_token(&self, token: String) {
        self.fleet.set_token(token.clone());
        self.store.open_objects().iter().for_each(|object| object.control.renew_token(&*token));
    }

    /// Ends every download, and gives them up to `patience` to save what they have.
    pub async fn stop(&self, patience: Duration) {
        let objects = self.store.open_objects();
        objects.iter().for_each(|object| object.fail(Problem::Stopped));
        let ended = async {
            while objects.iter().any(|object| object.is_running()) {
                sleep(Duration::from_millis(10)).await;
            }
        };
        let _leaving_is_safe = timeout(patience, ended).await;
    }

    async fn review(self: Arc<Self>) {
        loop {
            sleep(REVIEW_INTERVAL).await;
            let gateway = self.clone();
            let review = spawn_blocking(move || {
                gateway.store.review();
                let mut served = gateway.store.open_objects();
                served.retain(|object| object.has_advanced_within(REVIEW_INTERVAL));
                served.iter().for_each(|object| gateway.names.confirm(&object.name, object.layout));
            });
            let _ends_with_the_runtime = review.await;
        }
    }

    async fn converse(self: Arc<Self>, stream: TcpStream) -> hyper::Result<()> {
        let _only_tuning = (stream.set_nodelay(true), set_tcp_user_timeout(&stream, STUCK_MILLIS));
        let (Ok(gateway), Ok(client)) = (stream.local_addr(), stream.peer_addr()) else {
            return Ok(());
        };
        let service = service_fn(|request: Request<_>| async {
            let (head, _) = request.into_parts();
            let (method, path) = (head.method.as_str(), head.uri.path());
            let response =
                self.answer(&head, Ends { gateway, client }).await.unwrap_or_else(|problem| {
                    tracing::info!(method, path, status = problem.status().as_u16(), %problem);
                    response::refusal(&problem)
                });
            if own_page(path).is_none() {
                self.metrics.responses.with_label_values(&[response.status().as_str()]).inc();
            }
            let range = head.headers.get(hyper::header::RANGE);
            tracing::debug!(method, path, ?range, status = response.status().as_u16());
            Ok::<_, Infallible>(response)
        });
        http1::Builder::new()
            .timer(TokioTimer::new())
            .header_read_timeout(IDLE)
            .half_close(true)
            .max_buf_size(BUFFER_BYTES)
            .serve_connection(TokioIo::new(stream), service)
            .await
    }

    async fn answer(self: &Arc<Self>, head: &Parts, ends: Ends) -> Result<Response<Body>, Problem> {
        self.hosts.check(head)?;
        if head.method != Method::GET && head.method != Method::HEAD {
            return Err(Problem::Method);
        }
        if let Some((write, kind)) = own_page(head.uri.path()) {
            let gateway = self.clone();
            let page = spawn_blocking(move || write(&gateway.metrics, &gateway.store)).await;
            return Ok(response::text(
                page.map_err(|failed| Problem::Local(failed.to_string()))?,
                kind,
            ));
        }
        let name = selection::name(head.uri.path())?;
        let Found { layout, outage } = self.names.resolve(&name).await?;
        let etag = response::etag(&layout);
        let selection = selection::select(&head.method, &head.headers, &etag, layout.length())?;
        let (mut response, pieces) = response::selected(&layout, &selection);
        let of_object = |piece: &Piece| match piece {
            Piece::Object(range) if !range.is_empty() => Some(range.clone()),
            _ => None,
        };
        let ranges: Vec<_> = pieces.iter().filter_map(of_object).collect();
        if head.method == Method::HEAD || ranges.is_empty() {
            return Ok(response);
        }

        let mut lease = self.lease(&name, layout).await?;
        let State { reader, hindrance, failure, .. } = opened(&mut lease).await;
        let proven_until = |offset| reader.as_ref().map_or(offset, |it| it.proven_until(offset));
        let lacking =
            ranges.iter().map(|range| range.end.saturating_sub(proven_until(range.start)));
        let lacking: u64 = lacking.sum();
        let cannot_begin = reader.is_some() && proven_until(ranges[0].start) == ranges[0].start;
        // A fleet that is only busy is worth waiting for.
        let is_down =
            |problem: &Problem| cannot_begin && matches!(problem, Problem::Unreachable(_));
        let hindrance = hindrance.or(outage).filter(is_down);
        // The writer takes over from a download under another name.
        let is_own =
            |problem: &Problem| lease.object().name == name || !problem.is_about_the_name();
        if let Some(problem) = failure.filter(|it| lacking > 0 && is_own(it)).or(hindrance) {
            self.note(&name, &problem);
            return Err(problem);
        }

        let is_part = matches!(selection, Selection::Ranges(_))
            && ranges.iter().all(|range| *range != (0..layout.length()));
        let is_hurried = is_part
            && (selection::is_urgent(&head.headers)
                || lease.object().demand().spend_on_short_ranges(lacking));
        let client = (ends.client.ip(), head.headers.get(hyper::header::USER_AGENT).cloned());
        let (writer, body) =
            Writer::new(self.clone(), (name.clone(), ends, client), lease, ranges, is_hurried);
        *response.body_mut() = body;
        let gateway = self.clone();
        tokio::spawn(async move {
            if let Err(Cut::Problem(problem)) = writer.write(pieces).await {
                tracing::warn!(title = name.as_str(), %problem, "a response was cut short");
                gateway.metrics.cut_responses.inc();
                gateway.note(&name, &problem);
            }
        });
        Ok(response)
    }

    /// Small titles soon make way for others, so a burst of them is not turned away at once.
    pub(crate) async fn lease(
        self: &Arc<Self>,
        name: &Name,
        layout: Layout,
    ) -> Result<Lease, Problem> {
        let began = Instant::now();
        loop {
            let (gateway, name) = (self.clone(), name.clone());
            let lease = spawn_blocking(move || {
                gateway.store.lease((&gateway.fleet, &gateway.metrics), &name, layout)
            });
            match lease.await.map_err(|failed| Problem::Local(failed.to_string()))? {
                Err(Problem::TooManyTitles) if began.elapsed() < QUEUEING => sleep(RETRY).await,
                outcome => return outcome,
            }
        }
    }

    /// A download may learn something of a name before the last answer about it has gone stale.
    pub(crate) fn note(&self, name: &Name, problem: &Problem) {
        let is_final = matches!(problem, Problem::Refused(reason) if Refusal::is_final(*reason));
        if is_final || problem.is_about_the_name() {
            self.names.forget(name);
        }
    }
}

type Page = fn(&Metrics, &Store) -> String;

/// What writes one of the gateway's own pages, and its media type. A title that is named `-/metrics`
/// can still be had as `/%2D/metrics`.
fn own_page(path: &str) -> Option<(Page, &'static str)> {
    match path {
        "/" => Some((Metrics::page, response::PLAIN)),
        "/-/metrics" => Some((Metrics::exposition, prometheus::TEXT_FORMAT)),
        _ => None,
    }
}

async fn opened(lease: &mut Lease) -> State {
    let is_open = |state: &State| state.reader.is_some() || state.failure.is_some();
    let _slow_disk = timeout(OPENING, lease.state.wait_for(is_open)).await.is_err();
    lease.state.borrow().clone()
}
