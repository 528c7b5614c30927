// Package bucket is the interface to the object store, and its implementation on S3. The packages gcs and azure have the
// drivers of other stores, and package buckettest has a bucket in memory.
package bucket

import (
	"context"
	"errors"
	"time"
)

// Errors that callers test with errors.Is. After any error from a write, these included, the write may have applied,
// or may still apply later.
var (
	ErrNotFound = errors.New("object not found")
	// ErrConditionFailed means that the object does not have the expected ETag. The PUT itself may be the cause, if a
	// proxy has repeated it.
	ErrConditionFailed = errors.New("conditional PUT failed: the object changed")
	ErrNotModified     = errors.New("object not modified")
	// ErrThrottled means that the object store limits the rate of requests. A retry should wait for ThrottleDelay.
	ErrThrottled = errors.New("the object store is throttling requests")
)

// ThrottleDelay is the interval between two writes to one key that every supported object store accepts.
const ThrottleDelay = time.Second

// ETag identifies the content of an object. Equal contents may have equal ETags.
type ETag string

// ObjectInfo describes one object of a listing.
type ObjectInfo struct {
	Key      string
	Size     int64
	Modified time.Time
}

// Bucket stores objects by key. Implementations are safe for concurrent use, and their errors name the key.
type Bucket interface {
	// Get returns a whole object. If cached is not empty and is the object's ETag, it returns ErrNotModified.
	Get(ctx context.Context, key string, cached ETag) ([]byte, ETag, error)
	// ReadRange fills dst with the object's bytes from offset. A short object is an error.
	ReadRange(ctx context.Context, key string, offset int64, dst []byte) error
	// Put creates or replaces an object. It does not retain data.
	Put(ctx context.Context, key string, data []byte) error
	// PutIf replaces an object whose ETag is expected or, if expected is empty, creates an object that does not exist.
	// Use it through package document, which resolves the outcome of a failure.
	PutIf(ctx context.Context, key string, data []byte, expected ETag) (ETag, error)
	// List calls visit for each object under prefix, in key order, until visit returns an error. It omits the
	// objects that other tools write for directories.
	//
	// A listing that spans directories proves presence, but not absence: SeaweedFS before 4.39 silently omits the
	// directories that follow many empty ones. List the key's own directory, or use FindObject.
	List(ctx context.Context, prefix string, visit func(ObjectInfo) error) error
	// Delete removes an object. Deleting a missing object succeeds.
	Delete(ctx context.Context, key string) error
}
