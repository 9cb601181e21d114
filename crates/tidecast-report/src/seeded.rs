//! Randomness that a scenario's seed decides, the same on every host and in every version.

/// A stream of random words with random access (wyrand in counter form).
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Seeded(u64);

const STEP: u64 = 0x2d35_8dcc_aa6c_78a5;
const MIX: u64 = 0x8bb8_4b93_962e_acc9;

impl Seeded {
    /// The stream for one `purpose` of one `subject`, unrelated to any other.
    pub fn new(seed: u64, purpose: &str, subject: &str) -> Self {
        let mut hasher = blake3::Hasher::new_derive_key(purpose);
        let mut start = [0; 8];
        hasher
            .update(&seed.to_le_bytes())
            .update(subject.as_bytes())
            .finalize_xof()
            .fill(&mut start);
        Self(u64::from_le_bytes(start))
    }

    /// The word at `index`.
    #[inline]
    pub fn word(self, index: u64) -> u64 {
        let state = self.0.wrapping_add(index.wrapping_mul(STEP));
        let product = u128::from(state) * u128::from(state ^ MIX);
        (product >> 64) as u64 ^ product as u64
    }

    /// The word at `index`, as a number from 0 up to but not including 1.
    pub fn fraction(self, index: u64) -> f64 {
        (self.word(index) >> 11) as f64 / (1u64 << 53) as f64
    }

    /// Puts `items` in a random order.
    pub fn shuffle<T>(self, items: &mut [T]) {
        for last in 1..items.len() {
            items.swap(last, (self.word(last as u64) % (last as u64 + 1)) as usize);
        }
    }
}
