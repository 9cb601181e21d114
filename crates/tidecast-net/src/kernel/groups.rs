//! Source-specific memberships, spread over as many sockets as the kernel's limits call for.

use std::collections::BTreeMap;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::os::fd::AsFd;
use std::time::Duration;

use tidecast_wire::time::Time;

use super::watchdog::{Ended, HEARTBEAT, Watchdog};
use super::{SOCKET_BUFFER, interface, options, wildcard};
use crate::{MulticastPath, now, udp};

/// Two places in a wait are for the unicast sockets.
const MAX_SOCKETS: usize = udp::MAX_WATCHED - 2;
/// How often it looks whether another interface now leads to the sources.
const ROUTE_CHECK: Duration = Duration::from_secs(1);

pub(super) struct Groups {
    /// The interface that the user chose.
    chosen: Option<String>,
    /// The source whose route is followed otherwise: the first of the latest join.
    source: Option<IpAddr>,
    /// The index of the interface that groups are joined on, and when to check that next.
    interface: u32,
    next_check: Time,
    /// How many MLDv1 reports it had sent before the first join.
    mld_v1_reports: Option<u64>,
    pub(super) sockets: Vec<GroupSocket>,
    watchdog: Option<Watchdog>,
    /// When that is next lent the sockets, once a group has been joined.
    next_heartbeat: Option<Time>,
}

pub(super) struct GroupSocket {
    pub(super) socket: udp::Inlet,
    /// Each joined group's sources.
    pub(super) joined: BTreeMap<IpAddr, Vec<IpAddr>>,
    bound: SocketAddr,
    interface: u32,
}

impl Groups {
    pub(super) fn new(chosen: Option<&str>) -> Self {
        let (source, interface, next_check, mld_v1_reports, sockets) = Default::default();
        Self {
            chosen: chosen.map(str::to_owned),
            source,
            interface,
            next_check,
            mld_v1_reports,
            sockets,
            watchdog: None,
            next_heartbeat: None,
        }
    }

    /// Moves every membership if the interface has changed, as when a cable replaces Wi-Fi.
    pub(super) fn follow_route(&mut self, now: Time) {
        if now >= self.next_check && !self.sockets.is_empty() {
            self.check_route(now);
        }
    }

    /// Shows the watchdog that the console still runs, and joins again if that has left the groups.
    pub(super) fn feed_watchdog(&mut self, now: Time) {
        if self.next_heartbeat.is_none_or(|due| now < due) {
            return;
        }
        self.next_heartbeat = Some(now + HEARTBEAT);
        if let Err(ended) = self.lend(None) {
            self.watchdog = if ended == Ended::LeftGroups { Watchdog::start() } else { None };
            self.join_afresh();
        }
    }

    /// Lends the watchdog every socket, and names their groups and one that is `coming`.
    fn lend(&mut self, coming: Option<IpAddr>) -> Result<(), Ended> {
        let Some(watchdog) = &mut self.watchdog else { return Ok(()) };
        let sockets = Vec::from_iter(self.sockets.iter().map(|it| it.socket.as_fd()));
        let groups = self.sockets.iter().flat_map(|it| it.joined.keys()).chain(&coming);
        watchdog.lend(&sockets, self.interface, groups)
    }

    /// The socket at `index`, once the watchdog could leave `group` on it: a stop may come just after the join.
    fn watched(&mut self, index: usize, group: IpAddr) -> &mut GroupSocket {
        let _the_next_heartbeat_replaces_it = self.lend(Some(group));
        &mut self.sockets[index]
    }

    pub(super) fn path(&self) -> MulticastPath {
        let toward_edges = self.source.and_then(interface::toward);
        let interface = self.chosen.clone().or(toward_edges.clone());
        let joined = interface.as_deref().zip(self.source);
        MulticastPath {
            joins_name_no_source: joined.is_some_and(|(name, source)| match source {
                IpAddr::V4(_) => interface::speaks_old_igmp(name),
                IpAddr::V6(_) => interface::mld_v1_reports(name) > self.mld_v1_reports,
            }),
            interface,
            toward_edges,
            multicast_bytes: self.source.and_then(interface::multicast_bytes).unwrap_or(0),
        }
    }

    fn check_route(&mut self, now: Time) {
        self.next_check = now + ROUTE_CHECK;
        let name = self.chosen.clone().or_else(|| interface::toward(self.source?));
        // While no interface leads there, the memberships wait where they are.
        let Some(Ok(index)) = name.as_deref().map(|name| interface::index(Some(name))) else {
            return;
        };
        if std::mem::replace(&mut self.interface, index) == index {
            return;
        }
        self.mld_v1_reports = name.as_deref().and_then(interface::mld_v1_reports);
        self.join_afresh();
    }

    /// Makes every membership again, on new sockets.
    pub(super) fn join_afresh(&mut self) {
        let groups = |socket: GroupSocket| (socket.joined.clone(), socket.bound);
        for (joined, bound) in std::mem::take(&mut self.sockets).into_iter().map(groups) {
            for (group, sources) in joined {
                let _as_if_the_network_ignored_it =
                    self.join(SocketAddr::new(group, bound.port()), &sources);
            }
        }
    }

    pub(super) fn join(&mut self, group: SocketAddr, sources: &[IpAddr]) -> io::Result<()> {
        self.source = sources.first().copied();
        if self.next_heartbeat.replace(Time::default()).is_none() {
            self.watchdog = Watchdog::start();
        }
        if now() >= self.next_check {
            self.check_route(now());
        }
        let bound = wildcard(group, group.port());
        let holder = self
            .sockets
            .iter_mut()
            .find(|s| s.bound == bound && s.joined.contains_key(&group.ip()));
        if holder.is_some_and(|socket| socket.filter(group.ip(), sources).is_ok()) {
            return Ok(());
        }
        self.leave(group);
        // A socket takes 20 groups unless the system says otherwise, and only trying tells when it is full.
        let count = self.sockets.len();
        for index in Vec::from_iter((0..count).filter(|it| self.sockets[*it].bound == bound)) {
            match self.watched(index, group.ip()).join(group.ip(), sources) {
                Err(error)
                    if matches!(error.raw_os_error(), Some(libc::ENOBUFS | libc::ENOMEM)) => {}
                outcome => return outcome,
            }
        }
        if count == MAX_SOCKETS {
            return Err(io::Error::new(io::ErrorKind::QuotaExceeded, "too many groups are joined"));
        }
        self.sockets.push(GroupSocket::bind(bound, self.interface)?);
        let socket = self.watched(count, group.ip());
        // If even an empty socket can't take every source, the first ones are still worth having.
        let outcome = socket.filter(group.ip(), sources);
        if socket.joined[&group.ip()].is_empty() {
            self.sockets.pop();
            return outcome;
        }
        Ok(())
    }

    pub(super) fn leave(&mut self, group: SocketAddr) {
        for socket in self.sockets.iter_mut().filter(|socket| socket.bound.port() == group.port()) {
            socket.leave(group.ip());
        }
        self.sockets.retain(|socket| !socket.joined.is_empty());
        self.next_heartbeat = self.next_heartbeat.map(|_| Time::default());
    }
}

impl GroupSocket {
    fn bind(bound: SocketAddr, interface: u32) -> io::Result<Self> {
        let socket = udp::bind_for_groups(bound, SOCKET_BUFFER)?;
        let socket = udp::Inlet::with_room(socket, SOCKET_BUFFER);
        Ok(Self { socket, joined: BTreeMap::new(), bound, interface })
    }

    /// Joins for every source or for none.
    fn join(&mut self, group: IpAddr, sources: &[IpAddr]) -> io::Result<()> {
        self.filter(group, sources).inspect_err(|_| self.leave(group))
    }

    /// Drops the group's other sources, which frees their room, and adds the missing ones in order.
    fn filter(&mut self, group: IpAddr, sources: &[IpAddr]) -> io::Result<()> {
        let joined = self.joined.entry(group).or_default();
        for source in joined.extract_if(.., |source| !sources.contains(source)) {
            options::leave_source(&self.socket, self.interface, group, source)?;
        }
        for source in sources {
            if !joined.contains(source) {
                options::join_source(&self.socket, self.interface, group, *source)?;
                joined.push(*source);
            }
        }
        Ok(())
    }

    fn leave(&mut self, group: IpAddr) {
        if self.joined.remove(&group).is_some() {
            // This fails only if the interface has gone, and the membership with it.
            let _ = options::leave_group(&self.socket, self.interface, group);
        }
    }
}

/// Closing would not leave its groups while a child of `fork` has a copy of the socket.
impl Drop for GroupSocket {
    fn drop(&mut self) {
        Vec::from_iter(self.joined.keys().copied()).into_iter().for_each(|group| self.leave(group));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn groups_are_left_though_a_copy_of_their_socket_stays_open() {
        let is_joined = || std::fs::read_to_string("/proc/net/igmp").unwrap().contains("E80908E8");
        let mut groups = Groups::new(Some("lo"));
        groups.join("232.8.9.232:0".parse().unwrap(), &["127.0.0.1".parse().unwrap()]).unwrap();
        let _copy = groups.sockets[0].socket.as_fd().try_clone_to_owned().unwrap();
        assert!(is_joined());
        drop(groups);
        assert!(!is_joined());
    }

    /// A process that is stopped between a join and its next heartbeat would keep that group.
    #[test]
    fn the_watchdog_knows_each_group_by_the_time_that_it_is_joined() {
        let (mut groups, (watchdog, told)) = (Groups::new(Some("lo")), Watchdog::overheard());
        (groups.watchdog, groups.next_heartbeat) = (Some(watchdog), Some(Time::default()));
        for group in ["232.9.9.1", "232.9.9.2"] {
            let address = SocketAddr::new(group.parse().unwrap(), 0);
            groups.join(address, &["127.0.0.1".parse().unwrap()]).unwrap();
            let mut text = [0; 100];
            let length = told.recv(&mut text).expect("the watchdog was told nothing");
            assert!(String::from_utf8_lossy(&text[..length]).contains(group));
        }
    }
}
