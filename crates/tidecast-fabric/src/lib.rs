//! A simulated multicast network over real UDP sockets.
