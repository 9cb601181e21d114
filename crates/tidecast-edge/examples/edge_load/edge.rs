//! A fleet of one edge, in a process of its own, and what that process uses.

use std::collections::BTreeMap;
use std::io::{Read, Write};
use std::net::{Ipv4Addr, SocketAddr};
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::Duration;
use std::{env, fs, thread};

use tempfile::TempDir;
use tidecast_edge::admin::{Client, PublishOptions};
use tidecast_net::Network;
use tidecast_trust::{EdgeConfig, EdgeSpec, FleetDir, FleetSpec, parse_public_keys, verify_token};
use tidecast_wire::catalogue::Provider;
use tidecast_wire::ids::{EdgeId, Name};

use crate::Outcome;

pub struct Edge {
    process: Child,
    pub fleet: FleetDir,
    pub address: SocketAddr,
    pub title: Name,
    /// Those that a login service gave, or that were made beforehand.
    tokens: Vec<String>,
    _scratch: TempDir,
}

/// Seconds of CPU, by the name of each kind of thread.
pub struct CpuTimes(pub BTreeMap<String, f64>);

impl Edge {
    /// Starts an edge with so many shards, on these `cores` if any, and publishes one title.
    pub fn start(
        provider: Provider,
        object_mib: usize,
        shards: usize,
        cores: Option<&str>,
    ) -> Outcome<Self> {
        let scratch = tempfile::tempdir()?;
        let [address, peer_address] = [4433, 4435].map(|port| (Ipv4Addr::LOCALHOST, port).into());
        let edges = vec![EdgeSpec {
            console_address: address,
            peer_address,
            metrics_listen: None,
            ipv6_address: None,
        }];
        let network = Network::Kernel { interface: Some("lo".to_owned()), ttl: 0 };
        let spec = FleetSpec { edges, network, provider };
        let fleet = FleetDir::create(scratch.path().join("fleet"), &spec)?;
        Client::new(&fleet)?.found()?;
        let path = fleet.edge_config_path(EdgeId(0));
        let mut config = EdgeConfig::load(&path)?;
        (config.threads, config.max_connections) = (Some(shards), Some(1_000_000));
        config.save(&path)?;
        let program = env::var_os("EDGE_PROGRAM").unwrap_or(env::current_exe()?.into());
        let mut command = Command::new(&program);
        if let Some(cores) = cores {
            command = Command::new("taskset");
            command.args(["-c", cores]).arg(program);
        }
        let process = command.arg("edge").arg(path).stdout(Stdio::piped()).spawn()?;
        let object = scratch.path().join("object");
        let mut edge = Self {
            process,
            fleet,
            address,
            title: "load".parse()?,
            tokens: Vec::new(),
            _scratch: scratch,
        };
        let (mut file, mut mebibyte) = (fs::File::create(&object)?, vec![0; 1 << 20]);
        let mut filler = blake3::Hasher::new().finalize_xof();
        for _ in 0..object_mib {
            filler.fill(&mut mebibyte);
            file.write_all(&mebibyte)?;
        }
        let client = Client::new(&edge.fleet)?;
        client.publish(&object, edge.title.clone(), PublishOptions::default(), &mut |_| {})?;
        fs::remove_file(object)?;
        // It prints a line once it serves.
        edge.process.stdout.as_mut().expect("it is piped").read_exact(&mut [0])?;
        // The edge offers a title from its next heartbeat on.
        thread::sleep(Duration::from_millis(500));
        Ok(edge)
    }

    /// Has the fleet trust a login service, and prints what checking one of its tokens takes.
    pub fn take_tokens_from(&mut self, folder: &Path) -> Outcome<()> {
        let (path, client) = (folder.join("key"), Client::new(&self.fleet)?);
        client.add_token_keys(parse_public_keys(&path, &fs::read(&path)?)?.usable)?;
        self.tokens = fs::read_to_string(folder.join("tokens"))?.lines().map(From::from).collect();
        let (keys, began) = (client.token_keys()?, tidecast_net::now());
        self.tokens.iter().try_for_each(|token| verify_token(token, &keys).map(drop))?;
        let each = (tidecast_net::now() - began) / self.tokens.len().max(1) as u32;
        let bytes = self.tokens.last().map_or(0, String::len);
        println!("tokens of {bytes} bytes, checked in {each:.0?} each");
        Ok(())
    }

    /// Makes so many consoles' tokens now, so that a crowd can arrive at once.
    pub fn issue_tokens(&mut self, consoles: usize) -> Outcome<()> {
        self.tokens = (0..consoles).map(|console| self.token(console)).collect::<Outcome<_>>()?;
        Ok(())
    }

    pub fn token(&self, console: usize) -> Outcome<String> {
        if let Some(token) = self.tokens.get(console) {
            return Ok(token.clone());
        }
        let console = format!("console-{console}").parse()?;
        Ok(self.fleet.token_issuer()?.issue(&console, Duration::from_secs(3600)))
    }

    pub fn cpu(&self) -> Outcome<CpuTimes> {
        let mut times = BTreeMap::new();
        for task in fs::read_dir(format!("/proc/{}/task", self.process.id()))? {
            let read = |file| fs::read_to_string(task.as_ref().ok()?.path().join(file)).ok();
            // A thread may have ended since the listing.
            let Some((name, schedstat)) = read("comm").zip(read("schedstat")) else { continue };
            let kind = name.trim_end_matches(|c: char| !c.is_alphabetic()).to_owned();
            let nanos: f64 = schedstat.split(' ').next().unwrap_or_default().parse()?;
            *times.entry(kind).or_default() += nanos / 1e9;
        }
        Ok(CpuTimes(times))
    }

    pub fn resident_kib(&self) -> Outcome<f64> {
        let status = fs::read_to_string(format!("/proc/{}/status", self.process.id()))?;
        let mut words = status.split_whitespace().skip_while(|word| *word != "RssAnon:");
        Ok(words.nth(1).unwrap_or_default().parse()?)
    }
}

impl Drop for Edge {
    fn drop(&mut self) {
        // It may have ended already.
        let _ = self.process.kill().and_then(|()| self.process.wait());
    }
}

impl CpuTimes {
    pub fn since(mut self, earlier: &Self) -> Self {
        for (kind, seconds) in &mut self.0 {
            *seconds -= earlier.0.get(kind).unwrap_or(&0.0);
        }
        self
    }

    pub fn total(&self) -> f64 {
        self.0.values().sum()
    }

    /// The part that serves consoles, without the threads that send channels or keep the log.
    pub fn for_consoles(&self) -> f64 {
        ["shard", "unicast-disk"].into_iter().filter_map(|kind| self.0.get(kind)).sum()
    }
}
