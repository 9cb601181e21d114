# Bug 1741: a key in zlib data with a small window was published inside a pack

**Cause.** [Bug 1479](bug-1479-zlib-with-a-small-window.md) left this open. Random bytes have one of zlib's 32 headers every 2 KB, and each false start set up a decoder.

**Fix.** `stray_keys/zlib.rs` finds all 32, and checks the start of the first block before any decoder is made. A stored block must repeat its length, a dynamic one must have a complete code, and a fixed one may not match bytes before its start. Random data now starts 3 decoders a MiB, where the four usual headers alone started 64.

| Scan of a GB of random bytes, on a busy core | CPU seconds |
|---|---|
| 64 pairs at a time as 16-bit numbers, and then each pair of a hit | 0.73 to 0.76 |
| 16 marks as one 128-bit number | About three times that, as it was not vectorised |
| **A plain loop that marks 8 KiB, and then `memchr`** | 0.16 to 0.18 |

The last needs the test for a multiple of 31 in bytes, which the sum of the digits in base 32 gives.

**Tests.** `a_key_is_found_in_zlib_with_a_small_window_inside_a_pack`, and `every_stream_that_an_encoder_writes_is_found`.
