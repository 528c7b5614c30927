package model

import "time"

// RecentWindow is the age of the timestamps that the nodes keep searchable without the bucket.
const RecentWindow = 20 * time.Minute

// CommitReceipt tells the replicas of Partition where the entries of some records or level-0 objects are stored.
type CommitReceipt struct {
	Partition PartitionID `cbor:"1,keyasint"`
	IDs       IDSet       `cbor:"2,keyasint"`
	// The manifest of Tenant has that tenant's entries from ManifestVersion on.
	Tenant          string `cbor:"3,keyasint,omitempty"`
	ManifestVersion uint64 `cbor:"4,keyasint,omitempty"`
	// PackIDs, unless it is empty, replaces Tenant. Each section of these packs has all entries of its tenant.
	PackIDs IDSet `cbor:"5,keyasint,omitempty"`
}
