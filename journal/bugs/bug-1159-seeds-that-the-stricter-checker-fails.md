# Bug 1159: five more seeds that fail now that the checker excuses less

**Found by** a sweep of fresh seeds of the fleet's simulation, after [its excuses were narrowed](bug-1035-excuses-that-were-left.md). They are **not mended**. No fix has been tried, and only the ends of three traces were read, so each may be a fault of the product or of the checker.

| Seeds | Breach | What they draw |
|---|---|---|
| 3401103533, 3401112427, 3401158393 | An epoch begins that is open to a console which was said to be locked out | Hidden rollbacks and pauses. Until lately no lockout was checked in such runs. In the two that were read, the breach comes just as a pause ends. |
| 3401108259 | A second history is confirmed | Three disks of seven and the archive go back as all edges crash, and those three start a group. |
| 3401136850 | A key is used for too long | Stopped clocks, as in [bug 1158](bug-1158-key-kept-by-a-late-leaders-time.md). The cause may differ. |

**Tests.** `no_hidden_image_that_is_paused_begins_an_epoch_that_a_banned_console_can_open`, `no_second_history_begins_as_old_disks_and_an_old_archive_return_in_a_power_cut` and that of bug 1158. Each is expected to fail. The checker was not eased.

**Since then.** [Bug 1200](bug-1200-old-keys-as-paused-edges-wake.md) and [bug 1204](bug-1204-two-seeds-beyond-the-limits.md) settle all five.
