// Package azure is the bucket driver of Azure Blob Storage. Importing it registers the scheme azblob.
package azure

import (
	"bytes"
	"context"
	"crypto/md5"
	"errors"
	"fmt"
	"net/http"
	"strings"

	"github.com/Azure/azure-sdk-for-go/sdk/azcore"
	"github.com/Azure/azure-sdk-for-go/sdk/azcore/streaming"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/blob"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/bloberror"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/blockblob"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/container"

	"ringlog/internal/bucket"
)

func init() { bucket.RegisterService("azblob", openService) }

// Azure removes a dot at the end of a path segment, which would give the tenants "a." and "a" the same keys, and it takes a backslash for
// a slash. A suffix for every dot preserves the order and the prefixes of keys. No key of Ringlog has a backslash.
const escapedDot = "._"

func encodeKey(key string) string { return strings.ReplaceAll(key, ".", escapedDot) }

type driver struct{ client *container.Client }

func (d driver) getBlob(key string) *blockblob.Client {
	return d.client.NewBlockBlobClient(encodeKey(key))
}

func convertETag(etag *azcore.ETag) bucket.ETag {
	if etag == nil {
		return ""
	}
	return bucket.ETag(strings.Trim(string(*etag), `"`))
}

func quoteETag(etag bucket.ETag) *azcore.ETag { return new(azcore.ETag(`"` + etag + `"`)) }

func computeMD5(data []byte) []byte {
	digest := md5.Sum(data)
	return digest[:]
}

func (d driver) OpenObject(ctx context.Context, key string, options bucket.ReadOptions) (bucket.Download, error) {
	var conditions blob.ModifiedAccessConditions
	if options.Cached != "" {
		conditions.IfNoneMatch = quoteETag(options.Cached)
	}
	response, err := d.getBlob(key).DownloadStream(ctx, &blob.DownloadStreamOptions{
		Range: blob.HTTPRange{Offset: options.Offset, Count: options.Length}, AccessConditions: &blob.AccessConditions{ModifiedAccessConditions: &conditions},
	})
	switch {
	case err != nil:
		return bucket.Download{}, convertError(err)
	case response.Body == nil: // The SDK reports status 304 as a success without a body.
		return bucket.Download{}, bucket.ErrNotModified
	case response.BlobType == nil || response.ContentLength == nil:
		return bucket.Download{}, errors.Join(&bucket.ResponseError{StatusCode: http.StatusOK}, response.Body.Close())
	}
	return bucket.Download{
		Body: response.Body, Size: *response.ContentLength, ETag: convertETag(response.ETag),
		MatchesChecksum: func(data []byte) bool { return bytes.Equal(computeMD5(data), response.ContentMD5) },
	}, nil
}

func (d driver) PutObject(ctx context.Context, key string, upload *bucket.Upload) (bucket.ETag, error) {
	var conditions blob.ModifiedAccessConditions
	if upload.IsConditional && upload.Expected == "" {
		conditions.IfNoneMatch = new(azcore.ETagAny)
	} else if upload.IsConditional {
		conditions.IfMatch = quoteETag(upload.Expected)
	}
	response, err := d.getBlob(key).Upload(ctx, streaming.NopCloser(upload.NewReader()), &blockblob.UploadOptions{
		TransactionalValidation: blob.TransferValidationTypeMD5(computeMD5(upload.Data)),
		AccessConditions:        &blob.AccessConditions{ModifiedAccessConditions: &conditions},
	})
	return convertETag(response.ETag), convertError(err)
}

func (d driver) ListPage(ctx context.Context, prefix string, cursor bucket.Cursor) ([]bucket.ObjectInfo, *bucket.Cursor, error) {
	options := container.ListBlobsFlatOptions{Prefix: new(encodeKey(prefix)), MaxResults: new(int32(bucket.ListPageSize))}
	if cursor.Token != "" {
		options.Marker = &cursor.Token
	}
	response, err := d.client.NewListBlobsFlatPager(&options).NextPage(ctx)
	if err != nil {
		return nil, nil, convertError(err)
	} else if response.Segment == nil {
		return nil, nil, &bucket.ResponseError{StatusCode: http.StatusOK}
	}
	page := make([]bucket.ObjectInfo, len(response.Segment.BlobItems))
	for index, item := range response.Segment.BlobItems {
		if item.Name == nil || item.Properties == nil || item.Properties.ContentLength == nil || item.Properties.LastModified == nil {
			return nil, nil, errors.New("a blob of the listing lacks its name, size or time")
		}
		key := strings.ReplaceAll(*item.Name, escapedDot, ".")
		if encodeKey(key) != *item.Name {
			return nil, nil, fmt.Errorf("%w: the name of blob %q has a dot without %q after it; another tool has written it", bucket.ErrRejected, *item.Name, "_")
		}
		if item.Properties.ResourceType != nil || index > 0 && key <= page[index-1].Key {
			return nil, nil, fmt.Errorf("%w: blob %q is listed as by an account with a hierarchical namespace, which is not supported", bucket.ErrRejected, key)
		}
		page[index] = bucket.ObjectInfo{Key: key, Size: *item.Properties.ContentLength, Modified: *item.Properties.LastModified}
	}
	if response.NextMarker == nil || *response.NextMarker == "" {
		return page, nil, nil
	}
	return page, &bucket.Cursor{Token: *response.NextMarker}, nil
}

func (d driver) DeleteObject(ctx context.Context, key string) error {
	_, err := d.getBlob(key).Delete(ctx, &blob.DeleteOptions{DeleteSnapshots: new(blob.DeleteSnapshotsOptionTypeInclude)})
	return convertError(err)
}

var errorCodes = map[bloberror.Code]string{
	bloberror.BlobNotFound: bucket.CodeNoSuchKey, bloberror.MD5Mismatch: bucket.CodeBadDigest, bloberror.ServerBusy: bucket.CodeSlowDown,
}

func convertError(err error) error {
	response, isResponse := errors.AsType[*azcore.ResponseError](err)
	if !isResponse {
		return err
	}
	code := response.ErrorCode
	if translated, exists := errorCodes[bloberror.Code(code)]; exists {
		code = translated
	}
	return &bucket.ResponseError{
		StatusCode: response.StatusCode, Code: code, Message: response.RawResponse.Status, ContentType: response.RawResponse.Header.Get("Content-Type"),
	}
}
