//! Reads a whole file back from the disk itself, since a disk can lose a write and report success.
//!
//! That waits for the end of the download. A block that was read earlier could rot meanwhile, and only a lease
//! would show that nobody had changed it, which hangs other programs while this one is stopped.

use std::io;
use std::sync::Mutex;

use tidecast_wire::ids::BlockIndex;

use super::Pause;
use super::reader::ProvenReader;
use super::survey::unless_cancelled;
use crate::proof::{Proof, RUN};
use crate::{Control, Layout, lock};

/// The blocks that have changed or can't be read.
pub fn wrong_blocks(
    layout: &Layout,
    proof: &Proof,
    held: &ProvenReader,
    control: &Control,
    pause: &Pause,
) -> io::Result<Vec<BlockIndex>> {
    let per_run = RUN / layout.block_size();
    let (runs, wrong) = (Mutex::new((0..layout.blocks()).step_by(per_run)), Mutex::new(Vec::new()));
    let check = || {
        let mut proof = proof.clone();
        while let Some(first) = { lock(&runs).next() }
            && !control.is_cancelled()
        {
            pause();
            for block in (first..layout.blocks()).take(per_run) {
                let found = proof.read_at(layout.block_range(block).start, layout.block_len(block));
                if !found.is_ok_and(|bytes| held.is_as_proven(block, bytes)) {
                    lock(&wrong).push(block);
                }
            }
        }
    };
    // With one read at a time, the disk would idle while each is checked.
    if tidecast_threads::beside("check", check, check).is_err() {
        check();
    }
    unless_cancelled(control).map(|()| std::mem::take(&mut *lock(&wrong)))
}

#[cfg(test)]
mod tests {
    use std::fs::{self, File};
    use std::os::unix::fs::{FileExt, OpenOptionsExt};
    use std::path::Path;
    use std::process::Command;
    use std::sync::mpsc;
    use std::thread;
    use std::time::Duration;

    use tidecast_wire::proof::{lone_block_hash, prove_all};

    use super::*;
    use crate::{FileSink, Sink};

    /// Writes and syncs a title.
    fn fill(sink: &mut FileSink) -> Layout {
        let bytes = vec![7; (40 << 20) + 5];
        let layout = Layout::new(lone_block_hash(&bytes), bytes.len() as u64, 18).unwrap();
        sink.open(&layout).unwrap();
        prove_all(&layout, &bytes).unwrap().iter().for_each(|it| sink.write(0, it).unwrap());
        sink.checkpoints.flush().unwrap();
        layout
    }

    /// Lets `meddle` have a full sink and its path, and returns the blocks that are then fetched again.
    fn lacking_after<T>(meddle: impl FnOnce(&mut FileSink, &Path) -> T) -> Vec<BlockIndex> {
        let folder = crate::folder_on_disk();
        let mut sink = FileSink::new(folder.path().join("game")).unwrap();
        let layout = fill(&mut sink);
        let _may_keep_it_open = meddle(&mut sink, &folder.path().join("game.partial"));
        let is_confirmed = sink.confirm().unwrap();
        let lacking = Vec::from_iter(sink.open(&layout).unwrap().complement().iter());
        assert_eq!(is_confirmed, lacking.is_empty());
        lacking
    }

    /// Through the sink's own descriptor, so that nothing else shows it.
    fn rot(sink: &FileSink) {
        sink.data.cached(|file| file.write_all_at(b"rot", 9)).unwrap();
    }

    /// Time in which a sink could check its blocks early.
    fn idle() {
        thread::sleep(Duration::from_secs(1));
    }

    #[test]
    fn a_block_that_rots_long_after_it_was_written_is_found() {
        assert_eq!(lacking_after(|sink, _| (idle(), rot(sink))), [0]);
    }

    #[test]
    fn a_read_back_waits_out_a_pause() {
        let (folder, (resume, resumed)) = (crate::folder_on_disk(), mpsc::channel::<()>());
        let resumed = Mutex::new(resumed);
        let sink = FileSink::new(folder.path().join("game")).unwrap();
        let mut sink = sink.pausing_in(move || _ = lock(&resumed).recv());
        fill(&mut sink);
        let reading = thread::spawn(move || sink.confirm().unwrap());
        idle();
        assert!(!reading.is_finished());
        drop(resume);
        assert!(reading.join().unwrap());
    }

    #[test]
    fn another_program_never_has_to_wait_to_open_the_partial_file() {
        let open =
            |path: &Path| File::options().read(true).custom_flags(libc::O_NONBLOCK).open(path);
        assert_eq!(lacking_after(|_, path| (idle(), open(path).unwrap())), [0; 0]);
    }

    #[test]
    fn a_change_is_found_however_it_is_made() {
        let change = |path: &Path| {
            let file = File::options().write(true).open(path).unwrap();
            file.write_all_at(b"rot", 9).map(|()| file).unwrap()
        };
        assert_eq!(lacking_after(|_, path| change(path)), [0]);
        assert_eq!(lacking_after(|_, path| drop(change(path))), [0]);
        assert_eq!(lacking_after(|sink, path| (rot(sink), fs::read(path).unwrap())), [0]);
        let read = |sink: &FileSink| sink.reader().read_at(0, &mut [0; 20]).unwrap_err();
        assert_eq!(lacking_after(|sink, _| (rot(sink), read(sink))), [0]);
        for (script, block) in [
            ("n = os.path.getsize(path); os.truncate(path, n - 2); os.truncate(path, n)", 160),
            ("mmap.mmap(os.open(path, os.O_RDWR), 0)[9] = 0", 0),
        ] {
            let script = format!("import mmap, os, sys; path = sys.argv[1]; {script}");
            let run =
                |path: &Path| Command::new("python3").args(["-c", &script]).arg(path).status();
            assert_eq!(lacking_after(|_, path| assert!(run(path).unwrap().success())), [block]);
        }
    }

    #[test]
    fn a_file_that_is_checked_only_when_read_gives_no_wrong_byte_and_is_not_taken_for_whole_later()
    {
        let folder = crate::folder_on_disk();
        let mut sink = FileSink::new(folder.path().join("game")).unwrap().checking_only_when_read();
        let layout = fill(&mut sink);
        rot(&sink);
        sink.finish().unwrap();
        assert!(sink.reader().read_at(0, &mut [0; 20]).is_err());
        assert!(!sink.open(&layout).unwrap().contains(0));
    }
}
