//! Making a download, and running it.

use std::ffi::{c_char, c_void};
use std::mem::{MaybeUninit, offset_of};
use std::sync::{Mutex, PoisonError};

use tidecast_console::{self as console, Control, Layout, Name, ObjectId, Sink};

use crate::arguments::{
    Growable, create, invalid, optional_path, read_struct, required, size, text, write_struct,
};
use crate::client::Client;
use crate::event::{Event, Listener};
use crate::file::File;
use crate::status::{Result, Status, free, guard};
use crate::storage::{OwnStorage, Storage};

/// One attempt to download a title. It runs once, and a new one resumes from what is stored.
pub struct Download {
    waiting: Mutex<Option<console::Download>>,
    pub(crate) control: Control,
    listener: Listener,
}

/// What to download, and as whom.
#[repr(C)]
pub struct Options {
    /// `sizeof(tidecast_options)`.
    pub size: usize,
    /// The title's name: 1 to 128 bytes, with no control characters.
    pub name: *const c_char,
    /// This console's token.
    pub token: *const c_char,
    /// The 32 bytes of the BLAKE3 hash that the title must have, or NULL to take the edge's word.
    pub expected_hash: *const u8,
    /// Told what happens during the download. It may be NULL.
    pub on_event: Option<unsafe extern "C-unwind" fn(context: *mut c_void, event: *const Event)>,
    /// Passed to `on_event`.
    pub context: *mut c_void,
    /// If this is not 0, the download joins no multicast group.
    pub unicast_only: u64,
    /// The path of an earlier version, whose unchanged parts are then not fetched. It may be NULL.
    /// The file that `tidecast_download_to_file` replaces is always tried.
    pub old_version: *const c_char,
}

/// What a name stands for.
#[repr(C)]
pub struct Title {
    /// `sizeof(tidecast_title)`.
    pub size: usize,
    /// Its length in bytes.
    pub length: u64,
    /// The bytes in each block but the last, which may be shorter.
    pub block_length: u32,
    /// How many blocks it has.
    pub blocks: u32,
    /// Its BLAKE3 hash.
    pub hash: [u8; 32],
}

// SAFETY: integers and nullable pointers, the last of which is as aligned as any.
unsafe impl Growable for Options {
    const FIRST_SIZE: usize = offset_of!(Self, unicast_only) + size_of::<u64>();
}

// SAFETY: integers that fill whole words.
unsafe impl Growable for Title {
    const FIRST_SIZE: usize = offset_of!(Self, hash) + 32;
}

/// Makes a download that has not started. It can be steered at once. On failure, `*download` is NULL.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tidecast_download_new(
    client: Option<&Client>,
    options: *const Options,
    download: Option<&mut MaybeUninit<*mut Download>>,
) -> Status {
    // SAFETY: the header's rules.
    let make = || unsafe {
        let (client, options) = (required(client, "client")?, read_struct(options, "options")?);
        let name = text(options.name, "name")?.parse::<Name>();
        let mut download = console::Download::new(console::Options {
            profile: client.profile.clone(),
            token: text(options.token, "token")?.to_owned(),
            name: name.map_err(|why| invalid("name", format!("is bad: {why}")))?,
            multicast: options.unicast_only == 0,
        })
        .on_line(&client.line);
        if let Some(hash) = options.expected_hash.cast::<[u8; 32]>().as_ref() {
            download = download.expect_hash(ObjectId(*hash));
        }
        if let Some(path) = optional_path(options.old_version) {
            let unusable =
                |why| Status::Storage.because(format!("can't reuse {}: {why}", path.display()));
            download = download.reusing(console::open_old_version(&path).map_err(unusable)?);
        }
        let (control, listener) = (download.control(), Listener(options.on_event, options.context));
        Ok(Download { control, waiting: Mutex::new(Some(download)), listener })
    };
    guard(|| create(download, "download", make))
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
    let download = handle.waiting.lock().unwrap_or_else(PoisonError::into_inner).take();
    let download = download.ok_or_else(|| Status::InUse.because("a download runs only once"))?;
    let events = &mut |event| handle.listener.tell(event);
    let layout = match sink {
        Some(sink) => download.run(sink, events)?.layout,
        None => download.look_up(events)?,
    };
    // SAFETY: the header's rules.
    if title.is_null() { Ok(()) } else { unsafe { write_struct(title, (&layout).into(), "title") } }
}

impl From<&Layout> for Title {
    fn from(layout: &Layout) -> Self {
        Self {
            size: size_of::<Self>(),
            length: layout.length(),
            block_length: layout.block_size() as u32,
            blocks: layout.blocks(),
            hash: layout.object().0,
        }
    }
}
