//! Where a title's bytes come from: a file, a pipe or a URL.
//!
//! Edges prove each block against the whole object's hash, so all of it must be read before any is
//! sent. What is not a regular file is therefore copied to the spool folder first.

mod http;
mod spool;

use std::fs::{self, File};
use std::io::{self, IsTerminal, Read, Seek, Write};
use std::os::fd::{AsFd, AsRawFd};
use std::path::{Path, PathBuf};
use std::{env, fmt};

use anyhow::{Context, Result, ensure};
use clap::Args;
use reqwest::Url;
use tidecast_wire::ids::ObjectId;
use tidecast_wire::layout::MAX_OBJECT_BYTES;

use self::spool::Spool;
use crate::meter::Meter;

const CHUNK: usize = 1 << 20;

#[derive(Args)]
pub struct Source {
    /// A file, an https:// URL, or - for standard input
    #[arg(value_name = "SOURCE", value_parser = Place::parse)]
    place: Place,
    /// Publish nothing unless the bytes have this BLAKE3 hash, as b3sum prints it
    #[arg(long, value_name = "HASH")]
    pub expect_hash: Option<ObjectId>,
    /// For a URL, trust the authorities in this PEM file instead of the system's
    #[arg(long, value_name = "FILE")]
    ca_file: Option<PathBuf>,
    /// Where a URL or a pipe is kept until it is published [default: ~/.cache/tidecast]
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
pub enum Local {
    InPlace(PathBuf),
    Unnamed(File),
    Fetched(Box<Spool>),
}

impl Source {
    /// Whether its bytes have to be copied before they can be hashed.
    pub fn is_spooled(&self) -> bool {
        !matches!(&self.place, Place::Path(path) if path.is_file())
    }

    pub fn open(&self, meter: &mut Meter) -> Result<Local> {
        match &self.place {
            Place::Path(path) if !self.is_spooled() => Ok(Local::InPlace(path.clone())),
            Place::Path(path) => {
                ensure!(
                    !path.is_dir(),
                    "a title is one file: pipe a folder through tar to `publish -`"
                );
                self.read_stream(File::open(path)?, meter)
            }
            Place::StandardInput => {
                self.read_stream(io::stdin().as_fd().try_clone_to_owned()?.into(), meter)
            }
            Place::Url(url) => {
                let download = http::Download::new(url, self.expect_hash, self.ca_file.as_deref())?;
                let mut spool = Spool::open(&self.spool_folder()?, &download.key())?;
                download.fill(&mut spool, meter)?;
                Ok(Local::Fetched(spool.into()))
            }
        }
    }

    fn read_stream(&self, mut stream: File, meter: &mut Meter) -> Result<Local> {
        ensure!(!stream.is_terminal(), "it is a terminal, and should be a pipe or a file");
        if stream.metadata()?.is_file() && stream.stream_position()? == 0 {
            return Ok(Local::Unnamed(stream));
        }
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
            length > 0 || self.expect_hash.is_some(),
            "nothing came, as when the program before it in a pipe fails. For an empty title, publish an empty file"
        );
        Ok(Local::Unnamed(copy))
    }

    fn spool_folder(&self) -> Result<PathBuf> {
        let variable =
            |name| env::var_os(name).map(PathBuf::from).filter(|path| path.is_absolute());
        let cache = variable("XDG_CACHE_HOME").or_else(|| Some(variable("HOME")?.join(".cache")));
        let folder = self.spool.clone().or(cache.map(|cache| cache.join("tidecast")));
        let folder = folder.context("there is no home folder to keep it in: give --spool")?;
        fs::create_dir_all(&folder).with_context(|| cant_write(&folder))?;
        Ok(folder)
    }
}

impl Local {
    pub fn path(&self) -> PathBuf {
        match self {
            Self::InPlace(path) => path.clone(),
            Self::Unnamed(file) => format!("/proc/self/fd/{}", file.as_raw_fd()).into(),
            Self::Fetched(spool) => spool.path(),
        }
    }

    /// Deletes a copy that was kept so that the command could resume.
    pub fn discard(self) {
        if let Self::Fetched(spool) = self {
            spool.remove();
        }
    }
}

impl Place {
    fn parse(text: &str) -> Result<Self, String> {
        let scheme = text.split_once("://").map(|(scheme, _)| scheme.to_ascii_lowercase());
        match scheme.as_deref() {
            _ if text == "-" => Ok(Self::StandardInput),
            Some("https" | "http") => Url::parse(text).map(Self::Url).map_err(|e| e.to_string()),
            Some(other) if !Path::new(text).exists() => Err(format!("{other}:// is not https://")),
            _ => Ok(Self::Path(text.into())),
        }
    }
}

impl fmt::Display for Source {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.place {
            Place::Path(path) => path.display().fmt(f),
            Place::StandardInput => f.write_str("standard input"),
            // Its password and query may be secret.
            Place::Url(url) => write!(f, "{}{}", url.origin().ascii_serialization(), url.path()),
        }
    }
}

fn check_length(length: u64) -> Result<()> {
    ensure!(length <= MAX_OBJECT_BYTES, "it has over {MAX_OBJECT_BYTES} bytes, which is the limit");
    Ok(())
}

fn cant_write(folder: &Path) -> String {
    format!("can't write in {} (--spool names another folder)", folder.display())
}
