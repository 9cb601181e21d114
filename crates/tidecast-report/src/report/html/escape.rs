//! Keeps text from being read as markup.

/// Every text that a scenario or a console supplied goes through here.
pub fn escape(text: &str) -> String {
    let entities = [('&', "&amp;"), ('<', "&lt;"), ('>', "&gt;"), ('"', "&quot;"), ('\'', "&#39;")];
    entities.iter().fold(text.to_owned(), |text, (raw, entity)| text.replace(*raw, entity))
}
