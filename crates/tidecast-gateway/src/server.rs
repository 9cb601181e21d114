//! Accepts connections, and answers their requests.

use std::convert::Infallible;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use hyper::header::{CONNECTION, HeaderValue};
use hyper::http::request::Parts;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Method, Request, Response};
use hyper_util::rt::{TokioIo, TokioTimer};
use rustix::net::sockopt::set_tcp_user_timeout;
use tidecast_builds::Index;
use tidecast_console::Layout;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Notify;
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::access::Credentials;
use crate::body::{Body, Cut, Piece, STUCK, Writer, proven_until};
use crate::disk::{DISK_PATIENCE, Disk};
use crate::hosts::Hosts;
use crate::leases::InMemory;
use crate::lock;
use crate::names::{Names, PATIENCE};
use crate::object::State;
use crate::problem::Problem;
use crate::selection::{self, Selection};
use crate::status::Metrics;
use crate::token_source::{TokenSource, read_files};
use crate::unread::Ends;
use crate::{Fleet, Store, response};

/// Connections served at once. As many more are told that the gateway is full, and the rest wait for that.
pub const MAX_CONNECTIONS: usize = 1024;
/// How long a connection may take to send its next request, and one that is to be refused.
const IDLE: Duration = Duration::from_secs(30);
const IDLE_WHEN_FULL: Duration = Duration::from_secs(2);
/// The most that a request's head may take, and that is queued for a client.
const BUFFER_BYTES: usize = 64 << 10;
/// A request has its first byte or a refusal within this time.
const FIRST_BYTE: Duration = PATIENCE.saturating_add(Duration::from_secs(1));
/// The pause between a request's looks for a place among the downloads, and after `accept` fails for
/// want of descriptors.
pub(crate) const RETRY: Duration = Duration::from_millis(100);
const REVIEW_INTERVAL: Duration = Duration::from_secs(1);

/// Serves a fleet's titles over HTTP/1.1.
pub struct Gateway {
    pub(crate) names: Arc<Names>,
    pub(crate) store: Arc<Store>,
    pub(crate) disk: Disk,
    pub(crate) in_memory: InMemory,
    hosts: Hosts,
    token_source: TokenSource,
    pub(crate) metrics: Arc<Metrics>,
}

impl Gateway {
    /// A gateway that keeps what it downloads in `store`. It answers to IP addresses, `localhost`
    /// and the names in `hosts`.
    pub fn new(fleet: Fleet, store: Store, hosts: Vec<String>) -> Arc<Self> {
        let (names, metrics) = (Names::new(fleet).into(), Metrics::new().into());
        let (hosts, token_source) = (Hosts(hosts), TokenSource::default());
        let (disk, in_memory) = (Disk::default(), InMemory::new());
        Arc::new(Self { names, store: store.into(), disk, in_memory, hosts, token_source, metrics })
    }

    /// Answers requests until the future is dropped.
    pub async fn serve(self: Arc<Self>, listener: TcpListener) {
        let (mut connections, mut upkeep) = (JoinSet::new(), JoinSet::new());
        let mut refused = JoinSet::new();
        upkeep.spawn(self.clone().review());
        upkeep.spawn(self.names.clone().watch_for_pauses());
        loop {
            tokio::select! {
                accepted = listener.accept(), if refused.len() < MAX_CONNECTIONS => match accepted {
                    Ok((stream, _)) if connections.len() < MAX_CONNECTIONS => {
                        connections.spawn(self.clone().converse(stream));
                    }
                    Ok((stream, _)) => drop(refused.spawn(self.clone().turn_away(stream))),
                    Err(_) => sleep(RETRY).await,
                },
                Some(_) = connections.join_next() => {}
                Some(_) = refused.join_next() => {}
            }
            self.metrics.connections.set(connections.len() as i64);
        }
    }

    /// Takes up each token that `changed` gives, for running downloads too, until the future is dropped.
    pub async fn follow_token(&self, mut changed: impl FnMut() -> Option<String>) {
        let look = || {
            if let Some(token) = changed() {
                self.names.change_tokens(|all| all.renew_default(tidecast_net::now(), token));
                tracing::info!("the token has been renewed");
            }
        };
        self.token_source.follow(look).await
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
            let (store, names) = (self.store.clone(), self.names.clone());
            let _ends_with_the_runtime = tokio::join!(
                self.disk.call(move || store.review()),
                spawn_blocking(move || read_files(&names))
            );
        }
    }

    async fn turn_away(self: Arc<Self>, stream: TcpStream) -> hyper::Result<()> {
        let service = service_fn(|_| async {
            let mut response = response::refusal(&Problem::TooManyClients);
            response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
            self.metrics.responses.with_label_values(&[response.status().as_str()]).inc();
            Ok::<_, Infallible>(response)
        });
        http(IDLE_WHEN_FULL).serve_connection(TokioIo::new(stream), service).await
    }

    async fn converse(self: Arc<Self>, stream: TcpStream) -> hyper::Result<()> {
        // The kernel's limit is for a response whose last bytes are already written.
        let stuck = set_tcp_user_timeout(&stream, STUCK.as_millis() as u32);
        let _only_tuning = (stream.set_nodelay(true), stuck);
        let hang_up = Arc::new(Notify::new());
        let (Ok(gateway), Ok(client)) = (stream.local_addr(), stream.peer_addr()) else {
            return Ok(());
        };
        let service = service_fn(|request: Request<_>| async {
            let (head, _) = request.into_parts();
            let (method, path) = (head.method.as_str(), head.uri.path());
            let response = self
                .answer(&head, Ends { gateway, client }, &hang_up)
                .await
                .unwrap_or_else(|problem| {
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
        tokio::select! {
            served = http(IDLE).serve_connection(TokioIo::new(stream), service) => served,
            () = hang_up.notified() => Ok(()),
        }
    }

    async fn answer(
        self: &Arc<Self>,
        head: &Parts,
        ends: Ends,
        hang_up: &Arc<Notify>,
    ) -> Result<Response<Body>, Problem> {
        self.hosts.check(head)?;
        if head.method != Method::GET && head.method != Method::HEAD {
            return Err(Problem::Method);
        }
        if let Some((write, kind)) = own_page(head.uri.path()) {
            let gateway = self.clone();
            let page = self.disk.call(move || write(&gateway.metrics, &gateway.store)).await?;
            return Ok(response::text(page, kind));
        }
        let name = selection::name(head.uri.path())?;
        let asked = Instant::now();
        let mut credentials =
            self.token_source.credentials(&self.names, &name, &head.headers).await;
        let client = (ends.client.ip(), head.headers.get(hyper::header::USER_AGENT).cloned());
        let select = |layout: &Layout| {
            selection::select(&head.method, &head.headers, &response::etag(layout), layout.length())
        };
        let first_offset = |layout: &Layout| match select(layout) {
            Ok(Selection::Ranges(ranges)) => Some(ranges[0].start),
            _ => None,
        };
        self.names.change_tokens(|all| {
            let (now, accesses) = (tidecast_net::now(), credentials.accesses.iter().cloned());
            Vec::from_iter(accesses.filter(|it| all.of(now, it).resume(now, &client, first_offset)))
        });
        let layout = self.names.resolve(&credentials).await?;
        lock(&self.names.fleet.tokens).follow_renewal(&mut credentials);
        let (credentials, deadline) = (Arc::new(credentials), asked + FIRST_BYTE);
        let request = (credentials.clone(), ends, client, asked);
        if Index::may_be(layout.length()) {
            let lease = self.lease((credentials.in_use(), layout), deadline, true).await?;
            let all = Vec::from_iter(Some(0..layout.length()));
            let (writer, _) = Writer::new(self.clone(), request.clone(), lease, all, true);
            if Index::decode(&writer.read_lone_block(deadline).await?).is_ok() {
                return Err(Problem::Build);
            }
        }
        let selection = select(&layout)?;
        let (mut response, pieces) = response::selected(&layout, &selection);
        let of_object = |piece: &Piece| match piece {
            Piece::Object(range) if !range.is_empty() => Some(range.clone()),
            _ => None,
        };
        let ranges: Vec<_> = pieces.iter().filter_map(of_object).collect();
        if head.method == Method::HEAD || ranges.is_empty() {
            return Ok(response);
        }

        let is_part = matches!(selection, Selection::Ranges(_))
            && ranges.iter().all(|range| *range != (0..layout.length()));
        let mut lease = self.lease((credentials.in_use(), layout), deadline, is_part).await?;
        let _the_writer_says_why =
            timeout_at(asked + DISK_PATIENCE, lease.state.wait_for(State::is_settled))
                .await
                .is_err();
        let lacking = |range: &Range<u64>| {
            range.end.saturating_sub(proven_until(&lease.object().state().reader, range.start))
        };
        let lacking = ranges.iter().map(lacking).sum();

        let is_hurried = is_part
            && (selection::is_urgent(&head.headers)
                || lease.object().demand().spend_on_short_ranges(lacking));
        let (mut writer, body) = Writer::new(self.clone(), request, lease, ranges, is_hurried);
        writer
            .begin(deadline, is_part)
            .await
            .inspect_err(|problem| self.names.doubt(credentials.in_use(), problem))?;
        writer.admit(deadline).await?;
        *response.body_mut() = body;
        tokio::spawn(self.clone().send((credentials, layout), writer, pieces, hang_up.clone()));
        Ok(response)
    }

    /// Writes a body, and watches for a ban until its last byte is in the socket.
    async fn send(
        self: Arc<Self>,
        (credentials, layout): (Arc<Credentials>, Layout),
        writer: Writer,
        pieces: Vec<Piece>,
        hang_up: Arc<Notify>,
    ) {
        let (unwritten, mut outcome) = (writer.unwritten.clone(), writer.write(pieces).await);
        if let Err(Cut::Problem(problem)) = &outcome {
            self.names.doubt(credentials.in_use(), problem);
        }
        let ban = async {
            loop {
                sleep(REVIEW_INTERVAL / 2).await;
                if let Err(problem) = self.names.allow(&credentials, layout, None).await {
                    return problem;
                }
            }
        };
        if matches!(outcome, Ok(()) | Err(Cut::Problem(_))) {
            tokio::select! {
                () = unwritten.closed() => {}
                problem = ban => outcome = Err(Cut::Refused(problem)),
            }
        }
        let why = match outcome {
            Ok(()) | Err(Cut::ClientLeft) => return,
            Err(Cut::Problem(problem)) => problem.to_string(),
            Err(Cut::Refused(problem)) => {
                hang_up.notify_one();
                problem.to_string()
            }
            Err(Cut::Stuck) => {
                hang_up.notify_one();
                "its client has stopped reading".into()
            }
        };
        tracing::warn!(title = credentials.in_use().name.as_str(), problem = %why, "a response was cut short");
        self.metrics.cut_responses.inc();
    }
}

fn http(idle: Duration) -> http1::Builder {
    let mut http = http1::Builder::new();
    http.timer(TokioTimer::new())
        .header_read_timeout(idle)
        .half_close(true)
        .max_buf_size(BUFFER_BYTES);
    http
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
