package ingester

import (
	"ringlog/internal/model"
	"ringlog/internal/replica"
	"ringlog/internal/transport"
)

// The methods between the replicas of a partition. Package quorum has those of writers and readers.
var (
	// exchangeMethod takes an exchangeRequest, and returns nothing.
	exchangeMethod = transport.Method{ID: 201, Class: transport.ClassControl}
	// fetchMethod takes a fetchRequest, and returns a replica.Fetched.
	fetchMethod = transport.Method{ID: 202, Class: transport.ClassBulk}
)

type exchangeRequest struct {
	Partition   model.PartitionID `cbor:"1,keyasint"`
	RingVersion uint64            `cbor:"2,keyasint"`
	Summary     replica.Summary   `cbor:"3,keyasint"`
}

type fetchRequest struct {
	Partition model.PartitionID `cbor:"1,keyasint"`
	IDs       []model.ID        `cbor:"2,keyasint"`
}
