//! The repeater's figures, and the page on which Prometheus reads them.
//!
//! The edges' libraries for this need an async runtime and 64-bit atomics, which a router's build can't have.

use std::collections::BTreeMap;
use std::io::{self, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::{Duration, Instant};

use tidecast_amt::{Rejection, Traffic};

use crate::options::Options;

/// Requests are served one at a time, so each has this long and this many bytes.
const REQUEST: (Duration, usize) = (Duration::from_secs(1), 8192);
const REASONS: [(Rejection, &str); 7] = [
    (Rejection::Stranger, "stranger"),
    (Rejection::Malformed, "malformed"),
    (Rejection::BadCookie, "bad_cookie"),
    (Rejection::ForeignFlow, "foreign_flow"),
    (Rejection::TooManyTunnels, "too_many_tunnels"),
    (Rejection::TooManyFlows, "too_many_flows"),
    (Rejection::TooManyJoins, "too_many_joins"),
];

#[derive(Clone)]
pub(crate) struct Metrics(Arc<Mutex<Figures>>);

#[derive(Clone, Default)]
pub(crate) struct Figures {
    pub tunnels: usize,
    pub flows: usize,
    pub rejected: BTreeMap<Rejection, u64>,
    pub workers: Vec<WorkerFigures>,
    most_tunnels: usize,
    most_bps: u64,
}

#[derive(Clone, Copy, Default)]
pub(crate) struct WorkerFigures {
    pub traffic: Traffic,
    pub unjoined: usize,
}

impl Metrics {
    pub fn new(options: &Options) -> Self {
        Self(Arc::new(Mutex::new(Figures {
            workers: vec![WorkerFigures::default(); options.threads.get().into()],
            most_tunnels: options.tunnels.get(),
            most_bps: options.total_bps(),
            ..Figures::default()
        })))
    }

    pub fn update<T>(&self, change: impl FnOnce(&mut Figures) -> T) -> T {
        change(&mut self.0.lock().expect("no thread panics while it holds the figures"))
    }

    /// Starts a thread that serves `/metrics`.
    pub fn serve(&self, address: SocketAddr) -> io::Result<()> {
        let (listener, metrics) = (TcpListener::bind(address)?, self.clone());
        let serve = move || {
            for stream in listener.incoming() {
                match stream {
                    Ok(stream) => drop(metrics.answer(stream)),
                    // Descriptors have run out, and asking again at once would only spin.
                    Err(_) => thread::sleep(REQUEST.0),
                }
            }
        };
        thread::Builder::new().name("metrics".into()).spawn(serve).map(drop)
    }

    fn answer(&self, mut stream: TcpStream) -> anyhow::Result<()> {
        let (started, mut buffer, mut len) = (Instant::now(), [0; REQUEST.1], 0);
        let is_scrape = loop {
            stream.set_read_timeout(Some(REQUEST.0.saturating_sub(started.elapsed())))?;
            let read = stream.read(&mut buffer[len..])?;
            anyhow::ensure!(read > 0, "the request was cut short, or is too long");
            len += read;
            let mut headers = [httparse::EMPTY_HEADER; 64];
            let mut request = httparse::Request::new(&mut headers);
            if request.parse(&buffer[..len])?.is_complete() {
                let path = request.path.and_then(|target| target.split('?').next());
                break (request.method, path) == (Some("GET"), Some("/metrics"));
            }
        };
        let (status, body) = match is_scrape {
            true => ("200 OK", self.update(|figures| figures.clone()).page()),
            false => ("404 Not Found", String::new()),
        };
        let headers = "Content-Type: text/plain; version=0.0.4\r\nConnection: close";
        let response = format!(
            "HTTP/1.1 {status}\r\n{headers}\r\nContent-Length: {}\r\n\r\n{body}",
            body.len()
        );
        stream.set_write_timeout(Some(REQUEST.0))?;
        Ok(stream.write_all(response.as_bytes())?)
    }
}

impl Figures {
    fn page(&self) -> String {
        let sum = |of: fn(&WorkerFigures) -> u64| self.workers.iter().map(of).sum::<u64>();
        let plain = [
            ("tunnels", "Tunnels that are open.", self.tunnels as u64),
            ("tunnels_limit", "The most tunnels that may be open.", self.most_tunnels as u64),
            ("flows", "Pairs of a source and a group that tunnels want.", self.flows as u64),
            (
                "unjoined_flows",
                "Flows that the system refuses to join.",
                sum(|it| it.unjoined as u64),
            ),
            (
                "received_packets_total",
                "Multicast packets read, by each thread.",
                sum(|it| it.traffic.received),
            ),
            ("sent_packets_total", "Copies sent down tunnels.", sum(|it| it.traffic.sent)),
            (
                "sent_bytes_total",
                "Bytes of those, with IP headers.",
                sum(|it| it.traffic.sent_bytes),
            ),
            ("limit_bytes_per_second", "The most that may be sent.", self.most_bps / 8),
        ];
        let dropped = [
            ("over_rate", sum(|it| it.traffic.over_rate)),
            ("overdue", sum(|it| it.traffic.overdue)),
            ("unsent", sum(|it| it.traffic.unsent)),
        ];
        let rejected =
            REASONS.map(|(it, name)| (name, self.rejected.get(&it).copied().unwrap_or(0)));
        let by_reason = [
            ("dropped_packets_total", "Copies that were not sent.", &dropped[..]),
            ("rejected_messages_total", "Messages refused in whole or in part.", &rejected),
        ];
        let mut page = String::new();
        for (name, help, value) in plain {
            page += &format!("{}tidecast_repeater_{name} {value}\n", heading(name, help));
        }
        for (name, help, values) in by_reason {
            page += &heading(name, help);
            for (reason, value) in values {
                page += &format!("tidecast_repeater_{name}{{reason=\"{reason}\"}} {value}\n");
            }
        }
        page
    }
}

fn heading(name: &str, help: &str) -> String {
    let kind = if name.ends_with("_total") { "counter" } else { "gauge" };
    format!("# HELP tidecast_repeater_{name} {help}\n# TYPE tidecast_repeater_{name} {kind}\n")
}
