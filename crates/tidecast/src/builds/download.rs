//! Downloads parts of earlier builds' titles, as a console does, with the publisher's pass.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;
use std::time::Duration;

use anyhow::{Result, anyhow};
use tidecast_console::{
    BlockSet, Download, Error, Event, Layout, Name, ObjectId, Options, ProvenBlock, Refusal, Sink,
    SinkError,
};
use tidecast_edge::admin::{self, Client};
use tidecast_fabric::FabricSockets;
use tidecast_trust::FleetDir;

/// How long a download may bring nothing.
const PATIENCE: Duration = Duration::from_secs(60);

/// Writes some ranges of a title end to end. They are in rising order.
///
/// Unlike a player's console, it counts as no download, need not wait for a release, and does not wait for a fleet that is down.
pub fn fetch(
    (fleet, client): (&FleetDir, &Client),
    (name, object): (Name, ObjectId),
    ranges: &[Range<u64>],
    file: &File,
) -> Result<()> {
    let serial = rand::random();
    let (profile, token) = (fleet.console_profile(), client.pass(serial)?);
    let download = Download::new(Options { profile, token, name, multicast: false });
    let download = download.with_sockets(&FabricSockets).expect_hash(object).uncounted();
    let (control, (running, ended), mut refusal) =
        (&download.control(), mpsc::channel::<()>(), None);
    let outcome = thread::scope(|scope| {
        scope.spawn(move || {
            let mut last = control.progress();
            while ended.recv_timeout(PATIENCE) == Err(RecvTimeoutError::Timeout) {
                let has_stood = std::mem::replace(&mut last, control.progress()) == last;
                if has_stood && !control.is_waiting_for_sink() {
                    control.cancel();
                }
            }
        });
        let _running = running;
        download.run(&mut RangeSink::new(ranges, file), &mut |event| {
            if let Event::Refused { reason, .. } = event {
                refusal = reason;
            }
            let has_expired =
                matches!(event, Event::Refused { reason: Some(Refusal::TokenExpired), .. });
            if has_expired || matches!(event, Event::TokenExpiring { .. }) {
                client.pass(serial).into_iter().for_each(|pass| control.renew_token(pass));
            }
        })
    });
    outcome.map(drop).map_err(|error| match error {
        Error::Cancelled => refusal.map_or_else(|| anyhow!("no edge sends anything"), Into::into),
        error => error.into(),
    })
}

/// The same for a title that waits for the archive, which no console may have yet.
pub fn fetch_committed(
    (fleet, client): (&FleetDir, &Client),
    (name, object): (Name, ObjectId),
    ranges: &[Range<u64>],
    file: &File,
) -> Result<()> {
    let joined =
        ranges.chunk_by(|a, b| a.end == b.start).map(|run| run[0].start..run[run.len() - 1].end);
    let mut end = 0;
    for bytes in joined.flat_map(|range| client.read_committed(&name, range)) {
        let bytes = match bytes {
            // Edges of 0.7 lack the call, but the title may have been confirmed by now.
            Err(admin::Error::Incompatible(_)) => {
                return fetch((fleet, client), (name.clone(), object), ranges, file);
            }
            bytes => bytes?,
        };
        file.write_all_at(&bytes, end)?;
        end += bytes.len() as u64;
    }
    Ok(())
}

struct RangeSink<'a> {
    /// Each with its offset in the file.
    ranges: Vec<(Range<u64>, u64)>,
    file: &'a File,
}

impl<'a> RangeSink<'a> {
    fn new(ranges: &[Range<u64>], file: &'a File) -> Self {
        let placed = ranges.iter().scan(0, |end, range| {
            Some((range.clone(), std::mem::replace(end, *end + range.end - range.start)))
        });
        Self { ranges: placed.collect(), file }
    }
}

impl Sink for RangeSink<'_> {
    fn open(&mut self, layout: &Layout) -> Result<BlockSet, SinkError> {
        let (mut unwanted, size) = (BlockSet::full(layout.blocks()), layout.block_size() as u64);
        for (range, _) in &self.ranges {
            if range.end > layout.length() {
                return Err(io::Error::other("a title is shorter than its index says").into());
            }
            let blocks = range.start / size..range.end.div_ceil(size);
            blocks.for_each(|block| _ = unwanted.remove(block as u32));
        }
        Ok(unwanted)
    }

    fn write(&mut self, offset: u64, block: &ProvenBlock) -> Result<(), SinkError> {
        let end = offset + block.data().len() as u64;
        let first = self.ranges.partition_point(|(range, _)| range.end <= offset);
        for (range, at) in self.ranges[first..].iter().take_while(|(range, _)| range.start < end) {
            let (from, to) = (range.start.max(offset), range.end.min(end));
            let bytes = &block.data()[(from - offset) as usize..(to - offset) as usize];
            self.file.write_all_at(bytes, at + (from - range.start))?;
        }
        Ok(())
    }

    fn finish(&mut self) -> Result<(), SinkError> {
        Ok(())
    }
}
