# A command with `--bucket` converted the settings of a running earlier release

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** With the new binary installed and the nodes of 7bdbd10 still running, `admin token revoke --bucket` reported
success. The nodes could not read the new format, so the token stayed valid, and a restarted node stayed unready.

**Cause.** Each change of the settings rewrites an older format, and the command did not ask who reads it.

**Fix.** Before such a conversion, the command watches the controller's lease, and refuses if a node renews it. Nodes of this
release convert the settings at their start, so a cluster that runs on an older format is an earlier release.

**Faults of that fix**, found by an independent tester (a model):

| Fault | Correction |
| --- | --- |
| The watch of 5 s ended before another node replaced a crashed controller | It lasts 15 s, as a takeover may. |
| `repair-settings` skipped the check if the root was missing or corrupt | It also takes the format from the version marker and the pages. |
| So did any change on `5dcd682` nodes that had written no root | Without settings, an identity without locations shows that release. |

**Waiting nodes**, found by an independent tester (a model). Nodes of 7bdbd10 that restart after the loss of the root wait for the repair
and write no lease, so their bucket is that of a stopped cluster. The repair converted the settings, and the nodes stayed at 503. Nothing in
the bucket shows the release of waiting nodes, so `repair-settings` now refuses a conversion without `--allow-conversion`. The cost is that flag,
for nodes of this release that wait for a repair during their upgrade. `TestRepairDoesNotConvertTheSettingsOfAWaitingEarlierRelease` shows it.

**Tests.** `TestSettingsOfARunningEarlierReleaseAreNotConverted`, and the other tests of `cmd/ringlog/admin_settings_test.go`.

**Cost.** The first change on the bucket of a stopped earlier release waits 15 s for that check.
