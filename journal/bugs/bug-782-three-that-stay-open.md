# Bug 782: three faults of the fleet that stay open

They were found by reading the journal. None loses anything, and each now has a test that is expected to fail. No fix was built for any.

| Fault | What was weighed |
|---|---|
| `publish` needs most of the edges that keep titles | It promises that a title outlasts the loss of any minority of those edges, and only most of them can give that. Going by the voters would confirm a title that is on one disk of two. |
| Clones take turns with the real fleet | Both have the same bytes, so no rule can favour the real one. A founder could wait while another group's marks keep coming. But whichever had the archive would then keep it, and the real fleet might serve nobody at all. |
| A start from distant NFS takes over 10 s | It takes about seven calls in a row, each of ten or more round trips. Open handles on the folders would spare some, but would pin a mount that hangs. No NFS server was at hand to measure that, so the test only plays such a delay. |
