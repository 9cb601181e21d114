# Seed aws-lc from the kernel

`tidecast init` took ten times as long as `tidecast token`, though both do a few Ed25519 operations.
Callgrind showed why: the first random number in a process makes aws-lc gather CPU jitter entropy.
Every console's first handshake would pay that too. For 2,000 lab consoles on one machine it comes to
over a minute of CPU, inside the window in which they arrive.

| aws-lc built with | Instructions in `init` | User CPU for 20 runs, three times |
|---|---|---|
| Its default, CPU jitter | 422 million | 0.94, 0.66, 0.86 s |
| **`AWS_LC_SYS_NO_JITTER_ENTROPY=1`** | 2.6 million | 0.09, 0.08, 0.08 s |

The setting is in `.cargo/config.toml`, and leaves the operating system's generator as the seed.
`cargo install --git` and programs that embed the library don't read that file. They work the same,
with about 35 ms more CPU at the first handshake, unless they set the variable when building.
