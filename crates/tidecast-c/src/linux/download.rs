//! Making a download, and running it.

use std::ffi::{c_char, c_void};
use std::mem::MaybeUninit;
use std::sync::atomic::AtomicBool;
use std::sync::{Mutex, PoisonError};

use tidecast_builds::{BuildId, InPlaceSink, Install, InstallControl};
use tidecast_console::{self as console, Control, Sink};

use super::client::{Client, Suppliers};
use super::file::{File, failure};
use super::storage::{OwnStorage, Storage};
use super::threads::Threads;
use super::{optional_path, reserve};
use crate::arguments::{create, invalid, read_struct, required, size, text, write_struct};
use crate::event::{Event, Happening};
use crate::options::Options;
use crate::status::{Result, Status, free, guard};
use crate::title::Title;

/// One attempt to download a title. It runs once, and a new one resumes from what is stored.
pub struct Download {
    /// Only the call that runs it tells which of the two it is, so both are steered.
    waiting: Mutex<Option<(Option<console::Download>, Install)>>,
    is_a_launchers: bool,
    pub(crate) control: Control,
    pub(crate) install: InstallControl,
    pub(crate) is_install: AtomicBool,
    pub(crate) is_verified: AtomicBool,
    pub(super) listener: Listener,
    _threads: Threads,
}

/// Makes a download that has not started. It starts the threads that it will need, and can be steered at once.
/// On failure, `*download` is NULL.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tidecast_download_new(
    client: Option<&Client>,
    options: *const Options,
    download: Option<&mut MaybeUninit<*mut Download>>,
) -> Status {
    // SAFETY: the header's rules.
    let make = || unsafe {
        let (client, options) = (required(client, "client")?, read_struct(options, "options")?);
        let has_room_for_channels = super::memory::fit(client.line.extra_memory() as u64)?;
        reserve::set_aside();
        let multicast = options.unicast_only == 0 && has_room_for_channels;
        let (download, mut install) = match &client.suppliers {
            Suppliers::Fleet(profile) => {
                let (profile, token) = (profile.clone(), text(options.token, "token")?.to_owned());
                let wanted = console::Options { profile, token, name: options.name()?, multicast };
                (
                    Some(file_download(wanted.clone(), &options)?.on_line(&client.line)),
                    Install::new(wanted),
                )
            }
            Suppliers::Launcher(launcher, _) => (None, launcher.install(options.name()?)),
        };
        install = install.on_line(&client.line);
        if !multicast {
            install = install.unicast_only();
        }
        if let Some(hash) = options.expected_hash() {
            install = install.expect_build(BuildId(hash.0));
        }
        if let Some(product) = options.product()? {
            install = install.expect_product(product);
        }
        if options.replace != 0 {
            install = install.replacing();
        }
        if options.full_check != 0 {
            install = install.checking_fully();
        }
        let control = download.as_ref().map(console::Download::control).unwrap_or_default();
        let (listener, is_a_launchers) =
            (Listener(options.on_event, options.context), download.is_none());
        Ok(Download {
            control,
            install: install.control(),
            is_install: false.into(),
            is_verified: false.into(),
            waiting: Mutex::new(Some((download, install))),
            is_a_launchers,
            listener,
            _threads: Threads::for_download(multicast, is_a_launchers),
        })
    };
    guard(|| create(download, "download", make))
}

unsafe fn file_download(wanted: console::Options, options: &Options) -> Result<console::Download> {
    let mut download = console::Download::new(wanted);
    // SAFETY: the header's rules.
    let (hash, old_version) =
        unsafe { (options.expected_hash(), optional_path(options.old_version)) };
    if let Some(hash) = hash {
        download = download.expect_hash(hash);
    }
    if let Some(path) = old_version {
        let unusable =
            |why| Status::Storage.because(format!("can't reuse {}: {why}", path.display()));
        download = download.reusing(console::open_old_version(&path).map_err(unusable)?);
    }
    Ok(download)
}

/// Downloads to a file, and returns once the whole title is proven and at the file's path. It keeps
/// trying through whatever can pass, until it is cancelled. On success it fills `title`, which may be NULL.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tidecast_download_to_file(
    download: Option<&Download>,
    file: Option<&File>,
    title: *mut Title,
) -> Status {
    // SAFETY: the header's rules.
    guard(|| unsafe { run(download, Some(&mut *required(file, "file")?.sink()?), title) })
}

/// Makes the existing file at `path` the title, by writing only the blocks that differ once they have
/// all come. It needs no room for a second copy. A crash at the very end can leave the file as neither
/// version, which a new download mends.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tidecast_download_in_place(
    download: Option<&Download>,
    path: *const c_char,
    title: *mut Title,
) -> Status {
    // SAFETY: the header's rules.
    guard(|| unsafe {
        let mut sink = InPlaceSink::new(required(optional_path(path), "path")?).map_err(failure)?;
        run(download, Some(&mut sink), title)
    })
}

/// Like `tidecast_download_to_file`, for storage of your own.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tidecast_download_to_storage(
    download: Option<&Download>,
    storage: *const Storage,
    title: *mut Title,
) -> Status {
    // SAFETY: the header's rules.
    guard(|| unsafe {
        run(download, Some(&mut OwnStorage::new(read_struct(storage, "storage")?)?), title)
    })
}

/// Fills `title`, and downloads nothing. This counts as the download's one run, and waits as that would.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tidecast_download_look_up(
    download: Option<&Download>,
    title: *mut Title,
) -> Status {
    // SAFETY: the header's rules.
    guard(|| unsafe { size(title, "title").and_then(|_| run(download, None, title)) })
}

/// Frees a download, or does nothing with NULL. If it is running, cancel it and wait for it first.
#[unsafe(no_mangle)]
pub extern "C" fn tidecast_download_free(download: Option<Box<Download>>) {
    free(download);
}

/// A bad argument does not use up the download's one run.
unsafe fn run(
    handle: Option<&Download>,
    sink: Option<&mut dyn Sink>,
    title: *mut Title,
) -> Result<()> {
    let handle = required(handle, "download")?;
    if !title.is_null() {
        // SAFETY: the header's rules.
        unsafe { size(title, "title") }?;
    }
    if handle.is_a_launchers {
        return Err(invalid("download", "is a launcher's, which installs only folders"));
    }
    let download = handle.start()?.0.expect("any other has one");
    let events = &mut |event| handle.listener.tell(event);
    let layout = reserve::guarding(|| match sink {
        Some(sink) => Ok(download.run(sink, events)?.layout),
        None => Ok(download.look_up(events)?),
    })?;
    // SAFETY: the header's rules.
    if title.is_null() { Ok(()) } else { unsafe { write_struct(title, (&layout).into(), "title") } }
}

impl Download {
    pub(super) fn start(&self) -> Result<(Option<console::Download>, Install)> {
        let waiting = self.waiting.lock().unwrap_or_else(PoisonError::into_inner).take();
        waiting.ok_or_else(|| Status::InUse.because("a download runs only once"))
    }
}

/// The application's callback, and its context.
pub(super) struct Listener(
    Option<unsafe extern "C-unwind" fn(*mut c_void, *const Event)>,
    *mut c_void,
);

impl Listener {
    pub fn tell(&self, event: console::Event) {
        if let (Self(Some(callback), context), Some(happening)) = (self, Happening::of(event)) {
            // SAFETY: the header's rules.
            unsafe { callback(*context, &happening.event) };
        }
    }
}
