package bucket

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/minio/minio-go/v7"
)

const (
	// listPageSize is the number of objects in one page of an S3 listing.
	listPageSize = 1000
	// maxListPageBytes allows for URL-encoded keys of the greatest length.
	maxListPageBytes = listPageSize * (8 << 10)
)

// s3Bucket is a Bucket on one S3 endpoint.
type s3Bucket struct {
	core     *minio.Core
	endpoint *endpoint
	name     string
	// prefix precedes every key. It is empty or ends with a slash.
	prefix  string
	metrics *s3Metrics
	// verifiesCRC is set by selectChecksum.
	verifiesCRC atomic.Bool
}

func (b *s3Bucket) Get(ctx context.Context, key string, cached ETag) (data []byte, etag ETag, err error) {
	var options minio.GetObjectOptions
	if cached != "" {
		options.Set("If-None-Match", `"`+string(cached)+`"`)
	}
	// The size is unknown before the response, so the timeout allows for a large object.
	const assumedSize = 64 << 20
	err = b.runRequest(ctx, OperationGet, key, assumedSize, func(ctx context.Context) (int, error) {
		body, info, _, err := b.core.GetObject(ctx, b.name, b.prefix+key, options)
		if minio.ToErrorResponse(err).StatusCode == http.StatusNotModified {
			return 0, ErrNotModified
		}
		if err != nil {
			return 0, err
		}
		defer body.Close()
		if info.Size < 0 {
			return 0, errors.New("the response has no Content-Length")
		}
		data, etag = make([]byte, info.Size), ETag(info.ETag)
		return io.ReadFull(body, data)
	})
	if err != nil {
		return nil, "", err
	}
	return data, etag, nil
}

func (b *s3Bucket) ReadRange(ctx context.Context, key string, offset int64, dst []byte) error {
	if len(dst) == 0 {
		return nil
	}
	var options minio.GetObjectOptions
	byteRange := fmt.Sprintf("%d-%d", offset, offset+int64(len(dst))-1)
	options.Set("Range", "bytes="+byteRange)
	return b.runRequest(ctx, OperationReadRange, key, len(dst), func(ctx context.Context) (int, error) {
		body, info, _, err := b.core.GetObject(ctx, b.name, b.prefix+key, options)
		if err != nil {
			return 0, err
		}
		defer body.Close()
		if info.Size != int64(len(dst)) {
			return 0, fmt.Errorf("%w: the response to the range %s has %d bytes", ErrRejected, byteRange, info.Size)
		}
		return io.ReadFull(body, dst)
	})
}

func (b *s3Bucket) Put(ctx context.Context, key string, data []byte) error {
	if isDone, err := b.putWithCRC(ctx, key, data); isDone {
		return err
	}
	_, err := b.uploadObject(ctx, OperationPut, key, data, computeContentMD5(data), minio.PutObjectOptions{})
	return err
}

func (b *s3Bucket) PutIf(ctx context.Context, key string, data []byte, expected ETag) (ETag, error) {
	var options minio.PutObjectOptions
	if expected == "" {
		options.SetMatchETagExcept("*")
	} else {
		options.SetMatchETag(string(expected))
	}
	info, err := b.uploadObject(ctx, OperationPutIf, key, data, computeContentMD5(data), options)
	return ETag(info.ETag), err
}

func (b *s3Bucket) uploadObject(
	ctx context.Context, operation Operation, key string, data []byte, contentMD5 string, options minio.PutObjectOptions,
) (info minio.UploadInfo, err error) {
	options.DisableContentSha256 = true
	err = b.runRequest(ctx, operation, key, len(data), func(ctx context.Context) (_ int, err error) {
		body := &revocableReader{data: data}
		defer body.revoke()
		info, err = b.core.PutObject(ctx, b.name, b.prefix+key, body, int64(len(data)), contentMD5, "", options)
		return int(info.Size), err
	})
	return info, err
}

// revocableReader reads data until revoke is called. net/http may go on reading a request body after the request
// has failed, when the caller of Put is already reusing the buffer.
type revocableReader struct {
	mutex sync.Mutex
	data  []byte
}

func (r *revocableReader) Read(dst []byte) (int, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.data) == 0 {
		return 0, io.EOF
	}
	count := copy(dst, r.data)
	r.data = r.data[count:]
	return count, nil
}

func (r *revocableReader) revoke() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.data = nil
}

// List fetches one page at a time, so that a retry repeats no object and visit runs outside any timeout.
func (b *s3Bucket) List(ctx context.Context, prefix string, visit func(ObjectInfo) error) error {
	options := minio.ListObjectsOptions{Prefix: b.prefix + prefix, Recursive: true, MaxKeys: listPageSize, FetchOwner: new(false)}
	for {
		var page []ObjectInfo
		err := b.runRequest(ctx, OperationList, prefix, 0, func(ctx context.Context) (int, error) {
			page = page[:0]
			for object := range b.core.ListObjectsIter(ctx, b.name, options) {
				if object.Err != nil {
					return 0, object.Err
				}
				if !strings.HasPrefix(object.Key, options.Prefix) {
					return 0, fmt.Errorf("the listing has the key %q, which lacks the requested prefix", object.Key)
				}
				page = append(page, ObjectInfo{Key: object.Key[len(b.prefix):], Size: object.Size, Modified: object.LastModified})
				if len(page) == listPageSize {
					break
				}
			}
			// The iterator ends without an error when ctx is done.
			return 0, context.Cause(ctx)
		})
		if err != nil {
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
		if len(page) < listPageSize {
			return nil
		}
		options.StartAfter = b.prefix + getNextPageStart(ctx, page[len(page)-1].Key)
	}
}

// isDirectoryMarker reports whether info is an empty object that sync tools, consoles and Hadoop write for directories. That of
// the bucket's prefix has the empty key. No key of Ringlog ends with a slash, and none of its names has a "$".
func isDirectoryMarker(info ObjectInfo) bool {
	return info.Size == 0 && (info.Key == "" || strings.HasSuffix(info.Key, "/") || strings.HasSuffix(info.Key, "_$folder$"))
}

func (b *s3Bucket) Delete(ctx context.Context, key string) error {
	err := b.runRequest(ctx, OperationDelete, key, 0, func(ctx context.Context) (int, error) {
		return 0, b.core.RemoveObject(ctx, b.name, b.prefix+key, minio.RemoveObjectOptions{})
	})
	if errors.Is(err, ErrNotFound) {
		return nil
	}
	return err
}
