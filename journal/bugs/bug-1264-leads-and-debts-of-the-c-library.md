# Bug 1264: one lead in the C library, and two tests that it lacked

**Unloading during a lookup is no bug.** A tester feared that `dlclose` would take the code away from a thread that still looks up an edge's name. It was tried with a resolver that answers only after the `dlclose`, and the application lived. The shared library is linked with `nodelete`. A plugin that has the static one stayed mapped too, since glibc keeps code in which a living thread has a destructor. `tests/known-issues/installs/c-library-is-unloaded-during-a-lookup.py` checks both.

**A later `chdir`** was mended with [bug 1155](bug-1155-update-verifies-a-folder-that-was-replaced.md), but had no test. It now has `tests/known-issues/installs/install-follows-a-later-chdir.py` and `a_relative_scratch_path_follows_no_later_change_of_directory`. The script was seen to fail with that fix taken out.

**The reserve can run out, and that is still open.** [Bug 1063](bug-1063-c-library-aborted-without-memory.md) foresaw it, and `tests/known-issues/installs/c-library-aborts-when-its-reserve-runs-out.py` now shows it, with a launcher that goes on making portable receivers. To refuse new receivers would only hide that script's case. Two decoders on two threads can need 110 MB between one call and the next, and Rust ends the process when any allocation fails.
