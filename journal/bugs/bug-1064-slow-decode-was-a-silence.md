# Bug 1064: a slow decode left a console with neither data nor a refusal

**Found by** runs of the lab on starved hosts.

**How it showed.** A console had all its rows, and its decode took over 10 s or waited that long for a turn. Nothing came meanwhile, which broke promise 3.

**Cause.** A console that needed no more rows counted as owed nothing, though it lacked proven blocks.

**Fix.** It now counts as owed data until it has every block. After 4 s with none, it fetches one by unicast, even if another title has the line. If that does not come, it complains and looks for another edge as in any stall.

**What was rejected.** Having the lab excuse the wait, as the old test asked. That would hide the silence, and leave it in every real console.

**Cost.** One block every 4 s for each console whose decodes are late. Under a cap for the whole line, a title that only decodes keeps a small share.

**Test.** `a_wait_for_a_decode_is_no_silence_and_costs_few_blocks` in the simulation, which failed without the fix. It replaces the lab's test, which now checks that such a wait excuses nothing.
