//! Secret keys end in a checksum, so that one which has strayed is known by its bytes alone.

use zeroize::Zeroizing;

/// That is 208 bits, and Ed25519 is no stronger than 128. Another key passes for marked once in 2^48.
const RANDOM_BYTES: usize = 26;

/// The bytes of a new key.
pub(crate) fn generate() -> Zeroizing<[u8; 32]> {
    let mut key = Zeroizing::new([0; 32]);
    let (random, mark) = key.split_at_mut(RANDOM_BYTES);
    aws_lc_rs::rand::fill(random).expect("the system has random numbers");
    mark.copy_from_slice(&checksum(random)[RANDOM_BYTES..]);
    key
}

pub(crate) fn is_marked(key: &[u8; 32]) -> bool {
    key[RANDOM_BYTES..] == checksum(&key[..RANDOM_BYTES])[RANDOM_BYTES..]
}

fn checksum(random: &[u8]) -> [u8; 32] {
    blake3::derive_key("tidecast key mark", random)
}
