# Bug 903: an edge that was too small for the history aborted with no reason

**Found by** the tester of load and limits, and for a migrated fleet by the tester of known bugs.

**How it showed.** "memory allocation failed", on an edge with a new disk, or with a first entry of 130 MB.

**Cause.** Room was checked between the node's steps, and one step read and applied the whole archive. A first entry was copied and decoded before anything counted it.

**Fix.** The chain itself refuses an entry that would outgrow the edge, before it opens it, so every source of entries passes one check. It counts a first entry's consoles without keeping them.
A read of the archive stops once it has too many bytes, and the local copy's length is checked before it is read.

**Cost.** A limited edge decrypts its first entry twice. It no longer parses its whole copy twice. One object from a bucket or an archive server is still received before its size is judged.

**Test.** `a_first_entry_that_would_outgrow_an_edge_is_not_read`.
