//! Times what a console does with its disk: it keeps a title's rows as a channel deals them, and then
//! decodes them into a file, and checks that.
//!
//!     cargo run --release -p tidecast-console --example storage_load -- FILE MEGABYTES THREADS
//!
//! With `begin` after those, it only keeps the first 2 GB of rows, so the title may exceed the disk.
//!
//! Every generation has the same bytes and so the same rows, which lets one generation's worth of
//! memory stand for a title of any size. The decoder does not know that.

use std::error::Error;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::{Arc, mpsc};
use std::time::Instant;
use std::{env, fs, process};

use rustix::time::{ClockId, clock_gettime};
use tidecast_console::storage::{Finding, Settings, Storage};
use tidecast_console::{FileSink, Layout, ObjectId, Sink};
use tidecast_wire::code::{Coding, Decoded, FIRST_CODED_ROW, HashList, Precoded};
use tidecast_wire::proof::{block_hash, level_above, lone_block_hash, root_hash};

const SPAN: usize = 1 << 20;
const GENERATION: usize = 48 * SPAN;
const BEGINNING: usize = 2_000_000_000;

fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<String> = env::args().skip(1).collect();
    let [path, megabytes, threads, step @ ..] = &arguments[..] else {
        return Err("usage: storage_load FILE MEGABYTES THREADS [begin]".into());
    };
    let length = (megabytes.parse::<usize>()? * 1_000_000).next_multiple_of(GENERATION);
    if step.is_empty() {
        // Each step has a process of its own, so that the second's memory is the console's alone.
        for step in ["receive", "decode"] {
            process::Command::new(env::current_exe()?).args(&arguments).arg(step).status()?;
        }
        return Ok(());
    }
    let hashes = hash_list(length)?;
    let (layout, (wake, woken)) = (*hashes.layout(), mpsc::channel());
    let settings = Settings { threads: threads.parse()?, ..Settings::default() };
    let (mut sink, coding, clock) = (FileSink::new(path)?, Coding::new(&layout), Clock::start());
    let mut storage =
        Storage::open(&mut sink, layout, &settings, Arc::new(move || _ = wake.send(())))?;
    clock.report("open", length);

    if step[0] != "decode" {
        let bytes: Vec<u8> = (0..GENERATION / SPAN).flat_map(span).collect();
        let one =
            Precoded::of(&Layout::new(lone_block_hash(&bytes), bytes.len() as u64, 18)?, &bytes);
        drop(bytes);
        let (clock, all) = (Clock::start(), (coding.rows(0) + coding.surplus(0)) as usize);
        let rounds = if step[0] == "begin" { all * BEGINNING / length.max(BEGINNING) } else { all };
        for id in (FIRST_CODED_ROW..).take(rounds) {
            let mut row = one.row(0, id).received(layout.symbol_size(), u16::MAX);
            for generation in 0..coding.generations() {
                row.generation = generation;
                storage.keep(&row)?;
            }
        }
        drop((storage, sink));
        clock.report("receive", length * rounds / all);
        return Ok(());
    }

    let (clock, mut left, mut most_disk) = (Clock::start(), coding.generations(), 0);
    storage.learn_hashes(hashes.into())?;
    (0..left).try_for_each(|generation| storage.decode(generation))?;
    while left > 0 {
        match storage.poll(&mut sink)? {
            None => woken.recv()?,
            Some(Finding::Decoded(_, Decoded::Proven)) => {
                (left, most_disk) = (left - 1, most_disk.max(disk_taken(path)));
            }
            Some(Finding::Decoded(generation, outcome)) => {
                Err(format!("{generation}: {outcome:?}"))?
            }
            Some(_) => {}
        }
    }
    drop(storage);
    clock.report("decode", length);
    let clock = Clock::start();
    sink.finish()?;
    clock.report("check", length);
    let status = fs::read_to_string("/proc/self/status")?;
    let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap_or("?").trim();
    println!("memory   {peak}\ndisk     {:.4} of the title", most_disk as f64 / length as f64);
    println!("{}  {path}", layout.object());
    Ok(())
}

/// The bytes of each generation's span at `place`.
fn span(place: usize) -> Vec<u8> {
    let mut bytes = vec![0; SPAN];
    blake3::Hasher::new().update(&place.to_le_bytes()).finalize_xof().fill(&mut bytes);
    bytes
}

fn hash_list(length: usize) -> Result<HashList, Box<dyn Error>> {
    let (generations, mut nodes) = (length / GENERATION, Vec::new());
    for bytes in (0..GENERATION / SPAN).map(span) {
        (0..generations).for_each(|_| nodes.push(block_hash((nodes.len() * SPAN) as u64, &bytes)));
    }
    let mut top = nodes.clone();
    while top.len() > 2 {
        top = level_above(&top);
    }
    let object: ObjectId = root_hash(&top[0], &top[1]);
    let layout = Layout::new(object, length as u64, 18)?;
    let coding = Coding::new(&layout);
    if coding.generations() as usize != generations || coding.spans() as usize != nodes.len() {
        return Err("choose a size of 1,100 MB or more".into());
    }
    Ok(HashList::prove(&layout, nodes)?)
}

fn disk_taken(path: &str) -> u64 {
    let files =
        ["partial", "partial-rows", "resume"].map(|it| Path::new(path).with_added_extension(it));
    files.iter().filter_map(|file| file.metadata().ok()).map(|found| found.blocks() * 512).sum()
}

struct Clock(Instant, f64);

impl Clock {
    fn start() -> Self {
        let used = clock_gettime(ClockId::ProcessCPUTime);
        Self(Instant::now(), used.tv_sec as f64 + used.tv_nsec as f64 / 1e9)
    }

    fn report(&self, step: &str, length: usize) {
        let (seconds, gigabytes) = (self.0.elapsed().as_secs_f64(), length as f64 / 1e9);
        let cpu = (Self::start().1 - self.1) / gigabytes;
        println!("{step:8} {seconds:.2} s, {:.2} GB/s, {cpu:.2} CPU s/GB", gigabytes / seconds);
    }
}
