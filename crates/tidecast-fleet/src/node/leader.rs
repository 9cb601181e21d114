//! Leading a group: heartbeats, commits and quorum reads.

use std::sync::Arc;
use std::time::Duration;

use tidecast_wire::ids::EdgeId;
use tidecast_wire::time::Time;

use super::agreed::{Agreed, Proposal, Version, majority_value};
use super::election::BALLOT_TIMEOUT_MS;
use super::host::{Host, Rule, jitter, within};
use super::message::{Ack, Append, GroupMessage, Holds, Message, Progress, ReadReply};
use super::reads::STOPPED_AFTER;
use super::state::Node;
use super::state::leader::{Archiver, Leader, WaitingRead};
use crate::clock::TimedReading;
use crate::history::entry::Incarnation;

const HEARTBEAT: Duration = Duration::from_millis(150);
/// How often a proposal with an entry, which may be large, is sent again.
const OFFER_EVERY: Duration = Duration::from_millis(400);
/// A leader that no quorum answers for this long stands down, since an edge that hears it votes for no other.
const QUORUM_TIMEOUT: Duration = Duration::from_millis(1200);
/// So does one whose proposal is not accepted, as when only small packets get through. It then lets others campaign.
const COMMIT_TIMEOUT: Duration = Duration::from_secs(8);
const GIVE_WAY: Duration = Duration::from_secs(3);
/// A large entry also gets the time that it takes at 2 Mbit/s.
const SLOWEST_BYTE: Duration = Duration::from_micros(4);
/// The most rounds and reads that are remembered.
const MAX_WAITING: usize = 1024;

impl Node {
    /// A leader first commits what it has accepted, under its own term.
    pub(super) fn become_leader(&mut self, host: &mut dyn Host) {
        let Some(member) = &mut self.member else { return };
        tracing::info!(term = member.term, "leading the fleet");
        member.campaign = None;
        let Proposal { agreed, entry } = member.accepted.clone();
        let archiver = Archiver::new(agreed.confirmed.max(member.group.slot - 1));
        let now = host.now();
        let mut leader = Leader { elected: now, answered_at: now, archiver, ..Leader::default() };
        leader.timekeeping.is_unproven = !self.clock.is_proven(now);
        self.leader = Some(leader);
        self.propose(Agreed::clone(&agreed), entry, now);
    }

    pub(super) fn propose(&mut self, mut next: Agreed, entry: Option<bytes::Bytes>, now: Time) {
        let (Some(member), Some(leader)) = (&mut self.member, &mut self.leader) else { return };
        next.version = Version { term: member.term, index: next.version.index + 1 };
        member.accepted = Proposal { agreed: Arc::new(next), entry };
        (leader.proposed_at, leader.has_news) = (now, true);
    }

    pub(super) fn hear_ack(&mut self, from: EdgeId, ack: Ack, host: &mut dyn Host) {
        self.saver.hear_of(ack.archive);
        self.raise_term(ack.term);
        // So no quorum read passes on a time that has missed a pause.
        let time = ack.time.map(|it| (it.era, it.time)).or(ack.floor);
        if self.leader.is_some() && time.is_some_and(|it| self.clock.is_behind(it, host.now())) {
            self.notice_pause(host.now());
        }
        let (Some(member), Some(leader)) = (&self.member, &mut self.leader) else { return };
        let follower = leader.followers.entry(from).or_default();
        let last = follower.ack.as_ref();
        if ack.term < member.term || ack.round < last.map_or(1, |last| last.round) {
            return;
        }
        if last.is_some_and(|last| {
            last.incarnation == ack.incarnation
                && last.round < ack.round
                && last.holds.accepted > ack.holds.accepted
        }) {
            let retire = GroupMessage::Retire(ack.incarnation);
            return host.send(from, Message::Group(member.group, retire));
        }
        let (head, answered) = (ack.holds.head, host.now());
        let Some(age) = leader.round.checked_sub(ack.round) else {
            return self.dissolve("its leader's memory was rolled back", host);
        };
        let is_whole = ack.time.is_some() || follower.saw_era_begin == Some(ack.incarnation);
        if is_whole && time.is_some_and(|it| self.clock.is_near(it, answered)) {
            follower.bore_out = ack.round;
        }
        let timed = ack.time.zip(leader.sent.get(age as usize));
        let timed = timed.map(|(reading, &asked)| TimedReading { asked, reading, answered });
        leader.timekeeping.hear(from, ack.round, timed);
        if last.is_none_or(|last| last.incarnation != ack.incarnation) {
            (follower.first_heard, follower.first_confirmed) = (answered, member.applied.confirmed);
        }
        (follower.ack, follower.heard) = (Some(ack), Some(answered));
        if !self.chain.contains(head) && head != member.accepted.agreed.head {
            leader.doubt("an edge has an entry that the group lacks");
        }
    }

    pub(super) fn hear_read(&mut self, from: EdgeId, asker: Incarnation, asked: Time, now: Time) {
        if let Some(leader) = self.leader.as_mut().filter(|it| it.reads.len() < MAX_WAITING) {
            let round = leader.round + 1;
            leader.reads.push_back(WaitingRead { from, asker, asked, arrived: now, round });
        }
    }

    pub(super) fn lead(&mut self, host: &mut dyn Host) {
        // A lone voter is its own quorum, so each step may allow the next.
        while self.leader.is_some() {
            self.count_answers(host);
            self.answer_reads(host);
            self.measure_progress(host);
            if !self.propose_next(host) && !self.send_round(host) {
                break;
            }
        }
        self.stand_down_if_stuck(host);
    }

    /// Asks the seated edge that has got furthest to campaign, and stands down if there is one.
    pub(super) fn hand_over(&mut self, host: &mut dyn Host) {
        let (Some(member), Some(leader)) = (&mut self.member, &self.leader) else { return };
        let fit = self.chain.state().members.voters.new.iter().filter_map(|&edge| {
            let ack = leader.recent(edge, QUORUM_TIMEOUT, host.now())?;
            let is_fit = edge != self.id && member.accepted.agreed.seats(edge, ack.incarnation);
            let Holds { accepted, reaches_archive, writes, .. } = ack.holds;
            let is_useful = self.is_stopping || ack.holds.could_archive();
            is_fit.then_some((is_useful, accepted, reaches_archive, writes, ack.round, edge))
        });
        if let Some((.., heir)) = fit.max() {
            host.send(heir, Message::Group(member.group, GroupMessage::TakeOver(member.term)));
            (member.campaign_at, self.leader) = (host.now() + GIVE_WAY, None);
        }
    }

    fn count_answers(&mut self, host: &mut dyn Host) {
        let Some(member) = &self.member else { return };
        let (ack, now) = (self.bare_ack(member, host.now()), host.now());
        let Some(leader) = &mut self.leader else { return };
        let (holds, round) = (ack.holds, leader.round);
        let own = leader.followers.entry(self.id).or_default();
        own.ack = Some(Ack { round, ..ack });
        own.heard = Some(now);
        own.bore_out = self.clock.at(now).map_or(0, |_| round);

        let Proposal { agreed, entry } = &member.accepted;
        let by_most = agreed.most_voters_value(|edge| leader.ack(edge).map_or(0, |it| it.round));
        let answered =
            agreed.quorum_value(|edge, seat| leader.seated(edge, seat).map_or(0, |it| it.round));
        let answered = answered.min(by_most);
        if answered > leader.answered {
            (leader.answered, leader.answered_at, self.led_at) = (answered, now, Some(now));
        }
        let borne_out = agreed.quorum_value(|edge, seat| {
            leader.seated(edge, seat).map_or(0, |_| leader.followers[&edge].bore_out)
        });
        leader.borne_out = leader.borne_out.max(borne_out.min(by_most));
        let awaits_entry = entry.is_some() && holds.head.slot + 1 == agreed.head.slot;
        if holds.head != agreed.head && !awaits_entry {
            leader.doubt("the history has an entry that the group lacks");
        }
        if let Some((round, why)) = leader.doubt {
            if leader.answered >= round || host.breaks(Rule::ReadBeforeDissolving) {
                self.dissolve(why, host);
            }
            return;
        }
        let has_accepted = |edge, seat| {
            leader.seated(edge, seat).is_some_and(|ack| ack.holds.accepted == agreed.version)
        };
        if member.applied.version < agreed.version && agreed.is_quorum(has_accepted) {
            leader.has_news = true;
            if agreed.era != member.applied.era {
                leader.note_era(agreed.version);
            }
            if !self.apply(&agreed.clone(), host) {
                self.dissolve("its last entry does not follow the history", host);
            }
        }
    }

    /// Whether this edge leads, has committed all that it proposed, and has no reason to doubt its group.
    pub(super) fn may_propose(&self) -> bool {
        self.leader.as_ref().is_some_and(|leader| leader.doubt.is_none())
            && self
                .member
                .as_ref()
                .is_some_and(|it| it.applied.version == it.accepted.agreed.version)
    }

    fn answer_reads(&mut self, host: &mut dyn Host) {
        if self.awaits_recheck(host.now()) {
            return;
        }
        while let (Some(member), Some(leader)) = (&self.member, &mut self.leader)
            && leader.doubt.is_none()
            && member.applied.version.term == member.term
            && !leader.timekeeping.is_unproven
            && let Some(read) = leader.reads.pop_front_if(|read| read.round <= leader.borne_out)
        {
            let reading = self.clock.reading(read.arrived, host.now());
            let Some(reading) = reading.filter(|_| member.applied.serves) else { continue };
            let (asker, asked, index) = (read.asker, read.asked, member.applied.version.index);
            let reply = ReadReply { asker, asked, index, reading };
            leader.followers.entry(read.from).or_default().read_at = Some(host.now());
            if read.from == self.id {
                self.hear_read_reply(reply, host);
            } else {
                host.send(read.from, Message::Group(member.group, GroupMessage::ReadReply(reply)));
            }
        }
    }

    fn measure_progress(&mut self, host: &mut dyn Host) {
        let (Some(member), Some(leader)) = (&mut self.member, &mut self.leader) else { return };
        let (members, now) = (&self.chain.state().members, host.now());
        let holds = |edge: &EdgeId| leader.ack(*edge).map(|ack| &ack.holds);
        let synced = |holds: &Holds| match host.breaks(Rule::SyncBeforeInForce) {
            true => holds.head.slot,
            false if self.chain.contains(holds.head) => holds.synced,
            false => 0,
        };
        let in_force = (members.voters.sets())
            .map(|set| majority_value(set.iter().map(|edge| holds(edge).map_or(0, synced))));
        // Earlier leaders may have answered any edge's read.
        let is_new = member.term > 1 && now - leader.elected < STOPPED_AFTER;
        let all = is_new.then(|| members.edges.keys().chain(&members.removed));
        // One that answers and is not yet current soon will be, and a command should find its change there too.
        let readers = leader.followers.iter().filter(|(_, it)| {
            within(it.read_at, STOPPED_AFTER, now) || within(it.heard, OFFER_EVERY, now)
        });
        let may_be_current = all.into_iter().flatten().chain(readers.map(|(edge, _)| edge));
        let applied = may_be_current.map(|edge| holds(edge).map_or(0, |holds| holds.applied));
        let progress = Progress {
            in_force: in_force.min().unwrap_or(0).max(member.progress.in_force),
            stored: leader.archiver.stored.max(member.applied.confirmed),
            everywhere: applied.min().unwrap_or(0),
            archive_is_down: self.archive.is_down(now),
        };
        leader.has_news |= std::mem::replace(&mut member.progress, progress) != progress;
    }

    /// Returns whether a round was due.
    fn send_round(&mut self, host: &mut dyn Host) -> bool {
        let (Some(member), Some(leader)) = (&self.member, &self.leader) else { return false };
        let now = host.now();
        let wanted =
            leader.reads.back().map(|it| it.round).max(leader.doubt.map(|(round, _)| round));
        let is_wanted = wanted > Some(leader.round) && leader.answered == leader.round;
        if !leader.has_news && !is_wanted && within(leader.sent.front().copied(), HEARTBEAT, now) {
            return false;
        }
        let others = self.others();
        let Some(leader) = &mut self.leader else { return false };
        (leader.round, leader.has_news) = (leader.round + 1, false);
        leader.sent.truncate(MAX_WAITING);
        leader.sent.push_front(now);
        let (accepted, applied) = (&member.accepted, &member.applied);
        let version = accepted.agreed.version;
        for edge in others {
            let follower = leader.followers.entry(edge).or_default();
            let holds = follower.ack.as_ref().map(|ack| ack.holds).unwrap_or_default();
            let is_on_its_way = accepted.entry.is_some()
                && follower.offered.is_some_and(|(it, at)| it == version && now - at < OFFER_EVERY);
            let offers = holds.accepted.max(applied.version) < version && !is_on_its_way;
            follower.offered = offers.then_some((version, now)).or(follower.offered);
            let append = Append {
                term: member.term,
                round: leader.round,
                proposal: offers.then(|| accepted.clone()),
                committed: (holds.applied < applied.version.index).then(|| applied.clone()),
                progress: member.progress,
                archive: self.saver.notes().archive,
            };
            host.send(edge, Message::Group(member.group, GroupMessage::Append(append)));
        }
        true
    }

    fn stand_down_if_stuck(&mut self, host: &mut dyn Host) {
        let (Some(member), Some(leader)) = (&mut self.member, &self.leader) else { return };
        let (now, bytes) = (host.now(), member.accepted.entry.as_ref().map_or(0, |it| it.len()));
        // A founder's voters answer only once they have read its `Start`.
        let reading = if member.applied.version.term == 0 {
            2 * self.archive.last_took()
        } else {
            Duration::ZERO
        };
        let pause = if now - leader.answered_at > QUORUM_TIMEOUT.max(reading) {
            jitter(host, BALLOT_TIMEOUT_MS)
        } else if member.applied.version < member.accepted.agreed.version
            && now - leader.proposed_at > COMMIT_TIMEOUT + SLOWEST_BYTE * bytes as u32
        {
            GIVE_WAY
        } else {
            // If it is deposed, its successor gets time to be heard.
            member.campaign_at = now + QUORUM_TIMEOUT;
            return;
        };
        tracing::warn!("standing down, since most voters don't answer");
        (member.campaign_at, self.leader) = (now + pause, None);
    }
}
