# `repair-settings --bucket` turned authentication off

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** After the repair, a node that still had `--auth=header` served any tenant without a token.

**Cause.** Without the root the mode was empty, which trusts the header. An older root's `header` had the same effect.

**Fix.** The repair writes `token`, unless the newest root is readable and says `header`. The text of the confirmation names the
mode.

**Tests.** `TestRepairTrustsTheHeaderOnlyIfTheNewestRootDoes`.

**Cost.** A cluster in the mode `header` that lost its root needs `admin auth set header` after the repair.
