# Bug 673: a sparse save was taken for a pack that 0.5 had half freed

**Found by** a reading of `claim.rs`.

**How it showed.** Under a journal of 0.5, a save was deleted with no word if it had its template's first piece, and the player's bytes beside a hole. One of over 64 MiB needed no piece of the build at all.

**Cause.** One piece of the build was taken as proof for bytes that no hash covers.

**Fix.** Such a file is the build's only if each piece is a build's or is all blank. Otherwise it is kept, unless it is over 64 MiB and has a piece of the build that is not blank. The application is then told.

**What failed.** Only the whole of a piece has a hash, so nothing can prove the bytes beside a hole. An older test demanded that a pack of 3 MiB in that state leave no copy, which is this very bug. `a_short_file_is_kept_if_it_has_bytes_beside_a_hole` has its input, and expects the copy.

**Cost.** An update that 0.5 left unfinished may keep a half-freed pack, and need room for it.

**Test.** The first three tests in `tidecast-builds/tests/updates/old_journals.rs`. Each failed without the fix.
