# Journal

The history of the project: design decisions with the options that were tried, measurements of earlier commits, and bugs
with their causes. An entry describes the code of its time, and [open work](open-work.md) lists what is next. `scripts/write-journal-index` writes this index.

## decisions

- [Two limits of admission](decisions/admission-limits.md)
- [Admission and overload](decisions/admission.md)
- [Inputs at the agents' defaults](decisions/agent-inputs.md)
- [Aligned appends, and pacing of small pushes](decisions/aligned-appends.md)
- [Limiting a burst by the growth of its backlog](decisions/backlog-limit-by-growth.md)
- [A backup has an inventory](decisions/backup-with-an-inventory.md)
- [The workload generator and the history checker](decisions/benchmark-checker.md)
- [Probes by service, and bitmaps of blocks](decisions/block-bitmaps-and-service-probes.md)
- [Which codec compresses records and objects](decisions/block-codecs.md)
- [Version 2 of blocks and objects](decisions/block-format-2.md)
- [Block layout and the merge](decisions/block-layout-and-merge.md)
- [Sketches of blocks, and less work on unpublished data](decisions/block-sketches.md)
- [Bounded connections in a large cluster](decisions/bounded-connections.md)
- [The bucket is the only root of trust](decisions/bucket-is-the-root-of-trust.md)
- [Telling a copy of the bucket from the bucket](decisions/bucket-location.md)
- [Bursts and isolation on one-core machines](decisions/burst-isolation.md)
- [The catalog and the bucket at full size](decisions/catalog-at-full-size.md)
- [Damage in the catalog](decisions/catalog-damage.md)
- [Evaluating pipelines on columns](decisions/column-evaluation.md)
- [Compacting slices](decisions/compacting-slices.md)
- [Peer health and bucket traffic on congested links](decisions/congested-links.md)
- [Which clock a node believes](decisions/corrected-clock.md)
- [The cost of a byte in push decoding, merges and the final encoding](decisions/cost-per-byte.md)
- [A count of a burst stays on the tables, and its coordinator does little for each object](decisions/counts-of-a-burst.md)
- [Rounds are deleted](decisions/deleting-rounds.md)
- [Deletions outlast a restore, and their queries do not outlast their use](decisions/deletions-after-a-backup.md)
- [Templates read no clock](decisions/deterministic-templates.md)
- [Dividing the compaction of one tenant](decisions/divided-compaction.md)
- [Equal bulk requests are new events, unless they prove a resend](decisions/elasticsearch-document-identity.md)
- [Sketches from the encoder, and search prefixes](decisions/encoder-sketches.md)
- [Erasure](decisions/erasure.md)
- [The cost of evaluating a query on columns](decisions/evaluator-speed.md)
- [Exact counts without a merge](decisions/exact-counts.md)
- [A longer retention deletes the obsolete objects](decisions/expired-lines-stay-expired.md)
- [A longer retention stores a deletion for each expiry](decisions/expiry-deletions.md)
- [Export and import](decisions/export-and-import.md)
- [An export carries the identities of its rows](decisions/export-identities.md)
- [Memory on extreme data](decisions/extreme-data-memory.md)
- [Finding the cause of a burst on the web page](decisions/finding-a-burst.md)
- [One flow control for pushes](decisions/flow-control.md)
- [Hot-stream spreading and forwarding](decisions/hot-stream-spreading.md)
- [One replica that is in sync stands for its partition](decisions/in-sync-replicas.md)
- [Incident searches on a saturated shard](decisions/incident-search.md)
- [Volumes and cardinalities](decisions/index-endpoints.md)
- [Ingestion rules, the daily limit and otlp_config](decisions/ingestion-rules.md)
- [Rounds divide records by service](decisions/key-ranges-of-records.md)
- [Label policies: added matchers, and a deletion for the rest](decisions/label-policies.md)
- [Roll-ups of label names and services](decisions/label-rollups.md)
- [Level detection reads the whole record, and identity does not follow it](decisions/level-detection.md)
- [The level histogram during a burst](decisions/level-histogram.md)
- [A level-0 object stores its footer twice](decisions/level0-footer-copy.md)
- [A faster line codec: a trie of patterns, batches, and Huffman segments](decisions/line-codec-speed.md)
- [The line codec: a tree of shapes, lists, dictionaries and typed leaves](decisions/line-codec.md)
- [Splitting lines into text and columns](decisions/line-splitting.md)
- [Lists in filters, and operators inside a sum](decisions/lists-in-filters.md)
- [Live tail](decisions/live-tail.md)
- [Evaluating LogQL](decisions/logql-evaluation.md)
- [One service over 30 days](decisions/long-range-search.md)
- [Manifests, commits and garbage collection](decisions/manifests.md)
- [Aggregations over millions of series](decisions/millions-of-series.md)
- [Missing or old objects of the ring](decisions/missing-ring-objects.md)
- [A count of deferrals could not tell a published section from a lost one](decisions/named-deferred-sections.md)
- [Node identity, local faults and readiness](decisions/node-identity-and-local-faults.md)
- [Node keys instead of a certificate authority](decisions/node-keys.md)
- [A node's memory limit and the garbage collector](decisions/node-memory.md)
- [Reaching the object store, and simulating it](decisions/object-store-access.md)
- [OIDC tokens: keys in the background, and paced refusals](decisions/oidc-tokens.md)
- [Onboarding, query control and the audit log](decisions/onboarding.md)
- [One list of slow machines](decisions/one-list-of-slow-machines.md)
- [A node with a one-way block was never replaced](decisions/one-way-blocks.md)
- [A late settings change must not undo a later one](decisions/order-of-settings-changes.md)
- [Long outages, full disks and ring changes, with real processes](decisions/outages-and-ring-changes.md)
- [One overflow pool](decisions/overflow-pool.md)
- [Overload by one tenant's burst](decisions/overload-by-a-burst.md)
- [Small tenants share packs](decisions/packs.md)
- [A paging cursor in place of an offset](decisions/paging-cursor.md)
- [Quick refusals and partial answers](decisions/partial-answers.md)
- [Partition tasks](decisions/partition-tasks.md)
- [The fence of a longer retention was lost in a crash, and blocked other changes](decisions/pending-fence.md)
- [Placement by load](decisions/placement-by-load.md)
- [The bucket lists the published records](decisions/published-records.md)
- [Batching small pushes](decisions/push-batching.md)
- [Push decoding](decisions/push-decoding.md)
- [The costs of a push outside batching](decisions/push-fixed-costs.md)
- [Pushes on a saturated node](decisions/pushes-on-a-saturated-node.md)
- [In a large cluster, excess searches timed out instead of getting 429](decisions/query-admission.md)
- [One gate for each tenant, on its owner](decisions/query-gate.md)
- [Several query owners, and a CPU class for narrow searches](decisions/query-owners.md)
- [Query planning](decisions/query-planning.md)
- [Query scheduling](decisions/query-scheduling.md)
- [Recent searches make no bucket request](decisions/recent-data-without-the-bucket.md)
- [Which retention deletes](decisions/recorded-retention.md)
- [Refusing pushes before their bodies cross the link](decisions/refusals-before-the-body.md)
- [Replica protocol: where it departs from the first design](decisions/replica-protocol.md)
- [A retention cutoff that never decreases](decisions/retention-cutoff.md)
- [Ring controller](decisions/ring-controller.md)
- [The ring had no evidence outside its own prefix](decisions/ring-version-marker.md)
- [Rolling upgrades by one cluster version](decisions/rolling-upgrades.md)
- [Hourly totals in roll-ups](decisions/rollup-totals.md)
- [Rounds read records from the replicas](decisions/rounds-of-records.md)
- [Rounds under overload](decisions/rounds-under-overload.md)
- [Publishing large tenants in rounds](decisions/rounds.md)
- [Identity of RPC peers](decisions/rpc-identity.md)
- [An outbox for each rule group](decisions/rule-outbox.md)
- [The ruler](decisions/ruler.md)
- [One restart loop for tasks that outgrow their memory](decisions/run-with-restart.md)
- [Patterns from a sample](decisions/sampled-patterns.md)
- [One scheduler and one memory manager](decisions/scheduler-and-memory.md)
- [Running a search where the bytes are](decisions/search-at-the-bytes.md)
- [Settings changes by quorum](decisions/settings-by-quorum.md)
- [A lease of the settings](decisions/settings-lease.md)
- [Work that searches share](decisions/shared-search-work.md)
- [What the simulation found](decisions/simulation.md)
- [The owner coordinates the slices of a tenant](decisions/slice-coordination.md)
- [Replicas encode their own records](decisions/slices.md)
- [Machines at half speed, and nodes that stop for good](decisions/slow-and-stopping-nodes.md)
- [Copies of resent lines go into spare objects](decisions/spare-objects.md)
- [Searching split blocks without decoding them](decisions/split-search.md)
- [Stopping a node whose disk will not return](decisions/stop-markers.md)
- [Stored ID sketches](decisions/stored-id-sketches.md)
- [Table nodes find the copies among recent entries](decisions/table-nodes.md)
- [The rules of a live tail](decisions/tail-completeness.md)
- [One tail cursor, and only replicated records](decisions/tail-cursor.md)
- [Searching lines](decisions/text-search.md)
- [The third copy as a hedge](decisions/third-copy-as-a-hedge.md)
- [Google Cloud Storage, Azure, and one S3 SDK](decisions/three-object-stores.md)
- [Throttled reads wait](decisions/throttled-reads.md)
- [Transport between nodes](decisions/transport.md)
- [A benchmark that does not flatter](decisions/trustworthy-benchmark.md)
- [Repetitions that cannot be told from resends](decisions/undecidable-resends.md)
- [An unsupported version is not corruption](decisions/unsupported-versions.md)
- [Upgrade fixtures keep their pushes, and digests pin released files](decisions/upgrade-fixtures.md)
- [CRC-32C for uploads](decisions/upload-checksum.md)
- [Usage for billing](decisions/usage.md)
- [Verifying many small tenants](decisions/verification-concurrency.md)
- [A read describes one response, not the stored object](decisions/verified-reads.md)
- [One versioned document](decisions/versioned-document.md)
- [Web page](decisions/web-page.md)
- [The wide suite without result caches](decisions/wide-without-result-caches.md)
- [A MinLZ encoder that looks for matches only at word boundaries](decisions/word-anchored-lz.md)
- [Speed of the write path](decisions/write-path-speed.md)
- [Yielding whenever no processor is idle (reverted)](decisions/yielding-to-the-network.md)

## measurements

- [300 machines](measurements/300-machines.md)
- [The baseline](measurements/baseline.md)
- [Duration of CI](measurements/ci-duration.md)
- [Where to spend compression](measurements/compaction-cost.md)
- [The cost of a line, by stage](measurements/cost-of-a-line.md)
- [What the correctness fixes cost](measurements/cost-of-the-correctness-fixes.md)
- [The promises that the documents of b4d8a7ee had dropped](measurements/dropped-promises.md)
- [An eighth of the production load](measurements/eighth-of-production.md)
- [Fault runs on real machines](measurements/fault-runs.md)
- [The promises under faults, on 3 to 150 nodes](measurements/final-promise-check.md)
- [Where the time goes at full size, commit 7bdf6f3e](measurements/full-size-7bdf6f3e.md)
- [The production load with several query owners](measurements/full-size-several-owners.md)
- [A short production burst after the changes for slow machines](measurements/full-size-short-burst.md)
- [The production load with early refusals, the query gate and slices](measurements/full-size-with-slices.md)
- [Fuzzing the parsers](measurements/fuzzing.md)
- [Incident searches by commit](measurements/incident-searches-by-commit.md)
- [An independent test of ingestion rules, cutoffs, the outbox and the cloud stores](measurements/independent-test-of-new-features.md)
- [Ingestion after rounds of records and batching](measurements/ingestion-after-rounds-of-records.md)
- [The main job after the fixes of b4d8a7ee's bugs](measurements/main-job-after-the-bug-fixes.md)
- [The main job with node keys, the settings quorum and block version 3](measurements/main-job-after-the-cursors.md)
- [Searches over 30 days](measurements/month-workload.md)
- [An overload at a quarter of the production size](measurements/overload-at-a-quarter-size.md)
- [A quarter of the production load on a cluster that is too small for its burst](measurements/overload-with-slices.md)
- [Performance on regular lines](measurements/performance-on-regular-lines.md)
- [The promises under faults, with slices as the only path of large tenants](measurements/promise-check-with-slices.md)
- [Independent promise check](measurements/promise-check.md)
- [A random mix of heavy loads ended nodes of 256 MiB](measurements/random-mix-of-loads.md)
- [The release `5dcd682` against `9e84515`](measurements/release-comparison.md)
- [A restart with 20 GB of WAL, 3 million streams, and killed backups](measurements/restart-streams-and-backups.md)
- [Queries on a saturated object store](measurements/saturated-object-store.md)
- [Measurements on many machines](measurements/scaling-measurements.md)
- [Scaling runs](measurements/scaling.md)
- [One large scan as workers are added](measurements/scan-scaling.md)
- [The cost of searches over stored data](measurements/search-cost.md)
- [Review of structure and style](measurements/style-review.md)
- [Where the time of the main job goes](measurements/where-the-time-goes.md)
- [A zone's heal with up to 300 nodes on one machine](measurements/zone-heal-on-one-machine.md)

## bugs/access

- [Replicas of an abandoned partition accepted a revoked token](bugs/access/abandoned-partition-accepted-a-revoked-token.md)
- [A YAML alias inside `retention_stream` was refused](bugs/access/alias-in-stream-retention-was-refused.md)
- [A command with `--bucket` converted the settings of a running earlier release](bugs/access/bucket-command-converted-running-settings.md)
- [Creating many tokens at once delays pushes (open)](bugs/access/bulk-token-creation-delays-pushes.md)
- [A byte order mark became part of the operator token](bugs/access/byte-order-mark-in-the-token-file.md)
- [A crash lost tenants' latest audit entries](bugs/access/crash-lost-tenants-audit-entries.md)
- [The audit log omitted a valid operator token](bugs/access/created-token-without-an-audit-entry.md)
- [A delayed `token confirm` confirmed a later repair](bugs/access/delayed-confirmation-of-a-later-repair.md)
- [Requests that waited at a paused node applied to the next owner of a tenant's ID](bugs/access/delayed-request-reached-next-owner.md)
- [A failed second attempt canceled a slow PUT of the audit log](bugs/access/failed-attempt-canceled-slow-audit-put.md)
- [An isolated node refused requests only after 8.5 s](bugs/access/isolated-node-refused-late.md)
- [A large push that waited at a paused node reached the next owner of a tenant's ID](bugs/access/large-delayed-push-reached-next-owner.md)
- [A new token got 503 from a node without the bucket](bugs/access/new-token-unknown-without-the-bucket.md)
- [An OIDC token of a deleted tenant read the next owner's lines](bugs/access/oidc-token-reached-next-owner.md)
- [An OIDC token without the selector claim read the whole tenant](bugs/access/oidc-token-without-a-selector-read-all.md)
- [A running query returned the lines of the tenant's next owner](bugs/access/query-outlasted-a-tenant-deletion.md)
- [`repair-settings` advised a rebuild although another node had the settings](bugs/access/repair-settings-advised-a-loss-too-early.md)
- [`repair-settings --bucket` turned authentication off](bugs/access/repair-turned-authentication-off.md)
- [A repeated `repair-settings` discarded the running nodes' copy](bugs/access/repeated-settings-repair.md)
- [A replaced node gave a deleted tenant's lines to the next owner](bugs/access/replaced-node-returned-a-deleted-tenants-lines.md)
- [A removed node accepted a revoked token](bugs/access/revocation-on-removed-node.md)
- [After a restore, a revoked operator token confirmed itself](bugs/access/revoked-token-confirmed-itself.md)
- [A rotated secret was ignored](bugs/access/rotated-secret-ignored.md)
- [A secret was cut at `#` or `;`](bugs/access/secret-cut-at-comment-character.md)
- [A secret lost a quote at its end](bugs/access/secret-lost-its-last-quote.md)
- [Commands printed passwords and tokens in their errors](bugs/access/secrets-in-error-messages.md)
- [`repair-settings` refused damage that only the nodes' disks showed](bugs/access/settings-damage-known-only-on-disk.md)
- [A delayed change succeeded on settings that had lost an override](bugs/access/settings-rollback-beside-a-change.md)
- [A settings root that was set back confirmed an outdated retention](bugs/access/settings-root-set-back.md)
- [A flipped bit in the settings deleted lines](bugs/access/settings-without-checksums.md)
- [A stop after one stalled PUT lost audit entries](bugs/access/stalled-put-lost-audit-entries.md)
- [A tail without a token outlasted its tenant's deletion, and sent the next owner's lines](bugs/access/tail-outlasted-a-tenant-deletion.md)
- [The limits of a tenant named null were ignored](bugs/access/tenant-named-null-ignored.md)
- [One timeout failed the saves of later audit entries](bugs/access/timeout-failed-later-audit-saves.md)
- [`token revoke` with a token instead of its ID wrote it to the logs](bugs/access/token-in-the-audit-log.md)
- [Revived tokens, ignored parameters and the operator token file](bugs/access/tokens-after-a-repair.md)
- [`token revoke --bucket` succeeded while every node accepted the token](bugs/access/unconfirmed-revocation-succeeded.md)
- [An upload outlasted a tenant's deletion, and the ID's next owner got its lines](bugs/access/upload-outlasted-a-tenant-deletion.md)
- [A request searched for a quorum behind a slow replica](bugs/access/vote-search-behind-a-slow-replica.md)

## bugs/backup

- [The copy of an abandoned move accepted nodes](bugs/backup/abandoned-copy-accepted-nodes.md)
- [An abandoned move reported success](bugs/backup/abandoned-move-reported-success.md)
- [No node started on a backup during which the settings changed twice](bugs/backup/backup-beside-settings-changes.md)
- [A backup failed beside the first change of the settings](bugs/backup/backup-beside-the-first-settings-change.md)
- [A backup gave a deleted tenant's rules to the next owner](bugs/backup/backup-kept-a-previous-owners-rules.md)
- [A backup did not restore if a tenant was first published during it](bugs/backup/backup-lacks-new-manifest.md)
- [A copy of the bucket at the original's URL may be accepted (open)](bugs/backup/copy-at-the-url-of-the-original.md)
- [A node started on a copy of any bucket endpoint but the first](bugs/backup/copy-of-a-later-endpoint.md)
- [One corrupt level-0 object blocked every tenant of a restored cluster](bugs/backup/corrupt-level0-blocked-restore.md)
- [One damaged tenant failed the backup of all](bugs/backup/damaged-tenant-failed-the-backup-of-all.md)
- [`--deletions-from` guessed why its source lacked a request](bugs/backup/deletion-source-guessed-cancellations.md)
- [`--deletions-from` a restore of an earlier backup dropped a delete request](bugs/backup/deletion-source-of-another-branch.md)
- [`--deletions-from` an earlier branch revived a canceled request](bugs/backup/deletion-source-revived-a-canceled-request.md)
- [The empty ledgers of a ring rebuild disabled the check of a lagging replica](bugs/backup/empty-ledger-disabled-the-replica-check.md)
- [An extended audit object did not prove the descent of a backup](bugs/backup/extended-audit-object-proved-no-descent.md)
- [After a failed `rebind`, a move left no usable bucket](bugs/backup/failed-rebind-failed-a-later-move.md)
- [Each failed restore doubled the work of the next](bugs/backup/failed-restore-doubles-copies.md)
- [A forced rebind missed a running querier](bugs/backup/forced-rebind-missed-a-running-querier.md)
- [The former URL damaged the settings after a move of one endpoint](bugs/backup/former-url-with-a-kept-endpoint-damaged-settings.md)
- [Only some nodes refuse an incomplete move, and the documented repair lost their lines](bugs/backup/incomplete-move-refused-by-some-nodes.md)
- [A repeated backup that ended early lost the lines of the complete one before it](bugs/backup/interrupted-backup-damaged-the-earlier-one.md)
- [The recorded URL of a bucket was not escaped](bugs/backup/location-url-was-not-escaped.md)
- [A move accepted the objects of a restore drill](bugs/backup/move-accepted-objects-of-a-drill.md)
- [A move whose copy ended before the nodes stopped lost lines without an error](bugs/backup/move-copied-before-the-stop.md)
- [A move in the same stop as the upgrade is not checked](bugs/backup/move-during-the-upgrade-unchecked.md)
- [A move ended the delivery hold of a restored cluster](bugs/backup/move-ended-a-delivery-hold.md)
- [A move missed starting nodes with new IDs](bugs/backup/move-missed-nodes-with-new-ids.md)
- [A move of a bucket without a ring had no fence](bugs/backup/move-without-a-ring-had-no-fence.md)
- [One start with the old `--bucket` after a move made peers drop lines](bugs/backup/old-bucket-url-after-move.md)
- [An older `--deletions-from` canceled the backup's delete requests](bugs/backup/older-deletion-source-canceled-requests.md)
- [A querier with another cluster's WAL stopped a restored cluster](bugs/backup/querier-with-foreign-wal.md)
- [After a move, `rebind` changed the source of exports](bugs/backup/rebind-changed-export-source.md)
- [Rebind left the newest copy open after a further move](bugs/backup/rebind-ignored-a-further-move.md)
- [`rebind` of a copy left the original usable](bugs/backup/rebind-left-the-original-usable.md)
- [`admin rebind` retired a bucket that the cluster still needed](bugs/backup/rebind-retired-a-bucket-in-use.md)
- [A restore brought back deleted lines, although the original's bucket answered](bugs/backup/refused-original-dropped-all-deletions.md)
- [The documented repair left earlier backups damaged](bugs/backup/repair-left-earlier-backups-damaged.md)
- [A repeated `admin rebind` compared nothing, and reported success](bugs/backup/repeated-rebind-compared-nothing.md)
- [A repeated restore reported success without the omitted objects](bugs/backup/repeated-restore-hid-omitted-objects.md)
- [A repeated restore omitted an object that had been repaired](bugs/backup/repeated-restore-omitted-repaired-object.md)
- [A corrupt level-0 object that was copied again after a restore was deleted](bugs/backup/restore-deleted-a-repaired-object.md)
- [A resend without timestamps was stored again after a restore or a move](bugs/backup/restore-forgot-first-arrivals.md)
- [A restore mixed the backups of two destinations](bugs/backup/restore-mixed-two-destinations.md)
- [A restored backup of the first release expired lines after 30 days](bugs/backup/restore-of-first-release-lost-retention.md)
- [`admin restore` and `admin rebind` took over the bucket of a running cluster](bugs/backup/restore-of-live-bucket.md)
- [A restore omits lines that outlived a shorter retention (fixed by b4d8a7ee)](bugs/backup/restore-omits-lines-that-outlived-a-retention.md)
- [A restore with `--allow-damage` omitted unpublished lines without a failing query](bugs/backup/restore-omits-unpublished-lines-silently.md)
- [A restored cluster answered without the lines of a corrupt object](bugs/backup/restore-omitted-corrupt-lines.md)
- [The restore of a repeated backup returned expired lines](bugs/backup/restore-returns-expired-lines.md)
- [`restore --deletions-from` brought back a deleted tenant's lines and token](bugs/backup/restore-revived-a-forgotten-deletion.md)
- [A restore did not restart a cancel period of over 24 hours](bugs/backup/restore-shortened-a-cancel-period.md)
- [A restore skipped the intact sections of a corrupt object in a newer ledger](bugs/backup/restore-skipped-intact-sections.md)
- [An interrupted or overlapping restore gave a cluster whose nodes could not restart](bugs/backup/restore-splits-cluster-id.md)
- [A restore trusted a ledger that was newer than the manifests](bugs/backup/restore-trusted-newer-ledger.md)
- [A restore trusted a manifest that was outdated together with its marker](bugs/backup/restore-trusted-outdated-manifest.md)
- [A restored cluster was ready before it answered queries](bugs/backup/restored-cluster-was-ready-too-early.md)
- [After `restore --deletions-from`, the deletion of a resumed tenant never finished](bugs/backup/restored-tenant-deletion-never-finished.md)
- [After `tenant resume`, every deletion source counted as older than the backup](bugs/backup/resumed-tenant-refused-deletion-source.md)
- [`token revoke --bucket` failed after a restore](bugs/backup/revocation-failed-after-a-restore.md)
- [A salvage billed expired lines again](bugs/backup/salvage-billed-removed-lines.md)
- [A salvage forgot a missing object of an outdated manifest](bugs/backup/salvage-forgot-a-missing-object.md)
- [A salvage left a ledger older than its marker](bugs/backup/salvage-left-an-outdated-ledger.md)
- [A salvage left each active tenant at 503 without naming it](bugs/backup/salvage-left-outdated-manifests.md)
- [A salvage served an outdated manifest with a missing page, and lost the newer objects](bugs/backup/salvage-skipped-the-adoption-after-a-missing-page.md)
- [After a move, the next backup dropped arbitrary arrival times](bugs/backup/second-copy-dropped-recent-arrivals.md)
- [On SeaweedFS, a backup could omit a tenant's arrival times](bugs/backup/short-listing-hid-arrivals.md)
- [On SeaweedFS, an intact backup was refused after a prune](bugs/backup/short-listing-refused-a-backup.md)
- [`token revoke` on the former bucket reported success](bugs/backup/token-revoked-on-the-former-bucket.md)
- [`--deletions-from` refused valid sources without tokens](bugs/backup/valid-deletion-source-was-refused.md)

## bugs/clients

- [The documented Collector configuration dropped batches of long lines](bugs/clients/collector-configuration-dropped-large-batches.md)
- [A restart of the Collector repeats up to 100 lines of each busy file (outside Ringlog)](bugs/clients/collector-restart-repeats-a-batch.md)
- [Commands exited when one node stopped answering](bugs/clients/commands-gave-up-on-one-node.md)
- [Concurrent imports of exports with different filters repeated a line](bugs/clients/concurrent-imports-repeat-a-line-with-a-level.md)
- [`query -C` failed if `max_query_length` was below two days](bugs/clients/context-exceeded-the-query-length-limit.md)
- [The default step exceeded the limit of series](bugs/clients/default-step-exceeded-the-series-limit.md)
- [The default steps of a metric query skipped lines](bugs/clients/default-steps-skipped-lines.md)
- [The documented rsyslog action and Telegraf output exceeded the limit of a body](bugs/clients/documented-agents-exceeded-the-body-limit.md)
- [An export made stream labels of parsed fields and metadata](bugs/clients/export-made-labels-of-fields.md)
- [A failed push made `ringlog query` omit acknowledged lines](bugs/clients/failed-push-shifted-query-pages.md)
- [A filtered import after an expiry repeated lines of a large tie](bugs/clients/filtered-import-after-an-expiry-repeats-a-large-tie.md)
- [Imports repeated, reordered or omitted lines that the tenant had](bugs/clients/import-identities-depended-on-the-filter.md)
- [The first identities of imports lost and repeated lines](bugs/clients/import-identity-regressions.md)
- [An import repeated, refused or lost a line of a tie that the tenant had in part](bugs/clients/import-mispredicted-identities-in-a-tie.md)
- [An import and an agent both stored a line with an explicit level](bugs/clients/import-repeated-agent-lines-with-a-level.md)
- [An import repeated lines](bugs/clients/import-repeated-lines.md)
- [An import of a backward query reversed the lines of each timestamp](bugs/clients/import-reversed-equal-timestamps.md)
- [`export - | import -` reported success after a failed export](bugs/clients/import-verified-an-empty-input.md)
- [An import was "verified" with missing lines](bugs/clients/import-verified-missing-lines.md)
- [A killed Collector repeats its backlog](bugs/clients/killed-collector-repeats-its-backlog.md)
- [A lost object stopped an import with `--no-verify`](bugs/clients/lost-object-stopped-import.md)
- [Exports from before and after a move repeated lines](bugs/clients/move-changed-the-source-of-exports.md)
- [The documented Node.js configurations lost or repeated lines](bugs/clients/nodejs-configurations-lost-or-repeated-lines.md)
- [One logged NUL character ended `ringlog push`, and the application with it](bugs/clients/nul-character-ended-a-pipe.md)
- [Overlapping imports repeated lines](bugs/clients/overlapping-imports.md)
- [Pages of one timestamp repeated lines after a push](bugs/clients/pages-of-one-timestamp-repeated-lines.md)
- [Patterns merged different messages, and Exclude hid them](bugs/clients/patterns-merged-messages.md)
- [ringlog push exceeded the default body limit of nginx](bugs/clients/push-exceeds-proxy-body-limit.md)
- [`ringlog push` refused valid text, and garbled a mixed file](bugs/clients/push-refused-or-garbled-text.md)
- [`ringlog query` failed when a page was too large for the node or the link](bugs/clients/query-pages-too-large.md)
- [`ringlog query -n 1000` reordered the lines of a growing timestamp](bugs/clients/query-reordered-a-growing-timestamp.md)
- [rsyslog kept a quarter of a burst of equal messages](bugs/clients/rsyslog-lost-equal-messages.md)
- [A second export truncated the file that the first had finished](bugs/clients/second-export-truncated-a-finished-file.md)
- [A signal dropped the last lines of a pipe](bugs/clients/signal-dropped-the-end-of-a-pipe.md)
- [`--step` refused days](bugs/clients/step-flag-refused-days.md)
- [Telegraf lost repeated lines with a coarse clock](bugs/clients/telegraf-lost-repeated-lines.md)
- [One rejected line stopped Telegraf for good](bugs/clients/telegraf-stopped-at-rejected-item.md)
- [An import without the scope read can repeat or reorder lines (open)](bugs/clients/write-only-import-repeats-or-reorders-lines.md)

## bugs/clocks

- [A step of one clock beyond the year 2157 was trusted](bugs/clocks/clock-after-2157.md)
- [After a suspension, a node confirmed the old time](bugs/clocks/clock-after-suspension.md)
- [Records were not flushed after a clock correction](bugs/clocks/clock-correction-stopped-flush.md)
- [The clock of one machine, which ran the store and a node, expired every line](bugs/clocks/clock-of-store-and-node-expired-lines.md)
- [One zone's wrong clocks outvoted the rest](bugs/clocks/clock-peers-in-one-zone.md)
- [A clock that was 0.9 s wrong stayed uncorrected](bugs/clocks/error-below-a-second.md)
- [A forward step of the clocks discarded the right time](bugs/clocks/forward-step-discarded-the-right-time.md)
- [A few lines with future timestamps kept the whole WAL](bugs/clocks/future-line-kept-wal-segments.md)
- [One tenant's future timestamp made all tenants depend on the bucket](bugs/clocks/future-timestamp-affected-other-tenants.md)
- [Lines far in the future were omitted after a loss](bugs/clocks/future-timestamps-after-a-loss.md)
- [One tenant's fast clocks stopped the pushes of all tenants](bugs/clocks/future-timestamps-fragmented-id-sets.md)
- [A gateway's wrong `Date` header made the bucket unusable](bugs/clocks/gateway-date-header.md)
- [One node's clock step made a healthy node unready](bugs/clocks/one-clock-step-made-a-healthy-node-unready.md)
- [A node with the right clock expired lines by that of its only peer](bugs/clocks/own-clock-ignored-by-expiry.md)
- [A machine that was paused during a bucket outage kept its old time](bugs/clocks/paused-machine-keeps-its-time.md)
- [A store that rounds `Date` up counted as a wrong clock](bugs/clocks/rounded-up-date.md)
- [One node's slow clock put every tenant into each summary](bugs/clocks/slow-clock-inflated-summaries.md)

## bugs/deletion

- [A longer retention deleted lines by a guess of what had expired](bugs/deletion/assumed-expiry-deleted-lines.md)
- [A backup during the first upgrade restored expired lines](bugs/deletion/copy-during-upgrade-suspended-overrides.md)
- [One costly delete request blocked those of all tenants](bugs/deletion/costly-request-blocked-others.md)
- [A crash lost up to 80 s of scanned and refused bytes](bugs/deletion/crash-lost-scanned-bytes.md)
- [A longer retention deleted stored lines before an expiry's cutoff](bugs/deletion/cutoff-deleted-stored-lines.md)
- [A delayed append returned deleted lines to an erased WAL](bugs/deletion/delayed-append-outlasted-erasure.md)
- [A delayed cancellation undid a repeated delete request](bugs/deletion/delayed-cancellation.md)
- [A delayed `PATCH` shortened a retention after a later change](bugs/deletion/delayed-confirmed-patch.md)
- [A delayed repair returned deleted lines to an erased WAL](bugs/deletion/delayed-repair-outlasted-erasure.md)
- [A delayed delete request without `end` deleted later lines](bugs/deletion/delayed-request-deleted-later-lines.md)
- [A delayed delete request undid a cancellation](bugs/deletion/delayed-request-undoes-cancellation.md)
- [A longer retention returned a copy of expired lines that arrived before it](bugs/deletion/early-copy-of-expired-lines-returns.md)
- [An empty line after a POST shortened a later delete request](bugs/deletion/empty-line-shortened-a-delete-request.md)
- [The usage omitted a backfill after a rebuild that left the manifest empty](bugs/deletion/empty-rebuild-omitted-later-backfill.md)
- [Expired lines stayed in packs](bugs/deletion/expired-lines-in-packs.md)
- [One failed rename blocked all deletions](bugs/deletion/failed-release-blocked-deletions.md)
- [A file shortened the retention of a tenant whose lines were hidden](bugs/deletion/file-shortened-retention-of-hidden-lines.md)
- [A restart with a longer retention lost the protection against late copies](bugs/deletion/flush-before-longer-retention-was-tried-once.md)
- [The flush of a retired partition waited for itself](bugs/deletion/flush-of-retired-records-waited-for-itself.md)
- [A cache file was forgotten after a failed unlink](bugs/deletion/forgotten-cache-file.md)
- [A free WAL file was forgotten after a failed rename](bugs/deletion/forgotten-free-segment.md)
- [A former ingester kept deleted lines](bugs/deletion/former-ingester-kept-lines.md)
- [A former ingester kept deleted lines in a free WAL file](bugs/deletion/free-files-of-a-former-ingester.md)
- [A full record of removals omitted unrelated imports from the usage](bugs/deletion/full-removal-record-omitted-other-lines.md)
- [A hedged push counted its refused bytes twice](bugs/deletion/hedged-push-counted-refusal-twice.md)
- [Lines that arrived between an expiry and a longer retention were returned twice](bugs/deletion/hidden-push-stored-twice.md)
- [An idle tenant's deleted lines were omitted from the usage after an upgrade](bugs/deletion/idle-tenant-omits-usage-after-upgrade.md)
- [Lines that a paused or replaced node brought back stayed in the bucket and the caches](bugs/deletion/late-lines-stayed.md)
- [A later commit lowered the recorded cutoff of an expiry](bugs/deletion/later-commit-lowered-cutoff.md)
- [Two edits of a long `retention_stream` doubled a resent backfill](bugs/deletion/limit-on-expiries-doubled-a-resend.md)
- [The limit of 64 deletions let expired lines return](bugs/deletion/limit-on-expiries-returned-expired-lines.md)
- [A node of the earlier release committed an upgraded node's longer retention](bugs/deletion/longer-retention-forwarded-to-an-old-node.md)
- [The longest retention made the cluster forget processed delete requests](bugs/deletion/longest-retention-forgot-requests.md)
- [A push of thousands of days delayed other tenants' deletions](bugs/deletion/many-days-blocked-deletions.md)
- [A merge that also expired lines billed a resend](bugs/deletion/merge-with-expiry-billed-resend.md)
- [An old disk brought back deleted lines after their query was erased](bugs/deletion/old-disk-after-an-erased-query.md)
- [Old nodes double a resent import after a repair](bugs/deletion/old-nodes-double-import-after-repair.md)
- [Omitted usage marked no row until the upgrade was finalized](bugs/deletion/omission-marked-no-row-before-finalization.md)
- [A purge wrote each manifest page twice beside spare objects](bugs/deletion/purge-with-spare-objects.md)
- [A push after the cancel period got 204, and was erased](bugs/deletion/push-after-cancel-period.md)
- [A queued record outlasted the erasure of a WAL](bugs/deletion/queued-record-outlasted-erasure.md)
- [A rebuild billed the lines of an abandoned object again](bugs/deletion/rebuild-billed-abandoned-lines-again.md)
- [A rebuild after a longer retention billed expired lines again](bugs/deletion/rebuild-billed-expired-lines-again.md)
- [A rebuild after a sweep billed the removed lines again](bugs/deletion/rebuild-billed-removed-lines.md)
- [A rebuilt manifest lost the usage of backdated lines](bugs/deletion/rebuild-lost-backdated-usage.md)
- [A rebuild that dropped nothing made later rebuilds omit usage](bugs/deletion/rebuild-records-false-missing-bytes.md)
- [One tenant's rejected PUTs delayed another's delete request by 45 s](bugs/deletion/rejected-put-delayed-another-tenants-deletion.md)
- [A read that the bucket rejected omitted an object from the usage](bugs/deletion/rejected-read-omits-usage.md)
- [A removed node still had the lines in its cache at `processed`](bugs/deletion/removed-node-kept-its-cache.md)
- [A resend that was removed before a merge was billed twice](bugs/deletion/removed-resend-billed-twice.md)
- [A repair of the settings deleted lines that a longer retention had spared](bugs/deletion/repair-deleted-spared-lines.md)
- [A repair of the settings deleted unpublished lines](bugs/deletion/repair-deleted-unpublished-lines.md)
- [A resent import was stored twice after a repair of the settings](bugs/deletion/repair-doubled-resent-import.md)
- [A repair of the settings can double a resent import](bugs/deletion/repair-loses-arrival-end-of-import.md)
- [A repeated delete request without `end` became a second request](bugs/deletion/repeated-request-without-end.md)
- [A resend of removed lines counted again](bugs/deletion/resend-of-removed-lines-counts-again.md)
- [After a delete request, lines that a retention hid were never billed](bugs/deletion/retention-omitted-unexpired-usage.md)
- [A node that returned after a deletion billed the deleted lines again](bugs/deletion/returning-node-billed-deleted-lines.md)
- [A running push was stored after the erasure](bugs/deletion/running-push-outlasted-erasure.md)
- [A second rebuild billed a restored object again](bugs/deletion/second-rebuild-billed-restored-object.md)
- [The costly delete requests of several tenants delayed another's](bugs/deletion/several-costly-requests-blocked-others.md)
- [After a deletion, a slow or failed read left lines out of the usage](bugs/deletion/slow-or-failed-read-omitted-usage.md)
- [A temporary shorter retention forgot delete requests](bugs/deletion/temporary-retention-forgets-requests.md)
- [`tenant delete` after a rebuild omitted unpublished lines from the usage](bugs/deletion/tenant-delete-after-rebuild-omitted-usage.md)
- [`tenant delete` omitted the usage of a tenant that never had a removal](bugs/deletion/tenant-delete-omitted-usage-without-a-removal.md)
- [Other tenants used up the publication timeout of `tenant delete`](bugs/deletion/tenant-delete-timeout-omits-usage.md)
- [Over HTTPS, a cancellation without a delay got 409](bugs/deletion/tls-handshake-counted-as-delay.md)
- [Unreadable settings stopped publications, or omitted current lines from the usage](bugs/deletion/unreadable-settings-omitted-usage.md)
- [An unreadable data directory, or a mounted cache, blocked every deletion](bugs/deletion/unusable-directory-blocked-deletions.md)

## bugs/ingestion

- [Arrival times could expire before their lines](bugs/ingestion/arrivals-expired-by-a-cached-retention.md)
- [Arrivals went back although the clock had not](bugs/ingestion/arrivals-went-back-with-a-steady-clock.md)
- [The limit on a backlog refused bursts that fit](bugs/ingestion/backlog-limit-refused-bursts-that-fit.md)
- [Bursts in batches counted as within the baseline](bugs/ingestion/batched-bursts-counted-as-baseline.md)
- [Batching slows some clients behind a proxy (open)](bugs/ingestion/batching-slows-unnamed-clients.md)
- [A node without CPU time closed the connections of active clients](bugs/ingestion/busy-node-closed-an-active-connection.md)
- [Two pushes that differed only in `detected_level` were stored as one](bugs/ingestion/client-level-not-in-identity.md)
- [A bulk document was lost beside one with a nanosecond timestamp](bugs/ingestion/coarse-document-beside-a-nanosecond-one.md)
- [A crash in a large zone refilled an allowance](bugs/ingestion/crash-in-a-large-zone-refilled-the-allowance.md)
- [Data after a deflate stream was dropped with a success status](bugs/ingestion/data-after-a-deflate-stream.md)
- [A large HTTP/2 push over a distant link always timed out](bugs/ingestion/distant-upload-always-timed-out.md)
- [A document that resembled an action rejected its whole bulk request](bugs/ingestion/document-like-an-action-rejected-the-bulk.md)
- [Each node admitted a large push of a tenant far over its limit](bugs/ingestion/each-node-admitted-a-large-push.md)
- [Equal pushes without a timestamp were stored once if two nodes received them in one microsecond](bugs/ingestion/equal-untimed-pushes-were-merged.md)
- [An event's time silently became the arrival time](bugs/ingestion/event-time-became-arrival-time.md)
- [A failed push stayed charged on other nodes](bugs/ingestion/failed-push-stayed-charged.md)
- [Loki protobuf with `x-snappy-framed` always got 400](bugs/ingestion/framed-snappy-protobuf.md)
- [A client that closed its sending side got 499](bugs/ingestion/half-closed-client-got-499.md)
- [HTTP/2 pushes lost their connections to the budget for request heads](bugs/ingestion/http2-bodies-counted-as-heads.md)
- [A stalled HTTP/2 reader was never disconnected](bugs/ingestion/http2-reader-was-never-disconnected.md)
- [A resend during a rolling upgrade repeated its push](bugs/ingestion/identity-differed-between-releases.md)
- [Ordinary variants of the agent inputs](bugs/ingestion/input-variants.md)
- [Keyed pushes without timestamps were refused, and delayed other tenants](bugs/ingestion/keyed-pushes-delayed-other-tenants.md)
- [A resend with a key and no timestamp was stored again](bugs/ingestion/keyed-resend-without-timestamp.md)
- [Two tenants' large pushes closed the push window](bugs/ingestion/large-pushes-closed-the-window.md)
- [Some error lines got another `detected_level`](bugs/ingestion/level-of-gelf-and-nested-fields.md)
- [Mistyped containers of OTLP JSON were discarded with 200](bugs/ingestion/mistyped-otlp-containers-were-discarded.md)
- [After a change of a limit, a resend was stored again](bugs/ingestion/origin-depended-on-limits.md)
- [An OTLP resource with many attributes lost its stream labels](bugs/ingestion/otlp-labels-after-many-attributes.md)
- [An OTLP export with one resource for each record got 413](bugs/ingestion/otlp-resource-for-each-record-got-413.md)
- [An overloaded cluster accepted more than it could publish](bugs/ingestion/overload-accepted-more-than-it-published.md)
- [The backlog of an overload drains slowly (open)](bugs/ingestion/overload-backlog-drained-slowly.md)
- [The re-execution for timer slack changed more than the slack](bugs/ingestion/re-execution.md)
- [One rejected push made a node refuse other tenants' bursts](bugs/ingestion/rejected-push-closed-the-burst-window.md)
- [A rejected event merged the events of different pushes](bugs/ingestion/rejected-time-made-a-clock-fine.md)
- [Many copies of one push on one timestamp stalled the flush of all tenants](bugs/ingestion/repeated-push-stalled-the-flush.md)
- [Restarts let a small tenant exceed its rate](bugs/ingestion/restarts-refilled-the-allowance.md)
- [Several tenants together filled a node's request limit](bugs/ingestion/several-tenants-filled-the-request-limit.md)
- [One tenant's invalid bulk requests got another tenant 503](bugs/ingestion/slow-decode-refused-other-tenants.md)
- [One tenant's slow uploads made other tenants' uploads deadlock](bugs/ingestion/slow-upload-held-the-overflow.md)
- [Small gzip OTLP pushes overloaded a node](bugs/ingestion/small-gzip-pushes-overloaded-a-node.md)
- [A split network admits the rate on each side (open)](bugs/ingestion/split-network-admits-the-rate-twice.md)
- [Splunk HEC ignored the parameter `time`](bugs/ingestion/splunk-ignored-the-time-parameter.md)
- [The raw endpoint of Splunk HEC omitted empty lines](bugs/ingestion/splunk-raw-omitted-empty-lines.md)
- [One tenant's stalled requests made a node refuse every request](bugs/ingestion/stalled-requests-filled-the-limit.md)
- [The export of a stream at the label limit could not be imported](bugs/ingestion/stream-at-label-limit.md)
- [A stream label `detected_level` hid the level from filters](bugs/ingestion/stream-label-hid-the-level.md)
- [A push in a neighboring format got a success status, and was not stored](bugs/ingestion/success-without-storing.md)
- [Just after `tenant resume`, lines without a timestamp were acknowledged and erased](bugs/ingestion/untimed-line-erased-after-a-resume.md)

## bugs/memory

- [The reload of a large configuration file exceeded the memory limit](bugs/memory/config-reload-exceeded-the-memory-limit.md)
- [The shorter default step exceeded the memory limit](bugs/memory/default-steps-exceeded-the-memory-limit.md)
- [`/detected_fields` parsed outside the timeout, the scheduler and the memory budget](bugs/memory/detected-fields-unbounded.md)
- [Paging through a large push on one timestamp exceeded the memory limit](bugs/memory/divided-push-of-ties-exceeds-memory.md)
- [Responses with lines of control characters exceeded the memory limit](bugs/memory/escaped-lines-exceeded-memory.md)
- [Rounds and compaction took small nodes above their memory limit](bugs/memory/final-encoder-exceeded-small-nodes.md)
- [Each slow reader of a gzip response held a compressor](bugs/memory/gzip-compressors-of-slow-readers.md)
- [Idle HTTP/2 connections took a node over its memory limit](bugs/memory/http2-connections-exceeded-the-memory-limit.md)
- [The labels of one entry were outside the memory budget](bugs/memory/labels-of-one-entry-were-not-reserved.md)
- [Without a quorum, a push that had waited for memory got its 503 late](bugs/memory/late-503-after-a-wait-for-memory.md)
- [The grants beyond the quota of lists had no total](bugs/memory/list-allowances-had-no-total.md)
- [Log queries and tails extracted labels before they reserved memory](bugs/memory/log-queries-extract-unreserved-labels.md)
- [Very long lines exceed the memory limit (partly fixed)](bugs/memory/long-lines-exceed-memory.md)
- [Pushes of many empty lines exceeded the smallest memory limit](bugs/memory/many-empty-lines-exceeded-memory.md)
- [Many labels took flushes and merges past the memory limit, or stopped them](bugs/memory/many-labels-exceeded-memory.md)
- [Many small tenants took every node over its memory limit](bugs/memory/many-tenants-exceeded-memory.md)
- [Mixed heavy load exceeds the memory limit (open)](bugs/memory/mixed-load-exceeds-memory.md)
- [One tenant's lists of objects delayed other tenants](bugs/memory/object-lists-delayed-other-tenants.md)
- [One tenant held a memory class, and others waited for up to a minute](bugs/memory/one-tenant-held-a-memory-class.md)
- [Publishing beside two `| json` queries exceeded the memory limit](bugs/memory/outgrown-buffers-exceeded-memory.md)
- [A large result waited for all large results of another tenant](bugs/memory/oversized-results-queued-behind-one-tenant.md)
- [An idle cluster answered 503 for a long line or a large aggregate](bugs/memory/oversized-task-results.md)
- [Paging through ties of many objects exceeded the memory limit](bugs/memory/paging-through-interleaved-lines-exceeded-memory.md)
- [Paging through ties of many objects with long labels exceeded the memory limit](bugs/memory/paging-through-interleaved-long-keys-exceeded-memory.md)
- [A log result was charged for the text of its labels only](bugs/memory/parsed-result-memory.md)
- [A tail kept the labels of a wide line](bugs/memory/processor-kept-labels-of-a-wide-line.md)
- [A metric query kept the sources of each range function](bugs/memory/range-functions-kept-their-sources.md)
- [Request heads exceeded the memory limit before authentication](bugs/memory/request-heads-exceeded-memory.md)
- [A query of a small service waited for the quota of lists](bugs/memory/small-service-waits-for-list-quota.md)
- [A summary exceeded the memory limit, or the limit of its reader](bugs/memory/summary-size-unbounded.md)
- [Long queries of a very large tenant exceeded the memory limit](bugs/memory/unreserved-object-lists.md)
- [Uploads deadlocked on memory, and slow ones refused other tenants](bugs/memory/uploads-deadlocked-on-memory.md)

## bugs/queries

- [`ip()` cut an IPv6 address that followed a color code](bugs/queries/address-after-color-code.md)
- [Queries over a large backlog run one at a time (fixed by b4d8a7ee)](bugs/queries/backlog-queries-run-one-at-a-time.md)
- [An overloading burst could not find its own new lines](bugs/queries/burst-hid-its-own-new-lines.md)
- [A valid query got 400 once it selected data](bugs/queries/canonical-query-too-long.md)
- [Columns dropped an entry that rows reported with `LabelLimitErr`](bugs/queries/columns-dropped-an-entry-over-the-label-limit.md)
- [Corrupt cache files failed queries](bugs/queries/corrupt-cache-failed-queries.md)
- [A filtered count in parts counted cached matches twice](bugs/queries/count-in-parts-repeated-cached-matches.md)
- [Metric queries got 503 for a stream with very many entries of one timestamp](bugs/queries/count-of-many-equal-timestamps.md)
- [A count of many resent lines on one timestamp got 504](bugs/queries/count-of-resent-ties-timed-out.md)
- [A count of millions of resent ties from small pushes got 504](bugs/queries/count-of-ties-in-small-pushes-times-out.md)
- [A count of resent lines timed out if their stream had long labels](bugs/queries/count-with-long-labels-times-out.md)
- [`rate_counter` counted a reset twice](bugs/queries/counter-reset-among-equal-timestamps.md)
- [A cursor with a default range got 400](bugs/queries/cursor-with-a-default-range.md)
- [Sizes with a decimal fraction were one byte short](bugs/queries/decimal-sizes.md)
- [Parsers and templates changed the values that loggers had encoded](bugs/queries/decoded-values.md)
- [`/detected_fields` had a wrong name and wrong types](bugs/queries/detected-field-names-and-types.md)
- [A stalled disk blocked queries, flushes and rounds in the disk cache](bugs/queries/disk-cache-blocked-queries.md)
- [Equal timestamps can change their order after a failed attempt](bugs/queries/equal-timestamps-after-a-failed-attempt.md)
- [`| __error__=""` parsed every long line in full](bugs/queries/error-filter-parsed-every-long-line.md)
- [An export of unflushed lines with coarse timestamps got 400](bugs/queries/export-of-unflushed-ties-got-400.md)
- [Filters did not see `LabelLimitErr`](bugs/queries/filters-missed-label-limit.md)
- [A grouped count of resent ties got 504](bugs/queries/grouped-count-of-resent-ties-timed-out.md)
- [Parsed labels of control characters exceeded the memory limit](bugs/queries/grouping-copied-escaped-labels.md)
- [Heavy queries blocked the search of a new line](bugs/queries/heavy-queries-blocked-searches.md)
- [A host's time zone database changed answers](bugs/queries/host-zone-database-changed-answers.md)
- [After one burst, a log query with `interval` timed out](bugs/queries/interval-query-after-a-burst.md)
- [The error for equal labels after label_replace was undocumented](bugs/queries/label-replace-collision-undocumented.md)
- [One query over one line took a node past 6 GB](bugs/queries/labels-of-one-entry.md)
- [A large query waited for blocked flushes](bugs/queries/large-query-waits-for-blocked-flushes.md)
- [A query with a large result waited for its own memory](bugs/queries/large-result-blocked-its-own-listing.md)
- [A result of half the limit got 400 or 503 if its lines shared a timestamp](bugs/queries/large-results-with-one-timestamp.md)
- [The largest tenant's query restarted until its timeout](bugs/queries/largest-query-restarted-until-its-timeout.md)
- [A resumed tail omitted a late retry among many equal timestamps](bugs/queries/late-retry-among-equal-timestamps.md)
- [A label filter rounded a long value if its literal was short](bugs/queries/long-value-was-rounded-for-a-short-literal.md)
- [A metric query had half of the documented memory](bugs/queries/metric-result-limit.md)
- [The template function `now` changed within a query](bugs/queries/now-changed-within-a-query.md)
- [During the upgrade, a ratio counted lines twice](bugs/queries/old-workers-counted-a-ratio-twice.md)
- [Queries with `interval` or `skip` and a small result got 400](bugs/queries/omitted-entries-counted-as-result.md)
- [Paging through one timestamp got 400 if many blocks had long labels](bugs/queries/paging-through-ties-with-long-keys-got-400.md)
- [After a node's pause, its tenants' searches got 429](bugs/queries/pause-made-searches-late.md)
- [Preemptible memory delayed tiny searches, and counted discarded scans](bugs/queries/preemptible-memory-delayed-tiny-searches.md)
- [A count got 400 if it probed many blocks with long labels](bugs/queries/probe-of-long-keys-got-400.md)
- [The trim functions of templates took quadratic time](bugs/queries/quadratic-trim-functions.md)
- [The range functions and passes of one query saw different snapshots](bugs/queries/range-functions-saw-different-snapshots.md)
- [A label that `json` extracts from two paths changed its value after a compaction](bugs/queries/repeated-json-name-changed-after-compaction.md)
- [A count that planned again omitted all stored objects](bugs/queries/replan-omitted-objects-with-rollups.md)
- [Metric queries counted a resent push twice](bugs/queries/resend-counted-twice.md)
- [One saturated node slowed all searches of a tenant](bugs/queries/saturated-worker.md)
- [A second scan of a missing record made a query panic](bugs/queries/second-scan-of-a-missing-record-panicked.md)
- [The series limit refused the operand of an aggregation](bugs/queries/series-limit-of-an-indivisible-operand.md)
- [A backward query for a few lines got 400 after a client resent a push](bugs/queries/small-result-refused-after-a-resend.md)
- [A stalled read of the WAL blocked a tenant's queries](bugs/queries/stalled-wal-read-blocked-a-tenant.md)
- [Queries waited for a stalled node until their timeout](bugs/queries/stalled-worker-without-hedges.md)
- [A starting zone fails queries of the other zones (open)](bugs/queries/starting-zone-fails-queries.md)
- [Statistics and volumes counted every stored copy](bugs/queries/statistics-counted-copies.md)
- [Statistics and volumes counted entries twice after a replan](bugs/queries/statistics-counted-twice-after-replan.md)
- [A coordinator decoded all large replies at once](bugs/queries/task-replies-decoded-at-once.md)
- [Template arithmetic gave wrong numbers silently](bugs/queries/template-arithmetic.md)
- [A query could take twice `--query-timeout`](bugs/queries/two-query-timeouts.md)
- [`unpack` failed a metric query that used only stored labels](bugs/queries/unpack-failed-counts.md)

## bugs/replication

- [An aborted record was acknowledged with one copy](bugs/replication/abort-lost-with-a-disk.md)
- [A change of the settings skipped a node that had just restarted](bugs/replication/announcement-skips-restarted-node.md)
- [A blocked log prevented the exit](bugs/replication/blocked-log-prevented-the-exit.md)
- [A canceled start of an absent survivor kept a lost partition in the ring](bugs/replication/canceled-start-kept-a-lost-partition.md)
- [A start that never voted withdrew the stop markers](bugs/replication/canceled-start-withdrew-stop-markers.md)
- [A catch-up ignored a lost replica that had returned](bugs/replication/catch-up-ignored-a-returned-lost-replica.md)
- [A change of owner after a canceled start discarded the proof of a disk](bugs/replication/chown-after-a-canceled-start.md)
- [A change of owner after a crash looks like a restore (a limit)](bugs/replication/chown-after-a-crash-looks-like-a-restore.md)
- [`chown` during an upgrade made nodes distrust their flushed disks](bugs/replication/chown-during-upgrade-discarded-disk-proof.md)
- [A controller that fails during a ring change delays queries (open)](bugs/replication/controller-failure-during-a-ring-change-delays-queries.md)
- [A cut link kept a working node unready, and a pause made a refusing one ready](bugs/replication/cut-link-gave-the-wrong-readiness.md)
- [A damaged identity needed an operator](bugs/replication/damaged-identity-needed-an-operator.md)
- [Declaring the second failed node lost stopped queries](bugs/replication/declare-lost-ended-a-survivor.md)
- [`declare-lost` marked a running node with a one-way block as lost](bugs/replication/declare-lost-marked-a-running-node.md)
- [A directory with a corrupt identity file was served in another cluster](bugs/replication/directory-of-unknown-origin-was-served.md)
- [A failed majority zone and then an empty disk stopped all pushes](bugs/replication/empty-disk-beside-a-majority-zone-stopped-pushes.md)
- [An exit during the start neither flushed nor warned](bugs/replication/exit-without-warning.md)
- [A zone and then a node stopped pushes on seven nodes](bugs/replication/failed-majority-stopped-the-failover.md)
- [A start that failed at its first ring lost or falsified the stop markers](bugs/replication/failed-start-replaced-stop-markers.md)
- [The first upgraded node never copied the ring](bugs/replication/first-upgraded-node-never-copied-the-ring.md)
- [`admin flush` reported success while absent nodes held unflushed lines](bugs/replication/flush-succeeded-during-a-recovery.md)
- [Free space was 256 times too high on some file systems](bugs/replication/free-space-unit.md)
- [One node's full disk stopped publishing and `remove-node`](bugs/replication/full-disk-blocked-publishing.md)
- [A healthy node reports its peer's one-way block (a limit)](bugs/replication/healthy-node-reports-a-one-way-block.md)
- [Healthy nodes reported a one-way block when most of a large ring was absent](bugs/replication/healthy-nodes-reported-a-one-way-block.md)
- [Three faults that an independent test of in-sync replicas found](bugs/replication/in-sync-replica-review.md)
- [An inbound block of the controller's zone left its other nodes ready](bugs/replication/inbound-block-of-the-controllers-zone.md)
- [A kill during the start made a node distrust its intact disk](bugs/replication/kill-during-start-discarded-disk-proof.md)
- [A kill during a start could leave the position file empty](bugs/replication/kill-emptied-the-position-file.md)
- [A lost partition hid its flushed lines](bugs/replication/lost-partitions-hid-flushed-lines.md)
- [A new ETag stopped all ring changes](bugs/replication/new-etag-stopped-ring-changes.md)
- [A second failure just after a ring change stopped queries](bugs/replication/new-partition-had-no-survivor.md)
- [A node without one endpoint of the bucket stayed ready](bugs/replication/node-without-one-endpoint-stayed-ready.md)
- [A node without the bucket failed after a ring change](bugs/replication/node-without-the-bucket-missed-the-ring.md)
- [An incomplete stop of an earlier release counted as flushed](bugs/replication/old-incomplete-stop-counted-as-flushed.md)
- [A one-way block of a whole zone was not detected](bugs/replication/one-way-block-of-a-zone-was-missed.md)
- [An outbound block of one zone made the healthy zone unready](bugs/replication/outbound-block-made-the-healthy-zone-unready.md)
- [A node without replicas stayed ready during an outbound block](bugs/replication/outbound-block-without-replicas-was-missed.md)
- [A panic in a flush or a merge would have ended each replica in turn](bugs/replication/panic-in-flush-repeated.md)
- [A panic in a protocol's RPC handler ends the node (intended)](bugs/replication/panic-in-protocol-handler-ends-the-node.md)
- [A pause of the last replica stopped queries](bugs/replication/pause-ended-a-survivor.md)
- [Lines stayed hidden after a retired replica had published them](bugs/replication/publication-of-a-retired-replica.md)
- [A failed read was treated as lasting corruption](bugs/replication/read-errors-treated-as-corruption.md)
- [Two remainders of the fixes of readiness and pairing](bugs/replication/readiness-and-pairing-remainders.md)
- [A notice from the bucket blocked a catch-up until the next publication](bugs/replication/recovered-notice-blocked-catch-up.md)
- [A recovery did not wait for crashed ingesters that had restarted as queriers](bugs/replication/recovery-ignored-a-former-ingester.md)
- [A restore, a rebuild of the ring and declare-lost omitted a missing level-0 object](bugs/replication/recovery-omitted-a-missing-object.md)
- [A rebuilt ring answered without the lines of absent nodes](bugs/replication/recovery-omitted-absent-nodes.md)
- [One tenant's refused records fragmented the ID sets](bugs/replication/refused-records-fragmented-id-sets.md)
- [A restored registration gave two processes one generation](bugs/replication/registration-rollback-repeated-a-generation.md)
- [An aborted record was released before the state was saved](bugs/replication/release-before-saved-state.md)
- [The documented remedy for an unreadable record was refused](bugs/replication/remedy-for-an-unreadable-record-was-refused.md)
- [`remove-node` counted a dead node among the three that remain](bugs/replication/removal-counted-a-dead-node.md)
- [`remove-node` hid the node for which a recovery waited](bugs/replication/removal-hid-an-awaited-node.md)
- [`remove-node A B` left A leaving when B was refused](bugs/replication/remove-node-applied-partly.md)
- [`remove-node --wait` printed "a replica of 0 partitions"](bugs/replication/remove-node-wait-named-no-cause.md)
- [A restart beside a crashed peer needs the bucket for pushes (open)](bugs/replication/restart-beside-a-crashed-peer-needs-the-bucket.md)
- [A restart undid the repair of a corrupt record](bugs/replication/restart-undid-wal-repair.md)
- [A node that restarted without a link to the controller was ready, and refused every push](bugs/replication/restart-without-a-link-was-ready.md)
- [A restarted peer forgot the WAL position that showed a rollback](bugs/replication/restarted-peer-forgot-wal-position.md)
- [A data directory restored over itself counted as the same disk](bugs/replication/restore-in-place-was-trusted.md)
- [A survivor turned unready when its paused peer resumed](bugs/replication/resumed-peer-made-a-survivor-unready.md)
- [A ring that is restored together with its version markers may be trusted (open)](bugs/replication/ring-restored-with-its-markers.md)
- [Replicas that are declared lost while they run can acknowledge a push (open)](bugs/replication/running-lost-replicas-can-acknowledge.md)
- [A notice from a scan of the bucket blocked a flush](bugs/replication/scanned-notice-blocked-a-flush.md)
- [The controller read no stop marker from a slow bucket](bugs/replication/slow-bucket-hid-stop-markers.md)
- [A stale abort let both holders drop intact copies](bugs/replication/stale-abort-dropped-intact-copies.md)
- [A stop on a stalled disk neither ended nor warned](bugs/replication/stalled-disk-hid-the-stop-warning.md)
- [A node with a stalled disk stayed ready](bugs/replication/stalled-disk-was-no-fault.md)
- [Beside a dead node, a stalling node stopped a ring change](bugs/replication/stalling-node-stopped-a-ring-change.md)
- [A node could not restart on a full disk](bugs/replication/start-failed-on-full-disk.md)
- [A start needs the bucket](bugs/replication/start-needs-the-bucket.md)
- [Queries failed for a minute after a large scale-down](bugs/replication/stopped-quorum-waited-for-the-dead-timeout.md)
- [A superseded process failed queries after 40 replans](bugs/replication/superseded-process-read-its-own-records.md)
- [A survivor did not copy the records that both lost replicas held](bugs/replication/survivor-ignored-records-of-lost-replicas.md)
- [A survivor was read before it had copied the records of lost replicas](bugs/replication/survivor-read-before-its-copy.md)
- [A node under a CPU quota stayed ready](bugs/replication/throttled-node-stayed-ready.md)
- [An undecodable record needs an operator (a limit)](bugs/replication/undecodable-record-needs-an-operator.md)
- [The error for an unreadable record named a healthy node](bugs/replication/unreadable-record-error-named-a-healthy-node.md)
- [An unreadable WAL segment ended every start](bugs/replication/unreadable-segment-ended-every-start.md)
- [The check of the link to the bucket made the wrong nodes unready](bugs/replication/unreadiness-without-the-bucket-spread-too-far.md)
- [A node without the bucket stopped its rules](bugs/replication/unready-node-without-the-bucket-stopped-rules.md)
- [A corrupt record and a lost disk lost lines without a report](bugs/replication/unreported-loss-of-corrupt-record.md)
- [A volume snapshot was trusted beside a peer that had missed the later state](bugs/replication/volume-snapshot-was-trusted.md)

## bugs/rules

- [Alerts were sent only at evaluations](bugs/rules/alert-not-resent.md)
- [Pending alerts delayed the later rules of an overloaded group](bugs/rules/backfill-delayed-later-rules.md)
- [An alert that fired only in skipped evaluations was never sent](bugs/rules/backfill-dropped-an-alert.md)
- [In an outage of the bucket, a change of the evaluator brought back old rules](bugs/rules/copies-had-old-rules.md)
- [A corrected recording rule sent nothing until its next evaluation](bugs/rules/corrected-rule-sent-no-sample.md)
- [Damaged settings stopped the resends of a group whose queries all fail](bugs/rules/damaged-settings-stopped-resends.md)
- [A restore drill sent false alerts](bugs/rules/drill-sent-alerts.md)
- [An alert fired before its `for` after an isolation of the evaluator](bugs/rules/early-alert-after-isolation.md)
- [An edit of an overloaded group dropped alerts of a rule without pending alerts](bugs/rules/edit-discarded-a-result.md)
- [An edit dropped queued samples if any rule of the tenant failed](bugs/rules/edit-dropped-queued-samples.md)
- [An edit sent a second value for a timestamp](bugs/rules/edit-repeated-a-sample.md)
- [Edits of an overloaded group dropped its short alerts](bugs/rules/edits-stopped-the-backfill.md)
- [`rules test` refused a file with an empty group](bugs/rules/empty-group-in-rule-file.md)
- [A new runner resent nothing until its first evaluation ended](bugs/rules/first-evaluation-stopped-resends.md)
- [A handback delayed resolutions whose end was stored](bugs/rules/handback-delayed-resolutions.md)
- [A handback in an outage dropped a short alert](bugs/rules/handback-dropped-a-short-alert.md)
- [A held resolution was dropped, or held for too long](bugs/rules/held-resolution-was-not-sent.md)
- [A hung bucket made a group skip evaluations](bugs/rules/hung-bucket-skipped-evaluations.md)
- [A hung receiver made a group skip evaluations](bugs/rules/hung-receiver-skipped-evaluations.md)
- [An edit of `interval` ended a firing alert](bugs/rules/interval-edit-went-back.md)
- [The list of rules was invalid YAML](bugs/rules/invalid-rule-list.md)
- [A cut-off evaluator fired resolved alerts again](bugs/rules/isolated-evaluator-fired-again.md)
- [A late upload of alerts outlasted the deletion of its tenant](bugs/rules/late-alert-upload.md)
- [A replaced evaluator sent the later batches of an old state](bugs/rules/later-batches-followed-a-resolution.md)
- [A rule beyond `limit` kept an alert that had ended](bugs/rules/limit-kept-ended-alert.md)
- [A node that was cut off used old rules for a minute](bugs/rules/missed-announcement.md)
- [An evaluator without the bucket ran old rules](bugs/rules/old-rules-after-handover.md)
- [A paused erasure removed the rules of the next owner](bugs/rules/paused-erasure-removed-rules.md)
- [A quick restart of the evaluator dropped short alerts](bugs/rules/quick-restart-dropped-short-alerts.md)
- [A quick restart can skip the evaluations of a short interval (open)](bugs/rules/quick-restart-skips-evaluations.md)
- [Secrets of receiver URLs were shown](bugs/rules/receiver-secrets.md)
- [A group that was created again after a takeover sent no sample until its next interval](bugs/rules/recreated-group-sent-no-sample.md)
- [A group that was created again skipped `for`](bugs/rules/recreated-group-skipped-for.md)
- [A repeated YAML key exhausted a node's memory](bugs/rules/repeated-yaml-key.md)
- [A short alert was sent as firing after its resolution](bugs/rules/replay-followed-its-resolution.md)
- [An edit or a takeover resolved an alert that fired in another group](bugs/rules/resolution-preceded-other-groups.md)
- [A resolution was sent once](bugs/rules/resolution-sent-once.md)
- [An evaluator that resumed in an outage of the bucket missed edits](bugs/rules/returning-evaluator-in-an-outage.md)
- [An evaluator that regained the bucket repeated resolved alerts](bugs/rules/returning-link-repeated-resolved-alerts.md)
- [Listing rules exceeded the memory limit](bugs/rules/rule-list-memory.md)
- [A returning evaluator stored its alerts seconds before it sent them](bugs/rules/sender-backoff-outlasted-a-handback.md)
- [A slow bucket stopped the alerts of a group with a failing rule](bugs/rules/slow-bucket-stopped-alerts.md)
- [A slow group sent alerts that had already expired](bugs/rules/slow-group-sent-expired-alerts.md)
- [A slow rule made the other alerts of its group fire before their `for`](bugs/rules/slow-rule-fired-other-alerts.md)
- [Slow templates held the shared memory pool](bugs/rules/slow-templates-held-memory.md)
- [`startsAt` made Alertmanager skip `group_wait`](bugs/rules/starts-at-skipped-group-wait.md)
- [Stored alerts were outside the tenant's 8 MiB](bugs/rules/stored-alerts-memory.md)
- [Stored rules were outside the memory budget](bugs/rules/stored-rules-memory.md)
- [A takeover at the end of an outage fired from old alerts](bugs/rules/takeover-after-outage.md)
- [A takeover dropped the first alert of a group](bugs/rules/takeover-dropped-first-alert.md)
- [A takeover lost a resolution that was stored but not sent](bugs/rules/takeover-lost-resolution.md)
- [A takeover of rules needed the bucket](bugs/rules/takeover-needed-the-bucket.md)
- [A takeover omits an alert that its predecessor did not deliver (partly fixed)](bugs/rules/takeover-omits-an-undelivered-alert.md)
- [An alert that fired only during a takeover was sent only as resolved](bugs/rules/takeover-omitted-short-alerts.md)
- [A takeover repeated a sample that was up to an interval old (partly fixed)](bugs/rules/takeover-repeats-an-old-sample.md)
- [The templates of one rule took 700 MiB](bugs/rules/template-caches.md)
- [The duration of a query timeout counted toward `for`](bugs/rules/timeouts-counted-toward-for.md)
- [Two evaluators can repeat a short alert after its resolution (open)](bugs/rules/two-evaluators-lack-a-delivery-record.md)
- [Two evaluators in an outage repeated or dropped short alerts](bugs/rules/two-evaluators-repeated-short-alerts.md)
- [Time without evaluations counted toward `for`](bugs/rules/unevaluated-time-counted.md)
- [A rule upload outlasted the deletion of its tenant](bugs/rules/upload-outlasted-deletion.md)

## bugs/storage

- [`abandon-object` deleted an intact object](bugs/storage/abandon-trusted-one-node.md)
- [A rebuild and an abandonment refused each other](bugs/storage/abandon-under-damaged-manifest.md)
- [`abandon-object` announced one flush for a pack](bugs/storage/abandon-understated-a-pack.md)
- [Nodes returned the lines of an abandoned object](bugs/storage/abandoned-object-stayed-visible.md)
- [Abandoning a corrupt deferred section did not end its tenant's 503](bugs/storage/abandoned-section-kept-503.md)
- [`admin restore` wrote to a bucket whose endpoints were in the wrong order](bugs/storage/admin-wrote-to-reordered-endpoints.md)
- [Requests went to another Amazon host than the configured one](bugs/storage/amazon-endpoint-was-replaced.md)
- [`apply-retention` applied the previous file](bugs/storage/apply-retention-used-the-previous-file.md)
- [`admin compact` never returned while a level-0 object was missing](bugs/storage/compact-hung-on-a-missing-object.md)
- [Concurrent erasures exhausted the conflict retries](bugs/storage/concurrent-erasures.md)
- [A corrupt identity was not reported as damage](bugs/storage/corrupt-identity-was-not-named.md)
- [A corrupt ledger or level-0 section stopped a scale-down of running nodes](bugs/storage/corrupt-ledger-stops-a-scale-down.md)
- [One corrupt listing made a rebuild lose lines, and a recovery omit them](bugs/storage/corrupt-listing-lost-lines.md)
- [A damaged manifest with a corrupt marker stopped a recovery](bugs/storage/corrupt-marker-stopped-a-recovery.md)
- [One corrupt section gave every tenant 503 after a scale-down](bugs/storage/corrupt-section-stopped-a-scale-down.md)
- [A node with credentials from a pipe waited forever](bugs/storage/credentials-from-a-pipe.md)
- [Damage delayed the rebuilds of ledgers, and other tenants' longer retentions](bugs/storage/damage-delayed-rebuilds-and-longer-retentions.md)
- [One tenant's damaged manifest blocked ring changes, and then failed all tenants](bugs/storage/damaged-manifest-blocks-other-tenants.md)
- [Objects were deleted before `--deletion-delay`, which broke backups](bugs/storage/deletion-before-delay.md)
- [An earlier publication counted for a later loss](bugs/storage/earlier-publication-counted-for-a-later-loss.md)
- [A cached manifest returned deleted lines](bugs/storage/expired-lines-in-cached-manifest.md)
- [Expired lines returned after a pause or an interrupted rebuild](bugs/storage/expired-lines-returned-after-a-pause.md)
- [`admin compact` left the copies that a round had committed meanwhile](bugs/storage/forced-compaction-left-a-concurrent-copy.md)
- [The clock of one isolated machine expired every line](bugs/storage/isolated-machine-expired-lines.md)
- [Retention and compaction stopped for the tenants of a dead node](bugs/storage/jobs-of-a-dead-owner.md)
- [`admin compact` left expired lines and copies in joined objects](bugs/storage/joined-objects-keep-expired-lines.md)
- [A resumed tail omitted a retry that a round had dropped as a copy](bugs/storage/late-retry-in-a-round.md)
- [After a ledger's rebuild, a published object appeared lost](bugs/storage/ledger-rebuild-forgets-objects.md)
- [A publication that outlasted two garbage collections never committed](bugs/storage/long-publication-never-committed.md)
- [After the loss of the ring, a short listing hid flushed lines](bugs/storage/lost-ring-hid-level0-objects.md)
- [Two merges each omitted a line because of the other's copy](bugs/storage/merges-omitted-each-others-copy.md)
- [A missing level-0 object stops a recovery or a scale-down (open)](bugs/storage/missing-level0-object-stops-a-recovery.md)
- [One node's file decided a new tenant's retention](bugs/storage/new-tenant-retention-from-one-file.md)
- [Retention stopped without a node of the compactor role](bugs/storage/no-compactor-stopped-retention.md)
- [One node's corrupt reads replaced intact version markers](bugs/storage/one-nodes-reads-replaced-intact-markers.md)
- [A node with an outdated retention hid and refused lines](bugs/storage/outdated-retention-hid-lines.md)
- [A node that had lost the bucket kept its storage jobs](bugs/storage/owner-without-bucket.md)
- [A paused expiry deleted lines under a retention that no longer applied](bugs/storage/paused-expiry.md)
- [The probe at the start accepted a conditional PUT that is not atomic](bugs/storage/probe-accepted-non-atomic-put.md)
- [Background compaction starved a publication](bugs/storage/publication-starves-beside-compaction.md)
- [Commands that only read refused other names of several endpoints](bugs/storage/reading-commands-refused-endpoint-aliases.md)
- [`rebuild manifests/Default` did not name the key that it needs](bugs/storage/rebuild-did-not-name-the-key.md)
- [A slow or interrupted rebuild left a manifest with deleted objects](bugs/storage/rebuild-lists-deleted-objects.md)
- [A rebuild of a ledger that never existed kept every node from starting](bugs/storage/rebuild-of-unknown-key.md)
- [A rebuild returned before the other nodes knew of it](bugs/storage/rebuild-returned-before-nodes-knew.md)
- [A rebuild returns expired lines (open)](bugs/storage/rebuild-returned-expired-lines.md)
- [A rebuild never committed while its tenant kept publishing](bugs/storage/rebuild-starves-beside-writers.md)
- [After `repair-ring --rebuild`, a short listing hid flushed lines](bugs/storage/rebuilt-ring-hid-level0-objects.md)
- [Two recoveries and a rebuild that still wait (open)](bugs/storage/repairs-that-lack-evidence.md)
- [A manifest that was restored beside a commit lost lines](bugs/storage/repeated-manifest-version.md)
- [New and idle tenants cost more requests and time than they needed](bugs/storage/requests-of-small-tenants.md)
- [A resend was dropped as a copy of a corrupt object](bugs/storage/resend-dropped-after-an-earlier-verification.md)
- [A version marker that was restored by hand hid flushed lines](bugs/storage/restored-marker-hid-deferred-lines.md)
- [A restored level-0 object did not repair a missing or truncated deferred object](bugs/storage/restored-object-does-not-repair-deferred-key.md)
- [`tenant unset` during a suspension deleted lines without `--confirm`](bugs/storage/retention-shortened-during-suspension.md)
- [No retention applied after an upgrade if the ring listed a replaced node](bugs/storage/retention-suspended-by-replaced-node.md)
- [`repair-ring` lowered the cluster version](bugs/storage/ring-rebuild-lowered-cluster-version.md)
- [A round over more than 64 days wrote one object for each stream and day](bugs/storage/round-over-many-days-wrote-tiny-objects.md)
- [A round dropped entries as copies of a damaged object](bugs/storage/round-trusted-disk-cache.md)
- [On SeaweedFS, a listing omitted level-0 objects](bugs/storage/short-listing-hid-level0-objects.md)
- [A listing with many short pages never finished](bugs/storage/slow-empty-listing-pages.md)
- [A stalled round kept records out of the bucket](bugs/storage/stalled-round-delayed-flushes.md)
- [A `ThrottlingException` ended a starting node](bugs/storage/throttling-with-status-400.md)
- [`verify --bucket` reported a missing lease beside the first start of the nodes](bugs/storage/verify-beside-the-first-start.md)
- [`admin verify` missed a lost level-0 object of stopped nodes](bugs/storage/verify-ignores-stop-markers.md)
- [A verification of long labels exceeded the memory limit](bugs/storage/verify-long-labels.md)
- [`admin verify --bucket` missed a lost level-0 object of running nodes (partly open)](bugs/storage/verify-missed-unpublished-objects.md)
- [`admin verify` missed corruption of the postings](bugs/storage/verify-misses-postings.md)
- [`verify --bucket` passed an empty bucket, and failed a restored copy](bugs/storage/verify-passed-an-empty-bucket.md)
- [`admin verify` reported missing objects in an intact cluster](bugs/storage/verify-reports-replaced-objects.md)
- [`admin verify` was quadratic in the objects of late lines](bugs/storage/verify-was-quadratic-in-overlapping-objects.md)
- [A rebuilt ledger reports collected objects as missing](bugs/storage/withdrawn-notices-outlive-a-rebuilt-ledger.md)

## bugs/tail

- [`ringlog tail` with blocked output omitted lines after a clock correction](bugs/tail/blocked-tail-after-clock-correction.md)
- [A tail dropped half of a push for a steady client](bugs/tail/drops-for-a-steady-client.md)
- [A client's keepalive closed its tail](bugs/tail/keepalive-closed-a-tail.md)
- [A tail with a level filter omitted a resend](bugs/tail/level-filter-omits-a-resend.md)
- [A lone tail dropped very wide entries after a pause](bugs/tail/lone-tail-dropped-wide-entries-after-a-pause.md)
- [A resumed tail omitted lines while nodes kept different times](bugs/tail/nodes-kept-different-times.md)
- [A tail can send resent lines twice after a pause](bugs/tail/partial-resend-after-a-pause.md)
- [The replay of many pushes delayed a tail's new lines by a minute](bugs/tail/replay-of-many-pushes-delayed-a-tail.md)
- [A resumed tail on a slow bucket never got the lines of its outage](bugs/tail/replay-read-one-object-at-a-time.md)
- [A replay skipped objects that were created after a clock correction](bugs/tail/replay-skips-objects-by-creation.md)
- [Slow tails with very wide entries stalled a fast one](bugs/tail/slow-tails-stalled-a-fast-one.md)
- [Tails omitted pushes through a node with a slower clock](bugs/tail/slower-clocks-hide-lines.md)
- [Stalled tails take a small node past its memory limit (fixed by b4d8a7ee)](bugs/tail/stalled-tails-exceed-memory.md)
- [A tail omitted every line after the time was corrected backward](bugs/tail/tail-after-clock-correction.md)
- [A tail reported new late lines as dropped beside a slow disk](bugs/tail/tail-dropped-late-lines-after-a-resend.md)
- [A tail dropped late lines while the bucket was down](bugs/tail/tail-late-lines-without-bucket.md)
- [A resumed tail listed objects without a reservation](bugs/tail/tail-listed-objects-without-a-reservation.md)
- [A tail omitted lines that were published unseen](bugs/tail/tail-missed-publication.md)
- [A tail reported the lines of large pushes as dropped after it had sent them](bugs/tail/tail-of-large-pushes.md)
- [A tail omitted a retry that was merged with its failed attempt](bugs/tail/tail-omitted-retried-push.md)
- [A ping could disconnect a tail's client after 5 s instead of a minute](bugs/tail/tail-ping-closed-connection.md)
- [A tail ran its parsers outside the scheduler](bugs/tail/tail-pipeline-unscheduled.md)
- [`ringlog tail` exited instead of reconnecting](bugs/tail/tail-reconnection-of-the-command.md)
- [A tail of a tenant with many objects never resumed](bugs/tail/tail-refused-for-its-tenants-objects.md)
- [A tail repeated a retry whose first attempt the store had lost](bugs/tail/tail-repeated-a-divided-retry.md)
- [A tail sent entries twice, or from before its start](bugs/tail/tail-repeated-entries.md)
- [A tail reports a line that it has sent, if it is resent much later](bugs/tail/tail-reported-a-sent-line.md)
- [A resumed tail dropped lines, or never caught up](bugs/tail/tail-resume-dropped-lines.md)
- [A resumed tail could close before its first page, at each attempt](bugs/tail/tail-resume-surveyed-too-long.md)
- [A resumed tail sent no new lines while the bucket was down](bugs/tail/tail-resume-without-bucket.md)
- [A tail that opened during a push never sent it](bugs/tail/tail-skipped-a-record-with-one-holder.md)
- [One slow disk stalled a tail with late lines](bugs/tail/tail-stalled-by-a-slow-replica.md)
- [A tail took a slow message for silence](bugs/tail/tail-took-a-slow-message-for-silence.md)
- [A slow client made a tail fall behind without limit](bugs/tail/tail-unbounded-lag.md)
- [A tail was quadratic in delete requests, outside the scheduler](bugs/tail/tail-was-quadratic-in-delete-requests.md)
- [Tails deadlocked on the memory of a large entry](bugs/tail/tails-deadlocked-on-entry-memory.md)
- [Tails with wide first entries refused each other](bugs/tail/tails-with-wide-first-entries-refused.md)
- [A resume missed a backward correction of the time](bugs/tail/unrecorded-time-correction.md)
- [A tail that waited for memory cut off other tenants' responses](bugs/tail/waiting-tail-cut-off-other-responses.md)
- [A resume from a tail's first minute omitted a retry](bugs/tail/young-tail-omits-a-retry.md)

## bugs/tests

- [A generator of the benchmark read a range that ended before its start](bugs/tests/benchmark-read-before-its-own-start.md)
- [A test of the benchmark depended on the duration of its load](bugs/tests/benchmark-test-counted-on-a-duration.md)
- [The bugs that the unreleased work names](bugs/tests/bugs-of-the-unreleased-work.md)
- [CI failed without a product bug](bugs/tests/ci-lint-cache-and-ports.md)
- [The test of a corrupt WAL could read only the other copy](bugs/tests/corrupt-wal-test-read-the-other-copy.md)
- [The test of a deletion required the removal of another tenant's cache files](bugs/tests/deletion-test-counted-another-tenants-cache.md)
- [The test of a hedged push could cancel its own remote attempt](bugs/tests/hedge-test-canceled-its-remote-attempt.md)
- [Tests of large results met the query timeout under the race detector](bugs/tests/large-results-timed-out-under-the-race-detector.md)
- [The proxies of a test cluster took the next cluster's ports](bugs/tests/link-proxies-took-unreserved-ports.md)
- [Scripts of earlier testers no longer fitted the product](bugs/tests/outside-scripts-were-replaced.md)
- [A paused process could still answer](bugs/tests/pause-was-asynchronous.md)
- [The probe of a port leaked its listener to a child process](bugs/tests/port-probe-leaked-a-listener.md)
- [Tests of queries counted hedged bucket reads](bugs/tests/query-tests-counted-hedged-reads.md)
- [The race detector crashed in tests with a fake clock](bugs/tests/race-detector-crashed-in-synctest.md)
- [The test of a record's repair truncated a live segment](bugs/tests/repair-test-truncated-a-live-segment.md)
- [The test of a rolled-back disk waited for the wrong event](bugs/tests/rollback-test-waited-for-the-wrong-event.md)
- [The tests' SeaweedFS ran out of volumes](bugs/tests/seaweedfs-ran-out-of-volumes.md)
- [The test of secrets in errors could reach another test's server](bugs/tests/secrets-test-reached-another-server.md)
- [The simulation expected copies on disks that it had destroyed](bugs/tests/simulation-late-acknowledgement-of-a-resend.md)
- [The simulation's operator overlooked a rolled-back stop](bugs/tests/simulation-rolled-back-stop-of-a-canceled-start.md)
- [A clock test began before all nodes had the wrong time](bugs/tests/tail-clock-setup.md)
- [Tests depended on the machine's load and on other tests](bugs/tests/tests-depended-on-load-and-on-other-tests.md)
- [Tests assumed that a push is stored in one partition](bugs/tests/tests-ignored-hedged-pushes.md)
- [Some tests proved less than they seemed to](bugs/tests/tests-proved-less-than-they-seemed.md)
- [Two seeds of the usage simulation exceeded the recovery timeout](bugs/tests/usage-simulation-exceeded-its-recovery-timeout.md)

## bugs/web

- [Colored lines could not be found by the text or the fields that the page showed](bugs/web/colored-lines-were-not-found.md)
- [Patterns of colored lines read `>[<_>[<_>`](bugs/web/colored-patterns-were-garbled.md)
- [Context was wrong after a stage that changes lines or labels](bugs/web/context-after-a-changing-stage.md)
- [Context ended at 24 hours without a notice, and failed with `max_query_length=1d`](bugs/web/context-ended-without-a-notice.md)
- [Context and links pointed to another of several equal lines](bugs/web/equal-lines-had-one-context.md)
- [Exclude hid the lines of other patterns](bugs/web/exclude-hid-other-patterns.md)
- [One extreme sample blanked the chart](bugs/web/extreme-sample-blanked-the-chart.md)
- [The histogram of a range of decades lost its last bar](bugs/web/histogram-of-decades-lost-its-last-bar.md)
- [A label narrowed only the first selector of a ratio](bugs/web/label-narrowed-only-the-first-selector.md)
- [A level in the legend selected other lines than it counted](bugs/web/legend-level-selected-other-lines.md)
- [The legend selected other lines if a stream label and the metadata had different levels](bugs/web/legend-with-two-levels.md)
- [With tokens, a link lost its line](bugs/web/link-lost-its-line-with-tokens.md)
- [Live counted lines as dropped that it had since shown](bugs/web/live-counted-shown-lines-as-dropped.md)
- [Load more repeated lines if a template called `now`](bugs/web/load-more-repeated-lines-with-now.md)
- [Context did not find one of two long lines with one timestamp](bugs/web/long-ties-had-one-id.md)
- [The order of tied streams depended on the page size](bugs/web/order-of-ties-depended-on-pages.md)
- [The page did not start behind a balancer during an upgrade](bugs/web/page-mixed-modules-of-two-releases.md)
- [The web page showed a parse error as escaped JSON](bugs/web/parse-error-shown-as-json.md)
- [A row had no parsed fields beyond 100 ties](bugs/web/parsed-fields-missing-beyond-100-ties.md)
- [Pasted text with braces was taken for LogQL](bugs/web/pasted-braces-were-taken-for-logql.md)
- [Partial answers, Forward and impossible dates](bugs/web/smaller-faults-of-the-page.md)
- [The tooltip on a spike showed the value beside it](bugs/web/tooltip-missed-a-spike.md)
- [Selecting a field with invalid UTF-8 matched nothing](bugs/web/web-field-with-invalid-utf8-matched-nothing.md)
- [The web page showed the level WARNING as unknown](bugs/web/web-level-of-a-stream-label.md)
- [The web page searched another time range than its URL had](bugs/web/web-page-changed-the-time-range.md)
- [The web page kept the labels of the previous tenant](bugs/web/web-page-kept-labels-of-another-tenant.md)
- [The web page rounded values, and cut the labels of an axis](bugs/web/web-page-rounded-values.md)
- [The web page showed a silent or dead node as healthy](bugs/web/web-page-showed-old-state-as-healthy.md)
- [Words were case sensitive beside a digit or punctuation](bugs/web/words-with-digits-were-case-sensitive.md)
