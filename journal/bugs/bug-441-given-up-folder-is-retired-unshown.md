# Bug 441: a ban that was shown late was lost by the next restore

**Found by** a tester of the operator's tools.

**How it showed.** A fleet resumed without ana's folder, and the owner then revoked her certificate. The folder turned up, and bo showed it with `--record`. The next restore did not wait for it, and served the console that she had revoked.

**Cause.** Revoking her retired the folder, though the fleet lacked its bans. Showing a retired folder listed it again, but only if the owner showed it.

**Fix.** Whoever shows a folder whose certificate is revoked or has expired copies its lost changes into their own record, with their marks, before the fleet gets them. That replaces listing the folder again.

**Weighed and dropped.** Never retiring a folder that was given up. One that is gone for good would then be awaited in every hold.

**On the way.** In the first form, an interrupted ban was not copied if the folder that was shown was read-only. A tester found that.

**Tests.** `resuming::whoever_shows_a_retired_folder_keeps_its_lost_changes` and `that_goes_for_an_interrupted_ban_in_a_folder_that_is_read_only`. Each fails without its fix.
