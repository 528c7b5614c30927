package verify

import (
	"context"

	"ringlog/internal/bucket"
)

// maxPrefetchedBytes bounds the stored data of a small tenant. Each of its objects takes one request, instead of one for each of the
// trailer, the summary, the footer, the index and the blocks.
const maxPrefetchedBytes = 256 << 10

// prefetchedRanges is keyed by object key. It is a value of a context, under prefetchedRangesKey.
type prefetchedRanges map[string]prefetchedRange

type prefetchedRangesKey struct{}

type prefetchedRange struct {
	offset, length int64
	data           []byte
}

// prefetchedBucket serves range reads from the prefetchedRanges of their context, if those have the bytes.
type prefetchedBucket struct{ bucket.Bucket }

func (b prefetchedBucket) ReadRange(ctx context.Context, key string, offset int64, dst []byte) error {
	ranges, _ := ctx.Value(prefetchedRangesKey{}).(prefetchedRanges)
	stored := ranges[key]
	if start := offset - stored.offset; stored.data != nil && start >= 0 && start <= stored.length-int64(len(dst)) {
		copy(dst, stored.data[start:])
		return nil
	}
	return b.Bucket.ReadRange(ctx, key, offset, dst)
}

// listRanges returns the stored ranges of s without their data, or false if they exceed maxPrefetchedBytes.
func (s *tenantSnapshot) listRanges() (_ prefetchedRanges, isSmall bool) {
	ranges := prefetchedRanges{}
	var totalBytes int64
	addRange := func(key string, offset, length int64) {
		if totalBytes += length; length > 0 && totalBytes <= maxPrefetchedBytes {
			ranges[key] = prefetchedRange{offset: offset, length: length}
		}
	}
	for _, objects := range s.objectsByDay {
		for index := range objects {
			addRange(objects[index].Key(), 0, objects[index].Size)
		}
	}
	for _, input := range s.level0Inputs {
		addRange(input[0].Key, input[0].Summary.Offset, input[0].Summary.Length)
	}
	return ranges, totalBytes <= maxPrefetchedBytes
}

// prefetchRanges returns ctx with the data of ranges. It omits a range that it cannot read, so the verification repeats that read.
func prefetchRanges(ctx context.Context, source bucket.Bucket, ranges prefetchedRanges) context.Context {
	for key, stored := range ranges {
		if stored.data = make([]byte, stored.length); source.ReadRange(ctx, key, stored.offset, stored.data) == nil {
			ranges[key] = stored
		}
	}
	return context.WithValue(ctx, prefetchedRangesKey{}, ranges)
}
