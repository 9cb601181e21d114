# Bug 712: private keys in plain files were published

**Found by** the tester of a studio's season.

**How it showed.** A player got `archive.key` in a tar, a login key as a JWK and in JSON with escaped slashes, and `admin.key` as UTF-16 inside a larger file. The manual admitted to missing compressed files, and all past 64 MiB of a single file.

**Cause.** Only PEM was looked for at any offset. Every other form had to be a whole small file.

**Fix.** `key_search/forms.rs` finds DER, PEM, base64, hex and JWKs at any offset, in text of 8 or 16 bits. All of each file is searched, and so is gzip, ZIP and Zstandard data wherever it starts, to three layers.

**What else was weighed.** The first version opened a decoder at every magic number. The tester of the fixes for players and studios stalled it for over 40 s with an image of the colour #1F8B08. False starts are now counted, and bytes that a decoder has read are not tried again. `a_key_is_found_after_a_million_pixels_that_each_look_like_the_start_of_a_gzip` guards that.

**Cost.** A single file is read once more in full, and compressed data is unpacked, on one core. In three runs of a development build on a busy machine, the search took 1.0 s of user time for 1 GiB of random bytes, and 2.8 to 3.3 s for 500 MiB of libraries under gzip, where 0.5 took 0.02 s for each. Other kinds of compression are still not opened, and of an inner layer only the first MiB is.

**Test.** `a_key_that_tidecast_made_is_refused_under_any_name_and_in_any_form`, which fails with 0.5, and `a_jwk_of_each_kind_is_found_inside_a_string`.
