//! What an edge counts about itself.

mod finished;

use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidecast_wire::ids::Name;
use tidecast_wire::refusal::Refusal;
use tidecast_wire::time::Time;
use tidecast_wire::title_id::TitleId;

pub use crate::base::admissions::Admissions;
pub use crate::base::count::Count;
use crate::base::faults::Faults;
use crate::base::lock::lock;
use crate::census::Census;
use crate::finished::{Credits, FinishedSet, Intake, Sums};
use crate::links::{
    BriefLoads, LinkStatus, LiveLinks, OutcomeCounter, Outcomes, Relays, RepeaterProbes,
    SavedOutcomes,
};

/// Whether a figure only rises.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// It counts from the edge's start.
    Counter,
    /// It tells the present.
    Gauge,
}

macro_rules! stats {
    ($(#[doc = $help:literal] $kind:ident $name:ident,)*) => {
        /// An edge's live figures.
        #[derive(Debug, Default)]
        pub struct Stats {
            $(#[doc = $help] pub $name: Count,)*
            /// What keeps it from doing all of its work.
            pub faults: Faults,
            /// What its shards would tell a new console.
            pub admissions: Admissions,
            /// The consoles that are being served each title, by its number.
            downloads: Mutex<BTreeMap<TitleId, u64>>,
            outcomes: Mutex<OutcomeCounter>,
            intake: Mutex<Intake>,
            finished: Mutex<FinishedSet>,
            credits: Mutex<Credits>,
            /// The downloads that its log lacks, if it keeps one.
            ended: Mutex<Option<Vec<crate::finished::Ended>>>,
            /// When it last knew that an edge might run 0.6, and whether it still does.
            old_edges: Mutex<Option<(Time, bool)>>,
            refusals_by_reason: Mutex<BTreeMap<String, u64>>,
            /// How its own consoles are getting on.
            pub census: Census,
            /// How its consoles' links fare.
            pub links: LiveLinks,
            brief_loads: Mutex<BriefLoads>,
            /// The relays that are up.
            pub relays: Relays,
            repeaters: Mutex<RepeaterProbes>,
        }

        /// [`Stats`] at one moment.
        #[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
        #[serde(default)]
        pub struct StatsSnapshot {
            $(#[doc = $help] pub $name: u64,)*
            /// How many of its refusals had each reason.
            pub refusals_by_reason: BTreeMap<String, u64>,
        }

        impl Stats {
            /// Reads every figure.
            pub fn snapshot(&self) -> StatsSnapshot {
                let refusals_by_reason = lock(&self.refusals_by_reason).clone();
                StatsSnapshot { $($name: self.$name.get(),)* refusals_by_reason }
            }

            /// Counts a refusal, in all and by its reason.
            pub fn count_refusal(&self, reason: Refusal) {
                self.refusals.add(1);
                *lock(&self.refusals_by_reason).entry(format!("{reason:?}")).or_default() += 1;
            }
        }

        impl StatsSnapshot {
            /// Each figure's name, meaning, kind and value.
            pub fn figures(&self) -> Vec<(&'static str, &'static str, Kind, u64)> {
                vec![$((stringify!($name), $help.trim(), Kind::$kind, self.$name),)*]
            }
        }
    };
}

stats! {
    /// Consoles admitted and still connected.
    Gauge connections,
    /// Connected consoles that wait for a title's release.
    Gauge waiting,
    /// Consoles that it had no room or CPU for, and that wait for their turns.
    Gauge queued,
    /// Connected consoles that hold a channel's key.
    Gauge members,
    /// Consoles that it is serving by their key passes, with no connection.
    Gauge pass_holders,
    /// Channels that this edge is sending.
    Gauge channels_sending,
    /// Milliseconds from the commit of a key to its latest confirmation by a member.
    Gauge key_handout_ms,
    /// 1 if a command has found that the fleet lacks changes which its folder has.
    Gauge lost_changes,
    /// Join requests that were refused and sent to unicast.
    Counter joins_refused,
    /// Refusals with a reason.
    Counter refusals,
    /// Connections refused before the handshake.
    Counter bare_refusals,
    /// Times that a member had not confirmed a key when its epoch began.
    Counter late_keys,
    /// Keys given for a key pass, to members whose own edge had not sent them.
    Counter keys_by_pass,
    /// Channels taken over from another edge that stopped sending them.
    Counter takeovers,
    /// Reports from consoles.
    Counter reports,
    /// Bytes of channel packets sent.
    Counter multicast_bytes,
    /// Channel packets that the system refused to send.
    Counter channel_send_failures,
    /// Bytes of blocks and hash lists sent by unicast.
    Counter unicast_bytes,
    /// Bytes of those that were blocks for members of a channel.
    Counter unicast_repair_bytes,
    /// Bytes of keys, channel statuses and other messages to consoles.
    Counter control_bytes,
    /// Consoles that were invited to move to their links' home edges, or away for want of CPU.
    Counter invitations,
    /// Handshakes that were sent on to those edges before they began.
    Counter directions,
    /// Bytes that this edge's consoles received, by its own unicast and their reports of channels and relays.
    Counter delivered_bytes,
    /// Bytes of channel packets and unicast that it sent before it last started.
    Gauge earlier_sent_bytes,
    /// Bytes that its consoles received before it last started.
    Gauge earlier_delivered_bytes,
    /// Datagrams from consoles that belonged to no connection or could not be read.
    Counter dropped_datagrams,
    /// Messages from consoles that were malformed or broke a limit.
    Counter dropped_messages,
    /// Heartbeats from edges that could not be read.
    Counter dropped_heartbeats,
}

impl Stats {
    /// How many consoles are being served a title. Relays are not among them.
    pub fn downloads(&self, title: TitleId) -> u64 {
        lock(&self.downloads).get(&title).copied().unwrap_or_default()
    }

    /// The failures, through restarts, and the downloads that finished here while any edge ran 0.6. A failure is taken back if its
    /// console returns.
    pub fn outcomes(&self) -> Outcomes {
        self.outcome_counter().total()
    }

    /// Every link that has had consoles on this edge, worst first.
    pub fn link_statuses(&self, outcomes: &Outcomes) -> Vec<LinkStatus> {
        let mut links = self.links.statuses(outcomes, &self.census);
        let brief_loads = self.brief_loads();
        links.iter_mut().for_each(|link| brief_loads.show_on(link));
        links
    }

    pub(crate) fn brief_loads(&self) -> MutexGuard<'_, BriefLoads> {
        lock(&self.brief_loads)
    }

    /// Which of the map's repeaters answer it.
    pub fn repeaters(&self) -> MutexGuard<'_, RepeaterProbes> {
        lock(&self.repeaters)
    }

    /// Each link of its map, with its rate.
    pub fn link_rates(&self) -> Vec<(Name, u64)> {
        self.links.rates()
    }

    /// The outcomes since the edge started that can no longer change, and that count at no other edge.
    pub fn settled_outcomes(&self) -> Outcomes {
        let Sums { titles, links: completed, .. } = self.credited();
        let titles = titles.into_iter().map(|(name, it)| (name, it.downloads())).collect();
        Outcomes { titles, completed, ..self.outcome_counter().settled.clone() }
    }

    /// What to keep of them through a restart. `origin` is when the edge's clock began, since 1970.
    pub fn save_outcomes(&self, origin: Duration) -> SavedOutcomes {
        self.outcome_counter().save(origin)
    }

    /// Says how downloads ended before the edge last started.
    pub fn restore_outcomes(&self, saved: SavedOutcomes, origin: Duration, now: Time) {
        self.outcome_counter().restore(saved, origin, now);
    }

    /// Adds more from then, of which it has only the sums.
    pub fn add_earlier_outcomes(&self, more: Outcomes) {
        self.outcome_counter().earlier.add(more);
    }

    pub(crate) fn outcome_counter(&self) -> MutexGuard<'_, OutcomeCounter> {
        lock(&self.outcomes)
    }

    pub(crate) fn begin_download(&self, title: TitleId) {
        *lock(&self.downloads).entry(title).or_default() += 1;
    }

    pub(crate) fn end_download(&self, title: TitleId) {
        lock(&self.downloads).entry(title).and_modify(|consoles| *consoles -= 1);
    }
}

impl StatsSnapshot {
    /// Bytes of channel packets and unicast sent, through restarts.
    pub fn total_sent_bytes(&self) -> u64 {
        self.earlier_sent_bytes.saturating_add(self.multicast_bytes + self.unicast_bytes)
    }

    /// Bytes that consoles received, through restarts.
    pub fn total_delivered_bytes(&self) -> u64 {
        self.earlier_delivered_bytes.saturating_add(self.delivered_bytes)
    }
}
