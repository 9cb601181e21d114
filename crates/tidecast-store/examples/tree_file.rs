//! Times proven reads from a file that has each tree node once, against one of whole proofs.

use std::error::Error;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::time::Instant;

use tidecast_proto::proof::ProvenBlock;

fn main() -> Result<(), Box<dyn Error>> {
    let length = 1u64 << 30;
    for block_log2 in [14, 16, 18] {
        let folder = tempfile::tempdir()?;
        let layout =
            tidecast_store::import(folder.path(), length, block_log2, &|offset, bytes| {
                bytes.fill((offset >> block_log2) as u8);
                Ok(())
            })?;
        let copy = folder.path().join("v1").read_dir()?.next().ok_or("no copy")??.path();
        let (data, proofs) = (File::open(copy.join("data"))?, File::open(copy.join("proofs"))?);
        let proof_at = |block| u64::from(block) * layout.proof_len() as u64;
        // Nodes in heap order: the children of n are 2n and 2n + 1.
        let sibling_at = |block, level| 32 * u64::from(((layout.blocks() + block) >> level) ^ 1u32);
        let (tree, mut proof) = (tempfile::tempfile()?, vec![0; layout.proof_len()]);
        for block in 0..layout.blocks() {
            proofs.read_exact_at(&mut proof, proof_at(block))?;
            for (level, node) in proof.chunks(32).enumerate() {
                tree.write_all_at(node, sibling_at(block, level))?;
            }
        }
        print!("{:3} KiB blocks:", 1 << (block_log2 - 10));
        for from_tree in [false, true].repeat(4) {
            let (started, mut buffer) = (Instant::now(), vec![0; layout.coded_len(0)]);
            for block in 0..layout.blocks() {
                let (bytes, rest) = buffer.split_at_mut(layout.block_size());
                data.read_exact_at(bytes, layout.block_range(block).start)?;
                let proof = &mut rest[..layout.proof_len()];
                if from_tree {
                    for (level, node) in proof.chunks_mut(32).enumerate() {
                        tree.read_exact_at(node, sibling_at(block, level))?;
                    }
                } else {
                    proofs.read_exact_at(proof, proof_at(block))?;
                }
                buffer = ProvenBlock::prove(&layout, block, buffer).map_err(|e| e.0)?.into_buffer();
            }
            let gbit = length as f64 * 8e-9 / started.elapsed().as_secs_f64();
            print!(" {} {gbit:.1}", if from_tree { "tree" } else { "proofs" });
        }
        println!();
    }
    Ok(())
}
