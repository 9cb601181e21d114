# Bug 2322: a revoked edge went on reading the history

**Found by** a tester. An edge that had been revoked had the whole later history, byte for byte, and the history has the keys of preloads.

**Cause.** Its peers shut it out, so it had no leader, and an edge with no leader reads the archive. An archive's server refuses it, but a folder or a bucket knows nothing of certificates.

**Fix.** An edge that knows its own certificate to be revoked asks the archive nothing more, and says so in its log and its health. It often learns that only from the archive, and one that was down finds the revocation and all later entries in one read. So it checks each read before it keeps any of it, and keeps only the list of revocations. A new certificate ends this.

That binds only our own program. A thief has the archive's key, and whatever gave the host access to the store. So `certificate revoke` names the step that shuts the host out of a folder or a bucket, and the manual has it.

**What is left.** An edge that is removed and not revoked still reads the archive, on purpose, since it may be the last to have a confirmed change.

**Tests.** `a_revoked_edge_takes_no_later_change_from_the_archive_even_if_it_was_down`, `history/revoked-edge-goes-on-reading-the-history.py`, and with MinIO `revoking_an_edge_names_the_step_that_shuts_its_host_out_of_a_bucket_and_that_step_works`.
