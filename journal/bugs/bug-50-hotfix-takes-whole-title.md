# Bug 50: a hotfix fetched the whole title or more

**Found by** the tester of the clients, and by the tester who ran the product as it is run in the field.

**How it showed.** In four ways: when unicast brought the rest, after a second hotfix, for storage with no `read`, and on exFAT.

**Cause.** Old rows say nothing of the changed spans, yet unicast started from the title's first block, and the ledger counted each as if it helped. A generation that had changed twice was dropped. Blocks that were found in
an old version were counted, but a decode could not read them. Where no hole can be punched, discarded rows stayed in the file, and came back as the new version's.

**Fix.** Unicast fetches the changed blocks first. A generation keeps its older rows under both versions' changes, or its newer ones under the last, whichever is worth more. A decode reads found spans from the old version.
Discarded rows are overwritten with zeros where they can't be punched out. A sink with no `read` also has its first blocks copied to scratch space, up to an eighth of the title, as wanted ranges come before any row.

**What was rejected.** Keeping two versions' rows under the union of the changes. A decode has one unknown for each changed row, and those rows differ from each other. A count of discards in each row's checksum would have changed the format.

**Cost.** On a file system without holes, each generation's rows are written once more, as zeros. A generation that changed twice is read once at the start. The cases now take 4.7 MB of 42 by unicast, 13.7 MB of 42
after a second hotfix, 7 MiB in place of 155 with no `read`, and 162 MB in place of about 200 on exFAT.

**Tests.** `tests/storage/hotfixes.rs`, `where_files_have_no_holes_rows_that_were_discarded_stay_gone`, and the test of bug 49. `a_second_hotfix_costs_only_the_spans_that_either_changed` had expected the loss, and now forbids it. Those of unicast, of early blocks and of files without holes each fail with their part of the fix taken out.

**A rollback.** A later tester suspected that going from one version to another and back drops all rows. It costs what any second hotfix does: a generation that changed keeps the rows of the version that has more, less the changed spans.
`a_rollback_costs_no_more_than_a_second_hotfix` shows that, and passed with no change. To keep both sets, the scratch file would need two hash lists, which is a new format.
