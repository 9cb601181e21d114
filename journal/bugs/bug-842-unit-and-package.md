# Bug 842: an edge's unit hung on a dead mount, and the package lacked what buckets need

**Found by** the tester of a new user's first steps.

**How it showed.** With the archive's NFS server down, a killed edge never came back under systemd. On a minimal Debian, every bucket gave only "builder error".

**Cause.** systemd looks at each path in `ReadWritePaths=` before it starts the program. The HTTP client needs the system's certificates, and its error's causes were dropped.

**Fix.** The unit names `/srv`, above the mount. The package names `ca-certificates`, and the error has its causes. The archive server's unit also starts when its disk comes late, as the others do.

**Cost.** The sandbox no longer keeps an edge from other folders below `/srv` that its user may write to.

**Test.** The tester's two scripts, of which one runs systemd and NFS in an emulated machine. CI runs neither. It has `a_system_with_no_certificates_is_named_as_the_reason_that_a_bucket_fails`, and `packaging/tests/installed` checks the package's dependency and that the unit names no path on the mount.
