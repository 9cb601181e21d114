//! Keeps open the folders that were used last, so that a file is found by its name alone.
//!
//! To resolve a whole path beneath a folder takes three system calls, and a walk of every name in it.

use std::io;
use std::sync::Arc;

use cap_std::fs::Dir;

use crate::manifest::{name_of, parent};

/// An update reads one folder, stages in another, and sometimes looks into a third.
const OPEN_FOLDERS: usize = 4;

pub struct Parents {
    top: Arc<Dir>,
    /// The last used comes first.
    open: Vec<(String, Arc<Dir>)>,
}

impl Parents {
    pub fn beneath(top: Arc<Dir>) -> Self {
        Self { top, open: Vec::new() }
    }

    pub fn top(&self) -> &Arc<Dir> {
        &self.top
    }

    /// The folder that has `path`, and its name there. The empty path is the top itself.
    pub fn of<'p>(&mut self, path: &'p str) -> io::Result<(Arc<Dir>, &'p str)> {
        let (folder, name) = (parent(path), if path.is_empty() { "." } else { name_of(path) });
        if folder.is_empty() {
            return Ok((self.top.clone(), name));
        }
        let at = match self.open.iter().position(|(open, _)| open == folder) {
            Some(at) => at,
            None => {
                let dir = self.top.open_dir(folder)?.into();
                self.open.truncate(OPEN_FOLDERS - 1);
                self.open.push((folder.into(), dir));
                self.open.len() - 1
            }
        };
        self.open[..=at].rotate_right(1);
        Ok((self.open[0].1.clone(), name))
    }

    /// Looks every path up afresh from now on, as its folder may have been removed or replaced.
    pub fn forget(&mut self) {
        self.open.clear();
    }
}
