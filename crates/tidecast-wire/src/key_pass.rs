//! A member's key pass, for which any edge gives its next key, the keys of another channel of
//! its title or a piece of its hash list, in one datagram and with no connection.
//!
//! A pass is its [`Terms`], sealed under a key that follows from an epoch's secret. That is on no
//! disk, and is forgotten within a minute. The pass crosses the network in the clear, so it comes
//! with a secret of its own, which seals both the request and the answer. An edge derives that
//! secret again from the pass, and keeps nothing.
//!
//! No pass is good that goes back to a secret which a removed edge may have had.
//!
//! Many edges seal under one key and share no counter, so the cipher is AES-256-GCM-SIV
//! (RFC 8452). With a fixed nonce it shows only whether two texts are the same.

use aws_lc_rs::aead::{
    AES_256_GCM_SIV, Aad, LessSafeKey, MAX_TAG_LEN, NONCE_LEN, Nonce, UnboundKey,
};
use minicbor::{Decode, Encode};

use crate::catalogue::{Catalogue, Epoch};
use crate::ids::{ChannelIndex, ConsoleId, LayerIndex, Name};
use crate::secret::Secret;
use crate::tagged;
use crate::token::Fingerprint;
use crate::varint::{self, Reader};

/// Requests and answers are shaped like a long header of a reserved version (RFC 9000, section 15).
const REQUEST: &[u8] = b"\xc0\x1a\x1a\x1a\x1a\0\0k?";
const ANSWER: &[u8] = b"\xc0\x1a\x1a\x1a\x1a\0\0k!";
/// A request's body is padded to this. That pays for the messages of its answer, so that an edge
/// need never send more than it was sent.
const BODY_BYTES: usize = 456;
/// The same for a join, whose answer announces the channel and has up to three keys.
const JOIN_BODY_BYTES: usize = 848;
/// No whole request has more bytes than this, which is just short of a handshake's. One for hashes has so many.
const LONGEST_REQUEST: usize = 1190;
/// Passes are renewed for this many epochs after the last that came over a connection.
pub const RENEWALS: u64 = 60;

/// What a pass says. Only edges can read it.
#[derive(Clone, Debug, PartialEq, Encode, Decode)]
pub struct Terms {
    /// The member.
    #[n(0)]
    pub console: ConsoleId,
    /// Its title, which is never a branch.
    #[n(1)]
    pub name: Name,
    /// The key that signed its token, and the digest of that key's settings.
    #[n(2)]
    pub token_key: (Fingerprint, Fingerprint),
    /// When its token and any grace end, in seconds since 1970.
    #[n(3)]
    pub lapses: u64,
    /// What it was granted.
    #[n(4)]
    pub seat: Seat,
    /// The epoch that sealed the pass which it got over a connection. Renewals keep this.
    #[n(5)]
    pub since: u64,
    /// A branch that must still have the title, if its token does not allow that by itself.
    #[n(6)]
    pub branch: Option<Name>,
}

/// A member's place on its title's channels.
#[derive(Clone, Debug, PartialEq, Encode, Decode)]
pub struct Seat {
    /// How many of each channel's first layers were open to the member.
    #[cbor(n(0), with = "minicbor::bytes")]
    pub open_layers: Vec<LayerIndex>,
    /// Whether it is served by [`Stack::AddedIpv6`](crate::catalogue::Stack::AddedIpv6).
    #[n(1)]
    pub is_added_ipv6: bool,
}

/// A pass as its member holds it.
#[derive(Clone, Debug, PartialEq, Encode, Decode)]
#[cbor(map)]
pub struct KeyPass {
    /// The number of the epoch that sealed it, and the sealed terms.
    #[cbor(n(0), with = "minicbor::bytes")]
    sealed: Vec<u8>,
    #[n(1)]
    secret: Secret,
}

/// What a member asks for with its pass.
#[derive(Clone, Copy, Debug, PartialEq, Encode, Decode)]
pub struct Ask {
    /// The last epoch whose key it has for the channel. With none, it asks to join that.
    #[n(0)]
    pub has: Option<u64>,
    /// How many of the channel's first layers it would use.
    #[n(1)]
    pub layers: LayerIndex,
    /// The channel.
    #[n(2)]
    pub channel: ChannelIndex,
    /// The first span whose hash it lacks, if it asks for those and for no key.
    #[n(3)]
    pub hashes_from: Option<u32>,
}

impl Ask {
    /// Asks for a piece of the hash list. It names the last key there can be, so that it gets none.
    pub fn for_hashes(from: u32) -> Self {
        Self { has: Some(u64::MAX), layers: 0, channel: 0, hashes_from: Some(from) }
    }
}

/// A request that the holder of a true pass has made. Whether its terms still stand is not yet known.
pub struct KeyRequest {
    /// What the pass says.
    pub terms: Terms,
    /// What its holder says.
    pub ask: Ask,
    /// Makes the answer.
    pub reply: Reply,
}

/// The way to answer one [`KeyRequest`].
pub struct Reply {
    secret: Secret,
    request_bytes: usize,
}

impl KeyPass {
    /// A pass that edges can open for as long as they keep `epoch`.
    pub fn new(terms: &Terms, epoch: &Epoch) -> Self {
        let (mut sealed, mut text) = (Vec::new(), Vec::with_capacity(128));
        varint::put(&mut sealed, epoch.sequence);
        tagged::put(&mut text, terms);
        let sealed = seal(&sealing_key(epoch), sealed, &text);
        Self { secret: secret_of(&sealed, epoch), sealed }
    }

    /// The datagram that shows the pass to an edge.
    pub fn request(&self, ask: Ask) -> Vec<u8> {
        let (mut head, mut body) = (REQUEST.to_vec(), Vec::new());
        varint::put_prefixed(&mut head, &self.sealed);
        tagged::put(&mut body, &ask);
        let padded = match (ask.hashes_from, ask.has) {
            (Some(_), _) => LONGEST_REQUEST,
            (None, Some(_)) => BODY_BYTES,
            (None, None) => JOIN_BODY_BYTES,
        };
        body.resize(padded.min(LONGEST_REQUEST.saturating_sub(head.len() + MAX_TAG_LEN)), 0);
        seal(&self.secret, head, &body)
    }

    /// The encoded messages in a datagram, if it is an edge's answer to this pass.
    pub fn open_answer(&self, datagram: &[u8]) -> Option<Vec<u8>> {
        is_answer(datagram).then(|| open(&self.secret, datagram, ANSWER.len()))?
    }
}

impl KeyRequest {
    /// Opens a datagram. Any that was forged, changed or sealed by an unknown epoch gives `None`.
    pub fn open(datagram: &[u8], catalogue: &Catalogue) -> Option<Self> {
        let mut request = Reader::new(datagram.strip_prefix(REQUEST)?);
        let sealed = request.prefixed().ok()?;
        let mut pass = Reader::new(sealed);
        let sequence = pass.varint().ok()?;
        let epoch = catalogue.epochs.iter().find(|it| it.sequence == sequence)?;
        let terms = open(&sealing_key(epoch), sealed, sealed.len() - pass.len())?;
        let secret = secret_of(sealed, epoch);
        let ask = open(&secret, datagram, datagram.len() - request.len())?;
        let (terms, ask): (Terms, _) =
            (minicbor::decode(&terms).ok()?, minicbor::decode(&ask).ok()?);
        let reply = Reply { secret, request_bytes: datagram.len() };
        // An edge could otherwise write itself a pass, and go on getting keys after its removal.
        (catalogue.exposed_epoch < terms.since && terms.since <= sequence).then_some(Self {
            terms,
            ask,
            reply,
        })
    }
}

impl Reply {
    /// A number that is the same whenever one pass is shown, and that no onlooker can tell.
    pub fn mark(&self) -> u64 {
        u64::from_le_bytes(*self.secret.expose().first_chunk().expect("it has 32 bytes"))
    }

    /// How many bytes of messages the answer may have.
    pub fn room(&self) -> usize {
        self.request_bytes - ANSWER.len() - MAX_TAG_LEN
    }

    /// The datagram with these encoded messages, unless it would be longer than the request.
    pub fn seal(&self, messages: &[u8]) -> Option<Vec<u8>> {
        Some(seal(&self.secret, ANSWER.to_vec(), messages))
            .filter(|it| it.len() <= self.request_bytes)
    }
}

/// Whether a datagram starts like a request.
pub fn is_request(datagram: &[u8]) -> bool {
    datagram.starts_with(REQUEST)
}

/// Whether it starts like an answer.
pub fn is_answer(datagram: &[u8]) -> bool {
    datagram.starts_with(ANSWER)
}

fn sealing_key(epoch: &Epoch) -> Secret {
    Secret::derive("tidecast key pass 1", &[epoch.secret.expose()])
}

fn secret_of(sealed: &[u8], epoch: &Epoch) -> Secret {
    Secret::derive("tidecast key pass secret 1", &[epoch.secret.expose(), sealed])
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

#[cfg(test)]
mod tests {
    use super::*;

    const ASK: Ask = Ask { has: Some(5), layers: 3, channel: 0, hashes_from: None };

    fn with_epoch(sequence: u64, secret: u8) -> Catalogue {
        let (start, end) = Default::default();
        let epoch = Epoch { sequence, start, end, secret: Secret::new([secret; 32]) };
        Catalogue { epochs: vec![epoch], ..Catalogue::default() }
    }

    fn terms(since: u64) -> Terms {
        let [console, name] = ["living-room", "patch"].map(|it| it.parse().unwrap());
        let seat = Seat { open_layers: vec![4], is_added_ipv6: false };
        Terms { console, name, token_key: Default::default(), lapses: 9, seat, since, branch: None }
    }

    fn pass(since: u64) -> KeyPass {
        KeyPass::new(&terms(since), &with_epoch(5, 1).epochs[0])
    }

    fn opens(datagram: &[u8]) -> bool {
        KeyRequest::open(datagram, &with_epoch(5, 1)).is_some()
    }

    #[test]
    fn a_pass_opens_only_with_the_secret_of_its_epoch() {
        let datagram = pass(5).request(ASK);
        let request = KeyRequest::open(&datagram, &with_epoch(5, 1)).unwrap();
        assert_eq!((request.terms, request.ask), (terms(5), ASK));
        assert!(KeyRequest::open(&datagram, &with_epoch(5, 2)).is_none());
        assert!(KeyRequest::open(&datagram, &with_epoch(6, 1)).is_none());
    }

    #[test]
    fn no_changed_or_shortened_datagram_opens() {
        let request = pass(5).request(ASK);
        let reply = KeyRequest::open(&request, &with_epoch(5, 1)).unwrap().reply;
        let answer = reply.seal(b"keys").unwrap();
        assert_eq!(pass(5).open_answer(&answer).unwrap(), b"keys");
        let either_opens = |it: &[u8]| opens(it) || pass(5).open_answer(it).is_some();
        for datagram in [request, answer] {
            for at in 0..datagram.len() {
                let mut changed = datagram.clone();
                changed[at] ^= 1;
                assert!(!either_opens(&changed) && !either_opens(&datagram[..at]), "byte {at}");
            }
        }
    }

    #[test]
    fn an_onlooker_can_neither_use_a_pass_nor_read_it_or_its_answer() {
        let request = pass(5).request(ASK);
        assert!(!request.windows(5).any(|it| it == b"patch" || it == b"livin"));
        // It has a true pass of its own, and puts the one that it saw with that one's secret.
        let copied = KeyPass { sealed: pass(5).sealed, ..pass(4) };
        assert!(!opens(&copied.request(ASK)));
        let reply = KeyRequest::open(&request, &with_epoch(5, 1)).unwrap().reply;
        assert_eq!(copied.open_answer(&reply.seal(b"keys").unwrap()), None);
    }

    #[test]
    fn no_answer_is_longer_than_its_request() {
        let request = pass(5).request(ASK);
        let reply = KeyRequest::open(&request, &with_epoch(5, 1)).unwrap().reply;
        let answers = (0..1500).filter_map(|bytes| reply.seal(&vec![0; bytes]));
        assert_eq!(answers.map(|it| it.len()).max(), Some(request.len()));
    }

    #[test]
    fn the_longest_names_leave_a_join_shorter_than_a_handshake() {
        let name: Name = "n".repeat(Name::MAX_BYTES).parse().unwrap();
        let terms = Terms { console: name.clone(), branch: Some(name.clone()), name, ..terms(5) };
        let pass = KeyPass::new(&terms, &with_epoch(5, 1).epochs[0]);
        let join = pass.request(Ask { has: None, ..ASK });
        assert!(join.len() < 1200 && opens(&join));
    }

    #[test]
    fn a_secret_that_a_removed_edge_had_makes_no_pass_and_its_passes_are_not_renewed() {
        let opens = |(since, exposed_epoch)| {
            let catalogue = Catalogue { exposed_epoch, ..with_epoch(5, 1) };
            KeyRequest::open(&pass(since).request(ASK), &catalogue).is_some()
        };
        assert_eq!([(5, 4), (5, 5), (6, 5), (4, 4)].map(opens), [true, false, false, false]);
    }
}
