//! The Tidecast edge server.
