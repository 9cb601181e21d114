# Bug 32: `revoke` confirmed numbers that a spreadsheet had rounded

**Found by** the testers of tokens and of the manual, separately.

**How it showed.** Fifty 17-digit numbers that ended in `00` and one exact number gave "Revoked 51 consoles", and all fifty players were still served. One rounded number on the command line passed too.

**Cause.** Rounding was judged for a whole file, and only if *every* long number ended in zeros. That was meant to spare true lists, in which one 17-digit number in a hundred ends so by chance.
The manual promises a refusal if *any* identity looks rounded. Arguments never met the rule at all.

**Fix.** It is now one more doubt about a single identity, beside the others, so files and arguments share it. A number with a leading zero has been kept as text, and passes.

**What was rejected.** Refusing only when more numbers end in zeros than chance allows. That passes a true list of 1,000 with five rounded ones pasted in, and those five stay in.

**Cost.** A long true list of 16- or 17-digit numbers will nearly always need `--literal`.

**Tests.** `what_may_name_the_wrong_console_is_an_error` in `console_list.rs`. The list of usual identities had a pair that began with `76561198000000100`, which asserted the bug. It now ends in `10`.
