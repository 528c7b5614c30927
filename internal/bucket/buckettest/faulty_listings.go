package buckettest

import (
	"context"
	"sync/atomic"

	"ringlog/internal/bucket"
)

// FaultyListings is a bucket with one faulty listing of Prefix. Its stored objects stay intact.
type FaultyListings struct {
	bucket.Bucket
	Prefix string
	// FaultyIndex selects the faulty one among the listings of Prefix, from 0.
	FaultyIndex int64
	// InjectFault modifies the object at ObjectIndex in that listing.
	ObjectIndex  int
	InjectFault  func(*bucket.ObjectInfo)
	listingCount atomic.Int64
}

// List implements bucket.Bucket.
func (f *FaultyListings) List(ctx context.Context, prefix string, visit func(bucket.ObjectInfo) error) error {
	isFaulty := prefix == f.Prefix && f.listingCount.Add(1)-1 == f.FaultyIndex
	index := -1
	return f.Bucket.List(ctx, prefix, func(info bucket.ObjectInfo) error {
		if index++; isFaulty && index == f.ObjectIndex {
			f.InjectFault(&info)
		}
		return visit(info)
	})
}
