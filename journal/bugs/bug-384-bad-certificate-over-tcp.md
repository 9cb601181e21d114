# Bug 384: a home that blocks UDP heard "no edge answers" when a certificate had expired

The tester of clients found it.

**Cause.** The caller keeps a stream's TLS, and told the receiver only that the stream had ended.

**Fix.** It now passes on the error, and such an edge counts in `Wait::NoAnswer { foreign }`, whose text names an expired certificate. Unlike over UDP, the download goes on, since a captive portal answers on TCP with a certificate of its own.

**Test.** `a_bad_certificate_over_tcp_is_told` fails if such an edge is left out of the count. It does not cover the error's way from the caller to the dialer.
