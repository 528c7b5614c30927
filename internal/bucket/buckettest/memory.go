// Package buckettest provides an in-memory bucket whose operations a test can delay, fail or apply late.
package buckettest

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"ringlog/internal/bucket"
)

// Hook intercepts an operation of a Memory bucket; key is the prefix for bucket.OperationList. Calling apply performs the
// operation, and the hook's result becomes the operation's error. A hook can therefore delay an operation, fail it
// (return an error without calling apply), lose its reply (call apply, then return an error), or make a write apply
// late (keep apply, and call it after returning an error).
type Hook func(ctx context.Context, operation bucket.Operation, key string, apply func() error) error

// Memory is a bucket.Bucket on the heap. As in S3, equal contents have equal ETags.
type Memory struct {
	// Now supplies the modification times. It may be replaced before the first operation.
	Now     func() time.Time
	hook    atomic.Pointer[Hook]
	mutex   sync.Mutex
	objects map[string]memoryObject
}

type memoryObject struct {
	data     []byte // Never modified.
	etag     bucket.ETag
	modified time.Time
}

// NewMemory returns an empty bucket.
func NewMemory() *Memory { return &Memory{Now: time.Now, objects: map[string]memoryObject{}} }

// SetHook makes hook intercept all later operations. A nil hook removes the current one.
func (m *Memory) SetHook(hook Hook) { m.hook.Store(&hook) }

func (m *Memory) runOperation(ctx context.Context, operation bucket.Operation, key string, action func() error) error {
	apply := func() error {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		return action()
	}
	err := ctx.Err()
	if err == nil {
		if hook := m.hook.Load(); hook != nil && *hook != nil {
			err = (*hook)(ctx, operation, key, apply)
		} else {
			err = apply()
		}
	}
	return operation.AnnotateError(key, err)
}

// Get implements bucket.Bucket.
func (m *Memory) Get(ctx context.Context, key string, cached bucket.ETag) ([]byte, bucket.ETag, error) {
	var object memoryObject
	err := m.runOperation(ctx, bucket.OperationGet, key, func() error {
		var exists bool
		if object, exists = m.objects[key]; !exists {
			return bucket.ErrNotFound
		}
		if object.etag == cached {
			return bucket.ErrNotModified
		}
		return nil
	})
	if err != nil {
		return nil, "", err
	}
	return bytes.Clone(object.data), object.etag, nil
}

// ReadRange implements bucket.Bucket.
func (m *Memory) ReadRange(ctx context.Context, key string, offset int64, dst []byte) error {
	return m.runOperation(ctx, bucket.OperationReadRange, key, func() error {
		object, exists := m.objects[key]
		if !exists {
			return bucket.ErrNotFound
		}
		if offset < 0 || offset+int64(len(dst)) > int64(len(object.data)) {
			return fmt.Errorf("%d bytes at offset %d lie outside the object of %d bytes", len(dst), offset, len(object.data))
		}
		copy(dst, object.data[offset:])
		return nil
	})
}

func (m *Memory) newObject(data []byte) memoryObject {
	return memoryObject{data: bytes.Clone(data), etag: bucket.ComputeETag(data), modified: m.Now()}
}

// Put implements bucket.Bucket.
func (m *Memory) Put(ctx context.Context, key string, data []byte) error {
	object := m.newObject(data)
	return m.runOperation(ctx, bucket.OperationPut, key, func() error {
		m.objects[key] = object
		return nil
	})
}

// PutIf implements bucket.Bucket.
func (m *Memory) PutIf(ctx context.Context, key string, data []byte, expected bucket.ETag) (bucket.ETag, error) {
	object := m.newObject(data)
	err := m.runOperation(ctx, bucket.OperationPutIf, key, func() error {
		if m.objects[key].etag != expected {
			return bucket.ErrConditionFailed
		}
		m.objects[key] = object
		return nil
	})
	if err != nil {
		return "", err
	}
	return object.etag, nil
}

// List implements bucket.Bucket.
func (m *Memory) List(ctx context.Context, prefix string, visit func(bucket.ObjectInfo) error) error {
	var listing []bucket.ObjectInfo
	err := m.runOperation(ctx, bucket.OperationList, prefix, func() error {
		for key, object := range m.objects {
			if strings.HasPrefix(key, prefix) {
				listing = append(listing, bucket.ObjectInfo{Key: key, Size: int64(len(object.data)), Modified: object.modified})
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	slices.SortFunc(listing, func(a, b bucket.ObjectInfo) int { return strings.Compare(a.Key, b.Key) })
	for _, info := range listing {
		if err := visit(info); err != nil {
			return err
		}
	}
	return nil
}

// Delete implements bucket.Bucket.
func (m *Memory) Delete(ctx context.Context, key string) error {
	return m.runOperation(ctx, bucket.OperationDelete, key, func() error {
		delete(m.objects, key)
		return nil
	})
}
