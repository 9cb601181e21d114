# Bug 33: installing an edge's folder again kept the old one

**Found by** the tester who followed the manual to the letter.

**How it showed.** After certificates were renewed and the old ones revoked, "Replace the disk" brought an edge back with its revoked certificate.

**Cause.** The only recipe was `cp -r edge-N /etc/tidecast/edge`. When the target exists, that copies into it, and makes `edge/edge-N`. The packages' test ran the recipe once, from its own copy of the commands.

**Fix.** `cp -rT`. The command that starts the edge has also left that block, since a restore installs the folder *before* it puts the backup back, and must not start the edge yet.

**Cost.** None.

**Test.** `the_manuals_commands_install_an_edges_folder_over_an_older_one` reads the commands from the page, and runs them twice.
