# Bug 2243: a build that was published in an outage got no patch from the last

**Found by** a tester. Two builds were published while the archive was out, and again afterwards, as the message asks. The second had no patch from the first, for good, and nothing said so.

**Cause.** Bases were chosen from the titles that edges serve, and fetched as a console would. A build that waits for the archive is not served.

| Option | Verdict |
|---|---|
| Warn | Dropped. An index never changes, so the warning would come too late. |
| Refuse, and name `--from FOLDER` | Dropped. A studio's job that publishes each commit would stop for the whole outage. |
| Serve such titles to a publisher's pass | Dropped. The sender would need a second catalogue. |
| **Read them over the admin connection** | Chosen |

**Fix.** Bases are chosen from the committed titles too. For one that is not served yet, a new admin call gives up to 8 MiB of it at a time, to an admin or to the studio that owns its name. The publisher proves each piece by the build's manifest, as it does for any base.

**Cost.** The admin protocol has one more call, and each use of it makes a new connection, so it is slower than a download. Edges of 0.7 lack it. The command then downloads as before, and fails with "can't get" if the base still waits, where it used to go on without the patch.

**Test.** `build-published-in-an-outage-gets-no-patch-from-the-last.py`.
