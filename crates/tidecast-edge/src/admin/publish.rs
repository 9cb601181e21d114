//! The steps of a publish: hash the file, spread it to a majority, then list it in the log.
//!
//! Nothing is visible before the last step, which is one entry in the log. Hashing comes first so
//! that every later byte is proven on arrival, and so that a repeat moves no bytes at all.

use std::path::Path;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use serde::Serialize;
use tidecast_fleet::Stamp;
use tidecast_store::{OpenFile, SourceFile};
use tidecast_trust::{FleetDir, Role};
use tidecast_wire::ids::{EdgeId, Name, ObjectId};
use tidecast_wire::layout::Layout;
use tokio::time::timeout;

use super::guard::Guard;
use super::link::{ask_edge, ask_fleet};
use super::protocol::{Basis, BuildIndex, Listed, Prepared, PublishOptions, Request};
use super::spread::{Spread, Supply, is_kept};
use super::{Error, TitleStatus, majority};

const PROGRESS_EVERY: Duration = Duration::from_millis(100);

/// How far a publish has got.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Progress {
    /// What it is doing.
    pub stage: Stage,
    /// Bytes through that stage.
    pub done_bytes: u64,
    /// The file's length.
    pub total_bytes: u64,
}

/// The two passes over the file, and the last step.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    /// Reading it for its hash.
    Hashing,
    /// Getting it on to a majority of edges.
    Storing,
    /// Waiting for a majority of edges to precode it for its channels.
    Precoding,
    /// About to ask the log to list it.
    Listing,
}

/// A confirmed publish.
#[derive(Clone, Debug, Serialize)]
pub struct Published {
    /// The title as the log has it, and the edges that had synced it by then.
    pub title: TitleStatus,
    /// Whether the title was up already.
    pub repeated: bool,
    /// Whether it was, and had another release time.
    pub rescheduled: bool,
}

/// A file to publish.
pub struct Upload {
    /// Nothing is listed if it has been written since it was opened.
    pub file: OpenFile,
    /// With this, nothing is sent unless it has that hash.
    pub expected: Option<ObjectId>,
    /// A title that has some of its bytes.
    pub basis: Option<Basis>,
}

impl TryFrom<&Path> for Upload {
    type Error = Error;

    fn try_from(path: &Path) -> Result<Self, Error> {
        Ok(Self { file: OpenFile::open(path)?, expected: None, basis: None })
    }
}

pub(super) async fn file(
    fleet: &FleetDir,
    Upload { file, expected, basis }: Upload,
    name: Name,
    (options, index, stamp): (PublishOptions, Option<BuildIndex>, Stamp),
    progress: &mut dyn FnMut(Progress),
) -> Result<Published, Error> {
    let length = file.length();
    let publish = Publish::prepare(fleet, name, length, options).await?;
    let source = hash(file, publish.prepared.block_log2, progress).await?;
    let found = source.layout().object();
    if let Some(expected) = expected.filter(|expected| *expected != found) {
        return Err(Error::UnexpectedHash { expected, found, length });
    }
    let (layout, supply) = (source.layout(), Supply { file: source, basis });
    publish.finish((stamp, index), layout, Some(&supply), progress).await
}

pub(super) async fn held(
    fleet: &FleetDir,
    layout: Layout,
    name: Name,
    (options, stamp): (PublishOptions, Stamp),
) -> Result<Published, Error> {
    let publish = Publish::prepare(fleet, name, layout.length(), options).await?;
    publish.finish((stamp, None), layout, None, &mut |_| {}).await
}

pub(super) fn is_studio(fleet: &FleetDir) -> bool {
    fleet.admin_certificate().is_ok_and(|own| own.role() == Some(Role::Studio))
}

async fn hash(
    file: OpenFile,
    block_log2: u8,
    progress: &mut dyn FnMut(Progress),
) -> Result<SourceFile, Error> {
    let (total_bytes, done) = (file.length(), Arc::new(AtomicU64::new(0)));
    let counter = done.clone();
    let mut hashing = pin!(tokio::task::spawn_blocking(move || {
        SourceFile::hash(file, block_log2, &|read| _ = counter.fetch_add(read, Relaxed))
    }));
    loop {
        let hashed = timeout(PROGRESS_EVERY, &mut hashing).await;
        progress(Progress { stage: Stage::Hashing, done_bytes: done.load(Relaxed), total_bytes });
        if let Ok(hashed) = hashed {
            return Ok(hashed.expect("hashing does not panic")?);
        }
    }
}

/// The revocations that most of the edges know of. One that has just been revoked may still answer, and not know it.
async fn revoked_by_most(fleet: &FleetDir, request: &Request, edges: &[EdgeId]) -> String {
    let asked = edges.iter().map(|&edge| ask_edge::<Prepared>(fleet, edge, request));
    let lists = FuturesUnordered::from_iter(asked)
        .filter_map(async |answer| Some(fleet.parse_revocations(&answer.ok()?.revoked)?.to_pem()));
    lists.take(majority(edges.len())).collect().await
}

struct Publish {
    guard: Guard,
    name: Name,
    options: PublishOptions,
    prepared: Prepared,
}

impl Publish {
    async fn prepare(
        fleet: &FleetDir,
        name: Name,
        length: u64,
        options: PublishOptions,
    ) -> Result<Self, Error> {
        let request = Request::Prepare { name: name.clone(), length, channels: options.channels };
        let prepared: Prepared = ask_fleet(fleet, &request).await?;
        // Connections go by the folder's list, and another admin may have added to the fleet's.
        let others = revoked_by_most(fleet, &request, &prepared.edges).await;
        let guard =
            Guard::start(fleet.having_heard(&(others + &prepared.revoked)), &prepared.edges);
        let publish = Self { guard, name, options, prepared };
        publish.check_name(|existing| existing.bytes == length)?;
        publish.prepared.existing.iter().try_for_each(|title| check_channels(title, options))?;
        Ok(publish)
    }

    /// Saves moving a file that the log would turn down.
    fn check_name(&self, same: impl Fn(&TitleStatus) -> bool) -> Result<(), Error> {
        match self.prepared.existing.clone().filter(|existing| !same(existing)) {
            Some(TitleStatus { name, object, .. }) => Err(Error::NameTaken { name, object }),
            None => Ok(()),
        }
    }

    async fn finish(
        self,
        (stamp, index): (Stamp, Option<BuildIndex>),
        layout: Layout,
        source: Option<&Supply>,
        progress: &mut dyn FnMut(Progress),
    ) -> Result<Published, Error> {
        self.check_name(|existing| existing.object == layout.object().to_string())?;
        // The edges keep the object while `spread` lives, which is until the log has answered.
        let start = |edges| Spread::start(&self.guard, &self.name, layout, edges);
        let mut spread = start(&self.prepared.edges);
        let mut held_by = spread.to_majority(source, progress).await?;
        source.map_or(Ok(()), |source| source.file.check_unchanged())?;
        let (stage, total_bytes) = (Stage::Listing, layout.length());
        progress(Progress { stage, done_bytes: total_bytes, total_bytes });
        if !is_kept(&self.guard.fleet(), &self.name, layout, &self.prepared.edges).await {
            spread = start(&self.prepared.edges);
            held_by = spread.to_majority(source, progress).await?;
        }
        let request = Request::Publish {
            stamp,
            name: self.name.clone(),
            layout,
            options: self.options,
            index,
        };
        let Listed { title, edges } = ask_fleet(&self.guard.fleet(), &request).await?;
        let title = as_asked(title, self.options)?;
        // The edges may have changed meanwhile, or the command may have been paused again.
        if edges != self.prepared.edges
            || !is_kept(&self.guard.fleet(), &self.name, layout, &edges).await
        {
            spread = start(&edges);
            held_by = spread.to_majority(source, progress).await.map_err(|error| match error {
                Error::NotStored { edges, .. } => Error::Refused(format!(
                    "it is listed, but too few of the fleet's edges have it now: {edges}"
                )),
                other => other,
            })?;
        }
        let before = self.prepared.existing.filter(|existing| !existing.withdrawn);
        Ok(Published {
            repeated: before.is_some(),
            rescheduled: before.is_some_and(|before| before.release_at != title.release_at),
            title: TitleStatus { held_by, ..title },
        })
    }
}

/// The title, if the log has it the way that it was asked to. Another operator may have come between.
fn as_asked(title: TitleStatus, options: PublishOptions) -> Result<TitleStatus, Error> {
    check_channels(&title, options)?;
    let problem = match options.release_at {
        _ if title.withdrawn => "was published, and another command has withdrawn it since",
        Some(time) if title.release_at != Some(time) => {
            "was published, and another command has given it another release time since"
        }
        _ => return Ok(title),
    };
    Err(Error::Refused(format!("{:?} {problem}", title.name.as_str())))
}

fn check_channels(title: &TitleStatus, options: PublishOptions) -> Result<(), Error> {
    match options.channels.filter(|&most| title.channels > most as usize) {
        Some(most) => Err(Error::Refused(format!(
            "{:?} has {} channels, and a title keeps its channels: for {most}, use a new name",
            title.name.as_str(),
            title.channels
        ))),
        None => Ok(()),
    }
}
