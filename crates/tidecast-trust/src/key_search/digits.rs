//! Base64 and hex, however they are wrapped, grouped or quoted.
//!
//! A *word* is a run of digits, and a *passage* is words that lie close together. Its digits are decoded from each
//! alignment, so whatever comes before or after a key does no harm. Only what lies between a key's words does, and
//! there are two guesses at that: that it has no digits, and that its words have another width than the key's lines.

use std::collections::BTreeMap;
use std::ops::Range;

use base64::Engine;
use base64::engine::general_purpose::STANDARD_NO_PAD;

use super::decoded::{Decoded, Standing, Tell};
use super::stretches::Stretches;

/// Words with more than this between them are in different passages.
const WIDEST_GAP: usize = 128;
/// No tool wraps narrower than this, and few words of a language or a program are as long.
const SHORTEST_LINE: usize = 24;
/// Five in eight digits of hex are decimal, so two gaps' worth of it have more than this, even with a byte to a line.
const FEWEST_DECIMALS: u8 = 16;
/// The length of the shortest key.
const BARE_BYTES: usize = 32;
/// Bare bytes are labelled by one of these words, within so many letters before them.
const LABELS: [&[u8]; 4] = [b"key", b"secret", b"seed", b"priv"];
const LABEL_REACH: usize = 48;
/// The last line is looked for among so many words after the last full one.
const WORDS_BEFORE_A_TAIL: usize = 8;

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Alphabet {
    /// With the digits for URLs too.
    Base64,
    Hex,
}

type Word = Range<usize>;

/// Decodes each passage of a text.
pub(super) fn decode(text: &[u8], alphabet: Alphabet, tell: Tell) {
    for stretch in alphabet.likely_stretches(text).0 {
        decode_passages(&text[stretch], alphabet, tell);
    }
}

fn decode_passages(text: &[u8], alphabet: Alphabet, tell: Tell) {
    let words = alphabet.words(text);
    // Hex is often written in pairs. Any text has short words of base64, so there only long ones make a passage.
    let is_line = |word: &Word| alphabet == Alphabet::Hex || word.len() >= SHORTEST_LINE;
    let lines = Vec::from_iter((0..words.len()).filter(|nth| is_line(&words[*nth])));
    for lines in lines.chunk_by(|a, b| words[*b].start - words[*a].end <= WIDEST_GAP) {
        if !alphabet.may_hold_key(text, lines.iter().map(|nth| &words[*nth])) {
            continue;
        }
        // The first and last lines may be short.
        let around = if alphabet == Alphabet::Hex { 0 } else { WORDS_BEFORE_A_TAIL };
        let end = words.len().min(lines[lines.len() - 1] + 1 + around);
        let passage = &words[lines[0].saturating_sub(around.min(1))..end];
        let Guesses { all, of_usual_width, first_of_usual_width: first } =
            alphabet.decode_guesses(text, passage, tell);
        for word in passage {
            alphabet.find_bare(&text[word.clone()], &text[..word.start], tell);
        }
        if alphabet == Alphabet::Hex && first.len() < 2 * BARE_BYTES {
            let start = &of_usual_width[..of_usual_width.len().min(2 * BARE_BYTES)];
            alphabet.find_bare(&all, &text[..first.start], tell);
            alphabet.find_bare(start, &text[..first.start], tell);
        }
    }
}

/// Decodes a text that is known to be one passage of base64, so that its last line is its own.
pub(super) fn decode_whole(text: &[u8], tell: Tell) {
    let passage = Alphabet::Base64.words(text);
    if !passage.is_empty() {
        Alphabet::Base64.decode_guesses(text, &passage, tell);
    }
}

/// The digits of a passage by each guess.
struct Guesses {
    all: Vec<u8>,
    of_usual_width: Vec<u8>,
    first_of_usual_width: Word,
}

/// The words of the width that has most of the digits, and the shorter one that ends them. They lose any marks that
/// they all start with, such as a comment's.
fn of_usual_width(text: &[u8], passage: &[Word]) -> Vec<Word> {
    let mut digits = BTreeMap::<usize, usize>::new();
    passage.iter().for_each(|word| *digits.entry(word.len()).or_default() += word.len());
    let width = digits.into_iter().max_by_key(|(_, digits)| *digits).map(|(width, _)| width);
    let mut lines = Vec::from_iter(passage.iter().filter(|it| Some(it.len()) == width).cloned());
    let last = lines.last().expect("a passage has words").clone();
    let is_mark = |at: &usize| {
        let mark = text[last.start + at];
        !mark.is_ascii_alphanumeric() && lines.iter().all(|line| text[line.start + at] == mark)
    };
    let marks = (0..last.len()).take_while(is_mark).count();
    // The last line is introduced as the one before it was.
    let likeness = |word: &&Word| {
        let before = |word: &Word| text[..word.start].iter().rev().take(WIDEST_GAP);
        before(word).zip(before(&last)).take_while(|(a, b)| a == b).count()
    };
    let after = &passage[passage.partition_point(|word| word.start < last.end)..];
    let tail = after.iter().take(WORDS_BEFORE_A_TAIL).rev().max_by_key(likeness);
    lines.extend(tail.filter(|tail| tail.len() > marks).cloned());
    lines.iter_mut().for_each(|line| line.start += marks);
    lines
}

impl Alphabet {
    /// To split a text into words is slow, so this passes over prose and programs with few branches.
    fn likely_stretches(self, text: &[u8]) -> Stretches {
        let mut stretches = Stretches::default();
        match self {
            Self::Base64 => {
                // Every line covers two such blocks in a row.
                const BLOCK: usize = SHORTEST_LINE / 3;
                let mut blocks_in_a_row = 0;
                for (nth, block) in text.as_chunks::<BLOCK>().0.iter().enumerate() {
                    let is_digits =
                        block.iter().fold(true, |all, it| all & IS_BASE64[usize::from(*it)]);
                    blocks_in_a_row = (blocks_in_a_row + 1) * usize::from(is_digits);
                    if blocks_in_a_row >= 2 {
                        stretches.add((nth - 1) * BLOCK..(nth + 1) * BLOCK, WIDEST_GAP, text);
                    }
                }
            }
            Self::Hex => {
                let mut before = 0;
                for (nth, block) in text.chunks(WIDEST_GAP).enumerate() {
                    let decimals = block.iter().map(|it| u8::from(it.is_ascii_digit())).sum::<u8>();
                    if decimals.saturating_add(before) >= FEWEST_DECIMALS {
                        stretches.add(
                            nth * WIDEST_GAP..(nth + 1) * WIDEST_GAP,
                            2 * WIDEST_GAP,
                            text,
                        );
                    }
                    before = decimals;
                }
            }
        }
        stretches
    }

    fn words(self, text: &[u8]) -> Vec<Word> {
        let mut words = Vec::new();
        match self {
            // Marks by themselves join strings, or start comments.
            Self::Base64 => words.extend(
                runs(text, |byte| IS_BASE64[usize::from(byte)])
                    .filter(|run| text[run.clone()].iter().any(u8::is_ascii_alphanumeric)),
            ),
            Self::Hex => {
                for run in runs(text, |byte| byte.is_ascii_hexdigit()) {
                    let is_letter = |at: usize| text.get(at).is_some_and(u8::is_ascii_alphabetic);
                    let is_glued = is_letter(run.start.wrapping_sub(1)) && !has_0x(text, &run)
                        || is_letter(run.end);
                    words.extend((!is_glued || run.len() >= SHORTEST_LINE).then_some(run));
                }
            }
        }
        words
    }

    /// Short decimal numbers are no hex, unless most are pairs, as in a dump of text.
    fn may_hold_key<'a>(
        self,
        text: &[u8],
        mut lines: impl Iterator<Item = &'a Word> + Clone,
    ) -> bool {
        let digits = lines.clone().map(Word::len).sum::<usize>();
        let is_no_number = |word: &Word| {
            word.len() >= SHORTEST_LINE
                || has_0x(text, word)
                || text[word.clone()].iter().any(u8::is_ascii_alphabetic)
        };
        let are_pairs = || 4 * lines.clone().filter(|word| word.len() == 2).count() > digits;
        digits >= BARE_BYTES * 4 / 3 && (are_pairs() || lines.any(is_no_number))
    }

    fn join(self, text: &[u8], words: &[Word]) -> Vec<u8> {
        let mut digits = Vec::new();
        for word in words {
            if self == Self::Hex && word.len() == 1 && has_0x(text, word) {
                digits.push(b'0');
            }
            digits.extend(text[word.clone()].iter().map(|digit| match digit {
                b'-' => b'+',
                b'_' => b'/',
                other => *other,
            }));
        }
        digits
    }

    fn decode_guesses(self, text: &[u8], passage: &[Word], tell: Tell) -> Guesses {
        let lines = of_usual_width(text, passage);
        let (all, of_usual_width) = (self.join(text, passage), self.join(text, &lines));
        self.decode(&all, tell);
        if of_usual_width != all {
            self.decode(&of_usual_width, tell);
        }
        Guesses { all, of_usual_width, first_of_usual_width: lines[0].clone() }
    }

    /// Decodes digits from each alignment.
    fn decode(self, digits: &[u8], tell: Tell) {
        let group = if self == Self::Hex { 2 } else { 4 };
        for digits in (0..group).filter_map(|skipped| digits.get(skipped..)) {
            let bytes = self.bytes(digits);
            if bytes.len() >= BARE_BYTES {
                tell(Decoded::Bytes(&bytes));
            }
        }
    }

    fn bytes(self, digits: &[u8]) -> Vec<u8> {
        match self {
            Self::Hex => {
                let value = |digit: u8| (digit & 0xf) + 9 * (digit >> 6);
                let pairs = digits.as_chunks().0.iter();
                pairs.map(|[high, low]| value(*high) << 4 | value(*low)).collect()
            }
            Self::Base64 => {
                let (whole, rest) = digits.split_at(digits.len() / 4 * 4);
                let (mut bytes, mut last) = (Vec::new(), [b'A'; 4]);
                last[..rest.len()].copy_from_slice(rest);
                for part in [whole, &last] {
                    STANDARD_NO_PAD.decode_vec(part, &mut bytes).expect("they are all digits");
                }
                bytes
            }
        }
    }

    /// Some libraries write a key's public half after it, which doubles its length.
    fn find_bare(self, word: &[u8], before: &[u8], tell: Tell) {
        let width = if self == Self::Hex { 2 * BARE_BYTES } else { (BARE_BYTES * 4).div_ceil(3) };
        let mut tell_at = |at: usize, standing| {
            let digits = self.join(word, std::slice::from_ref(&(at..at + width)));
            let secret = *self.bytes(&digits).first_chunk().expect("they are enough digits");
            tell(Decoded::Bare { secret, standing });
        };
        if [width, 2 * width].contains(&word.len()) {
            let label = before[before.len().saturating_sub(LABEL_REACH)..].to_ascii_lowercase();
            let is_labelled = LABELS.iter().any(|it| label.windows(it.len()).any(|at| at == *it));
            let standing = match is_labelled {
                _ if self == Self::Base64 && is_a_name(&word[..width]) => Standing::Unlikely,
                true if self == Self::Hex => Standing::LabelledHex,
                true => Standing::Labelled,
                false => Standing::Alone,
            };
            tell_at(0, standing);
        }
        // A key in hex may touch other digits, such as those of a name or a length in a pack.
        if self == Self::Hex && word.len() > width {
            let last = word.len() - width;
            let near_the_end = last.saturating_sub(width).max(width + 1)..=last;
            (0..=last.min(width))
                .chain(near_the_end)
                .for_each(|at| tell_at(at, Standing::Unlikely));
        }
    }
}

static IS_BASE64: [bool; 256] = {
    let (mut table, mut byte) = ([false; 256], 0u8);
    while byte.is_ascii() {
        table[byte as usize] =
            byte.is_ascii_alphanumeric() || matches!(byte, b'+' | b'/' | b'-' | b'_');
        byte += 1;
    }
    table
};

/// In 43 random digits of base64, about 17 are capitals, as many are small letters, and the kind changes about 27
/// times. A program's names have far fewer of one or another.
fn is_a_name(digits: &[u8]) -> bool {
    let kind = |digit: &u8| [digit.is_ascii_uppercase(), digit.is_ascii_lowercase()];
    let count = |nth: usize| digits.iter().filter(|digit| kind(digit)[nth]).count();
    let changes = digits.windows(2).filter(|pair| kind(&pair[0]) != kind(&pair[1])).count();
    count(0) < 4 || count(1) < 4 || changes < 14 || count(0) < 10 && changes < 19
}

fn has_0x(text: &[u8], word: &Word) -> bool {
    matches!(text[..word.start], [.., b'0' | b'\\', b'x' | b'X'])
}

fn runs(text: &[u8], belongs: impl Fn(u8) -> bool) -> impl Iterator<Item = Word> {
    let mut end = 0;
    std::iter::from_fn(move || {
        let start = end + text[end..].iter().position(|byte| belongs(*byte))?;
        end = start + text[start..].iter().take_while(|byte| belongs(**byte)).count();
        Some(start..end)
    })
}
