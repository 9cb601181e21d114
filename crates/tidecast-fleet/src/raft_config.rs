//! Raft's timers and settings.

use std::time::Duration;

use openraft::SnapshotPolicy;

/// Entries between snapshots. An idle fleet adds one for each epoch.
pub const SNAPSHOT_EVERY: u64 = 256;
/// How long an edge that has heard the leader votes for no other. A leader is sure of its place only
/// this long after it sent what a majority has answered: the edge that campaigns may have heard less.
pub const LEADER_LEASE: Duration = Duration::from_millis(600);
/// A vote that comes later than this counts only if no edge has restarted since it was asked for. Recovery relies on it.
pub const VOTE_TIMEOUT: Duration = Duration::from_millis(500);
/// How long a slow disk may take over a vote.
pub const SLOW_VOTE_TIMEOUT: Duration = Duration::from_secs(10);
/// For entries, to an edge that stays up.
pub const TRANSFER_TIMEOUT: Duration = Duration::from_secs(60);
/// A snapshot can have hundreds of megabytes, and one that is cut off starts again.
const SNAPSHOT_TIMEOUT: Duration = Duration::from_hours(1);

pub fn raft_config() -> openraft::Config {
    openraft::Config {
        cluster_name: "tidecast".into(),
        heartbeat_interval: 150,
        // A follower waits out the leader's lease, which is the maximum, and then its timeout: 0.9 to 1.2 s.
        election_timeout_min: 300,
        election_timeout_max: LEADER_LEASE.as_millis() as u64,
        enable_pre_vote: Some(true),
        // Recovery turns elections on. Until then this edge may have forgotten its votes.
        enable_elect: false,
        enable_leader_restore: Some(false),
        // An edge that is restored from a backup has a shorter log than it acknowledged. Without this the
        // leader would stop. It is safe only because the recovery gate keeps such an edge from voting.
        allow_log_reversion: Some(true),
        backoff: Some("50ms 100ms ...100ms".into()),
        max_payload_entries: 32,
        snapshot_policy: SnapshotPolicy::LogsSinceLast(SNAPSHOT_EVERY),
        max_in_snapshot_log_to_keep: 64,
        install_snapshot_timeout: SNAPSHOT_TIMEOUT.as_millis() as u64,
        ..Default::default()
    }
}

#[cfg(test)]
mod tests {
    use openraft::network::RPCOption;

    use super::*;
    use crate::limits::MAX_REVOKED;

    #[test]
    fn a_snapshot_of_the_most_revocations_has_time_to_cross_a_slow_link() {
        let limit = RPCOption::new(raft_config().install_snapshot_timeout()).soft_ttl();
        let (bytes, bits_a_second) = (320 * MAX_REVOKED as u64, 2_000_000);
        assert!(limit.as_secs() * bits_a_second > 8 * bytes);
    }
}
