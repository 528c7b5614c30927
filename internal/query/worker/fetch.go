package worker

import (
	"context"
	"slices"
	"time"

	"ringlog/internal/block"
	"ringlog/internal/memory/bufferpool"
	"ringlog/internal/query/diskcache"
	"ringlog/internal/recovery"
)

const (
	// maxGapBytes is the largest unneeded gap that one request spans. Transferring it costs about as much as a request.
	maxGapBytes     = 32 << 10
	maxRequestBytes = 4 << 20
	// fetchedIdleTimeout removes fetched ranges from the disk cache when they have left the time ranges that users query.
	fetchedIdleTimeout = 15 * time.Minute
)

// objectFetch is the ranges of one object that the disk cache lacks, and the requests that cover them. Both are sorted.
type objectFetch struct {
	key               string
	missing, requests []diskcache.Range
}

// NewFetchFunc returns Fetch in the form that package block takes.
func (t *Task) NewFetchFunc(ctx context.Context) block.FetchFunc {
	return func(reads []block.Read) error { return t.Fetch(ctx, reads) }
}

// Fetch fills reads from the disk cache, and what that lacks from the bucket in one round trip. The reads of one object must
// be adjacent and sorted by offset. If the bucket lacks an object, the error is a *snapshot.StaleError.
func (t *Task) Fetch(ctx context.Context, reads []block.Read) error {
	var fetches []*objectFetch
	for len(reads) > 0 {
		key := reads[0].Object
		var ranges []diskcache.Range
		for ; len(reads) > 0 && reads[0].Object == key; reads = reads[1:] {
			if len(reads[0].Data) > 0 {
				ranges = append(ranges, diskcache.Range{Offset: reads[0].Offset, Data: reads[0].Data})
			}
		}
		t.cachedObjects[key] = true
		missing := ranges
		if !t.hasSeenCorruption {
			missing = t.worker.config.DiskCache.Read(key, ranges)
		}
		if len(missing) > 0 {
			fetches = append(fetches, &objectFetch{key: key, missing: missing})
		}
	}
	if len(fetches) == 0 {
		return t.Checkpoint(ctx)
	}
	return t.RunBlocking(ctx, func() error { return t.fetchFromBucket(ctx, fetches) })
}

func (t *Task) fetchFromBucket(ctx context.Context, fetches []*objectFetch) error {
	group, ctx := recovery.NewGroup(ctx)
	group.SetLimit(maxShardRequests)
	for _, fetch := range fetches {
		extents := joinRanges(fetch.missing)
		fetch.requests = make([]diskcache.Range, len(extents))
		for index, extent := range extents {
			group.Go(func() error {
				data, err := t.worker.bucket.readExtent(ctx, t, fetch.key, extent)
				fetch.requests[index] = diskcache.Range{Offset: extent.Offset, Data: data}
				return err
			})
		}
	}
	if err := group.Wait(); err != nil {
		return err
	}
	for _, fetch := range fetches {
		fetch.fillMissing()
		t.worker.config.DiskCache.Write(fetch.key, fetch.requests, fetchedIdleTimeout)
		for _, request := range fetch.requests {
			bufferpool.Put(request.Data)
		}
	}
	return nil
}

// joinRanges returns sorted extents, of which one contains each of ranges.
func joinRanges(ranges []diskcache.Range) (extents []block.Extent) {
	for _, next := range ranges {
		if len(extents) > 0 {
			last := &extents[len(extents)-1]
			length := max(last.Length, next.GetEnd()-last.Offset)
			if next.Offset <= last.Offset+last.Length+maxGapBytes && length <= maxRequestBytes {
				last.Length = length
				continue
			}
		}
		extents = append(extents, block.Extent{Offset: next.Offset, Length: int64(len(next.Data))})
	}
	return extents
}

func (f *objectFetch) fillMissing() {
	requests := f.requests
	for _, missing := range f.missing {
		requests = requests[slices.IndexFunc(requests, func(request diskcache.Range) bool { return request.GetEnd() >= missing.GetEnd() }):]
		copy(missing.Data, requests[0].Data[missing.Offset-requests[0].Offset:])
	}
}
