//! What the edges agree on: the replicated log, key epochs and fleet time.
