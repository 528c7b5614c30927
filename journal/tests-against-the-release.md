# The safety tests against the release

A test shows a fix only if it fails without it. This table has the tests of the 19 known faults of `5dcd682`, and what that
release did. Each case ran once.

- **Same**: the test itself. Process tests ran the released binary through a wrapper that drops `--local-cluster`, on
  the new object store. Package tests were copied into the release's tree, with constants and renamed functions supplied.
- **Equivalent**: the test needs a new API or flag, so the same case was written for the release. For wrong clocks, its
  arrival time and its query time were shifted in the source, since it has no flag for that.

| | Fault | Test | Run | Result on the release |
| --- | --- | --- | --- | --- |
| 1 | One node's settings delete | `TestOneNodeCannotShortenTheRetention` | Same | The old line is deleted. The test ends before it deletes the root |
| 2 | Missing manifest | `TestMissingManifestFailsOnlyItsTenantUntilItIsRebuilt` | Same | 200 with one of two lines |
| 3 | An applied PUT gets 412 | `TestAppliedPutThatIsAnsweredWith412LosesNothing` | Equivalent | 75 of 100 entries |
| 4 | 200 with an error body | `TestForeignResponseIsNeitherSuccessNorAbsence` | Same | The PUT succeeds |
| 4 | No checksum | `TestUploadDamagedInTransitIsSentAgain` | Same | `FIRST` is stored for `first` |
| 5 | A fast clock expires lines | `TestNeitherAFastClockNorAFailedReadExpiresAnEntry` | Equivalent | 0 of 50 entries |
| 5 | Publishing expires lines | `TestPublishingKeepsExpiredEntriesAndEveryExpiryIsLoggedAndCounted` | Equivalent | 25 of 50 entries |
| 6 | Equal lines merge | `TestEqualLinesOfDifferentPushes` | Same | 3 of 4 lines |
| 6 | Rebatched lines repeat | `TestRebatchedMicrosecondEntriesAreStoredOnce` | Same | 20,020 for 20,000 |
| 7 | A clock that once jumped | `TestNextArrivalRecoversAfterAClockJump` | Same, with the time as a parameter | It stays a year ahead |
| 7 | A wrong clock refuses lines | `TestNodesWithWrongClocksUseTheCorrectedTime` | Same, with shifted times | 400 from the fast node |
| 7 | OTLP: zstd | `TestEveryEncodingOfTheOpenTelemetryCollector` | Same | Unsupported encoding |
| 7 | OTLP: numbers | `TestOTLPJSONRecordIsKeptWhateverItsValues` | Same | The batch fails |
| 7 | OTLP: a large resource | `TestLargeResourceOfManyRecordsIsKeptInBoundedMemory` | Same | 0 of 8,192 records |
| 7 | OTLP: large values | `TestOversizedMetadataIsTruncatedInEveryFormat`, `TestOversizedOTLPRecordKeepsItsFields` | Same | The record is rejected |
| 7, 11 | OTLP: empty and colliding keys; `deployment.environment` | `TestCollidingNamesAllSurvive` | Same | The record is rejected. Without its empty key, the label is missing |
| 8 | Any 404 is absence | `TestForeignResponseIsNeitherSuccessNorAbsence` | Same | "object not found" |
| 9 | A wrong clock hides lines | `TestNodesWithWrongClocksUseTheCorrectedTime` | Equivalent | An empty 200. Another node's tail omits flushed lines |
| 10 | Tail reports sent lines | `TestTailReportsNoSentOrLateEntryAsDropped` | Same | Reported as dropped |
| 12 | Levels | `TestLevelsOfRealFormats` | Same | Wrong levels |
| 12 | JSON values; legacy API | `TestJSONValuesAreStoredAsTheirSourceText`, `TestLegacyJSON` | Same | Refused |
| 12 | `logfmt`; `Infinity` | `TestStageCases` | Equivalent; same | No match |
| 12 | `unwrap`; `variants` | `TestMetricCases` | Same | The error names no cause |
| 12 | Archives; encodings | `TestInputIsReadAsItsTextOrRefused`, `TestCompressedInputIsCompleteOrAnError` | Equivalent | xz and UTF-16 files of 3 lines give 4, with exit status 0 |
| 12 | A long line | `TestPushStoresTheTextOrNamesWhatItOmits` | Same | Only the first line is stored |
| 13 | Loopback is an operator | `TestServeHasSafeDefaults`, `TestEveryRouteChecksAccess` | Same (the first) | 200. An anonymous client also created a token |
| 14 | `--auth=header` in a token cluster | `TestAuthModeOfTheBucketOverridesAWeakerFlag` | Equivalent | 200 without a token |
| 15 | A copy of the bucket | `TestCopyOfBucketStartsOnlyAfterRestore` | Equivalent | The nodes become ready on it |
| 16 | An undecodable record | `TestUndecodableRecordIsFlushedApartFromTheOthers` | Equivalent | 21 of 21 records stay unflushed |
| 16 | A damaged level-0 object | `TestMoreDamagedObjectsThanFitInABatchDoNotStopPublishing` | Equivalent | 800 of 800 notices stay |
| 16 | No ring | `TestMaintenanceWithoutARingFindsNoNode` | Same | Nil pointer dereference |
| 16 | A panic in a query task | `TestPanicInATaskFailsOnlyItsQuery` | Same | The process ends |
| 16 | A panic in the replica's handler | `TestHandlerPanicEndsTheProcess` | Same | The process continues |
| 17 | The deletion queue | `TestNeitherAFullQueueNorAFailedRequestLosesAKey` | Equivalent | 32,768 of 45,000 keys |
| 18 | `ExpiredToken` | `TestExpiredTokenIsRenewed` | Same | A permanent error |
| 18 | One write a second | `TestVerifyAcceptsOneWriteEachSecond` | Same | The start's check fails |
| 18 | A silent bucket | `TestReadFromSilentStoreIsNotRepeated` | Same | No end within 60 s |
| 18 | The region | `TestRegionFollowsAnAmazonEndpoint` | Same | The wrong region |
| 19 | No `--zone` | `TestServeHasSafeDefaults` | Same | The start is not refused |

## What the check found

- Three cases had no test: a panic in a query task, the default of the `--zone` flag itself, and a tail of lines that a
  slow node received and that were flushed at once. The tail of unflushed lines passes on the release.
- Two other rules had none. `TestSupersededNodeWithoutPartitionsExits` times out on the release.
  `TestI2RetiredReplicaDrainsDespiteADamagedRecord` was checked by a mutation instead.
- Two tests first failed on the release for another reason than their fault: it has no bucket prefixes, and it refuses an
  empty zone that its flag never passes. A failure counts only after reading its message.

## A keyed push across the upgrade

The release's origin was the hash of the key alone, which is why a constant key lost lines. Now it is the hash of the key and
the content. To equate both, each new entry would have to carry both hashes, and identity would not be transitive: two new
entries of different pushes would each equal one old entry. The bytes cannot say which one is the resend, so the duplicate
stays, and the changelog says so.
