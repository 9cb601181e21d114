# Bug 1900: an import that was run again undid a withdrawal

**Found by** a model that tested mirrors, before any release had them.

**How it showed.** A provider withdrew the live build. The platform's job then imported its bundles again, and players got the build.

**Cause.** `import` shares its upload with `publish`, where the same folder brings a withdrawn build back on purpose. Holding it did nothing, since its branch still named it.

**Fix.** `import` refuses a build that the fleet has withdrawn, unless it is given `--restore`. It looks before the upload and again before the index. The fleet does not make that check itself, so a withdrawal in the instant between that look and the index is still undone.

**Tests.** `a_fleet_imports_held_builds_and_preloads_and_a_folder_goes_on_from_either_source`.
