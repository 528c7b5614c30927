# `apply-retention` applied the previous file

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** Run directly after the file was changed from 30 to 7 days, the command reported success, and the retention
stayed at 30 days.

**Cause.** It used the loaded copy of the file, which follows a change after two polls, and never follows an invalid file.

**Fix.** The command reads the file, refuses an invalid one, and waits until the loaded copy has the same retentions.

**Tests.** `TestApplyRetentionsUsesTheFileOnDisk`.
