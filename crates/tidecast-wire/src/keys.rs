//! Packet and header protection for short-header packets (RFC 9001, section 5).
//!
//! This layer knows nothing of numbering, so it can't prevent nonce reuse. Edges send only through
//! [`Sealer`](crate::packet::Sealer).

use aws_lc_rs::aead::{self, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey, quic};
use aws_lc_rs::hkdf;
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::catalogue::Plan;
use crate::ids::{ChannelId, LayerIndex, layer_id};
use crate::secret::Secret;

/// Bytes of authentication tag at the end of a packet.
pub const TAG_LEN: usize = 16;

/// The suite of every channel.
pub const CHANNEL_SUITE: Suite = Suite::Aes128Gcm;

/// Header protection samples as if every packet number took this many bytes.
const MAX_NUMBER_LEN: usize = 4;
const SAMPLE_LEN: usize = 16;
/// The bits of a short header's first byte that header protection hides.
const PROTECTED_BITS: u8 = 0x1f;

/// A channel's or a layer's secrets for one epoch. Only a layer's protect packets.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ChannelKey {
    /// The channel.
    pub channel: ChannelId,
    /// The secret behind its header protection.
    pub header_secret: Secret,
    /// The secret behind this epoch's packet protection.
    pub secret: Secret,
    /// The epoch.
    pub sequence: u64,
    /// The first packet number that the key applies to.
    pub from_packet_number: u64,
}

impl ChannelKey {
    /// The key of one of this channel's layers, which must be in the plan.
    pub fn for_layer(&self, plan: &Plan, layer: LayerIndex) -> Self {
        let packets = plan.layers[usize::from(layer)];
        let of_layer =
            |context, secret: &Secret| Secret::derive(context, &[secret.expose(), &[layer]]);
        Self {
            channel: layer_id(self.channel, layer),
            header_secret: of_layer("tidecast 2 layer header secret", &self.header_secret),
            secret: of_layer("tidecast 2 layer secret", &self.secret),
            sequence: self.sequence,
            from_packet_number: self.sequence.saturating_mul(packets.into()),
        }
    }
}

/// A TLS 1.3 cipher suite whose hash is SHA-256.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Suite {
    /// `TLS_AES_128_GCM_SHA256`.
    Aes128Gcm,
    /// `TLS_CHACHA20_POLY1305_SHA256`, which the published short-header test vectors use.
    ChaCha20Poly1305,
}

impl Suite {
    /// Its number in the TLS registry.
    pub fn tls_number(self) -> u16 {
        match self {
            Self::Aes128Gcm => 0x1301,
            Self::ChaCha20Poly1305 => 0x1303,
        }
    }

    fn algorithms(self) -> (&'static aead::Algorithm, &'static quic::Algorithm) {
        match self {
            Self::Aes128Gcm => (&aead::AES_128_GCM, &quic::AES_128),
            Self::ChaCha20Poly1305 => (&aead::CHACHA20_POLY1305, &quic::CHACHA20),
        }
    }
}

/// Hides and reveals a packet's number and key phase.
pub struct HeaderKey(quic::HeaderProtectionKey);

impl HeaderKey {
    /// Derives the key with the label `quic hp`.
    pub fn new(suite: Suite, secret: &Secret) -> Self {
        let (_, algorithm) = suite.algorithms();
        let key = expand_label(secret, b"quic hp", algorithm.key_len());
        Self(quic::HeaderProtectionKey::new(algorithm, &key).expect("the key has the right length"))
    }

    /// Protects the header of a sealed packet whose number starts at `number_at`.
    pub fn protect(&self, packet: &mut [u8], number_at: usize) {
        let mask = self.mask(packet, number_at).expect("a sealed packet is long enough to sample");
        mask_number(packet, number_at, &mask);
        packet[0] ^= mask[0] & PROTECTED_BITS;
    }

    /// Undoes [`Self::protect`], and gives the header's length. `None` if the packet is too short.
    pub fn unprotect(&self, packet: &mut [u8], number_at: usize) -> Option<usize> {
        let mask = self.mask(packet, number_at)?;
        packet[0] ^= mask[0] & PROTECTED_BITS;
        Some(mask_number(packet, number_at, &mask))
    }

    fn mask(&self, packet: &[u8], number_at: usize) -> Option<[u8; 5]> {
        let sample = packet.get(number_at + MAX_NUMBER_LEN..)?.get(..SAMPLE_LEN)?;
        self.0.new_mask(sample).ok()
    }
}

/// Masks as many bytes as the unprotected first byte gives the number, and says where they end.
fn mask_number(packet: &mut [u8], number_at: usize, mask: &[u8; 5]) -> usize {
    let len = usize::from(packet[0] & 0x03) + 1;
    let [_, mask @ ..] = *mask;
    let mask = u32::from_le_bytes(mask) & u32::MAX >> (8 * (MAX_NUMBER_LEN - len));
    // One store, since a load of the number would wait for several.
    let number = packet[number_at..].first_chunk_mut().expect("a sample lies beyond it");
    *number = (u32::from_le_bytes(*number) ^ mask).to_le_bytes();
    number_at + len
}

/// Encrypts and authenticates a packet's payload.
pub struct PacketKey {
    key: LessSafeKey,
    iv: Zeroizing<[u8; NONCE_LEN]>,
}

impl PacketKey {
    /// Derives the key and IV with the labels `quic key` and `quic iv`.
    pub fn new(suite: Suite, secret: &Secret) -> Self {
        let (algorithm, _) = suite.algorithms();
        let key = expand_label(secret, b"quic key", algorithm.key_len());
        let key = UnboundKey::new(algorithm, &key).expect("the key has the right length");
        let mut iv = Zeroizing::new([0; NONCE_LEN]);
        iv.copy_from_slice(&expand_label(secret, b"quic iv", NONCE_LEN));
        Self { key: LessSafeKey::new(key), iv }
    }

    /// Seals in place a packet that holds its header, its payload and room for the tag.
    pub fn seal(&self, number: u64, packet: &mut [u8], header_len: usize) {
        let (header, body) = packet.split_at_mut(header_len);
        let (payload, room) = body.split_at_mut(body.len() - TAG_LEN);
        let tag =
            self.key.seal_in_place_separate_tag(self.nonce(number), Aad::from(header), payload);
        room.copy_from_slice(tag.expect("a packet is far below the cipher's limit").as_ref());
    }

    /// Opens a packet in place and gives its payload. A failure leaves the payload scrambled.
    pub fn open<'a>(
        &self,
        number: u64,
        packet: &'a mut [u8],
        header_len: usize,
    ) -> Option<&'a [u8]> {
        let (header, body) = packet.split_at_mut_checked(header_len)?;
        Some(self.key.open_in_place(self.nonce(number), Aad::from(header), body).ok()?)
    }

    fn nonce(&self, number: u64) -> Nonce {
        let mut nonce = *self.iv;
        let tail = nonce.last_chunk_mut().expect("a nonce is longer than a number");
        *tail = (u64::from_be_bytes(*tail) ^ number).to_be_bytes();
        Nonce::assume_unique_for_key(nonce)
    }
}

/// HKDF-Expand-Label with an empty context (RFC 8446, section 7.1).
fn expand_label(secret: &Secret, label: &[u8], len: usize) -> Zeroizing<Vec<u8>> {
    struct Len(usize);
    impl hkdf::KeyType for Len {
        fn len(&self) -> usize {
            self.0
        }
    }

    const PREFIX: &[u8] = b"tls13 ";
    let label_len = [(PREFIX.len() + label.len()) as u8];
    let info: [&[u8]; _] = [&(len as u16).to_be_bytes(), &label_len, PREFIX, label, &[0]];
    let mut out = Zeroizing::new(vec![0; len]);
    hkdf::Prk::new_less_safe(hkdf::HKDF_SHA256, secret.expose())
        .expand(&info, Len(len))
        .and_then(|material| material.fill(&mut out))
        .expect("a key is far below HKDF's limit");
    out
}
