package bucket

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
)

// remoteBucket is a Bucket on one endpoint of an object store.
type remoteBucket struct {
	driver   Driver
	endpoint *endpoint
	// prefix precedes every key. It is empty or ends with a slash.
	prefix  string
	metrics *requestMetrics
}

func (b *remoteBucket) Get(ctx context.Context, key string, cached ETag) ([]byte, ETag, error) {
	data, download, err := b.downloadObject(ctx, key, cached)
	return data, download.ETag, err
}

// downloadObject is Get with the whole response, whose body it has closed.
func (b *remoteBucket) downloadObject(ctx context.Context, key string, cached ETag) (data []byte, download Download, err error) {
	// The size is unknown before the response, so the timeout allows for a large object.
	const assumedSize = 64 << 20
	if err := b.runRequest(ctx, OperationGet, key, assumedSize, func(ctx context.Context) (int, error) {
		if download, err = b.driver.OpenObject(ctx, b.prefix+key, ReadOptions{Cached: cached}); err != nil {
			return 0, err
		}
		defer download.Body.Close()
		if download.Size < 0 || download.ETag == "" {
			return 0, errors.New("the response lacks the length or the version of the object")
		} else if download.ETag == cached {
			return 0, ErrNotModified // The store has ignored the condition.
		}
		data = make([]byte, download.Size)
		return io.ReadFull(download.Body, data)
	}); err != nil {
		return nil, Download{}, err
	}
	return data, download, nil
}

func (b *remoteBucket) ReadRange(ctx context.Context, key string, offset int64, dst []byte) error {
	if len(dst) == 0 {
		return nil
	}
	return b.runRequest(ctx, OperationReadRange, key, len(dst), func(ctx context.Context) (int, error) {
		download, err := b.driver.OpenObject(ctx, b.prefix+key, ReadOptions{Offset: offset, Length: int64(len(dst))})
		if err != nil {
			return 0, err
		}
		defer download.Body.Close()
		if download.Size != int64(len(dst)) {
			return 0, fmt.Errorf("%w: the response to the range %d-%d has %d bytes", ErrRejected, offset, offset+int64(len(dst))-1, download.Size)
		}
		return io.ReadFull(download.Body, dst)
	})
}

func (b *remoteBucket) Put(ctx context.Context, key string, data []byte) error {
	_, err := b.uploadObject(ctx, OperationPut, key, data, "")
	return err
}

func (b *remoteBucket) PutIf(ctx context.Context, key string, data []byte, expected ETag) (ETag, error) {
	return b.uploadObject(ctx, OperationPutIf, key, data, expected)
}

func (b *remoteBucket) uploadObject(ctx context.Context, operation Operation, key string, data []byte, expected ETag) (etag ETag, err error) {
	err = b.runRequest(ctx, operation, key, len(data), func(ctx context.Context) (int, error) {
		upload := &Upload{Data: data, IsConditional: operation == OperationPutIf, Expected: expected}
		defer upload.revoke()
		if etag, err = b.driver.PutObject(ctx, b.prefix+key, upload); err != nil {
			return 0, err
		} else if etag == "" {
			return 0, errors.New("the response lacks the version of the object")
		}
		return len(data), nil
	})
	return etag, err
}

// List fetches one page at a time, so that a retry repeats no object and visit runs outside any timeout.
func (b *remoteBucket) List(ctx context.Context, prefix string, visit func(ObjectInfo) error) error {
	for cursor := new(Cursor); cursor != nil; {
		var page []ObjectInfo
		current := *cursor
		if err := b.runRequest(ctx, OperationList, prefix, 0, func(ctx context.Context) (_ int, err error) {
			if page, cursor, err = b.driver.ListPage(ctx, b.prefix+prefix, current); err != nil {
				return 0, err
			}
			for index, object := range page {
				if !strings.HasPrefix(object.Key, b.prefix+prefix) {
					return 0, fmt.Errorf("the listing has the key %q, which lacks the requested prefix", object.Key)
				}
				page[index].Key = object.Key[len(b.prefix):]
			}
			return 0, nil
		}); err != nil {
			return err
		}
		for _, info := range page {
			if isDirectoryMarker(info) {
				continue
			}
			if err := visit(info); err != nil {
				return err
			}
		}
		if cursor != nil && len(page) > 0 {
			cursor.StartAfter = b.prefix + getNextPageStart(ctx, page[len(page)-1].Key)
		}
	}
	return nil
}

// isDirectoryMarker reports whether info is an empty object that sync tools, consoles and Hadoop write for directories. That of
// the bucket's prefix has the empty key. No key of Ringlog ends with a slash, and none of its names has a "$".
func isDirectoryMarker(info ObjectInfo) bool {
	return info.Size == 0 && (info.Key == "" || strings.HasSuffix(info.Key, "/") || strings.HasSuffix(info.Key, "_$folder$"))
}

func (b *remoteBucket) Delete(ctx context.Context, key string) error {
	err := b.runRequest(ctx, OperationDelete, key, 0, func(ctx context.Context) (int, error) {
		return 0, b.driver.DeleteObject(ctx, b.prefix+key)
	})
	if errors.Is(err, ErrNotFound) {
		return nil
	}
	return err
}
