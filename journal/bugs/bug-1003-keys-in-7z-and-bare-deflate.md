# Bug 1003: `publish` missed keys in 7z archives and in deflate streams with no header

**Found by** a reading of the manual's limits.

**How it showed.** A build with a private key in either form was published.

**Cause.** The search had no reader for 7z, and opened a stream only at a magic number.

**Fix.** It opens 7z at any offset with `sevenz-rust2`. It also looks at each offset that no other decoder has read for the start of a deflate block whose own code is complete. Small files have the fixed code, so there it looks for the bits of a key's marks, and decodes from each offset just before. An archive that can't be opened is still published, since games ship encrypted ones.

**What failed.** The first version took any block that began as text in the fixed code for a start. A new tester hung it for a minute with a tile map of 128 KiB, which decodes so at nearly every offset, and then again in each layer. It also missed DER, and skipped the start of a stream that followed one with no checksum. `only_a_real_block_with_its_own_codes_is_a_start` and `a_key_is_found_in_a_small_bare_stream_and_after_a_stream_with_no_checksum` guard those.

**Cost.** On one core of a busy machine, a development build searched 256 MiB of random bytes in 3.5 s of user time, where it took 0.3 s. Libraries took 3.5 s and 0.4 s. That is one run of each. The search for complete codes runs on all cores.

**Still open.** Other forms without a header can't all be tried. Oodle is secret, and bare LZMA needs settings that the stream lacks, so to the search they are like encryption. Refusing all data that looks random would refuse nearly every game.

A lone key from before 0.5 has the same bytes as one that OpenSSL makes. Only a list of public keys could tell them apart, and the fleet's own folder already uses the only such list. Refusing every unknown Ed25519 key would refuse games that ship their own.

**Tests.** `a_key_is_found_in_compressed_data_that_has_no_header`, whose earlier form failed in CI as expected, and `a_key_is_found_in_a_7z_archive_and_a_damaged_one_is_published`, which was not run on the old code.
