package bucket

import (
	"context"
	"errors"
	"net/http"
	"net/url"
	"strings"
	"sync/atomic"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	smithyendpoints "github.com/aws/smithy-go/endpoints"
	"github.com/aws/smithy-go/middleware"
)

const (
	// ListPageSize is the number of objects in one page of a listing.
	ListPageSize = 1000
	// maxListPageBytes allows for URL-encoded keys of the greatest length.
	maxListPageBytes = ListPageSize * (8 << 10)
)

// s3Driver is the Driver of S3.
type s3Driver struct {
	client *s3.Client
	url    bucketURL
	// verifiesCRC is set by selectChecksum.
	verifiesCRC atomic.Bool
}

// fixedEndpoint is the URL of a bucket. It replaces the SDK's rules, which take longer than the rest of a request.
type fixedEndpoint url.URL

func (e fixedEndpoint) ResolveEndpoint(context.Context, s3.EndpointParameters) (smithyendpoints.Endpoint, error) {
	return smithyendpoints.Endpoint{URI: url.URL(e)}, nil
}

// newS3Driver gives the SDK no credentials, because transport signs the requests.
func newS3Driver(parsedURL bucketURL, address *url.URL, transport *s3Transport) *s3Driver {
	return &s3Driver{url: parsedURL, client: s3.New(s3.Options{
		Region: parsedURL.region, EndpointResolverV2: fixedEndpoint(parsedURL.getS3Address(address)), HTTPClient: transport,
		Credentials: aws.AnonymousCredentials{}, Retryer: aws.NopRetryer{}, ContinueHeaderThresholdBytes: -1,
		RequestChecksumCalculation: aws.RequestChecksumCalculationWhenRequired,
		ResponseChecksumValidation: aws.ResponseChecksumValidationWhenRequired,
		APIOptions:                 []func(*middleware.Stack) error{v4.SwapComputePayloadSHA256ForUnsignedPayloadMiddleware},
	})}
}

func quoteETag(etag ETag) *string { return new(`"` + string(etag) + `"`) }

func unquoteETag(header *string) ETag { return ETag(strings.Trim(aws.ToString(header), `"`)) }

func (d *s3Driver) OpenObject(ctx context.Context, key string, options ReadOptions) (Download, error) {
	input := s3.GetObjectInput{Bucket: &d.url.name, Key: &key}
	if options.Length > 0 {
		input.Range = new(options.FormatRange())
	}
	if options.Cached != "" {
		input.IfNoneMatch = quoteETag(options.Cached)
	}
	output, err := d.client.GetObject(ctx, &input)
	if err != nil {
		return Download{}, err
	}
	download := Download{Body: output.Body, Size: -1, ETag: unquoteETag(output.ETag)}
	download.MatchesChecksum = download.ETag.isDigestOf
	if output.ContentLength != nil {
		download.Size = *output.ContentLength
	}
	return download, nil
}

func (d *s3Driver) newPutInput(key string, upload *Upload) *s3.PutObjectInput {
	input := &s3.PutObjectInput{
		Bucket: &d.url.name, Key: &key, Body: upload.NewReader(), ContentLength: new(int64(len(upload.Data))),
		ServerSideEncryption: types.ServerSideEncryption(d.url.encryption),
	}
	if d.url.kmsKeyID != "" {
		input.SSEKMSKeyId = &d.url.kmsKeyID
	}
	if upload.IsConditional && upload.Expected == "" {
		input.IfNoneMatch = new("*")
	} else if upload.IsConditional {
		input.IfMatch = quoteETag(upload.Expected)
	}
	return input
}

func (d *s3Driver) PutObject(ctx context.Context, key string, upload *Upload) (ETag, error) {
	if etag, isDone, err := d.putWithCRC(ctx, key, upload); isDone {
		return etag, err
	}
	input := d.newPutInput(key, upload)
	input.ContentMD5 = new(computeContentMD5(upload.Data))
	output, err := d.client.PutObject(ctx, input)
	if err != nil {
		return "", err
	}
	return unquoteETag(output.ETag), nil
}

func (d *s3Driver) ListPage(ctx context.Context, prefix string, cursor Cursor) ([]ObjectInfo, *Cursor, error) {
	input := s3.ListObjectsV2Input{Bucket: &d.url.name, Prefix: &prefix, MaxKeys: new(int32(ListPageSize)), EncodingType: types.EncodingTypeUrl}
	if cursor.StartAfter != "" {
		input.StartAfter = &cursor.StartAfter
	} else if cursor.Token != "" {
		input.ContinuationToken = &cursor.Token
	}
	output, err := d.client.ListObjectsV2(ctx, &input)
	if err != nil {
		return nil, nil, err
	}
	page := make([]ObjectInfo, len(output.Contents))
	for index, object := range output.Contents {
		page[index] = ObjectInfo{Key: aws.ToString(object.Key), Size: aws.ToInt64(object.Size), Modified: aws.ToTime(object.LastModified)}
		if output.EncodingType == types.EncodingTypeUrl {
			if page[index].Key, err = url.QueryUnescape(page[index].Key); err != nil {
				return nil, nil, err
			}
		}
	}
	if !aws.ToBool(output.IsTruncated) {
		return page, nil, nil
	}
	if len(page) == 0 && aws.ToString(output.NextContinuationToken) == "" {
		return nil, nil, errors.New("a truncated page of the listing has neither a key nor a continuation token")
	}
	return page, &Cursor{Token: aws.ToString(output.NextContinuationToken)}, nil
}

func (d *s3Driver) DeleteObject(ctx context.Context, key string) error {
	_, err := d.client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &d.url.name, Key: &key})
	return err
}

// isListRequest reports whether request is that of ListPage.
func isListRequest(request *http.Request) bool {
	return strings.Contains(request.URL.RawQuery, "list-type=")
}
