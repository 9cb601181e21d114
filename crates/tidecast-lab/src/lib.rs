//! Plays a scenario on real processes.
