package bucket

import (
	"context"
	"encoding/xml"
	"errors"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/aws/smithy-go/encoding/httpbinding"
)

const (
	// ListPageSize is the number of objects in one page of a listing.
	ListPageSize = 1000
	// maxListPageBytes allows for URL-encoded keys of the greatest length.
	maxListPageBytes = ListPageSize * (8 << 10)
)

// s3Driver is the Driver of S3. It uses the AWS SDK for credentials and signatures. The SDK's client would add nothing to what transport
// must check itself, and its middleware costs more than the rest of a small request; see journal/decisions/three-object-stores.md.
type s3Driver struct {
	transport *s3Transport
	url       bucketURL
	// address is the URL of the bucket, with a trailing slash.
	address string
	// verifiesCRC is set by selectChecksum.
	verifiesCRC atomic.Bool
}

func newS3Driver(parsedURL bucketURL, endpoint *url.URL, transport *s3Transport) *s3Driver {
	address := parsedURL.getS3Address(endpoint)
	return &s3Driver{transport: transport, url: parsedURL, address: strings.TrimSuffix(address.String(), "/") + "/"}
}

// sendRequest sends a request for the escaped target, which follows the address of the bucket. upload may be nil.
func (d *s3Driver) sendRequest(ctx context.Context, method, target string, header http.Header, upload *Upload) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, method, d.address+target, nil)
	if err != nil {
		return nil, err
	}
	if request.Header = header; upload != nil && len(upload.Data) > 0 {
		request.Body, request.ContentLength = io.NopCloser(upload.NewReader()), int64(len(upload.Data))
	}
	return d.transport.RoundTrip(request)
}

func escapeKey(key string) string { return httpbinding.EscapePath(key, false) }

func quoteETag(etag ETag) string { return `"` + string(etag) + `"` }

func getETag(header http.Header) ETag { return ETag(strings.Trim(header.Get("ETag"), `"`)) }

func (d *s3Driver) OpenObject(ctx context.Context, key string, options ReadOptions) (Download, error) {
	header := http.Header{}
	if options.Length > 0 {
		header.Set("Range", options.FormatRange())
	}
	if options.Cached != "" {
		header.Set("If-None-Match", quoteETag(options.Cached))
	}
	response, err := d.sendRequest(ctx, http.MethodGet, escapeKey(key), header, nil) //nolint:bodyclose // The caller closes Download.Body.
	if err != nil {
		return Download{}, err
	}
	etag := getETag(response.Header)
	return Download{Body: response.Body, Size: response.ContentLength, ETag: etag, MatchesChecksum: etag.isDigestOf}, nil
}

// putWithChecksum sends checksum in the header checksumName, and returns the header of the response.
func (d *s3Driver) putWithChecksum(ctx context.Context, key string, upload *Upload, checksumName, checksum string) (http.Header, error) {
	header := http.Header{"Content-Type": {"application/octet-stream"}}
	header.Set(checksumName, checksum)
	if d.url.encryption != "" {
		header.Set("X-Amz-Server-Side-Encryption", d.url.encryption)
	}
	if d.url.kmsKeyID != "" {
		header.Set("X-Amz-Server-Side-Encryption-Aws-Kms-Key-Id", d.url.kmsKeyID)
	}
	if upload.IsConditional && upload.Expected == "" {
		header.Set("If-None-Match", "*")
	} else if upload.IsConditional {
		header.Set("If-Match", quoteETag(upload.Expected))
	}
	response, err := d.sendRequest(ctx, http.MethodPut, escapeKey(key), header, upload)
	if err != nil {
		return nil, err
	}
	return response.Header, response.Body.Close()
}

func (d *s3Driver) PutObject(ctx context.Context, key string, upload *Upload) (ETag, error) {
	if etag, isDone, err := d.putWithCRC(ctx, key, upload); isDone {
		return etag, err
	}
	header, err := d.putWithChecksum(ctx, key, upload, "Content-MD5", computeContentMD5(upload.Data))
	return getETag(header), err
}

// listingPage is the response to ListObjectsV2.
type listingPage struct {
	EncodingType, NextContinuationToken string
	IsTruncated                         bool
	Contents                            []struct {
		Key          string
		Size         int64
		LastModified time.Time
	}
}

func (d *s3Driver) ListPage(ctx context.Context, prefix string, cursor Cursor) ([]ObjectInfo, *Cursor, error) {
	query := url.Values{"list-type": {"2"}, "prefix": {prefix}, "max-keys": {strconv.Itoa(ListPageSize)}, "encoding-type": {"url"}}
	if cursor.StartAfter != "" {
		query.Set("start-after", cursor.StartAfter)
	} else if cursor.Token != "" {
		query.Set("continuation-token", cursor.Token)
	}
	// The signer rewrites the query in its canonical form.
	response, err := d.sendRequest(ctx, http.MethodGet, "?"+query.Encode(), http.Header{}, nil)
	if err != nil {
		return nil, nil, err
	}
	defer response.Body.Close()
	var listing listingPage
	if err := xml.NewDecoder(response.Body).Decode(&listing); err != nil {
		return nil, nil, err
	}
	page := make([]ObjectInfo, len(listing.Contents))
	for index, object := range listing.Contents {
		page[index] = ObjectInfo{Key: object.Key, Size: object.Size, Modified: object.LastModified}
		if listing.EncodingType == "url" {
			if page[index].Key, err = url.QueryUnescape(object.Key); err != nil {
				return nil, nil, err
			}
		}
	}
	if !listing.IsTruncated {
		return page, nil, nil
	}
	if len(page) == 0 && listing.NextContinuationToken == "" {
		return nil, nil, errors.New("a truncated page of the listing has neither a key nor a continuation token")
	}
	return page, &Cursor{Token: listing.NextContinuationToken}, nil
}

func (d *s3Driver) DeleteObject(ctx context.Context, key string) error {
	response, err := d.sendRequest(ctx, http.MethodDelete, escapeKey(key), http.Header{}, nil)
	if err != nil {
		return err
	}
	return response.Body.Close()
}
