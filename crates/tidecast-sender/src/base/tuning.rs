//! The numbers that steer an edge's dealings with its consoles, each with its reason.

use std::ops::RangeInclusive;
use std::time::Duration;

const fn millis(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

// Dividing a link.

/// Channels are opened for at most this share of a link. What is left below [`LINK_FILL`] keeps
/// hash lists moving.
pub const CHANNEL_FILL: f64 = 0.95;
/// Channels and unicast together take this share. The rest drains the queues that bursts leave.
pub const LINK_FILL: f64 = 0.97;
/// Kept for each console's keys, refusals and acknowledgements, which never wait for a link. They
/// usually take a third of this, and a console that holds off takes about half.
pub const CONTROL_BPS: f64 = 1000.0;
/// The most of a link that handshakes may take, and that consoles with only unicast keep against
/// channels with a crowd. More would slow the many that a channel serves at once for the sake of a few.
pub const MINORITY_SHARE: f64 = 0.25;
/// On a full link, a title's rate goes with its crowd to this power. At 0 every console would get
/// one speed, and at 0.5 the mean time would be least.
pub const CROWD_WEIGHT: f64 = 0.25;
/// How often a link is divided afresh while it is over half full, and otherwise.
pub const BUSY_REVIEW: Duration = millis(200);
pub const IDLE_REVIEW: Duration = millis(1000);
/// Edges divide a link's unicast by their demand, but for this much, which they divide evenly.
/// An edge whose demand the others have yet to hear of can then start.
pub const EVEN_SHARE: f64 = 0.1;

// Rationing unicast.

/// A console is sent this much of its rate at a time, and a queue saves up as much in a lull.
/// Any home's buffer takes it.
pub const QUANTUM: Duration = millis(10);
/// A link starts from this after a jam, and a member's hash list goes no slower unless it is capped.
pub const LEAST_UNICAST_BPS: u64 = tidecast_wire::message::TRICKLE_BPS;
/// Hash lists and small fetches get this share of a queue ahead of bulk, which so never stops.
pub const PROMPT_SHARE: f64 = 0.75;
/// Fetches are small while this many blocks are waiting at most,
pub const SMALL_FETCH_BLOCKS: usize = 8;
/// and the console has had less than so many bytes and this share of the title.
pub const SMALL_FETCH_BYTES: (u64, f64) = (1 << 20, 0.01);
/// A member's line is full, so its hash list goes at only this share of its layers' rate.
pub const HASHES_BESIDE_CHANNEL: f64 = 0.03;
/// Whatever unicast waits for, it looks again within these bounds. The upper one is how long a
/// link can idle after it has gained room.
pub const RECHECK: RangeInclusive<Duration> = millis(1)..=millis(250);
/// Reads from disk start this long before they are needed, at the pace that the console has been
/// served. So the memory that they hold follows the edge's rate, whatever consoles ask for.
pub const READ_AHEAD: Duration = millis(30);
/// A console that has had so many copies of the title gets this share of the rate that it asks for.
pub const ENOUGH_COPIES: (f64, f64) = (1.1, 0.25);
/// None needs this many, so it then gets one block in this long, which keeps it from stalling.
pub const MOST_COPIES: (f64, Duration) = (2.0, millis(2000));
/// A shard that is behind gives one turn of unicast this often. Each packet of blocks draws one back.
pub const SWAMPED_TURN: Duration = millis(100);
/// It also gives one for so many messages that it hears, and so a steady share of its time. Nobody
/// finishes without some unicast, so a shard that its members fill would otherwise stay full.
pub const MESSAGES_A_TURN: u32 = 128;

// The edge's own port.

/// The share of the port's rate that is used. Frames have more headers than are counted, and
/// channels must meet no queue of the edge's own making.
pub const PORT_FILL: f64 = 0.9;
/// How often the port's room for unicast is worked out.
pub const PORT_REVIEW: Duration = millis(100);
/// While packets queue at the port, unicast is cut to this share of what it was at each review.
/// Otherwise it grows by the second factor, which doubles it in 7 s.
pub const PORT_STEPS: (f64, f64) = (0.85, 1.01);

// A shard's time.

/// Every console is looked at this often. It is sent at most one channel status unasked in that time.
pub const SWEEP: Duration = millis(500);
/// A calm member of a crowd is passed over for this long, unless its links have news. It learns that
/// much later of a ban, but gets no key meanwhile.
pub const LULL: Duration = millis(2400);
/// A calm member of a crowd is told to hold off only once so many of its packets in a row have been shed. Its repeats
/// cost less than a hold, whose acknowledgement may be shed too, and would then draw the next.
pub const SHED_BEFORE_HOLD: u8 = 3;
/// After a shard was full, its consoles are not taken for deaf for this long. Any acknowledgement that it missed is
/// made good by the one for the next key.
pub const DEAFNESS_DOUBTED: Duration = millis(12_000);
/// A shard that has been full for this long invites its consoles to other edges. A shorter spell ends by itself.
pub const LASTING_OVERLOAD: Duration = millis(5000);
/// It would take this long to invite them all, so it sends few more away than it must.
pub const SENDING_AWAY: Duration = millis(30_000);
/// A console heeds one invitation in this long.
pub const INVITATION_GAP: Duration = millis(62_000);
/// While datagrams are unread, it looks at only this many before it reads 64 more. A sweep that kept
/// its pace could take all the time that there is. A member sends a packet every 4 s or so, so each
/// is still looked at every second while the shard keeps up.
pub const SWEPT_AT_ONCE: usize = 256;
/// It looks at more if it would otherwise take longer than this to go round. A member whose reports
/// are shed gets its keys only then, and needs one for every epoch.
pub const SLOWEST_SWEEP: Duration = millis(8000);
/// A shard that has had no turn for this long may not get its next in time, so it sends keys ahead.
pub const LONG_ABSENCE: Duration = millis(3000);
/// One that has had none for this long sends no block that it had queued, as a ban may have come in between.
pub const LONG_PAUSE: Duration = millis(10_000);
/// A shard gives this many turns of unicast, or offers to consoles that have waited, before it reads
/// its socket again.
pub const TURNS_AT_ONCE: usize = 128;

// Keys.

/// A member gets each new key just before its next report, which then acknowledges it, or else with
/// the answer to that. If none has come, it is sent the key between these times before its epoch.
pub const UNASKED_KEY_LEAD: RangeInclusive<Duration> = millis(5500)..=millis(7500);
/// The same for a member whose report is not yet due, which must have the key 10 s early.
pub const LEAST_KEY_LEAD: RangeInclusive<Duration> = millis(10_750)..=millis(11_500);
/// An edge with this many members spreads their keys over the epoch. With fewer, the peak is no load.
pub const CROWD: u64 = 2000;
/// It does so only for a title that has one in so many of those. A sender that is not acknowledged
/// every few seconds seems to reach nobody.
pub const CROWD_ONE_IN: u64 = 100;
/// The keys go out over this long. The last come 5.5 s early, before their members would show passes.
pub const KEY_SPREAD: Duration = millis(8500);

// Key passes.

/// A pass is replaced once it is this many seconds old, which leaves it most of its life.
pub const PASS_RENEWAL: u64 = 60;
/// A shard answers one identity for one title at one address this often, with bursts of up to the second.
pub const PASS_COST: (Duration, Duration) = (millis(250), millis(1000));
/// Holders share so many pacers, which together allow more than a shard has time for.
pub const PASS_PACERS: usize = 1 << 16;
/// It checks the signature of a token that came by a pass this often, which takes under half of a core.
pub const SIGNATURE_COST: (Duration, Duration) = (Duration::from_micros(250), millis(50));
/// A holder is counted for this long after its last request, or until its keys end if that is later.
pub const VISIT: Duration = millis(12_000);
/// Every holder is looked at this often, or once in a [`LULL`] if they are a [`CROWD`].
pub const VISIT_SWEEP: Duration = millis(1000);

// Admission.

/// Publishers have at least this many places beyond the edge's limit. They choose their own identities, so only this
/// bounds what one studio can take.
pub const PUBLISHERS_PLACES: u64 = 64;

// Consoles that wait for a release.

/// They keep their connections while the edge has less than this share of all that it may have.
/// The rest is for those who can be served now.
pub const WAITING_FILL: f64 = 0.9;
/// One that has had no offer is told to hold off this often after the release, which leaves it time
/// between holds to ask other edges. The first is told again a sweep later, in case it is lost.
pub const OFFER_OVERDUE: Duration = millis(7500);

// Limits on one console.

/// It may ask for ten channels a second,
pub const JOIN_COST: Duration = millis(100);
/// and run this far ahead of that rate.
pub const BURST: Duration = millis(2000);
/// Each new token costs a signature check, so it may show one a second, and five at once.
pub const RENEWAL_COST: (Duration, Duration) = (millis(1000), millis(4000));
/// How long a console has to shake hands and say hello, and to read a refusal.
pub const HELLO_PATIENCE: Duration = millis(8000);

// Consoles that are not heard.

/// A report may be late by one part in so many of its interval, or of a calm console's if that is less.
/// A console is silent this much later.
pub const OVERDUE: (u32, Duration) = (5, millis(1100));
/// How long a console keeps its place after a report was due, and how long while many are silent.
/// Rebuilding a crowd's connections would cost a handshake each.
pub const PATIENCE: Duration = millis(10_000);
pub const PATIENCE_IN_OUTAGE: Duration = millis(80_000);
/// Fewer consoles than this say nothing of a common cause. While the silent are this few, half are
/// called in each round. Answers are load, so more take turns.
pub const FEW: usize = 8;
/// An outage takes twice as many silent consoles, and one in so many of all. If they are a half,
/// the rest will soon be silent too.
pub const OUTAGE_ONE_IN: usize = 8;
/// A link is jammed when one in so many of the consoles below it is deaf.
pub const JAM_ONE_IN: u32 = 3;
/// This much unacknowledged data is several packets, which QUIC repeats for as long as they are lost.
pub const BACKLOG_BITS: u64 = 8 * 6000;
/// How long consoles are told to hold off, and how often. They are told twice, as one may be lost.
pub const HOLD: Duration = millis(6000);
pub const REMINDER: Duration = millis(2500);
/// A line can lose a hundred packets in a row, so a silent console is called this often.
pub const CALL_INTERVAL: Duration = millis(25);
/// One thread of a relay, or of any HTTPS server, begins a handshake this often at most, with bursts of
/// up to the second. That takes under a third of a core.
pub const NEWCOMER_COST: (Duration, Duration) =
    (Duration::from_micros(500), Duration::from_millis(50));
