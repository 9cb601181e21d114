//! The command line, which is all the configuration that there is.

use std::net::SocketAddr;
use std::num::{NonZeroU8, NonZeroU16, NonZeroU32, NonZeroUsize};

use ipnet::IpNet;
use tidecast_amt::{Policy, Rates};

/// A console holds about eight groups, for up to five sources each.
const FLOWS_PER_TUNNEL: usize = 64;
const AMT_PORT: NonZeroU16 = NonZeroU16::new(tidecast_amt::PORT).unwrap();

/// Passes Tidecast's multicast on as unicast, by AMT (RFC 7450), to consoles that can't get it.
///
/// The defaults suit a home's router. Lists are separated by commas.
#[derive(Clone, Debug, clap::Parser)]
#[command(name = "tidecast-repeater", version)]
pub struct Options {
    /// The interface on which multicast arrives
    #[arg(long, value_name = "INTERFACE")]
    pub upstream: String,
    /// The consoles to serve [default: the subnets of each other interface that has no default route and no public
    /// IPv4 address]
    #[arg(long, value_name = "PREFIXES", value_delimiter = ',', value_parser = prefix)]
    pub serve: Vec<IpNet>,
    /// The fleet's groups
    #[arg(long, value_name = "PREFIXES", value_delimiter = ',', value_parser = groups)]
    #[arg(default_value = "232.0.0.0/8,ff3e::8000:0/97")]
    pub groups: Vec<IpNet>,
    /// The addresses of the fleet's edges. With --serve, it answers their probes
    #[arg(long, value_name = "PREFIXES", value_delimiter = ',', value_parser = prefix)]
    #[arg(default_value = "0.0.0.0/0,::/0")]
    pub sources: Vec<IpNet>,
    /// The UDP port of the fleet's channels. Nothing that is sent to another port is passed on
    #[arg(long, value_name = "PORT", default_value = "4434")]
    pub channel_port: NonZeroU16,
    /// The UDP port on which to answer consoles
    #[arg(long, default_value_t = AMT_PORT)]
    pub port: NonZeroU16,
    /// The most tunnels in all. A download takes one
    #[arg(long, value_name = "COUNT", default_value = "256")]
    pub tunnels: NonZeroUsize,
    /// The most tunnels to one address
    #[arg(long, value_name = "COUNT", default_value = "16")]
    pub tunnels_per_address: NonZeroUsize,
    /// The most pairs of a source and a group to join upstream
    #[arg(long, value_name = "COUNT", default_value = "2048")]
    pub flows: NonZeroUsize,
    /// The most to send in all, in Mbit/s
    #[arg(long, value_name = "RATE", default_value = "10000")]
    pub total_mbit: NonZeroU32,
    /// The most to send down one tunnel, in Mbit/s
    #[arg(long, value_name = "RATE", default_value = "2000")]
    pub tunnel_mbit: NonZeroU32,
    /// The threads that copy packets. Each has an equal share of the total rate
    #[arg(long, value_name = "COUNT", default_value = "1")]
    pub threads: NonZeroU8,
    /// Serve Prometheus metrics over HTTP at this address, such as 127.0.0.1:9435
    #[arg(long, value_name = "ADDRESS")]
    pub metrics: Option<SocketAddr>,
}

impl Options {
    pub(crate) fn policy(&self) -> Policy {
        Policy {
            gateways: self.serve.clone(),
            groups: self.groups.clone(),
            sources: self.sources.clone(),
            tunnels: self.tunnels.get(),
            tunnels_per_address: self.tunnels_per_address.get(),
            flows: self.flows.get(),
            flows_per_tunnel: FLOWS_PER_TUNNEL,
        }
    }

    pub(crate) fn total_bps(&self) -> u64 {
        u64::from(self.total_mbit.get()) * 1_000_000
    }

    pub(crate) fn rates_per_thread(&self) -> Rates {
        Rates {
            tunnel_bps: u64::from(self.tunnel_mbit.get()) * 1_000_000,
            total_bps: self.total_bps() / u64::from(self.threads.get()),
        }
    }
}

fn prefix(text: &str) -> Result<IpNet, &'static str> {
    text.trim().parse().map_err(|_| "give a prefix, such as 198.51.100.0/24 or 192.0.2.1/32")
}

fn groups(text: &str) -> Result<IpNet, &'static str> {
    let groups = prefix(text).ok().filter(|it| it.network().is_multicast());
    groups.ok_or("give a prefix of multicast groups, such as 232.7.0.0/16")
}
