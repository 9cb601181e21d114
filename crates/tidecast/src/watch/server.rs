//! Serves the page's files and its figures over HTTP.

use std::convert::Infallible;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use http::header::{
    CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE, HOST, X_CONTENT_TYPE_OPTIONS,
};
use http::uri::Authority;
use http::{Method, Request, Response};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use tokio::net::TcpListener;
use tokio::sync::{Notify, watch};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

/// Connections served at once, and how long each has for its one request.
const MAX_CONNECTIONS: usize = 64;
const CONNECTION_TIME: Duration = Duration::from_secs(10);
const ACCEPT_RETRY: Duration = Duration::from_millis(100);

/// Each file's path, type and text.
const FILES: [(&str, &str, &str); 5] = [
    ("/", "text/html", include_str!("page/index.html")),
    ("/page.css", "text/css", include_str!("page/page.css")),
    ("/page.js", "text/javascript", include_str!("page/page.js")),
    ("/uplot.css", "text/css", include_str!("page/uplot/uPlot.min.css")),
    ("/uplot.js", "text/javascript", include_str!("page/uplot/uPlot.iife.min.js")),
];

#[derive(Default)]
pub struct Shared {
    /// The latest figures, in JSON.
    pub figures: watch::Sender<Option<String>>,
    /// Says that somebody wants them.
    pub wanted: Notify,
}

pub async fn serve(listener: TcpListener, shared: Arc<Shared>) {
    let mut connections = JoinSet::new();
    loop {
        if connections.len() >= MAX_CONNECTIONS {
            connections.join_next().await;
        }
        let Ok((stream, _)) = listener.accept().await else {
            sleep(ACCEPT_RETRY).await;
            continue;
        };
        let shared = shared.clone();
        let service = service_fn(move |request| {
            std::future::ready(Ok::<_, Infallible>(answer(&request, &shared)))
        });
        let connection =
            http1::Builder::new().keep_alive(false).serve_connection(TokioIo::new(stream), service);
        connections.spawn(timeout(CONNECTION_TIME, connection));
    }
}

fn answer<B>(request: &Request<B>, shared: &Shared) -> Response<String> {
    let (status, kind, text) = match request.uri().path() {
        _ if !names_an_address(request) => {
            (403, "text/plain", "Ask by IP address, or as localhost.\n".into())
        }
        _ if ![Method::GET, Method::HEAD].contains(request.method()) => {
            (501, "text/plain", "This page can only be read.\n".into())
        }
        "/figures.json" => {
            shared.wanted.notify_one();
            (200, "application/json", shared.figures.borrow().as_deref().unwrap_or("null").into())
        }
        path => match FILES.into_iter().find(|file| file.0 == path) {
            Some((_, kind, text)) => (200, kind, text.into()),
            None => (404, "text/plain", "There is only the page at /.\n".into()),
        },
    };
    Response::builder()
        .status(status)
        .header(CONTENT_TYPE, format!("{kind}; charset=utf-8"))
        .header(CACHE_CONTROL, "no-store")
        .header(X_CONTENT_TYPE_OPTIONS, "nosniff")
        .header(
            CONTENT_SECURITY_POLICY,
            "default-src 'self'; img-src data:; frame-ancestors 'none'",
        )
        .body(text)
        .expect("its fields are valid")
}

/// Any web site can have its own name resolve to this address, and would then read the figures.
fn names_an_address<B>(request: &Request<B>) -> bool {
    let named = request.headers().get(HOST).and_then(|it| Authority::try_from(it.as_bytes()).ok());
    named.is_some_and(|named| {
        let host = named.host().trim_matches(['[', ']']);
        host.eq_ignore_ascii_case("localhost") || host.parse::<IpAddr>().is_ok()
    })
}
