//! A console's key pass, for which any edge gives all that a running download needs, in one
//! datagram and with no connection.
//!
//! A pass is its [`Terms`], sealed under a [`SealingKey`]. It crosses the network in the clear, so
//! it comes with a secret of its own, which seals both a request and its answer. An edge derives
//! that secret again from the pass.
//!
//! Many edges seal under one key and share no counter, so the cipher is AES-256-GCM-SIV
//! (RFC 8452). With a fixed nonce it shows only whether two texts are the same.

mod sealing_key;
#[cfg(test)]
mod tests;

use std::time::Duration;

use aws_lc_rs::aead::{
    AES_256_GCM_SIV, Aad, LessSafeKey, MAX_TAG_LEN, NONCE_LEN, Nonce, UnboundKey,
};
use minicbor::{Decode, Encode};

pub use self::sealing_key::{Expulsions, KEY_LIFE, SealingKey};
use crate::catalogue::Title;
use crate::code::Detail;
use crate::ids::{ChannelIndex, ConsoleId, Name};
use crate::secret::Secret;
use crate::tagged;
use crate::time::FleetTime;
use crate::title_id::mark;
use crate::token::Fingerprint;
use crate::varint::{self, Reader};

/// A pass is good for this long after it was made, and so outlasts a restart of the fleet.
pub const PASS_LIFE: Duration = Duration::from_secs(600);
/// A request is good for this long after it was made.
pub const REQUEST_LIFE: Duration = Duration::from_secs(45);
/// No request has more bytes than this, which is just short of a handshake's.
pub const LONGEST_REQUEST: usize = 1190;

/// Requests and answers are shaped like a long header of a reserved version (RFC 9000, section 15).
const REQUEST: &[u8] = b"\xc0\x1a\x1a\x1a\x1a\0\0p?";
const ANSWER: &[u8] = b"\xc0\x1a\x1a\x1a\x1a\0\0p!";
/// The most that a request for a piece of a token has besides that and its pass.
const AROUND_A_PIECE: usize = 80;

/// What a pass says. Only edges can read it.
#[derive(Clone, Debug, PartialEq, Encode, Decode)]
pub struct Terms {
    /// Its holder.
    #[n(0)]
    pub console: ConsoleId,
    /// The name of its title, which is never a branch.
    #[n(1)]
    pub name: Name,
    /// The [`title_mark`] of that, since a fleet that was restored may publish a name again.
    #[n(2)]
    pub title: u64,
    /// The key that signed its token, and the digest of that key's settings.
    #[n(3)]
    pub token_key: (Fingerprint, Fingerprint),
    /// When its token and any grace end, in seconds since 1970.
    #[n(4)]
    pub lapses: u64,
    /// The most channels that its holder can follow.
    #[n(5)]
    pub max_channels: u8,
    /// A branch that must still have the title, if its token does not allow that by itself.
    #[n(6)]
    pub branch: Option<Name>,
    /// More of its token's branches, of which any will do in that one's place.
    #[n(7)]
    pub other_branches: Option<Vec<Name>>,
}

impl Terms {
    /// Names the first of these branches, and as many more as fit in the room of one longest name.
    pub fn covered_by(self, branches: impl IntoIterator<Item = Name>) -> Self {
        let (mut branches, bytes_of) =
            (branches.into_iter(), |name: &Name| name.as_str().len() + 2);
        let branch = branches.next();
        let mut bytes = branch.as_ref().map_or(0, bytes_of);
        let others = Vec::from_iter(branches.take_while(|other| {
            bytes += bytes_of(other);
            bytes <= Name::MAX_BYTES
        }));
        Self { branch, other_branches: Some(others).filter(|it| !it.is_empty()), ..self }
    }

    /// The branches of which one must still have the title, unless its token allows that by itself.
    pub fn branches(&self) -> Option<Vec<Name>> {
        let others = self.other_branches.iter().flatten().cloned();
        Some([self.branch.clone()?].into_iter().chain(others).collect())
    }
}

/// What tells a title from any other that has had its name.
pub fn title_mark(title: &Title) -> u64 {
    let parts = [title.incarnation.expose().as_slice(), &title.layout.object().0];
    mark(Secret::derive("tidecast pass title 1", &parts).expose())
}

/// A pass as its console holds it.
#[derive(Clone, Debug, PartialEq, Encode, Decode)]
#[cbor(map)]
pub struct KeyPass {
    /// The ID of its sealing key, the second in which it was made, and the sealed terms.
    #[cbor(n(0), with = "minicbor::bytes")]
    sealed: Vec<u8>,
    #[n(1)]
    secret: Secret,
}

/// What a holder says with its pass.
#[derive(Clone, Debug, PartialEq, Encode, Decode)]
pub struct Ask {
    /// Tells its download from others of its identity.
    #[n(0)]
    pub download: u32,
    /// Rises with each request of that download.
    #[n(1)]
    pub serial: u32,
    /// For how many seconds it has had the pass. That dates the request, with no need of a true clock.
    #[n(2)]
    pub age: u16,
    /// What it wants.
    #[n(3)]
    pub errand: Errand,
    /// The channel that it is on, or would join.
    #[n(4)]
    pub channel: Option<ChannelIndex>,
    /// Encoded messages, which it would otherwise have sent on a connection.
    #[cbor(n(5), with = "minicbor::bytes")]
    pub messages: Vec<u8>,
}

/// What a request is for, which decides how long its answer may be.
#[derive(Clone, Debug, PartialEq, Encode, Decode)]
pub enum Errand {
    /// Only the state of its links, or word that its finished download is counted.
    #[n(0)]
    News,
    /// Its channel's sources, and any key after the one of this epoch.
    #[n(1)]
    NextKey(#[n(0)] u64),
    /// Its channel's announcement, and every key that a new member gets.
    #[n(2)]
    Join,
    /// The tickets that its messages ask for.
    #[n(3)]
    Tickets,
    /// The hash list or its outline, from this node on.
    #[n(4)]
    Hashes(#[n(0)] u32, #[n(1)] Detail),
    /// A verdict on another token for the same identity, and a pass that goes by that.
    #[n(5)]
    Token(#[n(0)] TokenPiece),
    /// To be counted no longer, as it has an edge again or has ended. This has no answer.
    #[n(6)]
    Leave,
}

/// A token may need several requests.
#[derive(Clone, Debug, PartialEq, Encode, Decode)]
pub struct TokenPiece {
    /// The bytes of the whole token.
    #[n(0)]
    pub length: u16,
    /// Where the piece starts.
    #[n(1)]
    pub offset: u16,
    /// The piece.
    #[cbor(n(2), with = "minicbor::bytes")]
    pub bytes: Vec<u8>,
}

impl Errand {
    /// A request's body is padded to this. That pays for its answer, so that an edge need never send more than it
    /// was sent. The pass that the request carries pays for the next.
    fn body_bytes(&self) -> usize {
        match self {
            Self::Leave => 0,
            Self::News | Self::Token(_) => 280,
            Self::NextKey(_) => 520,
            Self::Tickets => 720,
            Self::Join => 920,
            Self::Hashes(..) => LONGEST_REQUEST,
        }
    }
}

/// A request that the holder of a true pass has lately made. Whether its terms still stand is not yet known.
pub struct KeyRequest<'a> {
    /// What the pass says.
    pub terms: Terms,
    /// The key that sealed it.
    pub key: &'a SealingKey,
    /// When it was made, in seconds since 1970.
    pub made: u64,
    /// What its holder says.
    pub ask: Ask,
    /// Makes the answer.
    pub reply: Reply,
}

/// The way to seal, or to open, the answer to one request.
pub struct Reply {
    /// It follows from the request's bytes, so no other request's answer opens under it.
    key: Secret,
    request_bytes: usize,
}

impl KeyPass {
    /// A pass that is made at `now`, in seconds since 1970.
    pub fn new(terms: &Terms, key: &SealingKey, now: u64) -> Self {
        let (mut head, mut text) = (key.id().to_vec(), Vec::with_capacity(128));
        varint::put(&mut head, now);
        tagged::put(&mut text, terms);
        let sealed = seal(&key.for_second(now), head, &text);
        Self { secret: key.secret_of(&sealed), sealed }
    }

    /// The datagram that shows the pass to an edge, and the way to open its answer. An edge that can't
    /// open it answers it as a probe that says `probe`.
    pub fn request(&self, ask: &Ask, probe: [u8; 3]) -> (Vec<u8>, Reply) {
        let (mut head, mut body) = ([REQUEST, &probe].concat(), Vec::new());
        varint::put_prefixed(&mut head, &self.sealed);
        tagged::put(&mut body, ask);
        let most = LONGEST_REQUEST.saturating_sub(head.len() + MAX_TAG_LEN);
        body.resize(body.len().max(ask.errand.body_bytes().min(most)), 0);
        let datagram = seal(&self.secret, head, &body);
        let reply = Reply::new(&self.secret, &datagram);
        (datagram, reply)
    }

    /// How many bytes of a token one request can carry.
    pub fn room_for_token(&self) -> usize {
        LONGEST_REQUEST.saturating_sub(self.sealed.len() + AROUND_A_PIECE)
    }
}

impl<'a> KeyRequest<'a> {
    /// Opens a datagram at `now`, in seconds since 1970. It gives `None` if that was forged or changed, if it or its
    /// pass is too old, or if none of `keys` sealed the pass.
    pub fn open(
        datagram: &[u8],
        keys: impl IntoIterator<Item = &'a SealingKey>,
        now: u64,
    ) -> Option<Self> {
        let mut request = Reader::new(datagram.strip_prefix(REQUEST)?.get(3..)?);
        let sealed = request.prefixed().ok()?;
        let mut pass = Reader::new(sealed);
        let (id, made) = (pass.bytes(4).ok()?, pass.varint().ok()?);
        let key = keys.into_iter().find(|key| key.id() == id)?;
        if now > made.saturating_add(PASS_LIFE.as_secs()) {
            return None;
        }
        let terms = open(&key.for_second(made), sealed, sealed.len() - pass.len())?;
        let secret = key.secret_of(sealed);
        let ask = open(&secret, datagram, datagram.len() - request.len())?;
        let (terms, ask): (_, Ask) = (minicbor::decode(&terms).ok()?, minicbor::decode(&ask).ok()?);
        let is_fresh = now <= made + u64::from(ask.age) + REQUEST_LIFE.as_secs();
        is_fresh.then(|| Self { terms, key, made, ask, reply: Reply::new(&secret, datagram) })
    }
}

impl Reply {
    fn new(secret: &Secret, request: &[u8]) -> Self {
        let tag = &request[request.len() - MAX_TAG_LEN..];
        let key = Secret::derive("tidecast pass answer 1", &[secret.expose(), tag]);
        Self { key, request_bytes: request.len() }
    }

    /// How many bytes of messages the answer may have.
    pub fn room(&self) -> usize {
        self.request_bytes - ANSWER.len() - size_of::<u64>() - MAX_TAG_LEN
    }

    /// The answer with the fleet's time and these encoded messages, unless it would be longer than the request.
    pub fn seal(&self, now: FleetTime, messages: &[u8]) -> Option<Vec<u8>> {
        let text = [&(now.0.as_nanos() as u64).to_be_bytes(), messages].concat();
        (messages.len() <= self.room()).then(|| seal(&self.key, ANSWER.to_vec(), &text))
    }

    /// What a datagram says, if it is the answer.
    pub fn open(&self, datagram: &[u8]) -> Option<(FleetTime, Vec<u8>)> {
        let text = is_answer(datagram).then(|| open(&self.key, datagram, ANSWER.len()))??;
        let (nanos, messages) = text.split_first_chunk()?;
        Some((FleetTime(Duration::from_nanos(u64::from_be_bytes(*nanos))), messages.to_vec()))
    }
}

/// What a datagram says as a probe, if it starts like a request.
pub fn probe_in_request(datagram: &[u8]) -> Option<[u8; 3]> {
    datagram.strip_prefix(REQUEST)?.first_chunk().copied()
}

/// Whether a datagram starts like a request.
pub fn is_request(datagram: &[u8]) -> bool {
    probe_in_request(datagram).is_some()
}

/// Whether it starts like an answer.
pub fn is_answer(datagram: &[u8]) -> bool {
    datagram.starts_with(ANSWER)
}

fn cipher(key: &Secret) -> (LessSafeKey, Nonce) {
    let key = UnboundKey::new(&AES_256_GCM_SIV, key.expose()).expect("it has 32 bytes");
    (LessSafeKey::new(key), Nonce::assume_unique_for_key([0; NONCE_LEN]))
}

/// `head`, then `text` encrypted, and then a tag that covers both.
fn seal(key: &Secret, mut head: Vec<u8>, text: &[u8]) -> Vec<u8> {
    let ((key, nonce), head_len) = (cipher(key), head.len());
    head.reserve(text.len() + AES_256_GCM_SIV.tag_len());
    head.extend_from_slice(text);
    let (clear, text) = head.split_at_mut(head_len);
    let tag = key.seal_in_place_separate_tag(nonce, Aad::from(clear), text);
    head.extend_from_slice(tag.expect("it is far below the cipher's limit").as_ref());
    head
}

fn open(key: &Secret, sealed: &[u8], head_len: usize) -> Option<Vec<u8>> {
    let ((key, nonce), (head, text)) = (cipher(key), sealed.split_at(head_len));
    Some(key.open_in_place(nonce, Aad::from(head), &mut text.to_vec()).ok()?.to_vec())
}
