package ingester

import (
	"ringlog/internal/model"
	"ringlog/internal/replica"
)

// The methods between the replicas of a partition. Package quorum has those of writers and readers.

type exchangeRequest struct {
	Partition   model.PartitionID `cbor:"1,keyasint"`
	RingVersion uint64            `cbor:"2,keyasint"`
	Summary     replica.Summary   `cbor:"3,keyasint"`
}

// FetchRequest asks for records and notices.
type FetchRequest struct {
	Partition model.PartitionID `cbor:"1,keyasint"`
	IDs       []model.ID        `cbor:"2,keyasint"`
}
