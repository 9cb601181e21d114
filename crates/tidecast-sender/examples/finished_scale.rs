//! What it costs 24 edges to count a release's finished downloads. Their calls are encoded, and carried in memory.
//!
//! `cargo run --release -p tidecast-sender --example finished_scale DOWNLOADS SECONDS`

use std::sync::Arc;
use std::time::{Duration, Instant};

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tidecast_sender::census::ByRoute;
use tidecast_sender::finished::{FinishedId, FinishedSet, Place, Record, Update};

const EDGES: usize = 24;
const ACCESS_LINKS: usize = 16_000;
/// Each edge offers its records to every other one, and asks one of them, this often in a second.
const ROUNDS: u64 = 2;
/// One report in so many is repeated to another edge.
const REPEATED_ONE_IN: u32 = 100;

#[derive(Default)]
struct Costs {
    sent_bytes: usize,
    written_bytes: usize,
    file_bytes: usize,
    largest_file_bytes: usize,
    longest_turn: Duration,
}

fn main() {
    let mut words = std::env::args().skip(1).map(|word| word.parse::<u64>().ok());
    let (Some(Some(downloads)), Some(Some(seconds))) = (words.next(), words.next()) else {
        return eprintln!("give the number of downloads, and the seconds in which they finish");
    };
    let (mut rng, mut costs) = (SmallRng::seed_from_u64(1), Costs::default());
    let places = Vec::from_iter((0..ACCESS_LINKS).map(place));
    let mut sets = Vec::from_iter((0..EDGES).map(|_| FinishedSet::default()));
    for edge in (1..EDGES).chain(1..EDGES) {
        let question = sets[edge].question();
        costs.call(&mut sets, edge, 0, &question);
    }
    let (began, memory_before, mut made) = (Instant::now(), memory("VmRSS:"), 0);
    for round in 1..=(seconds + 100) * ROUNDS {
        let mut batches = vec![Vec::new(); EDGES];
        while made < downloads.min(downloads * round / (seconds * ROUNDS)) {
            let record = record(&mut rng, &places);
            if rng.random_ratio(1, REPEATED_ONE_IN) {
                batches[rng.random_range(0..EDGES)].push(Record { repeats: 1, ..record.clone() });
            }
            batches[rng.random_range(0..EDGES)].push(record);
            made += 1;
        }
        for (edge, mut records) in batches.into_iter().enumerate() {
            sets[edge].insert_new(&mut records);
            let offer = sets[edge].offer(records);
            (0..EDGES)
                .filter(|it| *it != edge)
                .for_each(|it| costs.call(&mut sets, edge, it, &offer));
        }
        for set in &mut sets {
            let turn = Instant::now();
            set.advance(Duration::from_secs(1) / ROUNDS as u32);
            costs.longest_turn = costs.longest_turn.max(turn.elapsed());
        }
        for edge in 0..EDGES {
            let (other, question) =
                ((edge + 1 + round as usize % (EDGES - 1)) % EDGES, sets[edge].question());
            costs.call(&mut sets, edge, other, &question);
        }
        sets[0].take_unsaved().into_iter().for_each(|update| costs.save(&update));
        sets[1..].iter_mut().for_each(FinishedSet::forget_saved);
    }
    assert!(sets.iter().all(|set| set.sums().downloads == downloads), "an edge has miscounted");
    let megabytes = |bytes: usize| bytes as f64 / 1e6;
    println!("Each of {EDGES} edges counted {downloads} downloads in {seconds} s.");
    println!("Memory at most: {:.1} MB", megabytes((memory("VmHWM:") - memory_before) / EDGES));
    println!("Sent: {:.1} MB", megabytes(costs.sent_bytes / EDGES));
    println!("File at most: {:.1} MB", megabytes(costs.largest_file_bytes));
    println!("File afterwards: {:.1} MB", megabytes(costs.file_bytes));
    println!("Written: {:.1} MB", megabytes(costs.written_bytes));
    println!(
        "CPU: {:.1?}, and at most {:.0?} at once",
        began.elapsed() / EDGES as u32,
        costs.longest_turn
    );
}

impl Costs {
    fn call(&mut self, sets: &mut [FinishedSet], from: usize, to: usize, update: &Update) {
        let turn = Instant::now();
        let answer = sets[to].answer(self.carry(update));
        sets[from].merge(self.carry(&answer));
        self.longest_turn = self.longest_turn.max(turn.elapsed());
    }

    fn carry(&mut self, update: &Update) -> Update {
        let bytes = update.to_bytes();
        self.sent_bytes += bytes.len();
        Update::from_bytes(&bytes).expect("it has just been encoded")
    }

    fn save(&mut self, update: &Update) {
        let bytes = update.to_bytes().len();
        self.file_bytes = if update.is_whole() { bytes } else { self.file_bytes + bytes };
        self.largest_file_bytes = self.largest_file_bytes.max(self.file_bytes);
        self.written_bytes += bytes;
    }
}

fn place(access: usize) -> Arc<Place> {
    let links = [format!("access-{access}"), format!("region-{}", access % 48), "backbone".into()];
    let links = links.map(|name| name.parse().expect("it is a name")).into();
    Place { title: "studio/game-1.2.0".parse().expect("it is a name"), links }.into()
}

fn record(rng: &mut SmallRng, places: &[Arc<Place>]) -> Record {
    Record {
        id: FinishedId(rng.random()),
        repeats: 0,
        second: 0,
        place: places[rng.random_range(0..places.len())].clone(),
        seconds_taken: rng.random_range(400..16_000),
        bytes: ByRoute { channel: 48 << 30, edge: 2 << 20, ..ByRoute::default() },
    }
}

/// A figure of this process's memory, in bytes.
fn memory(field: &str) -> usize {
    let status = std::fs::read_to_string("/proc/self/status").expect("this runs on Linux");
    let value = status.lines().find_map(|line| line.strip_prefix(field)?.strip_suffix("kB"));
    1024 * value.and_then(|it| it.trim().parse::<usize>().ok()).expect("Linux gives this figure")
}
