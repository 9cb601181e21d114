//! Turns a generation's rows into proven blocks.

use std::ffi::c_void;
use std::mem::MaybeUninit;
use std::sync::Arc;

use tidecast_wire::code::{self, Coding, Decoded, HashList, ReceivedRow};
use tidecast_wire::layout::Layout;

use super::receiver::Receiver;
use super::row;
use crate::arguments::{array, create, invalid, required};
use crate::status::{Result, Status, free, guard};

/// The outcomes that are not a count of missing rows.
const PROVEN: u32 = 0;
const SPOILED: u32 = u32::MAX;

/// Decodes one generation at a time, in up to 55 MB. It does not use its receiver, so each thread can
/// have its own.
pub struct Decoder {
    decoder: code::Decoder,
    layout: Layout,
    /// Those of the generation that has been started.
    blocks: Option<Vec<u32>>,
    row: ReceivedRow,
}

/// Makes a decoder, at or after the first `DECODE` action. On failure, `*decoder` is NULL.
#[unsafe(no_mangle)]
pub extern "C" fn tidecast_decoder_new(
    receiver: Option<&Receiver>,
    decoder: Option<&mut MaybeUninit<*mut Decoder>>,
) -> Status {
    let make = || {
        let known: Option<(Layout, Arc<HashList>)> = required(receiver, "receiver")?.code();
        let (layout, hashes) =
            known.ok_or_else(|| invalid("receiver", "has nothing to decode yet"))?;
        let decoder = code::Decoder::new(&layout, hashes);
        Ok(Decoder { decoder, layout, blocks: None, row: ReceivedRow::default() })
    };
    guard(|| create(decoder, "decoder", make))
}

/// Begins on a generation, and sets `*blocks` to the numbers of its `*count` blocks, which last until
/// the decode ends. Add those of them that you hold, and all of its rows.
#[unsafe(no_mangle)]
pub extern "C" fn tidecast_decoder_start(
    decoder: Option<&mut Decoder>,
    generation: u32,
    blocks: Option<&mut MaybeUninit<*const u32>>,
    count: Option<&mut MaybeUninit<usize>>,
) -> Status {
    guard(|| {
        let (it, blocks, count) =
            (required(decoder, "decoder")?, required(blocks, "blocks")?, required(count, "count")?);
        let coding = Coding::new(&it.layout);
        if generation >= coding.generations() {
            return Err(invalid("generation", "is not one of the title's"));
        }
        it.decoder.start(generation);
        let own = it.blocks.insert(coding.blocks(generation).collect());
        blocks.write(own.as_ptr());
        count.write(own.len());
        Ok(())
    })
}

/// Adds a whole block that you hold. One of another generation or length is ignored.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tidecast_decoder_add_block(
    decoder: Option<&mut Decoder>,
    block: u32,
    bytes: *const u8,
    length: usize,
) -> Status {
    guard(|| {
        // SAFETY: the header's rules.
        started(decoder)?.decoder.add_block(block, unsafe { array(bytes, length, "bytes") }?);
        Ok(())
    })
}

/// Adds a row as `KEEP_ROW` gave it. One that is damaged, or of another generation, is ignored.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tidecast_decoder_add_row(
    decoder: Option<&mut Decoder>,
    bytes: *const u8,
    length: usize,
) -> Status {
    guard(|| {
        // SAFETY: the header's rules.
        let (it, bytes) = (started(decoder)?, unsafe { array(bytes, length, "bytes") }?);
        if row::read(&it.layout, bytes, &mut it.row).is_some() {
            it.decoder.add_row(&it.row);
        }
        Ok(())
    })
}

/// Decodes, and gives `write` each block that was not added, whole and proven, with its offset. It sets
/// `*outcome`, which is for `tidecast_receiver_decoded` whether or not the rows were enough.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tidecast_decoder_finish(
    decoder: Option<&mut Decoder>,
    write: Option<
        unsafe extern "C-unwind" fn(
            context: *mut c_void,
            offset: u64,
            bytes: *const u8,
            length: usize,
        ),
    >,
    context: *mut c_void,
    outcome: Option<&mut MaybeUninit<u32>>,
) -> Status {
    guard(|| {
        let (it, write, outcome) =
            (started(decoder)?, required(write, "write")?, required(outcome, "outcome")?);
        let decoded = it.decoder.decode(|block| {
            let (offset, bytes) = (block.layout().block_range(block.index()).start, block.data());
            // SAFETY: the header's rules.
            unsafe { write(context, offset, bytes.as_ptr(), bytes.len()) };
        });
        it.blocks = None;
        outcome.write(match decoded {
            Decoded::Proven => PROVEN,
            Decoded::Short(rows) => rows.max(1),
            Decoded::Spoiled => SPOILED,
        });
        Ok(())
    })
}

/// Frees a decoder, or does nothing with NULL.
#[unsafe(no_mangle)]
pub extern "C" fn tidecast_decoder_free(decoder: Option<Box<Decoder>>) {
    free(decoder);
}

pub(crate) fn read_outcome(outcome: u32) -> Decoded {
    match outcome {
        PROVEN => Decoded::Proven,
        SPOILED => Decoded::Spoiled,
        rows => Decoded::Short(rows),
    }
}

fn started(decoder: Option<&mut Decoder>) -> Result<&mut Decoder> {
    let is_started = |decoder: &&mut Decoder| decoder.blocks.is_some();
    Some(required(decoder, "decoder")?)
        .filter(is_started)
        .ok_or_else(|| invalid("decoder", "has not been started"))
}
