//! Fills an idle line by unicast, for a console that a narrow link has put behind.
//!
//! Such a link opens few channels, so the line idles while blocks come round, and the link's spare
//! room idles with it. That room is small beside the crowd, so only consoles that are on course to
//! finish late use it, and they order no faster than it delivers.

use std::ops::Range;

use tidecast_wire::ids::BlockIndex;
use tidecast_wire::time::Time;

use super::Situation;
use super::needs::Span;
use super::outlook::Outlook;
use super::schedule::Step;

/// A console is behind if it is on course to take this share longer than its line needs,
const LATE: f64 = 0.1;
/// and at least this share is idling that is still to come.
const IDLE_AHEAD: f64 = 0.02;
/// Less of the line than this is not worth filling.
const LEAST_ROOM: f64 = 0.05;
/// A gap of under this share of the download is fetched first, as that also saves a timed join.
const SMALL_GAP: f64 = 0.02;
/// Orders can't be taken back, so one holds what the idle line carries in this many seconds,
const LINE_SECONDS: f64 = 0.75;
/// and no more than the link has lately delivered in this many.
const LINK_SECONDS: f64 = 1.0;

#[derive(Debug, Default)]
pub(super) struct CatchUp {
    /// When planning began, and how many blocks were then needed.
    began: Option<(Time, u32)>,
    /// The most blocks a second that its budget has allowed.
    best_pace: f64,
    /// When the last order was made, and its number of blocks.
    last_order: (Time, usize),
    /// Whether the last review found the console behind.
    pub is_behind: bool,
}

impl CatchUp {
    /// The blocks to ask for now. They are the ones that the schedule would bring last.
    pub fn order(
        &mut self,
        situation: &Situation<'_>,
        segments: &[Range<BlockIndex>],
        steps: &[Step],
        outlook: &Outlook,
    ) -> Vec<BlockIndex> {
        let now = situation.now;
        let (began, blocks) = *self.began.get_or_insert((now, situation.needed.len()));
        // By the best budget so far, or a console would seem less late for having backed off.
        self.best_pace = self.best_pace.max(outlook.block_time.recip());
        let least = f64::from(blocks) / self.best_pace;
        let last = steps.iter().max_by(|a, b| a.end.total_cmp(&b.end)).filter(|last| {
            situation.link_narrow
                && (now - began).as_secs_f64() + last.end > least * (1.0 + LATE)
                && last.end - outlook.horizon > least * IDLE_AHEAD
        });
        self.is_behind = last.is_some();
        let running = || {
            let near = steps.iter().filter(|step| step.is_near(outlook));
            near.map(|step| outlook.channels[step.turn.channel])
        };
        let room = 1.0 - running().map(|channel| channel.rate).sum::<f64>();
        let Some(last) = last.filter(|_| !situation.fetching && room > LEAST_ROOM) else {
            return Vec::new();
        };

        let is_small_gap = |span: &Span| {
            !span.nearly_whole
                && span.length * outlook.block_time < least * SMALL_GAP
                && running().all(|channel| channel.segment != span.segment)
        };
        let shortest = |is_wanted: &dyn Fn(&Span) -> bool| {
            let wanted = outlook.spans.iter().filter(|span| is_wanted(span));
            wanted.min_by(|a, b| a.length.total_cmp(&b.length))
        };
        let last_segment = outlook.channels[last.turn.channel].segment;
        let Some(span) =
            shortest(&is_small_gap).or_else(|| shortest(&|span| span.segment == last_segment))
        else {
            return Vec::new();
        };
        let count = self.window(now).min(room * LINE_SECONDS / outlook.block_time).round().max(1.0);
        let from_the_end = span.indices(segments[span.segment].start).rev();
        let needed = from_the_end.filter(|&block| situation.needed.contains(block));
        let order: Vec<_> = needed.take(count as usize).collect();
        self.last_order = (now, order.len());
        order
    }

    /// How many blocks the link would deliver in time, going by the last order. It at most doubles.
    fn window(&self, now: Time) -> f64 {
        let (then, blocks) = self.last_order;
        blocks as f64 * LINK_SECONDS / (now - then).as_secs_f64().max(LINK_SECONDS / 2.0)
    }
}
