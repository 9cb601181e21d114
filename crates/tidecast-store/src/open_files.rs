//! Keeps only the latest copies open, so that open files don't grow with the number of objects.

use std::collections::VecDeque;
use std::io;
use std::sync::{Arc, Mutex, Weak};

use rustix::process::{Resource, getrlimit};

use crate::error::is_shortage;
use crate::files::Files;
use crate::lock;

/// The most copies that are kept open, at three files each, or rarely four.
const OPEN_COPIES: u64 = 85;
/// They take at most a quarter of the process's descriptors, since HTTPS may take half.
const DESCRIPTORS_PER_COPY: u64 = 3 * 4;

/// The copies that are open, oldest first. One that is still in use is simply opened again.
#[derive(Debug, Default)]
pub(crate) struct OpenFiles(Mutex<VecDeque<Arc<Files>>>);

/// One copy's files, while they are open.
#[derive(Debug, Default)]
pub(crate) struct Handle(Mutex<Weak<Files>>);

impl Handle {
    /// Its files, unless they have been closed.
    pub fn files(&self) -> Option<Arc<Files>> {
        lock(&self.0).upgrade()
    }
}

impl OpenFiles {
    /// The handle's files, from `open` if they have been closed.
    pub fn get(
        &self,
        handle: &Handle,
        open: impl Fn() -> io::Result<Files>,
    ) -> io::Result<Arc<Files>> {
        if let Some(files) = handle.files() {
            return Ok(files);
        }
        let files = match open() {
            // Another copy's descriptors will do.
            Err(cause) if is_shortage(&cause) => {
                let oldest = lock(&self.0).pop_front();
                drop(oldest);
                open()
            }
            opened => opened,
        };
        Ok(self.keep(handle, files?))
    }

    /// Gives a handle its files, and closes the oldest if there are too many.
    pub fn keep(&self, handle: &Handle, files: Files) -> Arc<Files> {
        let files = Arc::new(files);
        *lock(&handle.0) = Arc::downgrade(&files);
        let descriptors = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        let most = (descriptors / DESCRIPTORS_PER_COPY).clamp(1, OPEN_COPIES) as usize;
        let mut open = lock(&self.0);
        open.push_back(files.clone());
        let oldest = (open.len() > most).then(|| open.pop_front());
        // Closing a file can wait for the disk, which must not hold up other readers.
        drop((open, oldest));
        files
    }

    /// Takes a handle's files, which close with their last user.
    pub fn close(&self, handle: &Handle) -> Option<Arc<Files>> {
        let files = std::mem::take(&mut *lock(&handle.0)).upgrade()?;
        lock(&self.0).retain(|open| !Arc::ptr_eq(open, &files));
        Some(files)
    }
}
