//! What a decoder of text tells the search.

pub(super) enum Decoded<'a> {
    Bytes(&'a [u8]),
    /// Bytes that have the length of a key, but nothing to tell them from a hash.
    Bare {
        secret: [u8; 32],
        standing: Standing,
    },
}

/// How likely bare bytes are to be a key. The likeliest comes first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Standing {
    /// They follow a word such as `key`, and can be no name.
    LabelledHex,
    /// The same in base64.
    Labelled,
    Alone,
    /// They touch other digits, or read like a name.
    Unlikely,
}

pub(super) type Tell<'a> = &'a mut dyn FnMut(Decoded);
