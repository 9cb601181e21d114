# Bug 609: periodic loss threw a generation away

**Found by** the tester of the console.

**How it showed.** With every 13th packet lost, progress fell back again and again.

**Cause.** Each layer then always lacks one column. A row was stored whole if any of its columns was needed, so the others filled the region, and a full region is taken for rot.

**Fix.** The receiver takes out of a row each column that has a quarter more than its generation can need.

**What was rejected.** Taking out every column that has enough. That would copy rows at the end of every generation, and give up spare symbols that make decodes succeed.

**Cost.** A look at 13 counts for each row.

**Test.** `loss_that_hits_one_column_does_not_fill_the_room_with_the_others`.
