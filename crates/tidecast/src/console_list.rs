//! Reads the identities that an operator lists.
//!
//! Any text would pass for an identity, and revoking the wrong one leaves the right one in. So a text
//! that may be something else, or that a spreadsheet may have changed, is an error.

use std::collections::BTreeSet;
use std::fs;
use std::io::{self, Read};
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use tidecast_trust::{console_id, decode_text};
use tidecast_wire::ids::{ConsoleId, NameError};

/// The digits of a number that a spreadsheet keeps. It turns the rest into zeros.
const KEPT_DIGITS: usize = 15;
const QUOTES: [char; 7] = ['"', '\'', '`', '‘', '’', '“', '”'];
/// A word stands before any that it starts with.
const HEADING_WORDS: [&str; 21] = [
    "identities",
    "identity",
    "identifier",
    "id",
    "console",
    "subject",
    "sub",
    "player",
    "user",
    "account",
    "device",
    "serial",
    "number",
    "name",
    "steam",
    "psn",
    "xuid",
    "uuid",
    "guid",
    "gamertag",
    "email",
];
const LITERAL: &str = "or add --literal if that is the identity as it stands";

/// The identities in a file, or in standard input for `-`.
pub fn read(path: &Path, literal: bool) -> Result<BTreeSet<ConsoleId>> {
    let mut bytes = Vec::new();
    match path == Path::new("-") {
        true => _ = io::stdin().read_to_end(&mut bytes)?,
        false => bytes = fs::read(path)?,
    }
    parse(&bytes, literal)
}

/// Fails if one of the identities on a command line may not be what the operator meant.
pub fn check_arguments(consoles: &[ConsoleId]) -> Result<()> {
    for console in consoles {
        if let Some(doubt) = doubt(console.as_str()) {
            bail!("{:?} {doubt}. Give each identity alone, {LITERAL}", console.as_str());
        }
    }
    Ok(())
}

fn parse(bytes: &[u8], literal: bool) -> Result<BTreeSet<ConsoleId>> {
    let mut consoles = Vec::new();
    for (number, line) in (1..).zip(decode_text(bytes)?.lines().flat_map(|line| line.split('\r'))) {
        let cell = if literal { line } else { only_cell(line) };
        // A spreadsheet may name its separator on the first line.
        if number == 1 && cell == "sep=" && !literal {
            continue;
        }
        let console = console_id(cell);
        // An identity has no invisible characters for a mark to hide behind.
        let text = console.as_ref().map_or(cell, ConsoleId::as_str);
        if let Some(doubt) = doubt(text).filter(|_| !literal) {
            bail!("line {number}, {line:?}, {doubt}. Save one plain column of text, {LITERAL}");
        }
        match console {
            Err(NameError::Length(0)) => {}
            console => consoles.push(console.with_context(|| format!("line {number}"))?),
        }
    }
    let (first, others) = consoles.split_first().context("it names no console")?;
    ensure!(
        literal || !is_heading(first.as_str(), others),
        "it starts with {:?}, which is like a column's heading. Delete that line, {LITERAL}",
        first.as_str()
    );
    Ok(BTreeSet::from_iter(consoles))
}

/// Whether a first line is made of the words for identities, as `steamid64` is, or is unlike all the others.
fn is_heading(first: &str, others: &[ConsoleId]) -> bool {
    let stem = |text: &str| text.to_lowercase().replace(|c: char| !c.is_alphabetic(), "");
    let has_digit = |text: &str| text.contains(|c: char| c.is_ascii_digit());
    let is_long_number = |text: &str| {
        let text = subject(text);
        text.len() >= 8 && text.bytes().all(|byte| byte.is_ascii_hexdigit() || byte == b'-')
    };
    let only_first_is_not = |is: &dyn Fn(&str) -> bool, fewest| {
        others.len() >= fewest && !is(first) && others.iter().all(|it| is(it.as_str()))
    };
    let mut rest = first.to_lowercase().replace(['_', '-', '.'], "");
    while let Some(word) = HEADING_WORDS.iter().find(|word| rest.starts_with(*word)) {
        rest.drain(..word.len());
    }
    // `player64` may be one of many players.
    let words = stem(first);
    let is_width = matches!(&*rest, "32" | "64")
        && (words.ends_with("id") || words == "steam")
        && others.iter().all(|it| stem(it.as_str()) != words);
    matches!(&*rest, "" | "s")
        || is_width
        || only_first_is_not(&has_digit, 2)
        || only_first_is_not(&is_long_number, 1)
}

/// A line without the quotes and empty columns that a spreadsheet puts around one cell.
fn only_cell(line: &str) -> &str {
    let cell = line.trim().trim_end_matches([',', ';']);
    cell.strip_prefix('"').and_then(|rest| rest.strip_suffix('"')).unwrap_or(cell)
}

/// Why a text may not be one identity.
fn doubt(text: &str) -> Option<&'static str> {
    // Base64 and most schemes for identities use no other marks at their ends.
    let is_mark = |c: char| !c.is_alphanumeric() && !"_-+/=@".contains(c);
    Some(match () {
        () if is_formatted_number(subject(text)) => {
            "is a number as a spreadsheet formats it, which may have lost digits"
        }
        () if is_rounded(subject(text)) => {
            "ends in zeros, as long numbers do when a spreadsheet rounds them"
        }
        () if text.contains([',', ';', '\t', '"']) => "is like a row of a table",
        () if text.starts_with('#') || text.starts_with("//") || text.contains(" #") => {
            "has a comment"
        }
        () if text.contains(' ') => "has a space, like several names, a list's item or a remark",
        () if text.starts_with(QUOTES) || text.ends_with(QUOTES) => "is in quotes",
        () if text.starts_with(is_mark) || text.ends_with(is_mark) => "starts or ends with a mark",
        () => return None,
    })
}

/// An identity without its platform.
fn subject(text: &str) -> &str {
    text.rsplit('/').next().unwrap_or(text)
}

/// As in `7.65612E+16`, `8E+16`, `1234.0` or `1.234.567`. Hex digits such as `12e34` are none.
fn is_formatted_number(text: &str) -> bool {
    let number = text.replace(',', ".");
    let is_float =
        number.parse::<f64>().is_ok() && number.contains(['.', '+']) && !number.starts_with('+');
    let mut groups = number.split('.');
    let is_grouped = groups.next().is_some_and(|first| is_digits(first) && first.len() <= 3)
        && number.contains('.')
        && groups.all(|group| is_digits(group) && group.len() == 3);
    is_float || is_grouped
}

/// A leading zero shows that it was kept as text.
fn is_rounded(text: &str) -> bool {
    let is_long_number = is_digits(text) && text.len() > KEPT_DIGITS && !text.starts_with('0');
    is_long_number && text[KEPT_DIGITS..].bytes().all(|digit| digit == b'0')
}

fn is_digits(text: &str) -> bool {
    !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parsed(bytes: &[u8], literal: bool) -> Result<String, String> {
        let list = parse(bytes, literal).map_err(|error| format!("{error:#}"))?;
        Ok(Vec::from_iter(list.iter().map(ConsoleId::as_str)).join("|"))
    }

    #[test]
    fn a_list_reads_the_same_however_it_was_saved() {
        let utf_16 = "\u{feff}a-1\r\nzoé".encode_utf16().flat_map(u16::to_le_bytes).collect();
        let texts = [
            "a-1\nzoé",
            "sep=;\na-1\nzoé",
            "\"a-1\"\nzoé;;",
            "\u{feff}zoé\r\n\r\n\u{a0}a-\u{200b}1\t\r\n",
            "a-1\rzoe\u{301}\ra-1\r",
        ];
        for bytes in texts.map(Vec::from).into_iter().chain([utf_16]) {
            assert_eq!(parsed(&bytes, false).unwrap(), "a-1|zoé");
        }
        assert_eq!(parsed("CN=a,O=b\na\u{a0}1".as_bytes(), true).unwrap(), "CN=a,O=b|a 1");
    }

    #[test]
    fn the_identities_that_login_services_give_are_taken() {
        let usual = [
            "red/auth0|5f7c",
            "o'neil@example.com",
            "player#1234",
            "-Zm9v_w==",
            "12e34",
            "+4915112345678",
            "001234.5f7c.0917",
            "76561198000000101\n76561198000000110",
            "00000000000000100",
            "david\nidris",
            "inf",
            "player64",
            "userid32\nuserid33",
        ];
        for text in usual {
            assert_eq!(parsed(text.as_bytes(), false).unwrap(), text.replace('\n', "|"));
        }
    }

    #[test]
    fn what_may_name_the_wrong_console_is_an_error() {
        let cases: [(&[u8], _); _] = [
            (b"a\r\nb,stolen\r\n", "line 2"),
            (b"\"a\",\"b\"", "row of a table"),
            (b"a\tb", "row of a table"),
            (b"a  # stolen", "has a comment"),
            (b"#stolen\na", "has a comment"),
            (b"a b c", "has a space"),
            (b"- a", "has a space"),
            (b"'a'", "in quotes"),
            (b"[a]", "with a mark"),
            (b"7.65612E+16", "lost digits"),
            (b"\"7,65612E+16\"", "lost digits"),
            (b"red/8E+16", "lost digits"),
            (b"1234.0", "lost digits"),
            (b"1.234.567", "lost digits"),
            (b"76561198000000100\n76561198000000200\na", "rounds them"),
            (b"76561198000000101\nred/76561198000000200", "line 2"),
            (b"Console_ID\r\na", "heading"),
            (b"sep=;\n\"players\";\na", "heading"),
            (b"steamid64\n76561198000000101", "heading"),
            (b"SteamID64", "heading"),
            (b"Column1\nred/76561198000000101", "heading"),
            (b"email\na@example.com", "heading"),
            (b"Kennung\np1\np2", "heading"),
            (b"a\n\nb\x01c", "line 3: a name can't contain"),
            (b"zo\xe9", "not UTF-8"),
            (b"a\0\n\0", "not UTF-8"),
            (b"\r\n", "no console"),
        ];
        for (bytes, cause) in cases {
            let error = parsed(bytes, false).unwrap_err();
            assert!(error.contains(cause), "{error}");
        }
        for argument in ["a,b", "76561198012345600"] {
            assert!(check_arguments(&[argument.parse().unwrap()]).is_err());
        }
    }
}
