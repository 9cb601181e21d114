//! Repairs or updates a single-file title where it is, with no room for a second copy.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use rustix::fs::{Advice, CWD, fadvise};
use tidecast_console::lease::{Lease, is_open_elsewhere};
use tidecast_console::proof::{Proof, RUN, Stamp};
use tidecast_console::watch::{Watch, is_idle};
use tidecast_console::{
    BlockReader, BlockSet, Control, Layout, ObjectId, ProvenBlock, Sink, SinkError, WaitingBlocks,
    index_mark, is_disk_full, sync_folder_of,
};

use crate::disk::users;

/// How often a file that is still wrong afterwards is mended again.
const MAX_REPAIRS: u32 = 3;
/// A disk writes this much whole or not at all, even as it loses power.
const SECTOR: usize = 512;
/// A write by anyone but root clears set-user-ID and set-group-ID.
const SET_ID: u32 = 0o6000;

/// A sink that writes into an existing file only the blocks that differ.
///
/// They wait beside it until all have come, so a download that ends early leaves the file as it
/// was, and a new one resumes. A crash in the last moments leaves some of them written, and a new
/// download adds the rest.
pub struct InPlaceSink {
    path: PathBuf,
    waiting: WaitingBlocks,
    round: Option<Round>,
    is_atomic: bool,
    control: Control,
    repairs: u32,
    /// The object that the file is, for as long as it is not written after this stamp.
    verified: Option<(Layout, Stamp)>,
    /// Of the file, since before its stamp was last taken.
    watch: Watch,
}

/// One comparison of the file with every block.
struct Round {
    layout: Layout,
    file: Arc<File>,
    stamp: Stamp,
    compared_bytes: u64,
    /// All that an atomic update is to write, and where.
    sector: Option<(u64, Vec<u8>)>,
}

impl InPlaceSink {
    /// Fails with [`ErrorKind::ResourceBusy`] if another program has the file open, or another download is
    /// writing to it. So does the download, if the file is in use when its blocks have come.
    pub fn new(path: impl AsRef<Path>) -> io::Result<Self> {
        let path = path.as_ref().canonicalize()?;
        check_changeable(&path)?;
        let (waiting, control) = (WaitingBlocks::open(&path)?, Control::default());
        Ok(Self {
            path,
            waiting,
            round: None,
            is_atomic: false,
            control,
            repairs: 0,
            verified: None,
            watch: Watch::default(),
        })
    }

    /// Fails, and changes nothing, unless no one could tell the update from a new file's taking the name. So all
    /// that differs must be in one sector, which no crash leaves half written. The file must be known to be
    /// unused, and must have no mode that a write takes away.
    pub fn only_if_atomic(self) -> Self {
        Self { is_atomic: true, ..self }
    }

    fn write_waiting(
        &mut self,
        layout: Layout,
        compared: Stamp,
        sector: Option<(u64, Vec<u8>)>,
    ) -> io::Result<()> {
        let file = Arc::new(check_changeable(&self.path)?);
        self.waiting.prepare_for(layout.length().saturating_sub(compared.length()))?;
        // A program that opens it now waits until it is whole.
        let lease = match Lease::take(file.clone()) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => {
                return Err(in_use("another program"));
            }
            Err(_) if self.is_atomic => return Err(io::Error::other("it may be in use")),
            lease => lease.ok(),
        };
        if !self.watch.vouches(compared, Some(Stamp::of(&file)?), || lease.is_some()) {
            let why = "another program changed or replaced the file meanwhile";
            return Err(io::Error::other(why));
        }
        self.unless_cancelled()?;
        let permissions = file.metadata()?.permissions();
        // Linux must read a sector of which it writes a part, so an unreadable last one has to go first.
        if let Some(last) = compared.length().min(layout.length()).checked_sub(1)
            && !self.is_atomic
            && (0..2).all(|_| file.read_exact_at(&mut [0], last).is_err())
        {
            file.set_len(last - last % layout.block_size() as u64)?;
        }
        sector.iter().try_for_each(|(offset, bytes)| file.write_all_at(bytes, *offset))?;
        while let Some((offset, bytes)) = self.waiting.pop()? {
            file.write_all_at(&bytes, offset)?;
        }
        if file.metadata()?.len() != layout.length() {
            file.set_len(layout.length())?;
        }
        if permissions.mode() & SET_ID != 0 {
            let _is_only_the_owners_right = file.set_permissions(permissions);
        }
        file.sync_all()
    }

    /// The file's stamp, if the disk has the object.
    fn prove(&mut self, layout: Layout) -> io::Result<Option<Stamp>> {
        self.watch = Watch::begin(&self.path);
        let (mut proof, mut hasher) = (Proof::begin(CWD, &self.path, None)?, blake3::Hasher::new());
        for offset in (0..proof.stamp().length()).step_by(RUN) {
            self.unless_cancelled()?;
            let Ok(bytes) = proof.read_at(offset, RUN) else { return Ok(None) };
            hasher.update(bytes);
        }
        sync_folder_of(&self.path)?;
        let is_right =
            hasher.finalize() == layout.object().0 && proof.holds(&self.path, &self.watch)?;
        Ok(is_right.then_some(proof.stamp()))
    }

    fn unless_cancelled(&self) -> io::Result<()> {
        if self.control.is_cancelled() { Err(ErrorKind::Interrupted.into()) } else { Ok(()) }
    }
}

impl Sink for InPlaceSink {
    fn begin(&mut self, _: Option<ObjectId>, control: &Control) {
        (self.control, self.repairs) = (control.clone(), 0);
    }

    fn open(&mut self, layout: &Layout) -> Result<BlockSet, SinkError> {
        (self.round, self.verified) = (None, None);
        self.waiting.begin();
        self.watch = Watch::begin(&self.path);
        let file = Arc::new(File::open(&self.path)?);
        // After a failed write, the cache has bytes that the disk lacks.
        let _ = (file.sync_all(), fadvise(&file, 0, None, Advice::DontNeed));
        let stamp = Stamp::of(&file)?;
        if self.is_atomic
            && (stamp.length() != layout.length() || file.metadata()?.mode() & SET_ID != 0)
        {
            return Err(not_atomic());
        }
        self.round = Some(Round { layout: *layout, file, stamp, compared_bytes: 0, sector: None });
        Ok(BlockSet::empty(layout.blocks()))
    }

    fn old_versions(&mut self) -> Vec<Arc<dyn BlockReader>> {
        self.round.iter().flat_map(|round| self.waiting.old_versions(&round.file)).collect()
    }

    fn write(&mut self, offset: u64, block: &ProvenBlock) -> Result<(), SinkError> {
        let round = self.round.as_mut().ok_or_else(not_open)?;
        let needed = round.layout.length().saturating_sub(round.compared_bytes);
        round.compared_bytes += block.data().len() as u64;
        let Some(part) = difference(&round.file, offset, block.data()) else { return Ok(()) };
        if offset == 0 {
            index_mark::check_may_replace(
                round.layout.length(),
                block.data(),
                round.stamp.length(),
            )?;
        }
        if self.is_atomic {
            if round.sector.is_some() || part.start / SECTOR != (part.end - 1) / SECTOR {
                return Err(not_atomic());
            }
            round.sector = Some((offset + part.start as u64, block.data()[part].into()));
            return Ok(());
        }
        self.waiting.keep(offset, block).map_err(|error| match is_disk_full(&error) {
            true => SinkError::DiskFull { needed },
            false => error.into(),
        })
    }

    fn confirm(&mut self) -> Result<bool, SinkError> {
        let sector = self.round.as_mut().and_then(|round| round.sector.take());
        // This closes the file, which would otherwise count as in use.
        let compared = self.round.take().map(|round| (round.layout, round.stamp));
        let (layout, stamp) = compared.or(self.verified.take()).ok_or_else(not_open)?;
        let differs =
            sector.is_some() || !self.waiting.is_empty() || stamp.length() != layout.length();
        if differs && self.waiting.are_intact() {
            self.write_waiting(layout, stamp, sector)?;
        }
        self.verified = self.prove(layout)?.map(|stamp| (layout, stamp));
        self.repairs += u32::from(self.verified.is_none());
        if self.repairs > MAX_REPAIRS {
            let why = "the file was changed by another program, or the disk is failing";
            return Err(io::Error::other(why).into());
        }
        Ok(self.verified.is_some())
    }

    fn finish(&mut self) -> Result<(), SinkError> {
        let found = Stamp::at(CWD, &self.path)?;
        let is_unused = || File::open(&self.path).is_ok_and(|file| is_idle(&file.into()));
        match self.verified.filter(|(_, stamp)| self.watch.vouches(*stamp, found, is_unused)) {
            Some((layout, _)) => Ok(self.waiting.finish(&layout)?),
            None => Err(io::Error::other("the file is not as it was proven").into()),
        }
    }

    fn as_send(&mut self) -> Option<&mut (dyn Sink + Send)> {
        Some(self)
    }
}

/// Opens a file for writing, if that would harm nobody.
fn check_changeable(path: &Path) -> io::Result<File> {
    let found = path.symlink_metadata()?;
    if !found.is_file() || found.nlink() > 1 || found.permissions().readonly() {
        let why = "it is read-only, has other names, or is not a regular file";
        return Err(io::Error::new(ErrorKind::InvalidInput, why));
    }
    // It comes first, since it outwaits a child that this program is starting.
    let unseen = is_open_elsewhere(File::open(path)?).then(|| "another program".into());
    if let Some(program) = users::of(path).into_iter().map(|user| user.program).next().or(unseen) {
        return Err(in_use(&program));
    }
    File::options().read(true).write(true).open(path)
}

/// From the first to the last of `bytes` that `file` does not have at `offset`.
fn difference(file: &File, offset: u64, bytes: &[u8]) -> Option<Range<usize>> {
    let mut old = vec![0; bytes.len()];
    if !file.read_block(offset, &mut old) {
        return Some(0..bytes.len());
    } else if old == bytes {
        return None;
    }
    let differs = |at: &usize| old[*at] != bytes[*at];
    Some((0..old.len()).find(differs)?..(0..old.len()).rfind(differs)? + 1)
}

fn in_use(program: &str) -> io::Error {
    io::Error::new(ErrorKind::ResourceBusy, format!("it is in use by {program}"))
}

fn not_atomic() -> SinkError {
    io::Error::other("one write can't mend the file").into()
}

fn not_open() -> io::Error {
    io::Error::other("the sink is not open")
}
