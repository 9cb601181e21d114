//! The Tidecast command line.
