//! The outline of a hash list, and decodes that are proven by it.

use std::sync::Arc;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tidecast_wire::code::*;
use tidecast_wire::layout::Layout;
use tidecast_wire::proof::{Node, level_above, lone_block_hash, prove_all, root_hash};

/// A title of any length, of which only the spans' hashes exist.
fn made_up(length: u64, random: &mut StdRng) -> (Layout, HashList) {
    let layout = |id| Layout::new(id, length, 18).unwrap().in_long_runs();
    let spans = Coding::new(&layout(lone_block_hash(&[]))).spans();
    let nodes: Vec<Node> = (0..spans).map(|_| random.random()).collect();
    let mut top = nodes.clone();
    while top.len() > 2 {
        top = level_above(&top);
    }
    let layout = layout(root_hash(&top[0], &top[1]));
    // An edge knows the object by a layout with no runs.
    (layout, HashList::prove(&layout.stored(), nodes).unwrap())
}

#[test]
fn an_outline_is_short_and_is_proven_whole() {
    let random = &mut StdRng::seed_from_u64(1);
    let drawn = Vec::from_iter((0..40).map(|_| 2f64.powf(random.random_range(26.0..36.0)) as u64));
    for length in [50_331_649, 1 << 30, (1 << 30) + 1, 1 << 35].into_iter().chain(drawn) {
        let (layout, list) = made_up(length, random);
        let nodes = list.nodes_in(Detail::Outline).to_vec();
        assert_eq!(Detail::least_for(&layout), Detail::Outline);
        assert_eq!(nodes.len(), Detail::Outline.len_of(&layout));
        assert!(nodes.len() * 5 < list.nodes().len(), "{length} bytes: {} nodes", nodes.len());
        let prove = |nodes| HashList::prove_in(Detail::Outline, &layout, nodes);
        assert_eq!(prove(nodes.clone()).unwrap().detail(), Detail::Outline);
        for at in [0, random.random_range(0..nodes.len()), nodes.len() - 1] {
            let mut wrong = nodes.clone();
            wrong[at][31] ^= 1;
            assert_eq!(prove(wrong), Err(WrongHashList));
        }
        for wrong in [&nodes[1..], &[], list.nodes(), &[&nodes[..], &[[0; 32]]].concat()] {
            assert_eq!(prove(wrong.to_vec()), Err(WrongHashList));
        }
    }
}

#[test]
fn only_a_title_in_whole_runs_has_an_outline() {
    let (layout, list) = made_up(48_000_000_000, &mut StdRng::seed_from_u64(2));
    assert_eq!((list.nodes().len(), Detail::Outline.len_of(&layout)), (45_777, 1_961));
    for other in [layout.stored(), layout.with_run_spans(8).unwrap()] {
        assert_eq!(Detail::least_for(&other), Detail::Spans);
    }
    let (layout, list) = made_up(5_000_000, &mut StdRng::seed_from_u64(3));
    assert_eq!(Detail::least_for(&layout), Detail::Spans);
    assert_eq!(list.nodes_in(Detail::Outline), list.nodes());
}

#[test]
fn a_decode_gives_the_same_blocks_and_proofs_by_an_outline_and_no_wrong_one() {
    for (length, block_log2) in [(50_600_001, 18), (51_200_000, 16)] {
        let mut bytes = vec![0; length];
        blake3::Hasher::new().finalize_xof().fill(&mut bytes);
        let layout = Layout::new(lone_block_hash(&bytes), length as u64, block_log2).unwrap();
        let (layout, blocks) = (layout.in_long_runs(), prove_all(&layout, &bytes).unwrap());
        let (coding, precoded) = (Coding::new(&layout), Precoded::of(&layout, &bytes));
        let nodes = HashList::of(&layout, &bytes).unwrap().nodes_in(Detail::Outline).to_vec();
        let outline = Arc::new(HashList::prove_in(Detail::Outline, &layout, nodes).unwrap());
        assert!(outline.prove_span(0, &bytes[..coding.span_len(0)]).is_none());
        let mut decoder = Decoder::new(&layout, outline);
        for generation in 0..coding.generations() {
            let all = Vec::from_iter(coding.blocks(generation));
            let (held, missing): (Vec<u32>, Vec<u32>) = all.iter().partition(|it| *it % 7 < 2);
            let mut decode = |first_id: RowId, forged: Option<RowId>| {
                decoder.start(generation);
                held.iter().for_each(|it| decoder.add_block(*it, blocks[*it as usize].data()));
                let rows = coding.rows(generation) + if first_id == 0 { 0 } else { 30 };
                for id in first_id..first_id + RowId::from(rows) {
                    let mut row = precoded.row(generation, id).received(layout.symbol_size(), !0);
                    row.bytes[0] ^= u8::from(forged == Some(id));
                    decoder.add_row(&row);
                }
                let mut given = Vec::new();
                let outcome = decoder.decode(|block| {
                    assert_eq!(block.bytes(), blocks[block.index() as usize].bytes());
                    given.push(block.index());
                });
                (outcome, given)
            };
            assert_eq!(decode(FIRST_CODED_ROW, None), (Decoded::Proven, missing.clone()));
            assert_eq!(decode(FIRST_CODED_ROW, Some(FIRST_CODED_ROW)).0, Decoded::Spoiled);
            // A forged source row spoils only its own block, wherever that is in the outline.
            for block in [missing[0], missing[missing.len() / 2], missing[missing.len() - 1]] {
                let (outcome, given) = decode(0, Some(coding.rows_of(block).start.into()));
                assert!(outcome == Decoded::Spoiled && !given.contains(&block));
            }
        }
    }
}
