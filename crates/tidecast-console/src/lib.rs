//! The library that a console embeds to download from a Tidecast fleet.
