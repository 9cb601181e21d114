# Bug 713: other users could read the spool, and one without permissions gave useless patches

**Found by** the tester who followed up the other reports' leads, and the tester of a studio's season.

**How it showed.** The user `nobody` read a held build and a preload's keys during a publish. With the spool on NTFS, an update that was said to take 21 kB took 21 MB.

**Cause.** The spool had the default mode. An earlier build was downloaded into it and scanned again, so it took on that disk's modes and another identity.

**Fix.** A spool has mode 700, and is refused if other users could still enter it. A base that does not come out as its index says is refused. The files of a URL's spool are private too, and must be the publisher's own.

**Cost.** A disk without permissions can't be the spool of a folder.

**Test.** `only_its_owner_can_enter_a_spool`. The refusal of NTFS was run only on the real program.
