# Bug 27: a second restore dropped an embargo

The tester of the operator's commands killed a repeat of a `publish` that gave no time, and restored twice. The first restore recorded the title as it then was listed, which it was not, and so with no time. The second took that newest file for the truth.

A release time is now a ban with its own mark, and only a command that names the mark lifts it. A `publish` with no time names none, and copies the title's bans into its own file. `restore` records an interrupted command's own facts, and nothing from a listing.

The script killed the command at its first `flock`. For a while that kill left no intent, which is bug 346. The random histories in `restores` have interrupted publishes and repeated losses. Bug 22 has the design.
