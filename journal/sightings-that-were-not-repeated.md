# Sightings that were not repeated

Testers saw each of these once, or only by reading, and had no time to repeat it. None has a script, so none is counted as a bug or as ruled out.

| Part | What was seen | What is known |
|---|---|---|
| Branches | A scheduled rollback was called off 0.5 s before its time, while two edges of five stuttered. One edge made the move, and a launcher installed the old build. | The command returned 2.7 s after that time. An edge that is out of touch serves for up to 2 s, which may explain it. |
| Downloads | A sector of `PATH.partial` that stayed bad after a write failed three runs in a row. | Nothing wrong was called verified. |
| Gateway | A response was silent for 30 s as its grace ended. | It may have been waiting for a token, which promise 3 allows. |
| Publishing | A studio's publish across a wipe of the edges said that there was no working majority, though there was. | It was not traced. |
| Publishing | Text that is dense in `"kty"` slows the search for keys to about 9 s for each MB. | It was measured once, at 705ec013. |
| Upgrades | `status --wait` stalled on a relay while edges of 0.5 still ran. | It came only in runs in which a build could not be published again. |
| Alerts | No alert fires for [a ban that has lapsed](bugs/bug-1225-status-forgot-a-lapsed-ban.md). | This was read from the code. `status` and `watch` name it. |
