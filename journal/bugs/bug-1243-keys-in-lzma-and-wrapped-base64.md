# Bug 1243: `publish` missed keys in LZMA, Deflate64, wrapped base64 and long Zstandard

**Found by** a reading of the known issues. The tester of the record of commands found the last two.

**How it showed.** A build was published with a key in a `.lzma` file, in a ZIP entry of either method, or in the output of `base64` or `zstd --long=31`.

**Cause.** The search read LZMA only inside xz and 7z. It decoded each line of base64 by itself, and left Zstandard's window at its default limit.

**Fix.** It opens LZMA wherever the usual five bytes of settings stand, which is how bundles and installers keep it, and in ZIP, in lzip and at the start of a file. It reads Deflate64 in ZIP, joins lines of base64, and finds a JWK in a small stream of bare deflate. Text that has `BZh` in it no longer uses up the false starts of bzip2.

**What failed.** A table of the number 93 passed for LZMA's settings, and used up its false starts. The decoder of Deflate64 reads a little past its stream, so the next entry of an archive from 7-Zip was skipped. The tests have both cases.

**Cost.** One more library, `deflate64`. In one run each on a busy machine, before the change to base64, a dry run of 128 MiB took 2.4 s of user time for random bytes where it took 2.0 s, and 9.9 s for libraries where it took 10.5 s.

**Still open.** LZMA with no header could start at nearly any zero in a pack, and no cheap test tells where. PPMd and Brotli would each take another library, and Brotli has no magic number. The tester saw bare deflate missed if it starts with stored blocks, or has some kB in the fixed codes. A file that is one such stream is now read whole (`a_key_is_found_anywhere_in_a_file_of_bare_deflate`). Inside a pack it is still missed, as it always was (`a_key_is_found_in_any_bare_deflate_inside_a_pack`). [Bug 1003](bug-1003-keys-in-7z-and-bare-deflate.md) says why a lone key from before 0.5 can't be known. `a_key_is_found_under_any_compression` used a file of bare LZMA, which is now found, so it puts that stream after a header of a pack.

**Tests.** `a_key_is_found_in_lzma_of_each_kind_and_after_other_streams`, `a_key_is_found_in_deflate64` and `a_jwk_is_found_in_a_small_bare_stream`. The old program published each of their packs but the one in xz. `a_key_is_found_under_the_largest_window_of_zstandard` and three more forms in `a_key_that_tidecast_made_is_refused_under_any_name_and_in_any_form` stand for the tester's script, which failed on it. Archives from 7-Zip, and 9,000 damaged copies of such files, were tried by hand.
