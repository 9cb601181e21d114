# Bug 827: `migrate` forgot an embargo, or refused a fleet for good

**Found by** the tester of upgrades.

**How it showed.** An old `restore` keeps a lost title's hash and release time. After `migrate`, the same bytes were served 30 days early, and the name took other bytes. A fleet of 0.3 with such a name was refused, with advice that 0.3 can't follow.

**Cause.** Entry 1 had no place for a name without a layout.

**Fix.** Such a name becomes a withdrawn title with a layout of one byte and no channels, which the next publish of that object replaces. An empty layout was the first plan, but a layout refuses an empty object with another hash. An embargo whose object is unknown is kept too, for any bytes.

**Cost.** `list` shows such a title as withdrawn, with a size of 1 B. Names that 0.5 has dropped stay lost.

**Test.** `what_a_restore_kept_of_a_lost_title_becomes_a_reserved_name`.
