# Bug 1461: the search for keys took many seconds on a word list and on random bytes

**Found by** a reading of the search. Polish and Czech have many words with `kty`, which is a field of every JWK.

**Cause.** There were three.

- Each `kty` had the 32 KiB around it parsed, however often that had been done.
- Every byte was tested as the start of deflate data with no header ([bug 1003](bug-1003-keys-in-7z-and-bare-deflate.md)), and each of 14 magic numbers took a pass of its own.
- A decoder that failed could have read to the file's end, and 64 could do so for each MiB. That is quadratic.

**Fix.** The text between two braces is parsed once. One pass finds every magic number, and a stream with no header is tried only at a file's first byte. No stream is opened at a byte that eight failed decoders have read. A file is searched in up to 16 stretches side by side, and so are a build's files. Keys are matched to certificates by their public halves, and no longer by trying every pair.

These are the seconds of a `publish` that is refused for a key at the file's end, in three or more runs on four cores of a busy machine. The new program had the development profile.

| Input | 0.6 | Now |
|---|---|---|
| 1.9 MB of Polish words | 15.4 to 16.4 | 0.06 to 0.10 |
| 2 MB of `kty}` | 21.7 to 22.4 | 0.10 to 0.31 |
| 8 MB of gzip headers whose stored blocks hop over each other | 12.8 to 15.7 | 0.11 to 0.25 |
| 2 MB of SHA-512 hashes in hex | 0.60 to 0.76 | 0.45 to 0.61 |
| 1 GB of random bytes | 52 to over 60 | 0.50 to 0.76, with 1.6 to 3.2 of CPU |

**What was not enough.** On one thread the GB took 1.5 to 2.5 s, of which reading it took 0.4 to 0.7. The number of stretches is fixed, since a decoder may read past its own, and stretches of a fixed size would be quadratic again.

**What broke.** The guess at bare deflate had also been finding keys in zlib streams that lack their checksum, whose last bytes the decoder keeps back. Such a stream is now read again as deflate.

**Cost.** A key in deflate data with no header, in the middle of a pack, is always missed. It was found before in some blocks. The README lists that. The time is linear in a file and in what it unpacks to, so a small file that unpacks to much still takes long. Hex is the slowest kind of text, at about 4 MB/s on a core.

**Tests.** `a_jwk_is_found_anywhere_in_a_word_list_that_is_full_of_its_mark` guards the skipping, and two more forms in `a_key_that_tidecast_made_is_refused_under_any_name_and_in_any_form` straddle stretches. Three tests of the guess went with it, and `a_key_is_found_after_a_stream_with_no_checksum` keeps their one case that has a header.
