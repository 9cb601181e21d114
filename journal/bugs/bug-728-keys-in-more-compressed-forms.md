# Bug 728: `publish` missed keys in zlib, xz, bzip2 and LZ4 data

**Found by** a reading of the manual's limits.

**How it showed.** A build with a private key in a `.tar.xz`, or in a pack of zlib entries, was published.

**Cause.** The search opened only gzip, ZIP and Zstandard. It also skipped whatever a false start had read over.

**Fix.** It opens the four other forms too, and skips only a stream that ended well.

**Still open.** No search can open every form, as some have no header and some are proprietary. A key of 0.2 to 0.4 is encoded exactly as one from OpenSSL is, so nothing tells it from a game's own. Each has a test that is expected to fail.

**Cost.** Three more libraries in the program, one under the licence of bzip2. Random bytes have about 64 false starts of zlib in each MiB.

**Test.** `a_key_is_found_in_a_pack_of_zlib_lz4_or_bzip2_entries`. It was seen to fail without the fix.
