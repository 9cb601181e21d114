//! The erasure code, from an object's bytes to its proven blocks.

use std::sync::Arc;
use std::thread;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tidecast_wire::code::*;
use tidecast_wire::ids::ObjectId;
use tidecast_wire::layout::{Layout, MAX_OBJECT_BYTES};
use tidecast_wire::pool::Pool;
use tidecast_wire::proof::{ProvenBlock, lone_block_hash, prove_all};

/// An object, with all that both ends make of it.
struct Object {
    layout: Layout,
    coding: Coding,
    blocks: Vec<ProvenBlock>,
    precoded: Precoded,
    hashes: Arc<HashList>,
}

/// The same bytes on every machine and with every version of every library.
fn noise(length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    blake3::Hasher::new().finalize_xof().fill(&mut bytes);
    bytes
}

impl Object {
    fn new(length: usize, block_log2: u8, mtu: i64) -> Self {
        let bytes = noise(length);
        let layout = Layout::new(lone_block_hash(&bytes), length as u64, block_log2).unwrap();
        let layout = layout.with_mtu(mtu.try_into().unwrap());
        Self {
            layout,
            coding: Coding::new(&layout),
            blocks: prove_all(&layout, &bytes).unwrap(),
            precoded: Precoded::of(&layout, &bytes),
            hashes: Arc::new(HashList::of(&layout, &bytes).unwrap()),
        }
    }

    fn decoder(&self, generation: Generation) -> Decoder {
        let mut decoder = Decoder::new(&self.layout, self.hashes.clone());
        decoder.start(generation);
        decoder
    }

    fn row(&self, generation: Generation, number: u32, columns: u16) -> ReceivedRow {
        let row = self.precoded.row(generation, FIRST_CODED_ROW + RowId::from(number));
        row.received(self.layout.symbol_size(), columns)
    }
}

fn decode(decoder: &mut Decoder) -> (Decoded, Vec<ProvenBlock>) {
    let mut blocks = Vec::new();
    (decoder.decode(|block| blocks.push(block)), blocks)
}

#[test]
fn any_mix_of_blocks_and_lossy_rows_rebuilds_an_object() {
    let random = &mut StdRng::seed_from_u64(1);
    let shapes = [
        (1, 14, 1400),
        (ROW_BYTES, 14, 1400),
        (ROW_BYTES + 1, 14, 1280),
        (100_000, 18, 1500),
        (256 << 10, 15, 1400),
        ((256 << 10) + 1, 16, 1400),
        (800_000, 14, 1280),
        (5_000_001, 17, 1500),
        (51_000_000, 18, 1400),
    ];
    for (length, block_log2, mtu) in shapes {
        let object = Object::new(length, block_log2, mtu);
        let mut decoder = object.decoder(0);
        for (generation, held) in
            (0..object.coding.generations()).flat_map(|g| [(g, 0.0), (g, 0.7)])
        {
            decoder.start(generation);
            let blocks = object.coding.blocks(generation).map(|at| &object.blocks[at as usize]);
            let (held, missing): (Vec<_>, Vec<_>) = blocks.partition(|_| random.random_bool(held));
            held.iter().for_each(|block| decoder.add_block(block.index(), block.data()));
            let needed: u32 =
                missing.iter().map(|block| object.coding.rows_in(block.index())).sum();
            let mut counts = [0; MAX_COLUMNS];
            for number in 0.. {
                let got = (0..MAX_COLUMNS).filter(|_| random.random_bool(0.9));
                let columns = got.inspect(|&at| counts[at] += 1).map(|at| 1 << at).sum();
                decoder.add_row(&object.row(generation, number, columns));
                if counts.iter().all(|&count| count >= needed + 20) {
                    break;
                }
            }
            let (outcome, blocks) = decode(&mut decoder);
            assert_eq!(outcome, Decoded::Proven, "{length} bytes");
            assert!(blocks.iter().eq(missing), "{length} bytes");
        }
    }
}

#[test]
fn source_rows_are_the_objects_own_bytes() {
    let object = Object::new(1_000_000, 14, 1400);
    for block in &object.blocks {
        let row = object.precoded.row(0, block.index().into());
        let (data, padding) = row.bytes().split_at(block.data().len());
        assert!(data == block.data() && padding.iter().all(|&byte| byte == 0));
    }
}

#[test]
fn copies_count_once_and_the_emptiest_column_says_what_is_short() {
    let object = Object::new(100 * ROW_BYTES, 16, 1400);
    let mut decoder = object.decoder(0);
    for number in 0..130 {
        let columns = if number < 60 { u16::MAX } else { !(1 << 5) };
        decoder.add_row(&object.row(0, number, columns & 0x0f));
        decoder.add_row(&object.row(0, number, columns));
        decoder.add_row(&object.row(0, number, columns));
    }
    assert_eq!(decode(&mut decoder), (Decoded::Short(40), Vec::new()));
}

#[test]
fn rows_of_another_shape_are_ignored() {
    let object = Object::new(10 * ROW_BYTES, 14, 1400);
    let mut decoder = object.decoder(0);
    for number in 0..30 {
        let row = object.row(0, number, u16::MAX);
        decoder.add_row(&ReceivedRow { generation: 1, ..row.clone() });
        decoder.add_row(&ReceivedRow { symbol_size: row.symbol_size + 1, ..row.clone() });
        decoder.add_row(&ReceivedRow { bytes: vec![0; 100], ..row });
        decoder.add_block(number, &[0; 100]);
    }
    assert_eq!(decode(&mut decoder).0, Decoded::Short(10));
}

#[test]
fn a_wrong_bit_gives_no_wrong_block() {
    let object = Object::new(200 * ROW_BYTES, 16, 1400);
    let mut decoder = object.decoder(0);
    for number in 0..220 {
        let mut row = object.row(0, number, u16::MAX);
        row.bytes[9_000] ^= u8::from(number % 10 == 0);
        decoder.add_row(&row);
    }
    let (outcome, blocks) = decode(&mut decoder);
    assert_eq!(outcome, Decoded::Spoiled);
    assert!(object.blocks.starts_with(&blocks));
}

#[test]
fn threads_share_a_decode() {
    let object = Object::new(300 * ROW_BYTES, 18, 1400);
    let mut decoder = object.decoder(0);
    // There are more than a column has room for.
    let rows = Vec::from_iter((0..900).map(|number| object.row(0, number, !(1 << (number % 16)))));
    let loader = decoder.loader();
    thread::scope(|scope| {
        rows.chunks(300).for_each(|rows| drop(scope.spawn(|| loader.add_rows(rows))))
    });
    drop(loader);
    let solved =
        decoder.solve(|work| thread::scope(|scope| (0..3).for_each(|_| drop(scope.spawn(work)))));
    let solved = solved.unwrap();
    let (mut blocks, mut buffer) = (Vec::new(), vec![0; 1 << 18]);
    for span in solved.spans() {
        let proven = solved.prove(span, &mut buffer).unwrap();
        blocks.extend(proven.blocks().map(|block| proven.block(block, Vec::new())));
    }
    assert_eq!(blocks, object.blocks);
}

#[test]
fn a_hash_list_is_proven_whole() {
    let Object { layout, hashes, .. } = Object::new(5 << 18, 16, 1400);
    for at in 0..5 {
        let mut nodes = hashes.nodes().to_vec();
        nodes[at][0] ^= 1;
        assert_eq!(HashList::prove(&layout, nodes), Err(WrongHashList));
    }
    let above = tidecast_wire::proof::level_above(hashes.nodes());
    assert_eq!(HashList::prove(&layout, above), Err(WrongHashList));
    assert_eq!(HashList::prove(&layout, Vec::new()), Err(WrongHashList));
}

#[test]
fn a_precoded_row_that_changed_or_moved_makes_no_row() {
    let Object { layout, .. } = Object::new(40 * ROW_BYTES, 14, 1400);
    let precoder = Precoder::new(&layout);
    let mut rows = noise(40 * ROW_BYTES).as_chunks().0.to_vec();
    let checks = precoder.precode(0, &mut rows).unwrap();
    let stored = |place: u16| (&rows[usize::from(place)], checks[usize::from(place)]);
    for id in FIRST_CODED_ROW..FIRST_CODED_ROW + 50 {
        let sum = precoder.sum(0, id);
        assert!(sum.make(stored).is_ok());
        let victim = sum.terms()[0];
        let (row, check) = stored(victim);
        let mut flipped = *row;
        flipped[id as usize % ROW_BYTES] ^= 4;
        for wrong in [
            (&flipped, check),
            (row, RowCheck(check.0 ^ 1)),
            (&[0; ROW_BYTES], RowCheck(0)),
            stored(victim.checked_sub(1).unwrap_or(1)),
            (row, RowCheck::of((&layout).into(), 1, victim, row)),
            (
                row,
                RowCheck::of(
                    (&Layout::new(ObjectId([1; 32]), 1, 14).unwrap()).into(),
                    0,
                    victim,
                    row,
                ),
            ),
            (row, RowCheck::of((&layout.with_run_spans(2).unwrap()).into(), 0, victim, row)),
        ] {
            assert_eq!(
                sum.make(|place| if place == victim { wrong } else { stored(place) }),
                Err(Rotten)
            );
        }
    }
}

#[test]
fn generations_share_out_every_row_once_and_nearly_equally() {
    let random = &mut StdRng::seed_from_u64(2);
    let edges = [1, 48 << 20, (48 << 20) + 1, 1 << 30, (1 << 30) + 1, MAX_OBJECT_BYTES];
    let drawn =
        Vec::from_iter((0..100).map(|_| 2_f64.powf(random.random_range(10.0..34.0)) as u64));
    for length in edges.into_iter().chain(drawn) {
        let layout =
            (14..).find_map(|log2| Layout::new(ObjectId([0; 32]), length, log2).ok()).unwrap();
        let drawn = layout.with_run_spans(random.random_range(2..=MAX_RUN_SPANS)).unwrap();
        let [strided, _, long] = [layout, drawn, layout.in_long_runs()].map(checked_coding);
        let in_turn = |span| strided.generation_of(strided.blocks_in(span).start);
        assert!((0..strided.spans()).all(|span| in_turn(span) == span % strided.generations()));
        let runs = Vec::from_iter((0..long.generations()).flat_map(|it| long.runs(it)));
        assert!(long.is_consecutive() && runs.len() == strided.generations() as usize);
        assert!(runs.windows(2).all(|pair| pair[0].end == pair[1].start), "{length} bytes");
    }
    assert_eq!(Coding::new(&Layout::new(ObjectId::of_nothing(), 0, 14).unwrap()).generations(), 0);
}

#[test]
fn a_decode_in_which_one_column_is_short_gives_back_rows_that_are_worth_as_much() {
    let object = Object::new(3_000_000, 16, 1400);
    let (rows, mut decoder) = (object.coding.rows(0), object.decoder(0));
    (0..rows + 20)
        .for_each(|nth| decoder.add_row(&object.row(0, nth, if nth < 50 { !4 } else { !0 })));
    assert!(matches!(decode(&mut decoder).0, Decoded::Short(30..40)));
    let mut again = object.decoder(0);
    decoder.rows().for_each(|row| again.add_row(&row));
    (0..50).for_each(|nth| again.add_row(&object.row(0, nth, 4)));
    assert_eq!(decode(&mut again), (Decoded::Proven, object.blocks));
}

#[test]
fn a_decoder_gives_its_memory_back_as_its_spans_are_released() {
    let (object, pool) = (Object::new(8 << 20, 16, 1400), Pool::default());
    let mut decoder = Decoder::in_pool(&object.layout, object.hashes.clone(), pool.clone());
    decoder.start(0);
    (0..object.coding.rows(0) + 20).for_each(|nth| decoder.add_row(&object.row(0, nth, !0)));
    let (solved, mut buffer) = (decoder.solve(|work| work()).unwrap(), vec![0; 1 << 18]);
    let whole = pool.used();
    for span in solved.spans() {
        assert_eq!(pool.used(), whole / 4 * (4 - span as usize / 8));
        assert!(solved.prove(span, &mut buffer).is_some());
        solved.release(span);
    }
    assert!((8 << 20..9 << 20).contains(&whole) && pool.used() == 0);
}

fn checked_coding(layout: Layout) -> Coding {
    let (coding, mut blocks) = (Coding::new(&layout), 0);
    for generation in 0..coding.generations() {
        let mut next = 0;
        for block in coding.blocks(generation) {
            assert_eq!(
                (coding.generation_of(block), coding.rows_of(block).start),
                (generation, next)
            );
            (next, blocks) = (next + coding.rows_in(block), blocks + 1);
        }
        assert_eq!(next, coding.rows(generation));
        assert!(next <= coding.rows(0) && coding.rows(0) <= MAX_ROWS);
    }
    assert_eq!(blocks, layout.blocks());
    let mut in_turn = Vec::from_iter((0..coding.spans()).map(|place| coding.span_in_turn(place)));
    in_turn.sort_unstable();
    assert!(in_turn.into_iter().eq(0..coding.spans()));
    let sent = f64::from(coding.generations() * coding.rows(0));
    assert!(sent <= 1.015 * layout.length().div_ceil(ROW_BYTES as u64) as f64, "{layout:?}");
    coding
}

/// The vectors in `docs/internals/code.md`.
#[test]
fn the_format_is_as_documented() {
    let page = include_str!("../../../docs/internals/code.md");
    let mut lines = Vec::new();
    for length in [1, 51_000_000, 200_000_000, 1_200_000_000, 48_000_000_000] {
        let layout = Layout::new(ObjectId([0; 32]), length, 18).unwrap().in_runs_of_a_file();
        let (coding, run) = (Coding::new(&layout), layout.run_spans());
        let (spans, generations) = (coding.spans(), coding.generations());
        let (first, last) = (coding.rows(0), coding.rows(generations - 1));
        lines.push(format!("| {length} | {spans} | {generations} | {first} | {last} | {run} |"));
    }
    for rows in [1, 5, 32, 33, 1_000, 3_072] {
        let equations = Equations::new(rows);
        let (source, coded) = (equations.terms(0), equations.terms(FIRST_CODED_ROW));
        let (precoded, salt) = (equations.precoded_rows(), equations.salt());
        lines.push(format!("| {rows} | {precoded} | {salt} | {source:?} | {coded:?} |"));
    }
    for (length, generation) in [(300_001, 0), (2_000_000, 0), (51_000_000, 1)] {
        let Object { precoded, .. } = Object::new(length, 18, 1400);
        let mut digest = blake3::Hasher::new();
        for id in FIRST_CODED_ROW..FIRST_CODED_ROW + 1_000 {
            digest.update(precoded.row(generation, id).bytes());
        }
        lines.push(format!("| {length} | {generation} | `{}` |", digest.finalize()));
    }
    lines.retain(|line| !page.contains(line));
    assert!(lines.is_empty(), "the page lacks:\n{}", lines.join("\n"));
}

#[test]
fn a_column_nearly_always_decodes_at_its_surplus() {
    for rows in [1, 2, 7, 32, 33, 150, 900, MAX_ROWS] {
        let layout =
            Layout::new(ObjectId([0; 32]), u64::from(rows) * ROW_BYTES as u64, 18).unwrap();
        let (equations, surplus) = (Equations::new(rows), Coding::new(&layout).surplus(0));
        let fails = |trial: &RowId| {
            let held = RowId::from(rows) * (trial % 4) / 4;
            let ids = (0..held).chain(FIRST_CODED_ROW * (trial + 1)..);
            equations.lacking(&ids.take((rows + surplus) as usize).collect::<Vec<_>>()) > 0
        };
        assert!((0..400).filter(fails).count() <= 8, "{rows} rows");
    }
}

#[test]
fn rows_that_add_nothing_do_not_crowd_out_later_ones() {
    let object = Object::new(2 * ROW_BYTES, 14, 1400);
    let (equations, mut decoder) = (Equations::new(2), object.decoder(0));
    let is_like_first = |number: &u32| {
        equations.terms(FIRST_CODED_ROW + RowId::from(*number)) == equations.terms(0)
    };
    let numbers = (0..).filter(is_like_first).take(200).chain((0..).find(|n| !is_like_first(n)));
    numbers.for_each(|number| decoder.add_row(&object.row(0, number, u16::MAX)));
    assert_eq!(decode(&mut decoder), (Decoded::Proven, object.blocks));
}
