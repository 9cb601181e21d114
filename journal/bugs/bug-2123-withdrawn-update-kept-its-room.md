# Bug 2123: an unfinished update to a withdrawn build kept its room

**How it showed.** A player had staged part of an update when its build was withdrawn and its branch rolled back. The staged files stayed until the next build came.

**Cause.** Only an update deletes other builds' files. A check of the installed build spares them, as a launcher may check a game while its update is paused. Nothing in the folder named their build, so nothing could ask about it.

| Option | Outcome |
|---|---|
| Delete them when the update is refused as withdrawn | It misses the player who had stopped before that, and who never asks for that build again |
| Delete them in any check that follows a branch | It would end the download of another branch's build |
| Name the build in a small file, as a preload does, and have a check ask the fleet | Chosen. Any answer but "withdrawn" keeps them |

**Cost.** An update writes one more small file. A check makes one more look-up while an update is unfinished. A preload is still not asked about, since a whole crowd has one for days and checks at every start.

**Test.** `a_check_deletes_what_an_unfinished_update_has_staged_only_if_its_build_is_withdrawn`.
