# Bug 73: On a nearly full disk the gateway never evicted, or evicted for nothing

Found by the tester of the gateway and tokens.

**How it showed.** With 10 MB left for an ordinary user, a new title was cut short eight times and nothing was evicted. On a full disk, a whole title evicted another and then got 507.

**Cause.** The store counted root's reserve as free, and evicted only when a file was opened. It also renamed every whole copy to a partial one, which needs room for a resume record.

**Fix.** The store measures with the console's `Room`, and counts what unread titles really take. A download that meets a full disk evicts and goes on under the same responses. A whole copy is tried as it is, and taken for a partial one only if it is damaged.

**Cost.** A damaged copy is read twice.

**Test.** `a_disk_that_fills_costs_no_whole_title_and_makes_room_for_a_running_download`.
