//! Getting the scenario's objects to where they can be published from.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};

use tidecast_report::scenario::{Action, Disk, Target};
use tidecast_report::{ObjectBytes, Scenario};
use tidecast_sender::plan;
use tidecast_wire::catalogue::Provider;
use tidecast_wire::layout::Layout;

use crate::error::{At, Error, cannot};
use crate::precoded::PrecodedCopy;

/// What an operator publishes.
#[derive(Clone, Debug)]
pub(crate) enum Source {
    /// An ordinary file, which every edge then stores.
    File(PathBuf),
    /// A copy that is in the edges' shared folder already.
    Held(Layout),
}

/// Whether edges need disks of their own.
pub(crate) fn events_touch_disks(scenario: &Scenario) -> bool {
    scenario.events.iter().any(|event| {
        matches!(
            event.action,
            Action::Corrupt { .. } | Action::Kill { disk: Disk::Empty | Disk::Old }
        ) && matches!(event.target, Target::Edge(_))
    })
}

/// Writes each object into `folder`, under its name.
pub(crate) fn write_files(scenario: &Scenario, folder: &Path) -> Result<Vec<Source>, Error> {
    fs::create_dir_all(folder).at(folder)?;
    let write = |index: usize| {
        let path = folder.join(scenario.objects[index].name.as_str());
        open(scenario, index)?.write_to(&mut File::create(&path).at(&path)?).at(&path)?;
        Ok(Source::File(path))
    };
    (0..scenario.objects.len()).map(write).collect()
}

/// Generates each object straight into a store's folder, precoded. Unless events touch their disks,
/// edges share that folder, so the object is on this host only once.
pub(crate) fn import(
    scenario: &Scenario,
    provider: &Provider,
    folder: &Path,
    interrupted: &AtomicBool,
) -> Result<Vec<PrecodedCopy>, Error> {
    let import = |index: usize| {
        let (size, bytes) = (scenario.objects[index].size, open(scenario, index)?);
        let read = |offset, buffer: &mut [u8]| match interrupted.load(Ordering::Relaxed) {
            true => Err(io::Error::other(Error::Interrupted)),
            false => bytes.fill(offset, buffer),
        };
        let layout = tidecast_store::import(folder, size, plan::block_log2(size, provider), &read);
        let layout = layout.map_err(cannot("store an object"))?.in_runs_of_a_file();
        let path = tidecast_store::precoded_path(folder, &layout);
        let copy = PrecodedCopy { layout, path, filled: scenario.objects[index].filled };
        copy.check(&bytes).at(&copy.path).map(|()| copy)
    };
    (0..scenario.objects.len()).map(import).collect()
}

fn open(scenario: &Scenario, object: usize) -> Result<ObjectBytes, Error> {
    ObjectBytes::open(scenario, object).to("read an object's file")
}
