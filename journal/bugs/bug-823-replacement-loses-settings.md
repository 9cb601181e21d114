# Bug 823: a new edge lost its role, its site or its settings

**Found by** the testers of recovery and of upgrades.

**How it showed.** Repeating `replace-edge` made a voter serve and dropped its site. At the same address, it ignored the site that it was given. A new edge lacked `interface`, `ttl` and `threads`.

**Cause.** What the operator left out was taken for a default, and settings were copied from a list of five.

**Fix.** What is left out stays as the fleet has it. A new config starts from the whole of its model, so a later setting is copied unless someone decides otherwise, and it is written once.

**Cost.** None.

**Test.** `a_replacement_has_the_old_edges_role_site_and_settings_however_often_it_is_run`.
