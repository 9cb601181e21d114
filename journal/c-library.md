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
