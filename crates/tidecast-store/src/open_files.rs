//! Keeps only the latest copies open, so that open files don't grow with the number of objects.

use std::collections::VecDeque;
use std::io;
use std::sync::{Arc, Mutex, Weak};

use crate::files::Files;
use crate::lock;

/// Copies kept open, at three files each. That is a quarter of the usual limit of 1,024.
const OPEN_COPIES: usize = 85;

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
        open: impl FnOnce() -> io::Result<Files>,
    ) -> io::Result<Arc<Files>> {
        handle.files().map_or_else(|| Ok(self.keep(handle, open()?)), Ok)
    }

    /// Gives a handle its files, and closes the oldest if there are too many.
    pub fn keep(&self, handle: &Handle, files: Files) -> Arc<Files> {
        let files = Arc::new(files);
        *lock(&handle.0) = Arc::downgrade(&files);
        let mut open = lock(&self.0);
        open.push_back(files.clone());
        let oldest = (open.len() > OPEN_COPIES).then(|| open.pop_front());
        // Closing a file can wait for the disk, which must not hold up other readers.
        drop((open, oldest));
        files
    }

    /// Takes a handle's files, which close with their last user.
    pub fn close(&self, handle: &Handle) -> Option<Arc<Files>> {
        let files = std::mem::take(&mut *lock(&handle.0)).upgrade()?;
        lock(&self.0).retain(|open| open.source.layout != files.source.layout);
        Some(files)
    }
}
