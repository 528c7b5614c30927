package compactor

import (
	"ringlog/internal/storage/flush"
	"ringlog/internal/storage/verify"
)

// Aliases for callers that have not moved to the packages of the stages.
type (
	TenantRecords = flush.TenantRecords
	Report        = verify.Report
	DamagedObject = verify.DamagedObject
)
