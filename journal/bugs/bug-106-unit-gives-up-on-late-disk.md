# Bug 106: the edge's unit gave up for good if its disk came late at boot

**Found by** the tester of the operator's tools, who was the first to run the unit under a real systemd.

**How it showed.** A host booted while the disk for `/var/lib/tidecast` was away. The disk was mounted 5 s later, and the edge stayed `inactive`, with no restart. After a power cut with slow storage, that is every edge.

**Cause.** `StateDirectory=` makes the unit require its mount, and `Restart=` does not cover a start that failed for a dependency. The relay's unit had the same fault.

**Fix.** Each unit is also wanted by its mount.

**What was rejected.** Dropping the dependency, since the edge would then start on the empty mount point.

**Cost.** The package overrides lintian, which finds such a `WantedBy=` unusual. Mounting the disk by hand starts an enabled edge. A unit that was enabled before needs `systemctl reenable`.

**Test.** "a disk that comes late starts the edge" in `packaging/tests/installed`, which has no running systemd and checks the link that enabling makes.
