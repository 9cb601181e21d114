//! Where a title's bytes come from: a file, a pipe or a URL.
//!
//! Edges prove each block against the whole object's hash, so all of it must be read before any is
//! sent. What is not a regular file is therefore copied to the spool folder first.

mod http;
mod page;
mod response;
mod spool;
pub mod writers;

use std::fs::{self, File};
use std::io::{self, IsTerminal, Read, Seek, Write};
use std::os::fd::AsFd;
use std::path::{Path, PathBuf};
use std::{env, fmt};

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use tidecast_edge::admin::OpenFile;
use tidecast_http::Url;
use tidecast_trust::units::Span;
use tidecast_wire::ids::ObjectId;
use tidecast_wire::layout::MAX_OBJECT_BYTES;

use self::spool::Spool;
use crate::meter::Meter;
use crate::secrets;

const CHUNK: usize = 1 << 20;
/// What to do about a source that may not be whole.
const VOUCH: &str = "give --expect-hash or --expect-size, or --unchecked to take that risk";

#[derive(Args)]
pub struct Source {
    /// A folder, a file, an https:// URL, or - for standard input
    #[arg(value_name = "SOURCE", value_parser = Place::parse)]
    place: Place,
    /// Publish nothing unless the bytes have this BLAKE3 hash, as b3sum prints it
    #[arg(long, value_name = "HASH")]
    pub expect_hash: Option<ObjectId>,
    /// Publish nothing unless there are exactly this many bytes
    #[arg(long, value_name = "BYTES")]
    pub expect_size: Option<u64>,
    /// Publish though nothing shows that the bytes are whole, as from a pipe. If they aren't, the name is spent
    #[arg(long)]
    pub unchecked: bool,
    /// For a URL, give up after this long with no new byte
    #[arg(long, value_name = "TIME", default_value = "60s")]
    timeout: Span,
    /// For a URL, trust the authorities in this PEM file instead of the system's
    #[arg(long, value_name = "FILE")]
    ca_file: Option<PathBuf>,
    /// Where a URL, a pipe or a folder's titles are kept until they are published [default: ~/.cache/tidecast]
    #[arg(long, value_name = "DIR")]
    spool: Option<PathBuf>,
}

#[derive(Clone)]
enum Place {
    Path(PathBuf),
    StandardInput,
    Url(Url),
}

/// A source's bytes, as a regular file.
pub struct Local {
    pub file: OpenFile,
    /// The copy of a URL, which is kept until it is removed, so that the command can resume.
    pub spool: Option<Spool>,
}

impl Source {
    /// Its path, if it is a folder.
    pub fn folder(&self) -> Option<&Path> {
        if let Place::Path(path) = &self.place { path.is_dir().then_some(path) } else { None }
    }

    /// Whether its bytes have to be copied before they can be hashed.
    pub fn is_spooled(&self) -> bool {
        !matches!(&self.place, Place::Path(path) if path.is_file())
    }

    pub fn open(&self, meter: &mut Meter) -> Result<Local> {
        let local = self.fetch(meter)?;
        if let Some(expected) = self.expect_size {
            let length = local.file.length();
            if length != expected {
                local.spool.into_iter().for_each(Spool::remove);
                bail!("it has {length} bytes, and {expected} were expected");
            }
        }
        Ok(local)
    }

    /// Whether the operator has said what the bytes must be, or has taken the risk.
    fn is_vouched_for(&self) -> bool {
        self.expect_hash.is_some() || self.expect_size.is_some() || self.unchecked
    }

    fn fetch(&self, meter: &mut Meter) -> Result<Local> {
        match &self.place {
            Place::Path(path) if !self.is_spooled() => {
                Ok(Local { file: self.open_finished(|| File::open(path))?, spool: None })
            }
            Place::Path(path) => self.read_stream(File::open(path)?, meter),
            Place::StandardInput => {
                self.read_stream(io::stdin().as_fd().try_clone_to_owned()?.into(), meter)
            }
            Place::Url(url) => {
                let mut download = http::Download::new(url, self)?;
                let mut spool = Spool::open(&self.spool_folder()?, &download.key())?;
                download.fill(&mut spool, meter)?;
                Ok(Local { file: OpenFile::open(&spool.path())?, spool: Some(spool) })
            }
        }
    }

    fn read_stream(&self, mut stream: File, meter: &mut Meter) -> Result<Local> {
        ensure!(!stream.is_terminal(), "it is a terminal, and should be a pipe or a file");
        let original = if !stream.metadata()?.is_file() {
            ensure!(
                self.is_vouched_for(),
                "a pipe ends in the same way when the program before it fails halfway. \
                 Write it to a file and publish that, or {VOUCH}"
            );
            None
        } else {
            let file = self.open_finished(|| stream.try_clone())?;
            if stream.stream_position()? == 0 {
                return Ok(Local { file, spool: None });
            }
            Some(file)
        };
        // A larger pipe saves most of the switches between the two programs. It may not be a pipe.
        _ = rustix::pipe::fcntl_setpipe_size(&stream, CHUNK);
        let folder = self.spool_folder()?;
        let mut copy = tempfile::tempfile_in(&folder).with_context(|| cant_write(&folder))?;
        let (mut buffer, mut length) = (vec![0; CHUNK], 0);
        while let read @ 1.. = stream.read(&mut buffer)? {
            length += read as u64;
            check_length(length)?;
            copy.write_all(&buffer[..read]).with_context(|| cant_write(&folder))?;
            meter.show(0, 0, format!("read {}", indicatif::DecimalBytes(length)));
        }
        ensure!(
            length > 0 || self.expect_hash.is_some() || self.expect_size.is_some(),
            "nothing came, as when the program before it in a pipe fails. For an empty title, publish an empty file"
        );
        original.as_ref().map(OpenFile::check_unchanged).transpose()?;
        Ok(Local { file: OpenFile::new(copy, &folder)?, spool: None })
    }

    /// A program that starts to write it after this check changes its stamp.
    fn open_finished(&self, open: impl Fn() -> io::Result<File>) -> Result<OpenFile> {
        let stamped = || anyhow::Ok(OpenFile::new(open()?, self.to_string().as_ref())?);
        // A size is not enough, since many programs give a file its length before its bytes.
        if self.expect_hash.is_some() || self.unchecked {
            return stamped();
        }
        // This waits for a writer that is about to finish, whose last bytes must come before the stamp.
        writers::check_file(&open()?)?;
        let file = stamped()?;
        writers::check_file(file.data()).map(|()| file)
    }

    pub fn spool_folder(&self) -> Result<PathBuf> {
        let variable =
            |name| env::var_os(name).map(PathBuf::from).filter(|path| path.is_absolute());
        let cache = variable("XDG_CACHE_HOME").or_else(|| Some(variable("HOME")?.join(".cache")));
        let folder = self.spool.clone().or(cache.map(|cache| cache.join("tidecast")));
        let folder = folder.context("there is no home folder to keep it in: give --spool")?;
        fs::create_dir_all(&folder).with_context(|| cant_write(&folder))?;
        Ok(folder)
    }
}

impl Place {
    fn parse(text: &str) -> Result<Self, String> {
        if text == "-" {
            return Ok(Self::StandardInput);
        }
        if Path::new(text).exists() || !secrets::may_be_url(text) {
            return Ok(Self::Path(text.into()));
        }
        match Url::parse(text) {
            Ok(url) if matches!(url.scheme(), "https" | "http") => Ok(Self::Url(url)),
            Ok(_) => Err("it is no file, and does not start with https://".into()),
            Err(error) => Err(format!("it is no file, and no URL: {error}")),
        }
    }
}

impl fmt::Display for Source {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.place {
            Place::Path(path) => path.display().fmt(f),
            Place::StandardInput => f.write_str("standard input"),
            Place::Url(url) => f.write_str(&secrets::public_part(url)),
        }
    }
}

fn check_length(length: u64) -> Result<()> {
    ensure!(length <= MAX_OBJECT_BYTES, "it has over {MAX_OBJECT_BYTES} bytes, which is the limit");
    Ok(())
}

pub fn cant_write(folder: &Path) -> String {
    format!("can't write in {} (--spool names another folder)", folder.display())
}
