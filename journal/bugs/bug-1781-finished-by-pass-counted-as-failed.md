# Bug 1781: a download that finished by its pass was also counted as failed

**How we knew.** `downloads_and_their_bytes_are_counted_once_though_a_paused_edge_reads_its_reports_late` found 24 finished downloads and one failure, in 3 runs of 15.

**The cause, as read.** A console that has lost its edge shakes hands with another while it uses its pass. If its last report is counted by the pass first, it leaves the new session without a word. That session began later than any other, so no edge could say that the download had gone on.

**The fix.** An edge at which a download finishes by its pass answers for any session of it that begins within the next 10 s. The test then passed 20 runs of 20. The race itself was not seen in a log.
