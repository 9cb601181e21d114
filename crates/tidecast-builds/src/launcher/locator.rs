//! Keeps the player's public addresses up to date.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::ops::Range;
use std::sync::Mutex;
use std::time::Duration;

use tidecast_console::{ConsoleProfile, Mirror};
use tidecast_http::{Authorities, Client, Request, StatusCode, Url};
use tidecast_net::{now, own_addresses};
use tidecast_threads::{Stack, Task};
use tidecast_wire::time::Time;

use crate::lock::lock;

/// An install waits this long for an answer. Questions after a failure hold nothing up, and each has twice as long.
const PATIENCE: Duration = Duration::from_secs(3);
const LONGEST_PATIENCE: Duration = Duration::from_secs(24);
/// A router may get another address with no sign on this machine, so it asks again after such a time.
const RENEWAL: Range<Duration> = Duration::from_secs(240)..Duration::from_secs(360);
/// The time between two questions is at least the first. After failures it doubles to the second.
const RETRY: (Duration, Duration) = (Duration::from_secs(2), Duration::from_secs(60));
/// An address as text, with room for white space.
const LONGEST_ANSWER: usize = 128;

/// Where the player is, as far as that is known.
#[derive(Clone, Default, PartialEq)]
pub struct Place {
    /// The public addresses.
    pub addresses: Vec<IpAddr>,
    /// The families in which the player may have one that is not known.
    unknown: Vec<Family>,
    /// The machine's own addresses, which change with its network.
    own: Vec<IpAddr>,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Family {
    V4,
    V6,
}

/// Why a URL can't be asked for the player's address.
#[derive(Debug, thiserror::Error)]
#[error("the URL for the player's address is not an https:// or http:// URL")]
pub struct InvalidUrl;

#[derive(Default)]
pub(super) struct Locator {
    stated: Mutex<Vec<IpAddr>>,
    /// This is held while a question is out, so that installs share its answer.
    service: Mutex<Option<Service>>,
}

struct Service {
    url: Url,
    last: Place,
    /// The families that it last asked by, and whether the machine's addresses have changed since its last answer.
    families: Vec<Family>,
    is_outdated: bool,
    asked: Time,
    due: Time,
    failures: u32,
    /// A question that is out on a thread of its own.
    pending: Option<Task<Vec<IpAddr>>>,
}

impl Place {
    /// Whether the player is known not to be a provider's customer, given that none of its prefixes holds an address.
    pub fn rules_out(&self, profile: &ConsoleProfile) -> bool {
        let is_judged = self.addresses.iter().any(|it| Family::of(*it).is_in(profile));
        let is_open = self.unknown.iter().any(|family| family.is_in(profile));
        !profile.prefixes.is_empty() && (is_judged || !is_open)
    }
}

impl Family {
    pub const BOTH: [Self; 2] = [Self::V4, Self::V6];

    fn of(address: IpAddr) -> Self {
        if address.to_canonical().is_ipv4() { Self::V4 } else { Self::V6 }
    }

    pub fn is_in(self, profile: &ConsoleProfile) -> bool {
        profile.prefixes.iter().any(|it| Self::of(it.addr()) == self)
    }

    /// Whether a machine with these addresses may reach others by it.
    fn is_usable(self, own: &[IpAddr]) -> bool {
        let is_local = |it: &IpAddr| {
            it.is_loopback() || matches!(it, IpAddr::V6(it) if it.is_unicast_link_local())
        };
        own.iter().any(|it| Self::of(*it) == self && !is_local(it))
    }

    fn wildcard(self) -> IpAddr {
        match self {
            Self::V4 => Ipv4Addr::UNSPECIFIED.into(),
            Self::V6 => Ipv6Addr::UNSPECIFIED.into(),
        }
    }
}

impl Locator {
    pub fn set_url(&self, url: &str) -> Result<(), InvalidUrl> {
        let url = Url::parse(url).ok().filter(|it| matches!(it.scheme(), "https" | "http"));
        let (last, families, is_outdated, asked, due, failures, pending) = Default::default();
        *lock(&self.service) = Some(Service {
            url: url.ok_or(InvalidUrl)?,
            last,
            families,
            is_outdated,
            asked,
            due,
            failures,
            pending,
        });
        Ok(())
    }

    pub fn state_addresses(&self, addresses: &[IpAddr]) {
        *lock(&self.stated) = addresses.into();
    }

    pub fn doubt(&self, within: Duration) {
        if let Some(service) = &mut *lock(&self.service) {
            let soon = (now() + within.mul_f64(rand::random())).max(service.asked + RETRY.0);
            service.due = service.due.min(soon);
        }
    }

    /// It asks by each of the `families`, and trusts the same authorities as the `mirror`.
    pub fn place(&self, families: &[Family], mirror: Option<&Mirror>) -> Place {
        let (addresses, own) = (lock(&self.stated).clone(), own_addresses());
        if !addresses.is_empty() || families.is_empty() {
            return Place { addresses, unknown: Vec::new(), own };
        }
        let mut service = lock(&self.service);
        let Some(service) = &mut *service else {
            return Place { addresses, unknown: families.into(), own };
        };
        if own != service.last.own || families != service.families {
            (service.last.own, service.families) = (own, families.into());
            (service.is_outdated, service.due, service.failures) = (true, now(), 0);
            service.pending = None;
        }
        if let Some(question) = service.pending.take_if(|it| it.is_finished()) {
            service.note(question.join().unwrap_or_default());
        } else if now() >= service.due && service.pending.is_none() {
            service.ask(mirror);
        }
        service.last.clone()
    }
}

impl Service {
    fn ask(&mut self, mirror: Option<&Mirror>) {
        let (url, families) = (self.url.clone(), self.families.clone());
        let authorities = mirror.map(Mirror::authorities).unwrap_or_default();
        let patience =
            PATIENCE.saturating_mul(2u32.saturating_pow(self.failures)).min(LONGEST_PATIENCE);
        let question = move || {
            let answers = families.into_iter().filter_map(|family| {
                ask(url.clone(), family, authorities.clone(), patience)
                    .inspect_err(|cause| tracing::debug!(%cause, "no public address in a family"))
                    .ok()
            });
            answers.collect()
        };
        match self.failures {
            0 => self.note(question()),
            // With no thread to spare, it is tried again at the next call.
            _ => self.pending = tidecast_threads::spawn("locator", Stack::Usual, question).ok(),
        }
    }

    /// After a failure the last addresses stand, since the provider's edges would say if they were wrong.
    fn note(&mut self, mut addresses: Vec<IpAddr>) {
        let lacks = |all: &[IpAddr], family| all.iter().all(|it| Family::of(*it) != family);
        let gap = if addresses.is_empty() {
            tracing::warn!("the URL for the public address gives none");
            let gap = RETRY.0.saturating_mul(2u32.saturating_pow(self.failures)).min(RETRY.1);
            (addresses, self.failures) = (self.last.addresses.clone(), self.failures + 1);
            gap.mul_f64(rand::random_range(1.0..1.5))
        } else {
            let is_same_network = !std::mem::take(&mut self.is_outdated);
            let stands = |old: &&IpAddr| is_same_network && lacks(&addresses, Family::of(**old));
            addresses.extend(Vec::from_iter(self.last.addresses.iter().filter(stands)));
            addresses.sort();
            self.failures = 0;
            rand::random_range(RENEWAL)
        };
        let is_unknown = |family: &Family| {
            lacks(&addresses, *family) && (addresses.is_empty() || family.is_usable(&self.last.own))
        };
        self.last.unknown = self.families.iter().copied().filter(is_unknown).collect();
        (self.last.addresses, self.asked, self.due) = (addresses, now(), now() + gap);
    }
}

/// Each question has a new connection, as an old one may still go by the last network. It goes through no proxy,
/// since edges see the direct address.
fn ask(
    url: Url,
    family: Family,
    authorities: Authorities,
    patience: Duration,
) -> Result<IpAddr, Box<dyn std::error::Error>> {
    let client = Client::bound_to(Some(family.wildcard()), authorities)?;
    let (allows_http, (headers, credentials)) = (url.scheme() == "http", Default::default());
    let request = Request { url, headers, credentials, allows_http, patience };
    let began = now();
    client.block_on(async {
        let (mut response, mut text) = (client.get(request).await?, Vec::new());
        if response.status() != StatusCode::OK {
            return Err(format!("the URL answered {}", response.status()).into());
        }
        while let Some(more) = response.chunk().await? {
            text.extend_from_slice(&more);
            if text.len() > LONGEST_ANSWER || now() - began > patience {
                break;
            }
        }
        let address = String::from_utf8_lossy(&text).trim().parse();
        address.map_err(|_| "the URL's answer is not an address".into())
    })
}
