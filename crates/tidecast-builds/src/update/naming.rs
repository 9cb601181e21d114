//! Reads a build's name as the manual tells studios to write it: a product, a version, and perhaps a variant.

/// A name that has a version.
pub struct Versioned<'a> {
    /// The words before the version.
    pub product: Vec<&'a str>,
    /// The words after it.
    pub variant: Vec<&'a str>,
    /// Whether it can be nothing but a version. The digits of `win64` and `ue5.3` only look like one.
    pub is_sure: bool,
}

/// A longer bare number may be a product's code, as in `app-440` and `sku-10442`.
const DIGITS_IN_A_COUNT: usize = 2;
const DIGITS_IN_A_COMMIT: usize = 6;
/// Fewer letters before a number only say what it counts, as in `b12` and `r13`.
const LETTERS_IN_A_NAME: usize = 3;

impl<'a> Versioned<'a> {
    /// The clearest form wins, so the product of `kestrel-2-1.0` is `kestrel-2`.
    pub fn of(name: &'a str) -> Option<Self> {
        let words = words(name);
        let product = |at: usize, letters: &'a str| {
            let letters = Some(letters).filter(|it| !["", "v"].contains(it));
            Vec::from_iter(words[..at].iter().copied().chain(letters))
        };
        let around = |at: usize, letters, is_sure| Self {
            product: product(at, letters),
            variant: words[at + 1..].to_vec(),
            is_sure,
        };
        if let Some(at) = words.iter().position(|word| is_version(word)) {
            return Some(around(at, "", true));
        } else if let Some(at) = (0..words.len()).find(|at| is_date(&words[*at..].concat())) {
            let mut dated = around(at, "", false);
            dated.variant.retain(|word| !is_number(&word.replace(['T', 'Z', ':'], "")));
            return Some(dated);
        }
        let bare = (words.iter().rposition(|word| is_commit(word)))
            .or_else(|| words.iter().rposition(|word| is_count(word)));
        bare.map(|at| around(at, "", false)).or_else(|| {
            let at = words
                .iter()
                .rposition(|word| is_count(split(word).1) || is_dotted(split(word).1))?;
            Some(around(at, split(words[at]).0, false))
        })
    }
}

/// Whether the words after two versions differ only in which commit, stage or hotfix each build is.
pub fn end_alike(one: &[&str], other: &[&str]) -> bool {
    // A hash may look like a code, so one of the two may.
    let has_commit = one.iter().chain(other).any(|word| is_commit(word));
    let telling = |word: &&&str| {
        let is_hash = has_commit && word.len() >= DIGITS_IN_A_COMMIT && is_hex(word);
        !is_hash && !is_stage(word) && split(word).0 != "hotfix"
    };
    one.iter().filter(telling).eq(other.iter().filter(telling))
}

/// The letters of a word that may be a game's name, as `kestrel2` may. A commit is none, even after git's `g`.
pub fn stem(word: &str) -> Option<&str> {
    let (letters, rest) = split(word);
    let is_hash = word.len() >= DIGITS_IN_A_COMMIT && is_hex(word.trim_start_matches('g'));
    let is_numbered = letters.len() >= LETTERS_IN_A_NAME && is_number(rest) && !is_hash;
    Some(letters).filter(|_| (rest.is_empty() || is_numbered) && !is_stage(word))
}

/// Whether two names differ only in a commit. One hash in eleven looks like a code, so one of the two may.
pub fn differ_in_a_commit(one: &str, other: &str) -> bool {
    let (one, other) = (words(one), words(other));
    let are_commits = |one: &str, other: &str| {
        one.len() == other.len()
            && is_hex(one)
            && is_hex(other)
            && (is_commit(one) || is_commit(other))
    };
    one.len() == other.len()
        && one.iter().zip(&other).all(|(one, other)| one == other || are_commits(one, other))
}

/// Whether a word says only how finished a build is.
pub fn is_stage(word: &str) -> bool {
    ["alpha", "beta", "rc"].contains(&split(word).0.trim_end_matches('.'))
}

pub fn words(name: &str) -> Vec<&str> {
    name.split(['-', '_', '/', ' ']).collect()
}

/// Before and from the first digit.
pub fn split(word: &str) -> (&str, &str) {
    word.split_at(word.find(|it: char| it.is_ascii_digit()).unwrap_or(word.len()))
}

/// Such as `1.0`, `2.1b` and `v2`.
fn is_version(word: &str) -> bool {
    is_dotted(word) || word.strip_prefix('v').is_some_and(|it| is_dotted(it) || is_number(it))
}

fn is_dotted(word: &str) -> bool {
    let starts_with_a_digit = |rest: &str| rest.starts_with(|it: char| it.is_ascii_digit());
    word.split_once('.').is_some_and(|(major, rest)| is_number(major) && starts_with_a_digit(rest))
}

/// Whether it starts like `20270109`.
fn is_date(text: &str) -> bool {
    let date = text.get(..8).filter(|it| is_number(it)).and_then(|it| it.parse::<u32>().ok());
    date.is_some_and(|it| {
        matches!((it / 10_000, it / 100 % 100, it % 100), (2000..2100, 1..=12, 1..=31))
    })
}

fn is_commit(word: &str) -> bool {
    // Letters and then a number, as in `ab10442`, are more often a product's code.
    let (_, rest) = split(word);
    word.len() >= DIGITS_IN_A_COMMIT && is_hex(word) && !rest.is_empty() && !is_number(rest)
}

fn is_hex(word: &str) -> bool {
    word.bytes().all(|it| matches!(it, b'0'..=b'9' | b'a'..=b'f'))
}

fn is_count(word: &str) -> bool {
    word.len() <= DIGITS_IN_A_COUNT && is_number(word)
}

fn is_number(word: &str) -> bool {
    !word.is_empty() && word.bytes().all(|it| it.is_ascii_digit())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_gives_its_product_only_if_it_has_a_version() {
        let product = |name| Versioned::of(name).map(|it| it.product.join("-"));
        for version in
            ["1.0", "2.1b-rc1", "v2", "41", "41-win64", "3fa9c1", "2027-01-09", "20270109"]
        {
            let name = format!("kestrel-{version}");
            assert_eq!(Versioned::of(&name).unwrap().product, ["kestrel"], "{name}");
        }
        for (name, expected) in [
            ("kestrel1.0", Some("kestrel")),
            ("kestrel-r2", Some("kestrel-r")),
            ("kestrel-2-1.0", Some("kestrel-2")),
            ("sku-10442-7", Some("sku-10442")),
            ("sku-10442", None),
            ("sku-ab10442", None),
            ("app-440", None),
            ("acme-facade", None),
        ] {
            assert_eq!(product(name).as_deref(), expected, "{name}");
        }
    }
}
