//! The one spelling of a console's identity.
//!
//! Identities pass through spreadsheets, editors and chat, which add marks that no one can see. Tokens
//! and revocations are both reduced to this spelling, so two that look the same name the same console.

use icu_normalizer::ComposingNormalizerBorrowed;
use icu_properties::CodePointSetData;
use icu_properties::props::DefaultIgnorableCodePoint;
use tidecast_wire::ids::{ConsoleId, NameError};

/// Reads an identity. It drops invisible characters and the white space at either end, makes every
/// other kind of space a plain one, and composes accents (Unicode NFC). Case still matters.
pub fn console_id(text: &str) -> Result<ConsoleId, NameError> {
    let invisible = CodePointSetData::new::<DefaultIgnorableCodePoint>();
    let plain = |c: char| if c.is_whitespace() && !c.is_control() { ' ' } else { c };
    let visible: String = text.chars().filter(|c| !invisible.contains(*c)).map(plain).collect();
    ComposingNormalizerBorrowed::new_nfc().normalize(visible.trim()).parse()
}
