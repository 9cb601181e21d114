//! Keeps the player's public address up to date.

use std::net::IpAddr;
use std::ops::Range;
use std::sync::Mutex;
use std::time::Duration;

use tidecast_console::Mirror;
use tidecast_http::{Client, Request, StatusCode, Url};
use tidecast_net::{now, own_addresses};
use tidecast_wire::time::Time;

use crate::lock::lock;

const PATIENCE: Duration = Duration::from_secs(3);
/// A router may get another address with no sign on this machine, so it asks again after such a time.
const RENEWAL: Range<Duration> = Duration::from_secs(240)..Duration::from_secs(360);
/// The time between two questions is at least the first. After failures it doubles to the second.
const RETRY: (Duration, Duration) = (Duration::from_secs(2), Duration::from_secs(60));
/// An address as text, with room for white space.
const LONGEST_ANSWER: usize = 128;

/// Where the player is, as far as that is known.
#[derive(Clone, Default, PartialEq)]
pub struct Place {
    /// The public address.
    pub address: Option<IpAddr>,
    /// The machine's own addresses, which change with its network.
    own: Vec<IpAddr>,
}

/// Why a URL can't be asked for the player's address.
#[derive(Debug, thiserror::Error)]
#[error("the URL for the player's address is not an https:// or http:// URL")]
pub struct InvalidUrl;

#[derive(Default)]
pub(super) struct Locator {
    stated: Mutex<Option<IpAddr>>,
    /// This is held while a question is out, so that installs share its answer.
    service: Mutex<Option<Service>>,
}

struct Service {
    url: Url,
    last: Place,
    asked: Time,
    due: Time,
    failures: u32,
}

impl Locator {
    pub fn set_url(&self, url: &str) -> Result<(), InvalidUrl> {
        let url = Url::parse(url).ok().filter(|it| matches!(it.scheme(), "https" | "http"));
        let (last, asked, due, failures) = Default::default();
        *lock(&self.service) =
            Some(Service { url: url.ok_or(InvalidUrl)?, last, asked, due, failures });
        Ok(())
    }

    pub fn state_address(&self, address: Option<IpAddr>) {
        *lock(&self.stated) = address;
    }

    pub fn doubt(&self, within: Duration) {
        if let Some(service) = &mut *lock(&self.service) {
            let soon = (now() + within.mul_f64(rand::random())).max(service.asked + RETRY.0);
            service.due = service.due.min(soon);
        }
    }

    /// It asks only if the address `matters`, and trusts the same authorities as the `mirror`.
    pub fn place(&self, matters: bool, mirror: Option<&Mirror>) -> Place {
        let (address, own) = (*lock(&self.stated), own_addresses());
        if address.is_some() || !matters {
            return Place { address, own };
        }
        let mut service = lock(&self.service);
        let Some(service) = &mut *service else { return Place { address, own } };
        if own != service.last.own {
            (service.last.own, service.due, service.failures) = (own, now(), 0);
        }
        if now() >= service.due {
            service.ask(mirror);
        }
        service.last.clone()
    }
}

impl Service {
    /// After a failure the last address stands, since the provider's edges would say if it were wrong.
    fn ask(&mut self, mirror: Option<&Mirror>) {
        let gap = match ask(self.url.clone(), mirror) {
            Ok(address) => {
                (self.last.address, self.failures) = (Some(address), 0);
                rand::random_range(RENEWAL)
            }
            Err(cause) => {
                tracing::warn!(%cause, "can't learn the public address");
                let gap = RETRY.0.saturating_mul(2u32.saturating_pow(self.failures)).min(RETRY.1);
                self.failures += 1;
                gap.mul_f64(rand::random_range(1.0..1.5))
            }
        };
        (self.asked, self.due) = (now(), now() + gap);
    }
}

/// Each question has a new connection, as an old one may still go by the last network.
fn ask(url: Url, mirror: Option<&Mirror>) -> Result<IpAddr, Box<dyn std::error::Error>> {
    let client = Client::new(mirror.map(Mirror::authorities).unwrap_or_default())?;
    let (allows_http, (headers, credentials)) = (url.scheme() == "http", Default::default());
    let request = Request { url, headers, credentials, allows_http, patience: PATIENCE };
    let began = now();
    client.block_on(async {
        let (mut response, mut text) = (client.get(request).await?, Vec::new());
        if response.status() != StatusCode::OK {
            return Err(format!("the URL answered {}", response.status()).into());
        }
        while let Some(more) = response.chunk().await? {
            text.extend_from_slice(&more);
            if text.len() > LONGEST_ANSWER || now() - began > PATIENCE {
                break;
            }
        }
        let address = String::from_utf8_lossy(&text).trim().parse();
        address.map_err(|_| "the URL's answer is not an address".into())
    })
}
