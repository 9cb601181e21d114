//! How an edge finds out whether a repeater runs, though that serves only homes.
//!
//! A *probe* is a discovery with a mark after it. The mark keeps scanners of AMT from getting an answer, and makes
//! the answer no longer than the question, so that a forged source address gains nothing. It opens no tunnel.

use std::net::IpAddr;

use crate::message::{Message, Nonce};

const MARK: &[u8; 16] = b"tidecast probe 1";

/// A probe. Without its mark it is a plain discovery, which any AMT relay that serves the asker answers.
pub fn question(nonce: Nonce, has_mark: bool) -> Vec<u8> {
    let mut datagram = Vec::new();
    Message::Discovery(nonce).encode(&mut datagram);
    datagram.extend(MARK.iter().filter(|_| has_mark));
    datagram
}

/// The answer of the relay at this address, if the datagram is a probe.
pub fn answer(datagram: &[u8], relay: IpAddr) -> Option<Vec<u8>> {
    let Ok(Message::Discovery(nonce)) = Message::decode(datagram.strip_suffix(MARK)?) else {
        return None;
    };
    let mut answer = Vec::new();
    Message::Advertisement(nonce, relay).encode(&mut answer);
    Some(answer)
}

/// Whether a datagram answers a question that had this nonce.
pub fn is_answer(datagram: &[u8], nonce: Nonce) -> bool {
    matches!(Message::decode(datagram), Ok(Message::Advertisement(echo, _)) if echo == nonce)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_marked_question_is_answered_and_never_at_greater_length() {
        for relay in ["192.0.2.1", "2001:db8::1"].map(|it| it.parse().unwrap()) {
            let (marked, plain) = (question([7; 4], true), question([7; 4], false));
            let answer_to_marked = answer(&marked, relay).unwrap();
            assert!(answer_to_marked.len() <= marked.len());
            assert!(is_answer(&answer_to_marked, [7; 4]) && !is_answer(&answer_to_marked, [8; 4]));
            assert_eq!([answer(&plain, relay), answer(MARK, relay)], [None, None]);
        }
    }
}
