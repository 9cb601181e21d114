# Bug 241: copies of blocks filled a disk that the title fitted

**Found by** reading the console's storage for bug 240.

**How it showed.** A sink that reads nothing back, with its blocks and its scratch file on one disk, ended with a full disk although the title fitted. That took a home without multicast, and less than an eighth of the title to spare.

**Cause.** Since the fix of bug 50, such a sink's first blocks are copied to scratch space. Scratch space was asked to make way only once a coded row had come, and none ever did.

**Fix.** It is also asked whenever the sink reads nothing back.

**Cost.** A few more system calls for each block of such a sink.

**Tests.** `copies_of_blocks_make_way_though_no_row_has_come`, which fails without the fix. It was not run on the real programs.
