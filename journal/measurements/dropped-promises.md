# The promises that the documents of b4d8a7ee had dropped

The documents of 0d9a875 had promises that those of b4d8a7ee omitted without a changelog entry. Each was compared with the code and its tests, but not tried anew on real
processes.

| Promise | Evidence | Result |
| --- | --- | --- |
| The disk cache leaves 1 GiB, and shrinks | `diskcache.Cache.Run` | Restored |
| A failed token lookup gives 503 | The general 503 of the settings covers it | Unchanged |
| One connection for each 128 KiB | The documents name the 256 KiB of TLS | Unchanged |
| The page has only text nodes and Trusted Types; pages of 200; a refresh in 3 s | The policy in `internal/ui`, and the browser's tests | Restored |
| A panic fails only its request | `TestPanicInAListingFailsOnlyItsRequest` and its siblings | Restored |
| A node recovers after a disk's repair, and after a full disk | `TestNodeWithAFailingDiskIsReplacedAndRecovers`, `TestFullDiskRefusesPushesAndRecovers` | Restored, without the flush 15 s after deleted files, which was not checked |
| A large tenant is flushed within 5 s | Rounds replaced that flush | Not restored: the documents give the rounds' times |
| Requests get 10 s after SIGTERM | `shutdownTimeout` | Restored |
| A superseded process flushes | `TestSupersededDeploymentPublishesItsLines` | Restored |
| Damage affects only its tenant | `TestMissingManifestFailsOnlyItsTenantUntilItIsRebuilt` | Restored |
| The backlog drains after an outage | `TestSecondReplicaTakesOverFlushAfterOutage` | Restored |
| An abandoned push is not counted | `TestAbandonedPushIsNotCharged` | Restored |
| 429 if waiting requests fill a tenant's memory | Such a query now waits, and gets 429 at its timeout | Not restored |
| An upload holds only the bytes that have arrived | `TestUploadHoldsMemoryOnlyForArrivedBytes` | Restored |
| The client follows `Retry-After` | `TestPushIsRepeatedUnchangedAfterRetryAfter` | Restored |
| A tail holds across flushes; a revocation closes it within 3 s | `pingInterval`, and a check before each frame | Restored |
| Signatures and garbage collection use the confirmed time | `TestRequestsAreSignedWithTheTimeOfTheStore` | Restored |

Of the contradictions that remained, two were real: the limit of the rarer incident searches, and the causes that end readiness. A tenant's own usage request counts its
packs, so `--publish-interval` bounds its lag. `repair-settings` needs `--confirm` exactly when it blocks the tokens.
