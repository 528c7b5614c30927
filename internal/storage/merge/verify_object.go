package merge

import (
	"context"
	"fmt"

	"ringlog/internal/block"
	"ringlog/internal/catalog"
	"ringlog/internal/memory"
	"ringlog/internal/memory/bufferpool"
	"ringlog/internal/recovery"
)

// verifyObject checks all checksums of object in the bucket. That takes one request if there is memory for the whole object, and
// otherwise dozens in series.
func (m *Merger) verifyObject(ctx context.Context, object *catalog.Object) (err error) {
	defer recovery.RecoverTo(&err)
	read := NewBucketReader(ctx, m.store.Bucket(), object.Key())
	request := memory.Request{Class: memory.Publish, Tenant: object.Section.Tenant, Bytes: object.Size}
	if reservation, isGranted := m.config.Memory.TryReserve(request); isGranted {
		defer reservation.Release()
		data := bufferpool.Get(int(object.Size))[:object.Size]
		if err := read(0, data); err != nil {
			return err
		}
		defer bufferpool.Put(data)
		read = block.NewBytesReader(data, 0)
	}
	return VerifyChecksums(object, read)
}

// VerifyChecksums checks all checksums of object, whose bytes read returns.
func VerifyChecksums(object *catalog.Object, read block.ReadFunc) error {
	if _, err := readTenantFooter(read, object.Key(), object.Size); err != nil {
		return err
	}
	if err := block.VerifySection(object.Section, read); err != nil {
		return fmt.Errorf("object %s: %w", object.Key(), err)
	}
	return nil
}

// maxFetchGapBytes is the distance from which two reads are separate requests.
const maxFetchGapBytes = 128 << 10

// newFetchFunc returns a function that reads from the bucket, without the merge's slot.
func (m *localMerge) newFetchFunc(ctx context.Context) block.FetchFunc {
	fetchJoined := block.NewFetchFunc(func(key string) block.ReadFunc { return NewBucketReader(ctx, m.store.Bucket(), key) })
	return func(reads []block.Read) error {
		var requests [][]block.Read
		var previous block.Read
		for _, read := range reads {
			if read.Object != previous.Object || read.Offset-previous.Offset-int64(len(previous.Data)) > maxFetchGapBytes {
				requests = append(requests, nil)
			}
			requests[len(requests)-1] = append(requests[len(requests)-1], read)
			previous = read
		}
		return m.slot.RunBlocking(ctx, func() error {
			return m.environment.RunTasks(len(requests), MaxParallelReads, func(index int) error { return fetchJoined(requests[index]) })
		})
	}
}
