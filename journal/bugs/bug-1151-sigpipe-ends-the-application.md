# Bug 1151: the C library ended its application with SIGPIPE

**Found by** the tester of clients and connectors.

**How it showed.** Programs in C downloaded through tunnels, and were off the processor for a moment while their edge restarted. One to three of 12 died of signal 13, in each of five runs. `get` never did, since Rust's `main` ignores that signal.

**Cause.** rustls writes with `write_vectored`. For a `TcpStream` that is a plain `writev`, which lacks the `MSG_NOSIGNAL` of its `write`.

**Fix.** The streams send with `sendmsg` and that flag, which costs nothing. We looked for the library's other signals: the watchdog's socket has the flag, a limit on file size is checked before any write, and a lease asks for a signal that is ignored.

**Test.** `a_write_to_a_closed_connection_raises_no_signal`, which failed without the flag.
