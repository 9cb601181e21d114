# The last leads from outside specifications

A reading of 0.5 against the specifications of S3, NFS and Linux left leads that no entry had accounted for. None showed a bug that loses anything.

| Lead | What was done | Result |
|---|---|---|
| A bucket's answer of 409 passes for an object that exists, so an old archive is taken for retired | The code was read | Every mark and entry is now read back if its write is refused, and a missing one is an error. |
| A bucket with Object Lock refuses writes that have no checksum | `init` was run on MinIO with a default retention | It works there. Amazon's S3 was not tried. If that refuses, `init` and `seed-archive` fail at their first write. |
| An archive whose mount gives all files to one user can't be written | `init` was run unprivileged on such a FUSE mount | It refuses, names the archive and the error, and makes no fleet. NFS with `all_squash` was not tried. |
| A running game is missed on a disk that ignores case | The code was read, as this kernel has no such ext4 | Open files are now [compared by inode](bugs/bug-662-sandboxed-game-was-not-seen.md), and not by name. |
