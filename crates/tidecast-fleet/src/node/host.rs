//! What a node needs from the machine that it runs on, and what that machine tells it.

use std::ops::Range;
use std::time::Duration;

use rand::{Rng, RngCore};
use tidecast_wire::ids::EdgeId;
use tidecast_wire::time::{FleetTime, Time};

use super::call::{Answer, Call};
use super::message::Message;
use crate::archive::{ArchiveError, ArchiveReply, ArchiveRequest};
use crate::clock::Era;
use crate::copy::CopyWrite;
use crate::error::Error;
use crate::history::chain::Checkpointed;
use crate::history::entry::Place;
use crate::history::state::State;

/// A node's clock, peers, disk and archive. No method may block.
pub trait Host {
    /// The boot clock.
    fn now(&self) -> Time;

    /// The time since 1970, if most edges' wall clocks agree on it.
    fn time_of_day(&self) -> Option<Duration>;

    /// A generator that is fit for secrets, and that a clone of the machine does not share.
    fn random(&mut self) -> &mut dyn RngCore;

    /// Sends a message, which may be lost, late or out of order.
    fn send(&mut self, to: EdgeId, message: Message);

    /// Starts a write to the local copy, which ends in [`Input::Written`]. There is one at a time.
    fn write_copy(&mut self, write: CopyWrite);

    /// Starts a request, which ends in [`Input::Archive`]. There is one at a time.
    fn ask_archive(&mut self, request: ArchiveRequest);

    /// Ends the [`Input::Call`] with this number.
    fn answer(&mut self, call: u64, answer: Result<Answer, Error>);

    /// Whether the edge's own certificate is revoked, once it has learnt of the lists in this state.
    fn is_revoked_by(&mut self, _: &State) -> bool {
        false
    }

    /// Only a simulation breaks a rule, to show that its checks notice.
    fn breaks(&self, _: Rule) -> bool {
        false
    }
}

/// Something that has happened.
#[derive(Debug)]
pub enum Input {
    /// [`TICK`](super::TICK) has passed.
    Tick,
    /// Another edge has sent a message.
    Message(EdgeId, Message),
    /// Another edge's datagram shows a fleet time that it had reached, if it knew the time.
    Clock(EdgeId, Option<(Era, FleetTime)>),
    /// The hardware clock has gained so much on the boot clock, so the machine has stood still.
    ClockJumped(Duration),
    /// The wall clock has, which may only have been set.
    ClockSet(Duration),
    /// The last write to the local copy is synced, or has failed.
    Written(Result<(), String>),
    /// The local copy no longer gives back this entry, which it had synced.
    CopyDamaged(Place),
    /// A checkpoint has been stored beside it.
    Checkpointed(Checkpointed),
    /// The last request to the archive has ended. After an error, it may still take effect.
    Archive(Result<ArchiveReply, ArchiveError>),
    /// The application wants something, under a number of its choice.
    Call(u64, Call),
    /// The local copy can grow by so many bytes, if that is known.
    DiskRoom(Option<u64>),
    /// The edge's consoles take so many bytes of its spare memory.
    Crowd(u64),
    /// The edge is about to stop, so another should lead.
    Stopping,
}

/// A rule that the fleet's promises rest on. `docs/internals/recovery.md` gives the reason for each.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// A change is confirmed only once the archive has it.
    ArchiveBeforeConfirming,
    /// Most voters must have found it there, since the leader's archive may be only a copy.
    VotersVerify,
    /// A ban is in force only once most voters have synced it.
    SyncBeforeInForce,
    /// A grant has no effect until it is confirmed.
    GrantsWait,
    /// An edit is refused if it would undo one that its command had not seen.
    GuardEdits,
    /// A group has a seat for each absent voter too.
    ListEverySeat,
    /// But while the archive is down, one of an even number is left out if it is down too.
    UnseatOne,
    /// While the voters change, a quorum needs most of the old and most of the new.
    JointVoters,
    /// A cold start takes what the edges' copies add to the archive.
    ConsultCopies,
    /// That includes the edges which only the config names, and those which get time to call.
    ConsultLaterEdges,
    /// The config's edges are needed even so, since some edges never call.
    ConsultConfig,
    /// A founder fills an archive that was rolled back.
    RefillArchive,
    /// An edge passes messages on between its leader and an edge that can't reach it.
    PassOn,
    /// A removed edge is told so.
    TellRemoved,
    /// An edge gives up a tail whose first slot the archive holds differently.
    DropLosingTail,
    /// It stops instead if that tail has a `Start`.
    StopAtConflict,
    /// A voter leaves its group only when it can read the archive and the group can't be revived.
    StayIfRevivable,
    /// The leader looks for entries that its group did not write.
    WatchNextSlot,
    /// It makes a quorum read before it dissolves the group.
    ReadBeforeDissolving,
    /// The entry that changes a build changes its parts and the moves to it.
    WholeBuilds,
    /// An epoch number is used only once its reservation is confirmed.
    ReserveEpochs,
    /// Each epoch is marked in the archive.
    MarkEpochs,
    /// A long jump of the clocks ends an incarnation.
    RetireAfterJump,
    /// An archive that has been replaced is refused.
    RefuseOldArchive,
    /// A new group waits for the edges that the last one left behind.
    WaitForStragglers,
    /// A ban's command waits until any clone of the fleet has stopped.
    OutlastClones,
    /// A leader that has stood still reads the archive before it serves again.
    RecheckAfterStall,
    /// A reading of the time counts only once a second has shown that its leader had not just woken.
    ReadTwice,
    /// Edges that go on without others first take the entries that only the operator's folder has.
    TakeOffers,
    /// An edge that no quorum has borne out for 2 s does not trust its time.
    CheckTime,
    /// Nor does one that has read an entry from its own future.
    TimeFromEntries,
    /// The history's format rises only once every edge can read the next.
    WaitForEveryReader,
}

pub(super) fn jitter(host: &mut dyn Host, millis: Range<u64>) -> Duration {
    Duration::from_millis(host.random().random_range(millis))
}

/// Whether something happened less than `span` before `now`.
pub(super) fn within(then: Option<Time>, span: Duration, now: Time) -> bool {
    then.is_some_and(|then| now - then < span)
}
