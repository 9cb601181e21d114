# The C library

## Its shape

| Question | Choice | Why |
|---|---|---|
| Calls that block, or a loop to poll | They block, and any thread can steer them | It is the Rust library's shape, so no logic is written twice. A program with its own loop can drive `tidecast-receiver` |
| A panic | The library has its own build profile, which unwinds, and each call catches | The program's profile aborts, which would end the game |
| Clashing symbols | The static library is relinked into one object that exports only the header | A console has its own TLS library, and perhaps other Rust code |
| Later versions | Each struct starts with its size | A setting that an older library lacks is an error, and not ignored |

No other option was built, so there are no figures to compare.

## A crash under Valgrind

The example died under Valgrind 3.19 with a segmentation fault, at the network thread's first reading of the clock. It ran cleanly
by itself and under AddressSanitizer. With symbols, the read was in `rustix`, which checks the header of the vDSO, the kernel's code
for reading clocks. It gets that address from the kernel, with `PR_GET_AUXV`. Valgrind unmaps the vDSO and takes it out of the list
that the program starts with, but passes that call through, so the address was stale.

So no memory was corrupt, but no SDK engineer could have used Valgrind on a program with the library in it. The feature
`use-libc-auxv` has `rustix` ask libc instead (fe9d65a). Valgrind then reported the unset padding in a request to join a group, which
is now a field. CI runs the example under Valgrind, and fails on any error or leak.

## A receiver for C

A console maker brings its own sockets, threads and storage, so `Client` itself is offered to C.

- **One queue of actions.** Rust callers poll outputs, transmits and the deadline apart, and must close in a set order. In C that is
  one call, `tidecast_receiver_poll`, which also splits batched datagrams and says goodbye to the edge. Callbacks were the other option.
  They would let a program call the receiver from inside itself, which Rust's aliasing rules forbid.
- **Rows are opaque bytes with a checksum** that covers the title's hash. A program then needs no notion of columns, and a row that
  is torn, rotten or another title's is ignored. The price is that a resume reads every row once.
- **The decoder is a handle of its own**, so that each thread can have one.
- **Windows is the other system**, since MinGW is one Debian package. The earlier check only type-checked two crates, with the C
  build scripts stubbed out. Now AWS-LC is compiled and the example is linked. It has not been run on Windows.

Valgrind reported an uninitialised jump in the receiver's `Gateway::max_groups`. The optimiser had compared the time inside an
`Option<(usize, Time)>` before its tag, which is harmless. A plain pair removed the report, so the library still needs no suppression.

## TCP for a receiver

A console maker's homes block UDP as often as anyone's, and without TCP a receiver also costs a relay twice the CPU and can't use a cache. The Rust `Client` hands its caller a `rustls` config, which C can't use.
Giving C the plain bytes would have each maker pin relays' keys in its own TLS stack. So the library does the TLS, and the program only connects, sends and receives. It holds its first bytes until it is told
that the connection is made, so the program needs no queue. It is asked for by a call, since a program that ignored the new actions would lose 0.7 s at its first relay.
