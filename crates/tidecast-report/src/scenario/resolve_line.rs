//! Checks the keys of a `[[crowd]]` that describe its lines and homes.

use std::time::Duration;

use tidecast_fabric::{LineKind, Queuing};
use tidecast_trust::units::Span;

use super::check::{burst, ensure, share};
use super::file::CrowdTable;
use super::sharing::WifiTable;

const MAX_LINE_TIME: Duration = Duration::from_secs(60);
/// The least that IPv4 allows.
const MIN_MTU: u16 = 68;

pub(super) fn line_kind(table: &CrowdTable) -> Result<LineKind, String> {
    ensure(
        table.burst.is_none() || table.burst_time.is_none(),
        "it takes `burst` or `burst_time`, not both",
    )?;
    ensure(table.burst_time.is_none_or(|span| !span.0.is_zero()), "`burst_time` must be above 0")?;
    ensure(
        table.mtu.is_none_or(|mtu| mtu >= MIN_MTU),
        format_args!("`mtu` is {MIN_MTU} at least"),
    )?;
    ensure(
        table.queuing == Queuing::Fifo || table.bucket.is_none(),
        "`bucket` goes only with \"fifo\" queuing",
    )?;
    ensure(
        [table.video, table.game]
            .iter()
            .flatten()
            .all(|rate| (1..=table.line.max.0).contains(&rate.0)),
        "`video` and `game` must be above 0, and `line.max` at most",
    )?;
    let times = [
        ("delay", table.delay),
        ("join_delay", table.join_delay),
        ("leave_delay", table.leave_delay),
        ("bucket", table.bucket),
        ("buffer", table.buffer),
        ("batch", table.batch),
        ("jitter", table.jitter),
        ("burst_time", table.burst_time),
        ("skew", table.skew),
        ("wifi.buffer", table.wifi.as_ref().and_then(|wifi| wifi.buffer)),
        ("wifi.dtim", table.wifi.as_ref().and_then(|wifi| wifi.dtim)),
    ];
    for (key, span) in times {
        ensure(
            span.is_none_or(|span| span.0 <= MAX_LINE_TIME),
            format_args!("`{key}` is {MAX_LINE_TIME:?} at most"),
        )?;
    }
    let usual = LineKind::default();
    let time = |span: Option<Span>| span.map(|span| span.0);
    Ok(LineKind {
        delay: time(table.delay).unwrap_or(usual.delay),
        loss: share("loss", table.loss.unwrap_or(usual.loss))?,
        burst: burst(table.burst.unwrap_or(usual.burst))?,
        reorder: share("reorder", table.reorder.unwrap_or(usual.reorder))?,
        multicast: table.multicast.unwrap_or(usual.multicast),
        multicast_rate_bps: table.multicast_rate.map(|rate| rate.0),
        max_groups: table.max_groups.unwrap_or(usual.max_groups),
        join_delay: time(table.join_delay).unwrap_or(usual.join_delay),
        leave_delay: time(table.leave_delay).unwrap_or(usual.leave_delay),
        bucket: time(table.bucket),
        buffer: time(table.buffer).unwrap_or(usual.buffer),
        batch: time(table.batch).unwrap_or(usual.batch),
        jitter: time(table.jitter).unwrap_or(usual.jitter),
        burst_time: time(table.burst_time),
        mtu: table.mtu.unwrap_or(usual.mtu),
        max_entries: table.max_entries,
        igmp_loss: share("igmp_loss", table.igmp_loss.unwrap_or(usual.igmp_loss))?,
        rival: table.rival,
        video_bps: table.video.map(|rate| rate.0),
        game_bps: table.game.map(|rate| rate.0),
        queuing: table.queuing,
        wifi: table.wifi.as_ref().map(WifiTable::resolve).transpose()?,
        skew: time(table.skew).unwrap_or(usual.skew),
    })
}
