# `repair-settings` advised a rebuild although another node had the settings

**Found by** a developer (a model), who damaged the settings 12 times during about 20 changes a second.

**How it showed.** Five calls asked for `--confirm`, which may lose tokens and overrides. The same command through another node then
repaired the settings without a loss.

**Cause.** A node that has not read the last change before the damage has no current copy, and its message named only the rebuild.

**Fix.** The message first advises the other nodes. The command does not ask them itself.

**Test.** `TestUnconfirmedRepairAdvisesTheOtherNodesFirst` in `internal/tenant`.
