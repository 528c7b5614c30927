# A YAML alias inside `retention_stream` was refused

**Found by** an independent tester (a model), on public reports.

**Cause.** The list was encoded alone and parsed again, which lost the anchors outside it and the line numbers.

**Fix.** The node is decoded itself, and each rule checks its keys. The same tester's lead on sizes held too: in Loki's overrides, `256K` was 256,000 bytes and `256KB` 262,144. Both are now the latter.

**Tests.** `TestRetentionRulesMayUseAliasesAndErrorsNameTheirLine` and `TestLokiSizesHaveBinaryUnitsInEachSpelling`.
