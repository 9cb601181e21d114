//! The cipher of channel packets and of their tags.
//!
//! On one packet, a library spends more time setting up and finishing than on the bytes. So AES-GCM
//! has a kernel here for processors with wide AES instructions. Its output is the library's.

#[cfg(target_arch = "x86_64")]
mod vaes;

use aws_lc_rs::aead::{self, Aad, Algorithm, LessSafeKey, UnboundKey};

use crate::keys::TAG_LEN;

/// A nonce's 12 bytes, as a big-endian number.
pub(crate) type Nonce = u128;

pub(crate) enum Cipher {
    Library(LessSafeKey),
    #[cfg(target_arch = "x86_64")]
    Vaes(Box<vaes::Key>),
}

impl Cipher {
    /// `key` must have the algorithm's length.
    pub fn new(algorithm: &'static Algorithm, key: &[u8]) -> Self {
        #[cfg(target_arch = "x86_64")]
        if *algorithm == aead::AES_128_GCM
            && let Some(key) = key.try_into().ok().and_then(vaes::Key::new)
        {
            return Self::Vaes(Box::new(key));
        }
        Self::from_library(algorithm, key)
    }

    fn from_library(algorithm: &'static Algorithm, key: &[u8]) -> Self {
        let key = UnboundKey::new(algorithm, key).expect("the key has the right length");
        Self::Library(LessSafeKey::new(key))
    }

    /// Encrypts `payload` in place, and returns the tag over it and `header`.
    pub fn seal(&self, nonce: Nonce, header: &[u8], payload: &mut [u8]) -> [u8; TAG_LEN] {
        match self {
            Self::Library(key) => {
                let tag =
                    key.seal_in_place_separate_tag(bytes_of(nonce), Aad::from(header), payload);
                let tag = tag.expect("a packet is far below the cipher's limit");
                tag.as_ref().try_into().expect("every suite has this length of tag")
            }
            #[cfg(target_arch = "x86_64")]
            Self::Vaes(key) => key.seal(nonce, header, payload),
        }
    }

    /// Decrypts in place a payload that its tag follows. A failure may leave it scrambled.
    pub fn open<'a>(&self, nonce: Nonce, header: &[u8], body: &'a mut [u8]) -> Option<&'a [u8]> {
        match self {
            Self::Library(key) => {
                Some(key.open_in_place(bytes_of(nonce), Aad::from(header), body).ok()?)
            }
            #[cfg(target_arch = "x86_64")]
            Self::Vaes(key) => {
                let (payload, tag) = body.split_last_chunk_mut()?;
                key.open(nonce, header, payload, *tag).then_some(payload)
            }
        }
    }
}

fn bytes_of(nonce: Nonce) -> aead::Nonce {
    let [_, _, _, _, bytes @ ..] = nonce.to_be_bytes();
    aead::Nonce::assume_unique_for_key(bytes)
}

#[cfg(test)]
mod tests {
    use aws_lc_rs::aead::AES_128_GCM;
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;
    use crate::layout::MAX_UDP_PAYLOAD;

    #[test]
    fn every_length_seals_as_the_library_does_and_opens_only_if_no_bit_has_changed() {
        let random = &mut StdRng::seed_from_u64(1);
        // Past 4 KiB, the counter carries into its second byte.
        let lengths = (0..=MAX_UDP_PAYLOAD).chain([5000]);
        for (header_len, length) in lengths.flat_map(|it| [(it, 0), (13, it), (it % 40, it)]) {
            let (key, nonce) = (random.random::<[u8; 16]>(), random.random::<Nonce>() >> 32);
            let mut plain = vec![0; header_len + length];
            random.fill(&mut plain[..]);
            let seal = |cipher: &Cipher| {
                let mut packet = plain.clone();
                let (header, payload) = packet.split_at_mut(header_len);
                let tag = cipher.seal(nonce, header, payload);
                [&packet[..], &tag].concat()
            };
            let cipher = Cipher::new(&AES_128_GCM, &key);
            let open = |mut packet: Vec<u8>| {
                let (header, body) = packet.split_at_mut(header_len);
                cipher.open(nonce, header, body).map(<[u8]>::to_vec)
            };
            let mut packet = seal(&cipher);
            assert_eq!(packet, seal(&Cipher::from_library(&AES_128_GCM, &key)));
            assert_eq!(open(packet.clone()).as_deref(), Some(&plain[header_len..]));
            let bit = random.random_range(0..8 * packet.len());
            packet[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(open(packet), None);
        }
    }

    #[test]
    fn a_body_with_no_room_for_a_tag_does_not_open() {
        let cipher = Cipher::new(&AES_128_GCM, &[1; 16]);
        assert_eq!(cipher.open(0, &[], &mut [0; TAG_LEN - 1]), None);
    }
}
