# Bug 4: a held fleet deleted the last copies of a confirmed title

**Found by** the tester of the core.

**How it showed.** A title was published with one edge of three down, and the logs of the other two were then damaged. The fleet came back from the old log and was held. After 35 s both edges deleted their good copies.

**Cause.** The store freed any copy that the catalogue did not list, as long as the edge had a lease. A held fleet goes on committing epochs, so it has leases. More deeply, absence from a catalogue was taken as proof that a copy is unwanted.

**Fix.** `retention.rs` keeps what the process has seen of each copy. A whole one goes only if its title is withdrawn, or if this process received it and never saw it listed. Nothing goes while the fleet is held or the edge is not current.
A copy that a held fleet did not list stays even if its title reads as withdrawn, since the lost change may be the publish that brought it back.

The same mistake was in three more places. A failed `stat` counted as a short file, which demoted a whole copy to a partial one. Any failure to open a partial copy then deleted it. And a copy whose `proofs` were gone had its `data` deleted too.

**What would not have worked.** Checking only for a hold, as the report suggested. The hold may come late, and the copies would go at `--resume`.

**Cost.** A whole copy whose publish failed stays if the edge restarts within 35 s, until the operator deletes its folder.

**Tests.** The store's `a_whole_copy_stays_if_the_log_may_have_lost_its_publish`, and the edge's `the_last_copys_bytes_outlive_its_proofs`.

## The rest: a restart after `--resume`

The first fix kept its mark in memory, so a copy whose title read as withdrawn went at the next restart. A file beside the copy would have mended only that case. An edge that is down for the whole hold
never makes the mark. Nor does one whose title `restore` withdraws for one admin, before another admin's record shows that it was published again.

The log now keeps the titles that are in doubt, and the store's own memory can only add to what is kept. A title leaves that set when a command publishes or withdraws it.
The tester of the fleet showed that a power cut then kept `withdraw` from freeing bytes that had once been withdrawn under another name. A command now settles those names too, unless a record has a lost publish of them.

**Cost.** An edge that had not yet freed a withdrawn title when a hold began keeps it until `withdraw` is run again.

**Tests.** `stamps::a_title_that_a_lost_publish_may_have_brought_back_is_in_doubt_until_it_is_withdrawn_again`, and on the real programs `backups::the_copies_of_a_title_whose_return_was_lost_stay`.
