//! Text as people save it.

use std::io;

/// Decodes UTF-8, or UTF-16 with a byte order mark, and drops the mark.
pub fn decode_text(bytes: &[u8]) -> io::Result<String> {
    let (text, _, is_malformed) = encoding_rs::UTF_8.decode(bytes);
    // UTF-16 with no mark may pass for UTF-8, with a NUL beside each letter.
    if is_malformed || text.contains('\0') {
        let cause = "it is not UTF-8, or UTF-16 with a byte order mark: save it as UTF-8";
        return Err(io::Error::new(io::ErrorKind::InvalidData, cause));
    }
    Ok(text.into_owned())
}
