# Bug 2232: keys in LZMA with other settings, and deep in inner streams, were published

**Found by** a tester, who packed the authority key as a `.lzma` file with `lc=0,lp=2`. Two more misses were known: a key past the first MiB of data that was compressed twice, and one in a ZIP entry that is itself bare deflate.

**Cause.** LZMA has no magic number, and the search took its usual byte of settings for one. An inner stream was read from the outer one's current chunk alone. Forms with no header were tried only at a file's first byte.

**Fix.** Any valid settings are tried at the start of a file or a stream, and anywhere else if a whole `.lzma` header is there. An inner stream is [read to its end](../search-for-keys-in-layers.md#streams-inside-streams). Forms with no header are tried at the start of every stream that has a sure magic number, and bare deflate at that of a stored ZIP entry too.

**Cost.** An archive of compressed files now takes as long as it takes to unpack them all.

**Tests.** `key-in-lzma-with-other-settings-is-published.py`, `a_key_is_found_in_a_zip_entry_that_is_itself_bare_deflate`, and four forms in `a_key_that_tidecast_made_is_refused_under_any_name_and_in_any_form`.
