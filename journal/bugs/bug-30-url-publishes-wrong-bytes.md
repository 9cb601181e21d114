# Bug 30: `publish` bound a name to an old download of a URL, or to half a file

**Found by** the tester of the operator's commands.

**How it showed.** A `publish` of a URL failed after its download, because the name was taken. The studio replaced the file, and `publish URL --unchecked` under a new name
listed the old bytes without one request to the server. Separately, nginx passed on a stream that stopped halfway each time. It ended its chunks cleanly, both copies
were the same, and 2 MiB of 4 were listed with exit 0.

**Cause.** Each was a conclusion that the evidence did not support. `--unchecked` means "don't ask again after the last byte", and the code also read it as "don't ask at all if a whole copy
is in the spool". And a clean end of chunks was taken to show that a body is whole, though it only shows that the last proxy was alive.

**Fix.** Only a hash lets a kept copy stand without a request. A body needs a stated length, or the operator's word. `Head::is_framed` is gone.

**What was rejected.** The shortcut existed for a signed link that expires during the transfer, whose copy can't be confirmed. The first idea was to mark such a copy, and let `--unchecked` take only
a marked one. That leaves the same bug for the marked copy, a day later. The error now names the copy, and the operator who wants those bytes publishes that file.

**Cost.** A URL that answers in chunks with no length now needs `--expect-hash`, `--expect-size` or `--unchecked`, as the manual already said.

**Tests.** `a_copy_that_an_earlier_command_kept_is_not_taken_for_what_the_url_gives_now`, and the chunked row of `a_url_that_cannot_be_relied_on_leaves_no_title`.
That test's last step used the shortcut, and now publishes the kept file and checks its hash.
