# Bug 2277: a reset connection to the mirror killed a C launcher

**Found by** a tester of mirrors, who proved it with a trace.

**The cause.** The HTTP client's TLS stream writes with `writev`, which raises SIGPIPE on a dead socket. Rust's programs ignore that signal, so `get` never showed it.

**The fix.** All of that client's work happens within `Client::block_on`, which now blocks the signal on its thread and discards any that was raised. A connector that writes with `sendmsg` would need no mask, but reqwest does not let its sockets be replaced.

**The cost** is four system calls for each wait.

**The test** is `tests/regressions/mirror/c-launcher-dies-of-sigpipe-when-the-mirror-resets.py`.
