//! The escapes of programs' strings, of XML and of URLs.
//!
//! A parser for any one of those would need to know where a string starts, and would refuse what lies around it.

/// The text with one layer of escapes undone, if it has any.
pub(super) fn undo(text: &[u8]) -> Option<Vec<u8>> {
    let (mut plain, mut done) = (Vec::new(), 0);
    for at in memchr::memchr3_iter(b'\\', b'&', b'%', text) {
        if at >= done
            && let Some(Escape { byte, length }) = escape(&text[at..])
        {
            plain.extend(&text[done..at]);
            plain.push(byte);
            done = at + length;
        }
    }
    (done > 0).then(|| {
        plain.extend(&text[done..]);
        plain
    })
}

struct Escape {
    byte: u8,
    length: usize,
}

/// The one that `text` starts with.
fn escape(text: &[u8]) -> Option<Escape> {
    let number = |start: usize, digits: usize, radix: u32| {
        let digits = str::from_utf8(text.get(start..start + digits)?).ok()?;
        let byte = u8::from_str_radix(digits, radix).ok().filter(|_| !digits.starts_with('+'))?;
        Some(Escape { byte, length: start + digits.len() })
    };
    let reference = |start: usize, radix: u32| {
        let digits = text[start..].iter().take(5).position(|byte| *byte == b';')?;
        number(start, digits, radix).map(|it| Escape { length: it.length + 1, ..it })
    };
    let of = |byte, length| Some(Escape { byte, length });
    match text {
        [b'\\', b'n', ..] => of(b'\n', 2),
        [b'\\', b'r', ..] => of(b'\r', 2),
        [b'\\', b't', ..] => of(b'\t', 2),
        [b'\\', b'x', ..] => number(2, 2, 16),
        [b'\\', b'u', ..] => number(2, 4, 16),
        [b'\\', b'0'..=b'3', ..] => number(1, 3, 8),
        [b'\\', byte @ (b'\\' | b'/' | b'"' | b'\'' | b'+'), ..] => of(*byte, 2),
        [b'%', ..] => number(1, 2, 16),
        [b'&', b'#', b'x' | b'X', ..] => reference(3, 16),
        [b'&', b'#', ..] => reference(2, 10),
        [b'&', b'a', b'm', b'p', b';', ..] => of(b'&', 5),
        [b'&', b'q', b'u', b'o', b't', b';', ..] => of(b'"', 6),
        _ => None,
    }
}
