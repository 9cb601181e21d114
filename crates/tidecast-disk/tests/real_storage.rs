//! The model against the console library's real storage. The kernel counts a whole process's calls, so this file has one test.

use std::fs;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use tidecast_console::storage::{Finding, Settings, Storage};
use tidecast_console::{FileSink, Layout, Sink};
use tidecast_disk::{Calls, Files, Step};
use tidecast_fabric::{DriveKind, ScaledDrive};
use tidecast_wire::code::{Coding, Decoded, FIRST_CODED_ROW, HashList, Precoded};
use tidecast_wire::proof::{lone_block_hash, prove_all};

/// The reads, their bytes, the writes and their bytes.
fn real_calls() -> [u64; 4] {
    let counts = fs::read_to_string("/proc/self/io").unwrap();
    ["syscr: ", "rchar: ", "syscw: ", "wchar: "].map(|name| {
        counts.lines().find_map(|line| line.strip_prefix(name)).unwrap().parse().unwrap()
    })
}

/// `work` does the same to the real storage and to the model.
fn compare(what: &str, files: &mut Files, work: impl FnOnce(&mut Files)) {
    let modelled = |Calls { reads, read, writes, written }| [reads, read, writes, written];
    let before = (real_calls(), modelled(files.calls()));
    work(files);
    let after = (real_calls(), modelled(files.calls()));
    // The model leaves out headers and tallies.
    let counts =
        [("reads", 20), ("bytes read", 1 << 16), ("writes", 20), ("bytes written", 1 << 16)];
    for (nth, (count, slack)) in counts.into_iter().enumerate() {
        let (real, model) = (after.0[nth] - before.0[nth], after.1[nth] - before.1[nth]);
        println!("{what}: {real} {count}, and {model} in the model");
        assert!(
            real.abs_diff(model) <= slack + real / 10,
            "{what} takes {real} {count}, and {model} in the model. Make src/files.rs do what the storage now does."
        );
    }
}

fn perform(files: &mut Files, steps: Vec<Step>) {
    steps.into_iter().fold(Duration::ZERO, |now, step| files.perform(now, step));
}

#[test]
fn the_model_reads_and_writes_as_often_and_as_much_as_the_real_storage() {
    let bytes = Vec::from_iter((0..60_000_000_u32).map(|at| (at / 1021) as u8));
    let layout = Layout::new(lone_block_hash(&bytes), bytes.len() as u64, 18).unwrap();
    let (coding, precoded) = (Coding::new(&layout), Precoded::of(&layout, &bytes));
    let mut blocks = prove_all(&layout, &bytes).unwrap();
    blocks.truncate(blocks.len() / 4);

    let (folder, (wake, woken)) = (tempfile::tempdir().unwrap(), mpsc::channel());
    let mut sink = FileSink::new(folder.path().join("game")).unwrap();
    let settings = Settings { threads: 1, ..Settings::default() };
    let mut storage =
        Storage::open(&mut sink, layout, &settings, Arc::new(move || _ = wake.send(()))).unwrap();
    storage.learn_hashes(HashList::of(&layout, &bytes).unwrap().into()).unwrap();
    let drive = ScaledDrive { spec: DriveKind::Nvme.typical(), scale: 1.0, folder: None };
    let (files, began) = (&mut Files::new(drive, layout), Instant::now());

    compare("writing blocks", files, |files| {
        for block in blocks {
            files.write_block(began.elapsed(), block.index());
            storage.take(&mut sink, block).unwrap();
        }
    });
    compare("keeping rows", files, |files| {
        for id in (FIRST_CODED_ROW..).take(coding.rows(0) as usize * 4 / 5) {
            for generation in 0..coding.generations() {
                let row = precoded.row(generation, id).received(layout.symbol_size(), u16::MAX);
                files.keep_row(began.elapsed(), generation, row.bytes.len());
                storage.keep(&row).unwrap();
            }
        }
    });
    compare("decoding and confirming", files, |files| {
        for generation in 0..coding.generations() {
            perform(files, files.decode(generation, 0.25));
            storage.decode(generation).unwrap();
            loop {
                match storage.poll(&mut sink).unwrap() {
                    Some(Finding::Decoded(_, outcome)) => {
                        break assert_eq!(outcome, Decoded::Proven);
                    }
                    Some(_) => {}
                    None => woken.recv().unwrap(),
                }
            }
        }
        perform(files, files.confirm());
        assert!(sink.confirm().unwrap());
    });
}
