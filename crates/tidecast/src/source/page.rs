//! Notices what servers send with the status 200 in place of a file.

use tidecast_http::Url;

use super::response::Head;

/// How much of a body is looked at. A text that is any shorter may be a message.
pub const START_BYTES: u64 = 64 << 10;

/// Why a body that starts with `start` is probably not the file that `url` names.
pub fn doubt(url: &Url, head: &Head, start: &[u8]) -> Option<String> {
    let text = String::from_utf8_lossy(start).to_ascii_lowercase();
    let text = text.trim_start_matches('\u{feff}').trim_start();
    let is_page = head.media_type.contains("html")
        || (text.starts_with('<')
            && ["<!doctype html", "<html"].iter().any(|tag| text.contains(tag)));
    let path = url.path().to_ascii_lowercase();
    let is_unasked = |kind: &&str| head.media_type.ends_with(kind) && !path.ends_with(kind);
    let is_text = |letter: char| letter.is_whitespace() || !letter.is_control();
    let is_message = start.len() < START_BYTES as usize
        && str::from_utf8(start).is_ok_and(|all| all.chars().all(is_text));
    let what = match ["json", "xml"].into_iter().find(is_unasked) {
        _ if start.is_empty() => "no bytes".to_owned(),
        _ if is_page => "a web page, such as one that asks to sign in".to_owned(),
        _ if text.starts_with("version https://git-lfs") => "a Git LFS pointer".to_owned(),
        Some(kind) => format!("{}, such as an API's error or a listing", kind.to_uppercase()),
        None if is_message => {
            format!("a short text, such as an error: {:?}", format!("{text:.80}"))
        }
        None => return None,
    };
    Some(format!("{} sent {what}", head.resource))
}
