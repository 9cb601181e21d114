//! Zstandard frames, which may refer to a *context*: bytes that the reader already has.

use zstd::zstd_safe::{self, CCtx, CParameter, DCtx};

use crate::error::{Result, malformed, require};

/// Makes one frame, which states its length.
pub fn compress(bytes: &[u8], context: &[u8], level: i32) -> Vec<u8> {
    let mut packed = Vec::with_capacity(zstd_safe::compress_bound(bytes.len()));
    let mut encoder = CCtx::create();
    let window = (bytes.len() + context.len()).next_power_of_two().ilog2().clamp(10, 30);
    let settings = [
        CParameter::CompressionLevel(level),
        CParameter::WindowLog(window),
        CParameter::EnableLongDistanceMatching(!context.is_empty()),
    ];
    for setting in settings {
        encoder.set_parameter(setting).expect("the setting is in range");
    }
    encoder.ref_prefix(context).expect("the encoder is new");
    encoder.compress2(&mut packed, bytes).expect("there is room for the worst case");
    packed.shrink_to_fit();
    packed
}

/// Fails unless the frame fills `bytes` exactly.
///
/// Frames have no checksum, so damage to the context spoils only the bytes that come from there.
pub fn inflate(packed: &[u8], context: &[u8], bytes: &mut [u8]) -> Result<()> {
    let (length, mut decoder) = (bytes.len(), DCtx::create());
    decoder.ref_prefix(context).expect("the decoder is new");
    let fault = match decoder.decompress(bytes, packed) {
        Ok(found) if found == length => return Ok(()),
        Ok(found) => format!("it has {found}"),
        Err(code) => zstd_safe::get_error_name(code).to_lowercase(),
    };
    Err(malformed(format!("a frame does not inflate to its stated {length} bytes: {fault}")))
}

/// Inflates a frame that states its own length, which may be `limit` at most.
pub fn inflate_within(packed: &[u8], context: &[u8], limit: usize) -> Result<Vec<u8>> {
    let stated = zstd_safe::get_frame_content_size(packed).ok().flatten();
    let length = stated.ok_or_else(|| malformed("a frame does not state its size"))?;
    require(length <= limit as u64, "a frame states a size that is over the limit")?;
    let mut bytes = vec![0; length as usize];
    inflate(packed, context, &mut bytes).map(|()| bytes)
}
