# Bugs 959, 940 and 941: three commands on keys and certificates that exited 0 wrongly

**Found by** the tester of the operators' tools. Each of its three scripts fails on the old program and passes on the new one.

| Bug | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| 959 | A failed `certificate revoke --superseded` exited 0 when it was repeated, and the old certificate later withdrew a title. | The first run had written the folder's list, so the second found nothing to do and told no edge. | It always passes the folder's list on, and waits for the archive. | `superseded_certificates_are_unconfirmed_however_often_they_are_revoked_in_an_outage` |
| 940 | `token-key rotate` trusted a key again that had been removed. | An unfinished rotation leaves its key in the folder, and the next went on with it unasked. | It asks the fleet, and makes a new key if that one was removed. | `a_rotation_that_is_run_again_trusts_no_key_that_was_removed_meanwhile` |
| 941 | A certificate for 2 s worked for 30 days, and `renew` from a slow machine stopped the fleet. | Only the serial number went by the fleet's clock. | A certificate's end, and whether it has expired, go by it too. | `a_certificates_life_counts_from_the_fleets_time` |

The first two tests were seen to fail on the old program. The third was not run on it.

**Cost.** Once a folder has any revocation, `--superseded` needs a running fleet even if nothing is superseded. With no majority to tell the time, a certificate still ends by the clock of the machine that issues it.
