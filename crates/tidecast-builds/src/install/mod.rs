//! Installs a build from a fleet or a mirror.

mod control;
mod estimate;
mod fleet;
mod guide;
mod legs;
mod ranges;
mod unpacking;
mod watch;

use std::path::{Path, PathBuf};
use std::time::Instant;

pub use control::{InstallControl, InstallProgress};
use fleet::{Fleet, Found};
use tidecast_console::{
    Error, Event, Line, Mirror, Name, ObjectId, Options, Order, Progress, Sockets,
};
use tidecast_net::KernelSockets;
use tidecast_wire::product::Product;
use watch::Watch;

use crate::disk::{Disk, Folder};
use crate::error::{Result, cant};
use crate::index::Index;
use crate::launcher::Launcher;
use crate::manifest::BuildId;
use crate::update::{Outcome, Plan, Request, Source, inquire, preload, update};

/// Installs, updates or repairs one folder.
pub struct Install {
    order: Order,
    /// It has one unless it has only one place to go.
    launcher: Option<Launcher>,
    sockets: &'static dyn Sockets,
    line: Line,
    control: InstallControl,
    expected: Option<BuildId>,
    expected_product: Option<Product>,
    replace: bool,
    checks_fully: bool,
    outwaits_expiry: bool,
}

/// A finished install.
#[derive(Clone, Copy, Debug)]
pub struct Installed {
    /// The build that the folder now is, or has preloaded.
    pub build: BuildId,
    /// The bytes in its files.
    pub size: u64,
    /// How many patches were downloaded and applied.
    pub patches: usize,
    /// Whether every file of the build was read from the disk, and found right. A quick update proves only what it
    /// writes, and [lists](InstallControl::left) the other files that it found changed.
    pub is_verified: bool,
    /// The final counts. See [`InstallProgress::download`].
    pub download: Progress,
}

impl Launcher {
    /// An install, not yet started, of a build or a branch.
    pub fn install(&self, name: Name) -> Install {
        let (profile, token, mirror, is_pinned, part) = Default::default();
        let order = Order { profile, token, name, multicast: true, mirror, is_pinned, part };
        Install { launcher: Some(self.clone()), ..Install::of(order) }
    }
}

impl Install {
    /// An install, not yet started, of the build or branch that `options` names.
    pub fn new(options: Options) -> Self {
        Self::of(options.into())
    }

    /// The same from a mirror alone. It must be [pinned](Self::expect_build), unless the mirror has a key or is trusted.
    pub fn from_mirror(mirror: Mirror, name: Name) -> Self {
        let (profile, token, multicast, is_pinned, part) = Default::default();
        Self::of(Order { profile, token, name, multicast, mirror: Some(mirror), is_pinned, part })
    }

    fn of(order: Order) -> Self {
        let control = InstallControl::default();
        control.renew_token(&order.token);
        Self {
            order,
            launcher: None,
            sockets: &KernelSockets,
            line: Line::of_process(),
            control,
            expected: None,
            expected_product: None,
            replace: false,
            checks_fully: false,
            outwaits_expiry: false,
        }
    }

    /// Gives it a mirror beside its fleet, which it uses as a [`Launcher`]'s install would.
    pub fn with_mirror(mut self, mirror: Mirror) -> Self {
        let launcher = self.launcher.take().unwrap_or_default().with_mirror(mirror);
        if let Some(profile) = self.order.profile.clone() {
            launcher.add_provider(legs::UNNAMED, profile, &self.order.token);
        }
        Self { launcher: Some(launcher), ..self }
    }

    /// Joins no channel.
    pub fn unicast_only(mut self) -> Self {
        self.order.multicast = false;
        self
    }

    /// Fails with [`Error::UnexpectedHash`] unless the name stands for this build, as `publish`
    /// printed it. Every file is then proven against it.
    pub fn expect_build(mut self, build: BuildId) -> Self {
        self.order.is_pinned = true;
        Self { expected: Some(build), ..self }
    }

    /// States the product that the name and the folder are for, as `publish` printed it. The install fails with
    /// [`UnexpectedProduct`](crate::Error::UnexpectedProduct) if the build is of another. A build that
    /// states no product, or a folder with no record, is taken to be of this one.
    pub fn expect_product(self, product: Product) -> Self {
        Self { expected_product: Some(product), ..self }
    }

    /// Deletes whatever build the folder holds. Without this, the install fails with
    /// [`AnotherGame`](crate::Error::AnotherGame) if that is of another product.
    pub fn replacing(self) -> Self {
        Self { replace: true, ..self }
    }

    /// Reads every file, and repairs those that differ. A run that has nothing to update always does.
    pub fn checking_fully(self) -> Self {
        Self { checks_fully: true, ..self }
    }

    /// Waits for ever for a token in place of one that has expired. Otherwise it does so only once it
    /// has the build's index.
    pub fn outwaiting_expiry(self) -> Self {
        Self { outwaits_expiry: true, ..self }
    }

    /// Takes turns with the downloads on `line`, instead of with all others of this process.
    pub fn on_line(self, line: &Line) -> Self {
        Self { line: line.clone(), ..self }
    }

    /// Opens its sockets through `sockets` instead of the kernel.
    pub fn with_sockets(self, sockets: &'static dyn Sockets) -> Self {
        Self { sockets, ..self }
    }

    /// A handle for other threads.
    pub fn control(&self) -> InstallControl {
        self.control.clone()
    }

    /// Fetches only the build's index, which has its size and those of its patches.
    pub fn look_up(self, events: &mut dyn FnMut(Event)) -> Result<Index> {
        self.with_fleet(events, |fleet| Ok(fleet.fetch_index()?.index))
    }

    /// Makes `folder` the build, and tells `events` on this thread what its downloads do meanwhile.
    /// Like a download, it retries whatever can pass until it is cancelled.
    pub fn run(self, folder: impl AsRef<Path>, events: &mut dyn FnMut(Event)) -> Result<Installed> {
        self.install(folder.as_ref(), events, update)
    }

    /// Says what [`Self::run`] would do, and changes nothing, so the game may be running. It fails as that would if the
    /// folder holds another game.
    pub fn plan(self, folder: impl AsRef<Path>, events: &mut dyn FnMut(Event)) -> Result<Plan> {
        let (_, plan) = self.work_on(folder.as_ref(), events, |path, fleet, index, request| {
            match path.try_exists().map_err(cant("find", path.display()))? {
                true => inquire(&mut Folder::open(path)?, fleet, index, request),
                false => Ok(Plan::from_nothing(index)),
            }
        })?;
        Ok(plan)
    }

    /// Downloads ahead of its release a build that was published as a preload, or the one that a
    /// branch is to move to. It waits until there is one. The folder's files stay as they are, and
    /// after the release [`Self::run`] finds the download there.
    pub fn preload(
        mut self,
        folder: impl AsRef<Path>,
        events: &mut dyn FnMut(Event),
    ) -> Result<Installed> {
        self.order.name = self.order.name.preview().ok_or(crate::error::Error::NotABuild)?;
        self.install(folder.as_ref(), events, |disk, source, preview, request| {
            preload(disk, source, preview, request).map(|()| Outcome::default())
        })
    }

    fn install(
        self,
        folder: &Path,
        events: &mut dyn FnMut(Event),
        work: impl Fn(&mut dyn Disk, &mut dyn Source, &Index, Request) -> Result<Outcome>,
    ) -> Result<Installed> {
        let control = self.control();
        let (index, outcome) = self.work_on(folder, events, |path, fleet, index, request| {
            // The next index may be hours in coming, and the folder is free until then.
            let folder = &mut Folder::lock(path)?;
            fleet.folder = folder.path().into();
            work(folder, fleet, index, request)
        })?;
        let Outcome { patches, is_verified, left } = outcome;
        control.end(left);
        let download = control.progress().download;
        Ok(Installed { build: index.build, size: index.size, patches, is_verified, download })
    }

    /// Does `work` for the build that the name stands for, and again if a branch moves on meanwhile.
    fn work_on<T>(
        self,
        folder: &Path,
        events: &mut dyn FnMut(Event),
        work: impl Fn(&Path, &mut Fleet, &Index, Request) -> Result<T>,
    ) -> Result<(Index, T)> {
        // The application may change its directory while this waits for a release.
        let folder = &std::path::absolute(folder).map_err(cant("find", folder.display()))?;
        let (expected_product, replace) = (self.expected_product.clone(), self.replace);
        let checks_fully = self.checks_fully;
        let (expected, mut given_up, mut repeats) = (self.expected, None, 0);
        self.with_fleet(events, |fleet| {
            loop {
                let Found { mut index, given_product, from_mirror } = fleet.fetch_index()?;
                // A product decides which game may replace the folder, and a pin does not cover it.
                let mirror = fleet.order.mirror.as_ref().filter(|_| from_mirror.is_some());
                if mirror.is_some_and(|it| !it.vouches_for_indexes()) && expected_product.is_none()
                {
                    index.product = None;
                }
                if let Some(expected) = expected.filter(|expected| *expected != index.build) {
                    let (expected, offered) = (ObjectId(expected.0), ObjectId(index.build.0));
                    return Err(Error::UnexpectedHash { expected, offered }.into());
                }
                let name = &fleet.order.name;
                let request = Request {
                    branch: (name.whole() != index.full.owner.as_str()).then(|| name.clone()),
                    replace,
                    product: agree(
                        index.product.clone().or(given_product),
                        expected_product.clone(),
                    )?,
                    vouches_for_folder: expected_product.is_some(),
                    checks_fully,
                };
                // Edges may disagree about a branch for a moment, and a crowd must not spin meanwhile.
                repeats = if given_up == Some(index.build) { repeats + 1 } else { 0 };
                fleet.rest(repeats)?;
                fleet.full = Some(index.full.clone());
                fleet.control.note_size(index.size);
                fleet.outwaits_expiry = true;
                fleet.follows_branch = request.branch.is_some();
                match work(folder, fleet, &index, request) {
                    Err(error) if fleet.follows_branch && fleet::has_moved(&error) => fleet.stop(),
                    // The fleet may know the folder's build as a version, which a mirror can't say.
                    Err(crate::error::Error::UnknownGame { .. }) if fleet.lacks_lineage => {
                        fleet.watch.iter().for_each(Watch::await_fleet)
                    }
                    outcome => return Ok((index, outcome?)),
                }
                (fleet.follows_branch, given_up) = (false, Some(index.build));
            }
        })
    }

    fn with_fleet<T>(
        self,
        events: &mut dyn FnMut(Event),
        mut work: impl FnMut(&mut Fleet) -> Result<T>,
    ) -> Result<T> {
        let Self { order, launcher, sockets, line, control, outwaits_expiry, .. } = self;
        let folder = PathBuf::new();
        let mut fleet = Fleet {
            order,
            sockets,
            line,
            control,
            events,
            folder,
            outwaits_expiry,
            last_heard: Instant::now(),
            full: None,
            goal: None,
            lacks_lineage: false,
            follows_branch: false,
            arriving: None,
            watch: None,
        };
        match launcher {
            Some(launcher) => legs::travel(&launcher, &mut fleet, work),
            None => work(&mut fleet),
        }
    }
}

/// The build's product, by its own word or else by the application's.
fn agree(offered: Option<Product>, expected: Option<Product>) -> Result<Option<Product>> {
    match (offered, expected) {
        (Some(offered), Some(expected)) if offered != expected => {
            Err(crate::error::Error::UnexpectedProduct { expected, offered })
        }
        (offered, expected) => Ok(offered.or(expected)),
    }
}
