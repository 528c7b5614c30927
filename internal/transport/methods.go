package transport

// This file is the table of all RPC methods, in the order of their IDs. A comment gives the request and the response, as
// types of the package that handles the method. Server.Handle panics if two methods of one node have the same ID.

// Methods of ring/membership.
var (
	MethodRingPoll      = Method{ID: 100, Class: ClassControl} // pollRequest, controller.NodeStatus
	MethodRingReport    = Method{ID: 101, Class: ClassControl} // reportRequest, versionMessage
	MethodNodeHealth    = Method{ID: 102, Class: ClassControl} // none, NodeHealth
	MethodIsBlockedPeer = Method{ID: 103, Class: ClassControl} // model.NodeID, the result of Config.IsBlockedPeer
	MethodCopyRing      = Method{ID: 104, Class: ClassBulk}    // versionMessage, ring.Transfer
)

// Methods of quorum and write/ingester.
var (
	MethodAppend       = Method{ID: 200, Class: ClassWrite}   // a record with the writer's ring version, appendResponse
	MethodExchange     = Method{ID: 201, Class: ClassControl} // exchangeRequest, none
	MethodFetch        = Method{ID: 202, Class: ClassBulk}    // fetchRequest, replica.Fetched
	MethodList         = Method{ID: 203, Class: ClassQuery}   // listRequest, listResponse
	MethodAppendExcess = Method{ID: 204, Class: ClassExcess}  // MethodAppend for a record with IsAboveBaseline
)

// Methods of write/distributor.
var (
	MethodForwardPush    = Method{ID: 300, Class: ClassWrite}   // an undecoded push, its result
	MethodRenewRateLease = Method{ID: 301, Class: ClassControl} // a distributor's demand, its share of a tenant's rate
	MethodRelayPush      = Method{ID: 302, Class: ClassWrite}   // a node's ID and a request of MethodForwardPush for it, its result
)

// The IDs of query tasks. A wire.Procedure gives each its types and ClassQuery.
const (
	ProcedureCollectLogs   = 420
	ProcedureReduceTies    = 421
	ProcedureReadTieWindow = 422
	ProcedureReadLogs      = 423
	ProcedureSurveyLogs    = 424
	ProcedureCollectLabels = 440
	ProcedureScanMetrics   = 460
	ProcedureProbeMetrics  = 461
	// ProcedureSearchPartition is a partition task of query/plan, from cluster version 3.
	ProcedureSearchPartition = 472
	// ProcedureCountThroughTables needs cluster version 3.
	ProcedureCountThroughTables = 462
	// ProcedureAggregateTimeRange is a subquery of query/plan, from cluster version 3.
	ProcedureAggregateTimeRange = 425
)

// Methods of query/forward, from cluster version 3. Earlier releases call the ID 490, and ignore its failure.
var (
	MethodRunQuery       = Method{ID: 470, Class: ClassQuery} // runRequest, runReply
	MethodSendQueryChunk = Method{ID: 471, Class: ClassQuery} // chunkRequest, none
)

// Methods that operator commands call, in node. Only nodes with the ingester role handle them.
var (
	MethodPublish       = Method{ID: 600, Class: ClassControl} // none, none
	MethodFlush         = Method{ID: 601, Class: ClassControl} // none or node.listedFlushRequest, none
	MethodListNotices   = Method{ID: 602, Class: ClassControl} // none, noticesResponse
	MethodReportNotices = Method{ID: 641, Class: ClassControl} // model.PartitionID, replica.NoticeReport
)

// Methods of tenant/propagation.
var (
	MethodAnnounceSettings = Method{ID: 603, Class: ClassControl} // announcement, none
	MethodSettingsVote     = Method{ID: 604, Class: ClassControl} // none, vote
	MethodCopySettings     = Method{ID: 605, Class: ClassBulk}    // tenant.TransferRequest, tenant.Transfer
	MethodGetVerification  = Method{ID: 608, Class: ClassControl} // none, verification

	MethodGrantSettingsLease = Method{ID: 701, Class: ClassControl} // leaseHolder, vote; cluster version 3
	MethodUpdateLeaseHolder  = Method{ID: 702, Class: ClassControl} // leaseUpdate, none; cluster version 3
)

// Methods of onboarding, in node.
var (
	MethodCommitSettings  = Method{ID: 606, Class: ClassBulk} // those of tenant.Committer.HandleForwardedChange
	MethodListHeldTenants = Method{ID: 830, Class: ClassBulk} // none, the tenants with unpublished lines
)

// Methods of query/control and audit, in node.
var (
	MethodListQueries      = Method{ID: 831, Class: ClassBulk}    // none, []control.Status
	MethodCancelQuery      = Method{ID: 832, Class: ClassControl} // the number of a query, whether it was running
	MethodSaveAuditEntries = Method{ID: 833, Class: ClassControl} // none, none
)

// Methods of storage/compactor. Cluster version 2 also calls the IDs 614 and 615, and ignores their failure.
var (
	MethodRunCompactionTask = Method{ID: 610, Class: ClassBulk} // Task, none
	MethodRunMergePart      = Method{ID: 611, Class: ClassBulk} // merge.Part, merge.Output
	MethodListOwnedTenants  = Method{ID: 612, Class: ClassBulk} // model.NodeID, the tenants that it owns
	MethodOffer             = Method{ID: 613, Class: ClassBulk} // publish.Offer, publish.OfferResult; only cluster version 2 sends it
)

// Methods that check a node's ID, address and bucket, in ring/membership and node.
var (
	MethodProbe           = Method{ID: 620, Class: ClassControl} // none, probeResponse
	MethodProbeBack       = Method{ID: 621, Class: ClassControl} // probeBackRequest, probeBackResponse
	MethodFindProbeObject = Method{ID: 630, Class: ClassControl} // a probe object's name, whether the receiver's bucket has it
)

// MethodAbandonRecords takes a partition ID, and returns the result of ingester.Ingester.AbandonDamagedRecords.
var MethodAbandonRecords = Method{ID: 640, Class: ClassControl}

// MethodConfirmDamage takes the key of a data object, a ledger, or a manifest with a corrupt marker, and succeeds if the receiver
// finds it damaged too. It needs no cluster version: a node that lacks it only fails to confirm.
var MethodConfirmDamage = Method{ID: 642, Class: ClassBulk}

// Methods of storage/erasure.
var (
	MethodEraseDisk   = Method{ID: 650, Class: ClassBulk} // diskTask, none
	MethodPurgeTenant = Method{ID: 651, Class: ClassBulk} // tenantTask, none
)

// MethodReadClock returns a node's wall clock, in clock/peerclock.
var MethodReadClock = Method{ID: 700, Class: ClassControl}

// MethodProbeLoad has no payloads. Package peer uses its round trip, and the load report of its reply.
var MethodProbeLoad = Method{ID: 710, Class: ClassControl}

// Methods of storage/table, from cluster version 3. Each message is in an envelope. Those to a table wrap the given types in a
// tableRequest and a tableReply.
var (
	MethodClaimRows      = Method{ID: 750, Class: ClassTable} // claimRequest, a Kind for each row
	MethodRenewClaims    = Method{ID: 751, Class: ClassTable} // slice IDs, those without a claim
	MethodAddObjectRows  = Method{ID: 752, Class: ClassTable} // uploadRequest, none
	MethodValidateSlices = Method{ID: 753, Class: ClassTable} // validationRequest, []finding
	MethodBeginCount     = Method{ID: 754, Class: ClassQuery} // countBeginRequest, countState
	MethodAddCountRows   = Method{ID: 755, Class: ClassQuery} // countRequest, a Kind for each row
	MethodEndCount       = Method{ID: 756, Class: ClassQuery} // the ID of a count, none
	MethodGetObjectRows  = Method{ID: 757, Class: ClassBulk}  // objectRowsRequest, []objectRows; to a worker
	MethodCommitSlice    = Method{ID: 758, Class: ClassTable} // commitRequest, commitReply; to the owner
	MethodReserveRecords = Method{ID: 759, Class: ClassTable} // reservationRequest, reservationReply; to the owner
	MethodRestoreClaim   = Method{ID: 760, Class: ClassTable} // claimRequest, none
)

// MethodMeasureSpeed returns the result of peer.Monitor.MeasureSpeed. It needs cluster version 3.
var MethodMeasureSpeed = Method{ID: 711, Class: ClassControl}

// MethodMergeClaims carries a list of peer.Claim, and has an empty reply. It needs cluster version 3.
var MethodMergeClaims = Method{ID: 712, Class: ClassControl}

// Methods of ruler.
var (
	MethodCanEvaluateRules = Method{ID: 800, Class: ClassControl} // whether the caller can read the bucket, whether the node evaluates rules
	MethodReloadRules      = Method{ID: 801, Class: ClassControl} // a tenant whose rules have changed, none
	MethodGetRuleStatuses  = Method{ID: 802, Class: ClassBulk}    // a tenant, []GroupStatus
	MethodListRules        = Method{ID: 803, Class: ClassBulk}    // the digest of the known listing, the current listing
	// 804 was the request of standby copies.
	MethodGetRuleEpoch = Method{ID: 870, Class: ClassControl} // a rule group, its epoch on the node; cluster version 3
)

// Methods of usage.
var (
	MethodSaveUsageCounters = Method{ID: 820, Class: ClassBulk} // none, none
	MethodMeasureTenants    = Method{ID: 821, Class: ClassBulk} // tenants, BatchResult
)

// Methods of query/recent.
var (
	MethodPrefetchObjects = Method{ID: 840, Class: ClassBulk}    // prefetchRequest, none
	MethodStoreCopy       = Method{ID: 841, Class: ClassBulk}    // catalog.Copy, whether it conflicts with the stored one
	MethodReadCopy        = Method{ID: 842, Class: ClassQuery}   // a key, the Data of its catalog.Copy or nothing
	MethodAddReceipts     = Method{ID: 843, Class: ClassControl} // []model.CommitReceipt, none
)

// MethodReportDailyBytes carries a report of write/dailylimit, and returns the day's total. It needs cluster version 3.
var MethodReportDailyBytes = Method{ID: 880, Class: ClassControl}
