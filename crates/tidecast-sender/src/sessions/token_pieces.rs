//! Puts together the tokens that are too long for one request by a pass.

use std::collections::VecDeque;

use tidecast_wire::key_pass::TokenPiece;
use tidecast_wire::message::MAX_TOKEN_LEN;

use super::visits::VisitId;

/// So many tokens may be partly in. The one that has waited longest makes way, and its console starts again.
const MAX_PARTIAL: usize = 256;

#[derive(Default)]
pub(super) struct TokenPieces(VecDeque<(VisitId, Vec<u8>)>);

impl TokenPieces {
    /// Returns the token once it is whole, and until then how many of its bytes have come in order.
    pub fn add(&mut self, id: &VisitId, piece: &TokenPiece) -> Result<String, u16> {
        let known = self.0.iter().position(|(other, _)| other == id);
        let mut bytes = known.and_then(|at| self.0.remove(at)).map(|it| it.1).unwrap_or_default();
        let (offset, length) = (usize::from(piece.offset), usize::from(piece.length));
        if offset <= bytes.len() {
            bytes.truncate(offset);
            bytes.extend(&piece.bytes);
        }
        // What is too long or is no text goes empty, and is refused as any bad token is.
        if length > MAX_TOKEN_LEN {
            return Ok(String::new());
        } else if bytes.len() >= length {
            return Ok(String::from_utf8(bytes).unwrap_or_default());
        }
        let has = bytes.len() as u16;
        self.0.drain(..(self.0.len() + 1).saturating_sub(MAX_PARTIAL));
        self.0.push_back((id.clone(), bytes));
        Err(has)
    }
}
