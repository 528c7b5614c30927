# The bugs that the unreleased work names

`3a9f2a9` holds features and speed work that were never released, and `6ef4d56` returns the tree to `7bdbd10`. The journal of that
work names bugs. Each was checked against this tree.

| Bug | In this tree |
| --- | --- |
| A repeated ring version stops ring changes | Fixed: [ring-version-marker](../../decisions/ring-version-marker.md) |
| A rolled-back registration repeats a generation, or brings back a stop marker | Fixed: [registration-rollback-repeated-a-generation](../replication/registration-rollback-repeated-a-generation.md) |
| A manifest is restored beside a commit | Fixed: [repeated-manifest-version](../storage/repeated-manifest-version.md) |
| The settings are restored beside a change | Fixed: [settings-rollback-beside-a-change](../access/settings-rollback-beside-a-change.md) |
| The web page's steps skip lines | Fixed: [default-steps-skipped-lines](../clients/default-steps-skipped-lines.md) |
| Excess searches time out instead of getting 429 | Fixed: [query-admission](../../decisions/query-admission.md) |
| Volumes count copies | Open, and a known issue |
| A publication waits for the memory class that it holds | Not present, by reading: only rounds recheck, and they hold none of that class |
| Bugs of deletion, `topk`, packs and the audit log | Those features are not in this tree |
| A rebuild takes an unchecked joined object for a sorted one | Not present, by reading: the rebuild takes the kind from the footer |
| A split leaves expired blocks behind | Fixed: [joined-objects-keep-expired-lines](../storage/joined-objects-keep-expired-lines.md) |
| A concurrent merge writes copies after a forced compaction has listed the manifest | Possibly present (5 of 87,000 seeds there), and not reproduced here. It costs only space until the next compaction |
