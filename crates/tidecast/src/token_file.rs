//! A file that holds a console's token, and that another program may rewrite at any time.

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use tidecast_console::Name;
use tidecast_trust::read_text;

const READ_INTERVAL: Duration = Duration::from_millis(250);

pub struct TokenFile {
    path: PathBuf,
    token: String,
    read_at: Instant,
}

impl TokenFile {
    pub fn open(path: &Path) -> Result<Self> {
        Ok(Self { path: path.to_owned(), token: read(path)?, read_at: Instant::now() })
    }

    /// The last token that it held.
    pub fn token(&self) -> &str {
        &self.token
    }

    /// Like [`Self::changed_now`], but it may be called often.
    pub fn changed(&mut self) -> Option<String> {
        (self.read_at.elapsed() >= READ_INTERVAL).then(|| self.changed_now())?
    }

    /// Its token, if that is a new one. A file that is missing or empty is being rewritten, and a
    /// pipe can be read only once.
    pub fn changed_now(&mut self) -> Option<String> {
        self.read_at = Instant::now();
        let token = self.path.is_file().then(|| read(&self.path))?.ok()?;
        (std::mem::replace(&mut self.token, token) != self.token).then(|| self.token.clone())
    }
}

/// The token in the file that is named after a title. A name that could lead out of `folder`, or to
/// another title's file, has none.
pub fn read_for_title(folder: &Path, title: &Name) -> Option<String> {
    let is_plain = title.as_str().split('/').all(|part| !matches!(part, "" | "." | ".."));
    let path = folder.join(title.as_str());
    (is_plain && path.is_file()).then(|| read(&path))?.ok()
}

fn read(path: &Path) -> Result<String> {
    let token = read_text(path)?.trim().to_owned();
    ensure!(!token.is_empty(), "{} is empty, and should hold a token", path.display());
    Ok(token)
}
