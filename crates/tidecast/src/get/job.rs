//! One try at getting a title, as a file or as a folder, on a thread that `get` watches.

use std::mem;
use std::path::Path;
use std::sync::mpsc::Sender;

use anyhow::{Context, Result, anyhow, bail};
use tidecast_builds::{
    self as builds, BuildId, InPlaceSink, Install, InstallControl, InstallProgress, Plan, Replaced,
};
use tidecast_console::{
    Control, Download, Error, Event, FileSink, MirrorError, ObjectId, Progress, SinkError, Summary,
    open_old_version,
};

use super::Get;
use super::suppliers::Suppliers;
use super::unless_build::UnlessBuild;

#[derive(Clone, Copy, PartialEq)]
pub enum Way {
    FileUnlessBuild,
    File,
    InPlace,
    /// There is no room for a copy, which needs so many more bytes. One write may be enough.
    OneSector(u64),
    Folder,
    Preload,
    Plan,
}

pub enum Job {
    Download(Way, Box<Download>),
    Install(Way, Box<Install>),
}

/// Steers a job from the thread that watches it.
pub enum Handle {
    Download(Control),
    Install(InstallControl),
}

pub struct View {
    pub progress: Progress,
    pub is_on_disk: bool,
    pub is_decoding: bool,
    pub install: Option<InstallProgress>,
}

/// What a job tells the thread that watches it.
pub enum News {
    /// The files on disk have been read.
    Started,
    /// Of the progress events, only the first.
    Event(Event),
    Ended(Result<Outcome>),
}

pub enum Outcome {
    Got(Got),
    Planned(Plan),
    /// Nothing was changed, and this way should work.
    Instead(Way),
}

pub struct Got {
    pub hash: ObjectId,
    pub size: u64,
    pub progress: Progress,
    /// A quick update reads only what it changes.
    pub is_verified: bool,
}

impl Job {
    pub fn new(way: Way, suppliers: &Suppliers, get: &Get) -> Result<Self> {
        let options = || suppliers.options(get.name.clone(), !get.unicast_only);
        let sockets = &tidecast_fabric::FabricSockets;
        if matches!(way, Way::Folder | Way::Preload | Way::Plan) {
            let mut install = match suppliers.launcher()? {
                Some(launcher) if get.unicast_only => {
                    launcher.install(get.name.clone()).unicast_only()
                }
                Some(launcher) => launcher.install(get.name.clone()),
                None => Install::new(options()?),
            };
            install = install.with_sockets(sockets);
            if let Some(hash) = get.expect_hash {
                install = install.expect_build(BuildId(hash.0));
            }
            if get.wait {
                install = install.outwaiting_expiry();
            }
            if let Some(product) = &get.product {
                install = install.expect_product(product.clone());
            }
            if get.replace {
                install = install.replacing();
            }
            if get.full_check {
                install = install.checking_fully();
            }
            return Ok(Self::Install(way, install.into()));
        }
        let mut download = Download::new(options()?).with_sockets(sockets);
        if let Some(hash) = get.expect_hash {
            download = download.expect_hash(hash);
        }
        if get.wait {
            download = download.outwaiting_expiry();
        }
        if let Some(path) = &get.reuse {
            let old =
                open_old_version(path).with_context(|| format!("can't reuse {}", path.display()));
            download = download.reusing(old?);
        }
        Ok(Self::Download(way, download.into()))
    }

    pub fn handle(&self, cap_bps: Option<u64>) -> Handle {
        match self {
            Self::Download(_, download) => {
                download.control().set_cap(cap_bps);
                Handle::Download(download.control())
            }
            Self::Install(_, install) => {
                install.control().set_cap(cap_bps);
                Handle::Install(install.control())
            }
        }
    }

    pub fn run(self, output: &Path, tell: &Sender<News>) -> Result<Outcome> {
        let tell = |news| drop(tell.send(news));
        let mut has_progress = false;
        let events = &mut |event| {
            if !matches!(event, Event::Progress(_)) || !mem::replace(&mut has_progress, true) {
                tell(News::Event(event));
            }
        };
        let unusable = || format!("can't download to {}", output.display());
        match self {
            Self::Install(way, install) => {
                tell(News::Started);
                match way {
                    Way::Preload => match install.preload(output, events) {
                        Err(error @ builds::Error::NotABuild) => Err(error.into()),
                        outcome => installed(outcome),
                    },
                    Way::Plan => {
                        install.plan(output, events).map(Outcome::Planned).map_err(with_advice)
                    }
                    _ => installed(install.run(output, events)),
                }
            }
            Self::Download(Way::InPlace, download) => {
                let mut sink = InPlaceSink::new(output).with_context(unusable)?;
                tell(News::Started);
                downloaded(download.run(&mut sink, events))
            }
            Self::Download(Way::OneSector(needed), download) => {
                let full = SinkError::DiskFull { needed };
                let Ok(sink) = InPlaceSink::new(output) else { return Err(make_room(full)) };
                tell(News::Started);
                match download.run(&mut sink.only_if_atomic(), events) {
                    Err(Error::Sink(_)) => {
                        bail!("{}. Or use --in-place, which needs no second copy", make_room(full))
                    }
                    outcome => downloaded(outcome),
                }
            }
            Self::Download(way, download) => {
                let sink = FileSink::new(output).with_context(unusable)?;
                let mut sink = UnlessBuild { sink, is_known_file: way == Way::File, length: None };
                tell(News::Started);
                match download.run(&mut sink, events) {
                    Err(_) if sink.may_be_build() => Ok(Outcome::Instead(Way::Folder)),
                    // A build's hash is not that of its index.
                    Err(Error::UnexpectedHash { .. }) if way == Way::FileUnlessBuild => {
                        Ok(Outcome::Instead(Way::Folder))
                    }
                    // A file of the same length is likely to be the title, with some damage.
                    Err(Error::Sink(SinkError::DiskFull { needed }))
                        if output.metadata().is_ok_and(|old| Some(old.len()) == sink.length) =>
                    {
                        Ok(Outcome::Instead(Way::OneSector(needed)))
                    }
                    outcome => downloaded(outcome),
                }
            }
        }
    }
}

impl Handle {
    pub fn renew_token(&self, token: String) {
        match self {
            Self::Download(control) => control.renew_token(token),
            Self::Install(control) => control.renew_token(token),
        }
    }

    pub fn cancel(&self) {
        match self {
            Self::Download(control) => control.cancel(),
            Self::Install(control) => control.cancel(),
        }
    }

    /// A line for each changed or damaged file that an install has replaced.
    pub fn replaced(&self) -> Vec<String> {
        let Self::Install(control) = self else { return Vec::new() };
        let describe = |Replaced { path, kept_as, pieces }| match (kept_as, pieces) {
            (Some(kept_as), _) => {
                format!("{path:?} was not the build's, so it is kept as {kept_as:?}")
            }
            (None, Some(pieces)) => format!(
                "{path:?} was changed or damaged. The pieces that differed are kept in {pieces:?}, \
                 and `tidecast put-back` puts them back"
            ),
            (None, None) => {
                format!(
                    "{path:?} was changed or damaged, and version 0.6 began to repair it with no copy"
                )
            }
        };
        control.replaced().into_iter().map(describe).collect()
    }

    /// The changed files that a quick update had no need to touch.
    pub fn left(&self) -> Vec<String> {
        match self {
            Self::Download(_) => Vec::new(),
            Self::Install(control) => control.left(),
        }
    }

    pub fn view(&self) -> View {
        match self {
            Self::Download(control) => View {
                progress: control.progress(),
                is_on_disk: control.is_waiting_for_sink(),
                is_decoding: control.is_decoding(),
                install: None,
            },
            Self::Install(control) => {
                let (progress, is_on_disk) = (control.progress(), control.is_busy());
                View {
                    progress: progress.download,
                    is_on_disk,
                    is_decoding: false,
                    install: Some(progress),
                }
            }
        }
    }
}

fn downloaded(outcome: Result<Summary, Error>) -> Result<Outcome> {
    match outcome {
        Ok(Summary { layout, progress, .. }) => Ok(Outcome::Got(Got {
            hash: layout.object(),
            size: progress.total_bytes,
            progress,
            is_verified: true,
        })),
        Err(Error::Sink(full @ SinkError::DiskFull { .. })) => Err(make_room(full)),
        Err(error) => Err(error.into()),
    }
}

fn installed(outcome: Result<builds::Installed, builds::Error>) -> Result<Outcome> {
    match outcome {
        Ok(builds::Installed { build, size, download, is_verified, .. }) => {
            Ok(Outcome::Got(Got { hash: ObjectId(build.0), size, progress: download, is_verified }))
        }
        Err(builds::Error::NotABuild) => Ok(Outcome::Instead(Way::File)),
        Err(error) => Err(with_advice(error)),
    }
}

fn with_advice(error: builds::Error) -> anyhow::Error {
    match &error {
        builds::Error::AnotherGame(_) => {
            anyhow!("{error}. Choose another folder, or add --replace")
        }
        builds::Error::UnknownGame { product: Some(product), .. } => anyhow!(
            "{error}. If it is the same game, add --product {product}. If not, choose another folder, or add --replace"
        ),
        builds::Error::UnknownGame { product: None, .. } => anyhow!(
            "{error}. If it is the same game, have its studio run `tidecast set-product` for both, or add --replace. \
             If not, choose another folder"
        ),
        builds::Error::Download(Error::Mirror(MirrorError::NotTrusted)) => {
            anyhow!("{error}: give --expect-hash, --mirror-key or --trust-mirror")
        }
        builds::Error::Download(Error::Mirror(MirrorError::NeedsPin)) => {
            anyhow!("{error}: give --expect-hash, or use https://")
        }
        builds::Error::DiskFull { .. } => make_room(error),
        _ => error.into(),
    }
}

fn make_room(full: impl std::fmt::Display) -> anyhow::Error {
    anyhow!("{full}. Make room, and the same command resumes")
}
