# Bug 1505: an aborted socket ended the download

**Found by** a test made from other programs' field reports. After `ss --kill`, `get --wait` exited 1, though it should never give up. Some systems abort sockets so when the network changes or a device dozes.

**Cause.** The driver ends a download at any error from a read.

**Fix.** The kernel's transport opens an aborted socket again, and joins its groups afresh. To the edge the new port is a change of address, which connections already survive. The fix is there and not in the driver, so a relay's connections to its edges gain it too. A server's socket has a port of its own choice, which Linux leaves it, so it only reads on.

**Options.** To ignore the error is enough on Linux, where the next send binds a new port. But a spool's thread has ended by then. Other errors still end the download, since opening the socket again would only hide them.

**Test.** `a_console_whose_sockets_are_aborted_opens_them_again`.
