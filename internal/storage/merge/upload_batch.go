package merge

import (
	"bytes"
	"context"

	"ringlog/internal/block"
)

// A merge writes at least one object for each day, so a small input can give thousands. Their latencies must not add up: a
// publication, and thus a deletion of another tenant, waits for all of them.
const (
	// maxBatchUploads is also the number of objects that a merge uploads one at a time before it starts a batch.
	maxBatchUploads = 64
	maxBatchBytes   = 1 << 20
)

type upload struct {
	key  string
	data []byte
	// isCached is set if the object also goes to Config.CacheObject, with prefix.
	isCached bool
	prefix   block.SearchPrefix
}

// uploadBatch holds the objects of Output.Objects that are not uploaded yet.
type uploadBatch struct {
	pending   []upload
	byteCount int
}

// addUpload does not retain added.data. The caller must call sendUploadBatch after more than maxBatchUploads objects.
func (m *localMerge) addUpload(ctx context.Context, added upload) error {
	batch := &m.uploads
	batch.byteCount += len(added.data)
	if len(m.output.Objects) > maxBatchUploads && len(batch.pending)+1 < maxBatchUploads && batch.byteCount < maxBatchBytes {
		added.data = bytes.Clone(added.data)
		batch.pending = append(batch.pending, added)
		return nil
	}
	batch.pending = append(batch.pending, added)
	return m.sendUploadBatch(ctx)
}

func (m *localMerge) sendUploadBatch(ctx context.Context) error {
	pending := m.uploads.pending
	if m.uploads = (uploadBatch{}); len(pending) == 0 {
		return nil
	}
	send := func(ctx context.Context, index int) error {
		err := m.store.Bucket().Put(ctx, pending[index].key, pending[index].data)
		if err == nil && pending[index].isCached {
			m.config.CacheObject(pending[index].key, pending[index].data, pending[index].prefix)
		}
		return err
	}
	return m.slot.RunBlocking(ctx, func() error {
		if len(pending) == 1 {
			return send(ctx, 0)
		}
		return m.environment.RunUntilError(ctx, len(pending), maxBatchUploads, send)
	})
}
