//! Downloads the next base while the cores are busy with the full title or the last patch.

use std::sync::Arc;
use std::sync::mpsc::{self, Receiver};
use std::thread::{Scope, ScopedJoinHandle};

use anyhow::Result;
use tidecast_builds::{Contents, FrameMap, Gatherer, Release};
use tidecast_edge::admin::{Basis, SharedBytes, SharedExtent};
use tidecast_wire::ids::Name;

use super::earlier::{Base, Known, Shelf};

/// Gives the bases in their order.
pub struct Prefetch<'scope> {
    opened: Receiver<Opened>,
    /// It ends with the name and the frames of the newest plain full title.
    thread: ScopedJoinHandle<'scope, Option<(Name, FrameMap)>>,
}

/// A base, and its bytes if they could be had.
pub struct Opened {
    pub name: String,
    pub known: Option<Known>,
    pub contents: Result<Arc<Contents>>,
}

impl<'scope> Prefetch<'scope> {
    /// An encrypted title shares no bytes with any other, so only one that `is_plain` needs a basis.
    pub fn start(
        scope: &'scope Scope<'scope, '_>,
        mut gatherer: Gatherer<'scope, Shelf>,
        (bases, is_plain): (Vec<Base>, bool),
    ) -> Self {
        // With no queue, the spool has two bases at most.
        let (give, opened) = mpsc::sync_channel(0);
        let thread = scope.spawn(move || {
            let mut basis = None;
            for base in bases {
                let (name, known) = (base.to_string(), base.known.clone());
                let contents = base.open(&mut gatherer);
                let is_wanted = is_plain && basis.is_none() && contents.is_ok();
                let plain = known.as_ref().filter(|it| is_wanted && it.index.full.key.is_none());
                if let Some(Known { index, .. }) = plain {
                    // Without them, the whole title is sent.
                    basis = gatherer.frames_of(index).map(|frames| (index.full.name(), frames));
                }
                give.send(Opened { name, known, contents }).ok()?;
            }
            basis
        });
        Self { opened, thread }
    }

    /// What the edges have already of a release's full title. Call it after the last base.
    pub fn basis_for(self, release: &Release) -> Option<Basis> {
        let (title, frames) = self.thread.join().expect("it does not panic")?;
        let extents = release.shared_with(&frames).into_iter();
        let extents = extents.map(|(own, from)| SharedExtent {
            at: own.start,
            from,
            len: own.end - own.start,
        });
        Some(Basis { title, shared: SharedBytes::new(extents) })
    }
}

impl Iterator for Prefetch<'_> {
    type Item = Opened;

    fn next(&mut self) -> Option<Opened> {
        self.opened.recv().ok()
    }
}
