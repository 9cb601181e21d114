//! Writing a file of the record, and what is left if its command is killed meanwhile.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::thread::sleep;
use std::time::{Duration, Instant};

use super::{Change, INTENT};

const DRAFT: &str = "draft";
/// A command that runs locks its draft within this time of creating it.
const TIME_TO_LOCK: Duration = Duration::from_secs(2);
const POLL: Duration = Duration::from_millis(10);

/// The file is whole, synced and locked by the time that it has its name. Until then it is `NAME.RANDOM.draft`.
pub fn create(path: &Path, change: &Change) -> io::Result<File> {
    let (draft, text) = (
        path.with_added_extension(format!("{:x}.{DRAFT}", rand::random::<u32>())),
        change.to_text(),
    );
    loop {
        let mut file = File::options().write(true).create_new(true).mode(0o600).open(&draft)?;
        let named = file.write_all(text.as_bytes()).and_then(|()| {
            file.lock().ok();
            file.sync_all()?;
            fs::rename(&draft, path)
        });
        match named {
            Ok(()) => return Ok(file),
            // This command was paused for so long that another took it for dead.
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            Err(error) => return fs::remove_file(&draft).and(Err(error)),
        }
    }
}

/// Gives each whole intent that a killed command left as a draft its name, and removes any other such draft.
pub fn settle_abandoned(folder: &Path) {
    for path in fs::read_dir(folder).into_iter().flatten().flatten().map(|file| file.path()) {
        if path.extension().is_some_and(|it| it == DRAFT) {
            // It has been renamed meanwhile, or the folder is read-only.
            settle(&path).ok();
        }
    }
}

fn settle(draft: &Path) -> io::Result<()> {
    let began = Instant::now();
    while began.elapsed() < TIME_TO_LOCK {
        File::open(draft)?.try_lock_shared()?;
        sleep(POLL);
    }
    let (file, name) = (File::open(draft)?, draft.with_extension("").with_extension(""));
    file.try_lock_shared()?;
    let is_whole = io::read_to_string(&file).is_ok_and(|text| Change::parse(&text, 0).is_ok());
    match is_whole && name.extension().is_some_and(|it| it == INTENT) {
        true => file.sync_all().and_then(|()| fs::rename(draft, name)),
        false => fs::remove_file(draft),
    }
}
