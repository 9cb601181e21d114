# Bug 90: hostile members seemed to slow an honest console up to four times

Sweeps of `hostile` found it, in seeds 41 and 7100035. The natural guess was that the hostile members took the console's share. The traces show otherwise. In both seeds the slow console is in a home that caps multicast,
and the hostile members only redraw its luck.

In 7100035 the console's one test for a cap ended early, and the next was due two minutes later. It took 54 s on 0.76 Mbit/s of channels, and not 14 s with unicast beside them. A moment's loss or queue is enough to fail that test,
so the first failure is now tested again after 5 s, if the line would otherwise be slower than any on sale. Testing every line twice was tried first, and dropped too much on lines that really are policed.

In 41 the console fills its line by unicast under a cap of 100 kbit/s, and tries more layers every 5 s. It judged that try on half a second, in which two packets more pass for a gain. A false gain ended the unicast for 10 s or more.
The try is now judged on 36 packets at least. For a while the seed passed without this, by the luck of a mistake in another change, and it failed again when that was mended.

**Test.** `seeds_that_once_broke_a_promise_keep_them_all` has both seeds.
