//! No key that was guessed is taken for a disclosed one, and no guess spoils the true keys.

#![no_main]

use std::sync::LazyLock;

use tidecast_fuzz::BLOCKS;
use tidecast_wire::catalogue::{Plan, Title};
use tidecast_wire::descriptor::Descriptor;
use tidecast_wire::secret::Secret;
use tidecast_wire::tesla::{ChainKey, DISCLOSURE_LAG, INTERVALS, Tagger, Verifier};

const SEQUENCE: u64 = 1;

static CHANNEL: LazyLock<(Descriptor, Vec<ChainKey>)> = LazyLock::new(|| {
    let layout = *BLOCKS[0].layout();
    let plan = Plan::for_lines(&layout, 1_000_000..=1_000_000, None);
    let descriptor = Descriptor::new(&Title::new(layout, plan, Secret::new([1; 32])), 0);
    let keys = descriptor.chain_keys(SEQUENCE).split_off(DISCLOSURE_LAG as usize);
    (descriptor, keys)
});

libfuzzer_sys::fuzz_target!(|guesses: Vec<(u64, u8, Option<ChainKey>)>| {
    let (descriptor, keys) = &*CHANNEL;
    let mut verifier = Verifier::new(descriptor.channel_id());
    verifier.anchor(SEQUENCE, descriptor.anchor(SEQUENCE));
    for (interval, index, guess) in guesses {
        let true_key = keys[usize::from(index) % keys.len()];
        let key = guess.unwrap_or(true_key);
        if verifier.disclose(interval, key) {
            assert_eq!(
                (interval / INTERVALS, key),
                (SEQUENCE, keys[(interval % INTERVALS) as usize])
            );
        }
        verifier.verify(interval, index, interval, &key, [0; 4]);
    }
    let first = SEQUENCE * INTERVALS;
    verifier.disclose(first + INTERVALS - 1, keys[keys.len() - 1]);
    let tag = Tagger::new(descriptor.channel_id()).tag(first, keys[0], 0, 0, b"symbol");
    assert_eq!(verifier.verify(first, 0, 0, b"symbol", tag), Some(true));
});
