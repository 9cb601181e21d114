# Bug 607: a wanted range never came on a slow disk

**Found by** the tester of the console.

**How it showed.** A title that waited for its turn got none of a wanted range, and told its application nothing.

**Cause.** A decode that is late waits for the sweep to end, and no block is fetched of a generation that is about to be decoded. The sweep stayed the chosen channel while another title had the line.

**Fix.** Decodes are held only while the title has the line, and not once they are all that a wanted range waits for.

**Cost.** Such a decode can make the sweep's next one late.

**Test.** It was shown on the C library, with a slow drive and a title of 1 GB. There is no test in Rust yet. A simulated console that wanted a range during a sweep got it as soon without the fix, on six drives, so that test was not kept.
