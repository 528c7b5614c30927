package buckettest

import (
	"context"

	"ringlog/internal/bucket"
)

// FaultyReads is a bucket whose responses differ from its stored objects, which stay intact.
type FaultyReads struct {
	bucket.Bucket
	// InjectFault receives the body of each successful read. It may modify data, or return the error of the read.
	InjectFault func(key string, data []byte) error
}

// Get implements bucket.Bucket.
func (f FaultyReads) Get(ctx context.Context, key string, cached bucket.ETag) ([]byte, bucket.ETag, error) {
	data, etag, err := f.Bucket.Get(ctx, key, cached)
	if err == nil {
		err = bucket.OperationGet.AnnotateError(key, f.InjectFault(key, data))
	}
	if err != nil {
		return nil, "", err
	}
	return data, etag, nil
}

// ReadRange implements bucket.Bucket.
func (f FaultyReads) ReadRange(ctx context.Context, key string, offset int64, dst []byte) error {
	if err := f.Bucket.ReadRange(ctx, key, offset, dst); err != nil {
		return err
	}
	return bucket.OperationReadRange.AnnotateError(key, f.InjectFault(key, dst))
}
