# Bug 602: a plain `get` left a file as neither version

**Found by** the testers of the console and of folders.

**How it showed.** With no room for a second copy, `get` began to overwrite the old file. One Ctrl-C ended it 3 s later, halfway. The same timer threw away rows that were in offered memory.

**Cause.** `get` took any file of the title's length for a damaged copy, and turned to `--in-place`. It also held that leaving is safe whatever the disk is doing.

**Fix.** Unasked, it writes in place only if all that differs is in one sector, so that the file is one version or the other at every moment. Otherwise it reports the full disk and names `--in-place`. A cancelled download is awaited until it ends. With `--in-place`, a second signal does not end the process either.

**What was rejected.** Never writing in place unasked. A plain `get` has mended a few damaged bytes on a full disk since 0.5, and that is safe to keep.

**Cost.** Wider damage on a full disk needs `--in-place`. The old file is read once before the refusal. On a hung disk, `get` needs a second Ctrl-C, or a kill with `--in-place`.

**Test.** `an_atomic_update_changes_one_sector_or_nothing` and `a_cancelled_job_is_awaited_however_long_its_writes_take`.
