package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync"

	"ringlog/internal/block"
	"ringlog/internal/bucket"
	"ringlog/internal/catalog"
	"ringlog/internal/storage/layout"
	"ringlog/internal/storage/verify"
)

// snapshot is one version of a root, with the objects to which it refers.
type snapshot struct {
	// documents holds the root and its pages by key. It is empty if the root has never existed.
	documents   map[string][]byte
	dataObjects []catalog.Object
}

// errDocumentChanged means that a reader has seen two versions of a document, so it is unknown which one it has validated.
var errDocumentChanged = errors.New("it changed while it was read")

// readSnapshot returns the bytes that the area's own reader has validated. After an error, they are those read so far.
func readSnapshot(ctx context.Context, source bucket.Bucket, area layout.Area, rootKey string) (snapshot, error) {
	recorder := &recordingBucket{Bucket: source, documents: map[string][]byte{}, wasMissing: map[string]bool{}}
	dataObjects, err := area.LoadSnapshot(ctx, recorder, rootKey)
	if err == nil && recorder.hasChanged {
		err = errDocumentChanged
	}
	return snapshot{recorder.documents, dataObjects}, err
}

// recordingBucket keeps the result of each Get of an object that belongs in a backup.
type recordingBucket struct {
	bucket.Bucket
	mutex      sync.Mutex
	documents  map[string][]byte
	wasMissing map[string]bool
	hasChanged bool
}

func (b *recordingBucket) Get(ctx context.Context, key string, cached bucket.ETag) ([]byte, bucket.ETag, error) {
	data, etag, err := b.Bucket.Get(ctx, key, cached)
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if errors.Is(err, bucket.ErrNotFound) {
		b.wasMissing[key] = true
	} else if err == nil && isBackedUp(key) {
		if earlier, isRecorded := b.documents[key]; b.wasMissing[key] || isRecorded && !bytes.Equal(earlier, data) {
			b.hasChanged = true
		}
		b.documents[key] = data
	}
	return data, etag, err
}

// bufferedObject is a bucket that serves the ranges of one object from memory.
type bufferedObject struct {
	bucket.Bucket
	data []byte
}

func (b bufferedObject) ReadRange(_ context.Context, key string, offset int64, dst []byte) error {
	if offset < 0 || offset > int64(len(b.data)) || copy(dst, b.data[offset:]) < len(dst) {
		return fmt.Errorf("object %s: %w: it has only %d bytes", key, block.ErrCorrupt, len(b.data))
	}
	return nil
}

// checkDataObject decodes data, which was read from source as the content of object. A checksum of corrupt bytes would
// make the damage part of every later backup, since those do not read the object again.
func checkDataObject(ctx context.Context, source bucket.Bucket, object catalog.Object, data []byte) error {
	store := catalog.NewStore(catalog.Config{Bucket: bufferedObject{source, data}})
	return verify.CheckObject(ctx, store, bucket.ObjectInfo{Key: object.Key(), Size: int64(len(data))}, &object)
}
