// Package gcs is the bucket driver of Google Cloud Storage. Importing it registers the scheme gs.
//
// An ETag is the generation of an object, since only generations can be the condition of a write. The driver uses Google's
// client of the JSON API, since cloud.google.com/go/storage, which wraps it, adds 27 MB to the program.
package gcs

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"strconv"
	"strings"
	"time"

	"golang.org/x/oauth2"
	"golang.org/x/oauth2/google"
	"google.golang.org/api/googleapi"
	"google.golang.org/api/option"
	"google.golang.org/api/storage/v1"

	"ringlog/internal/bucket"
)

func init() { bucket.RegisterService("gs", openService) }

// selectTokenSource avoids the SDK's default chain, which ends at the metadata service.
func selectTokenSource(access bucket.Access) (oauth2.TokenSource, error) {
	path := cmp.Or(access.CredentialsFile, os.Getenv("GOOGLE_APPLICATION_CREDENTIALS"))
	if path == "" && access.AllowsInstanceMetadata {
		return google.ComputeTokenSource("", storage.DevstorageReadWriteScope), nil
	} else if path == "" {
		return nil, errors.New("no bucket credentials: pass --bucket-credentials-file, set GOOGLE_APPLICATION_CREDENTIALS, or add " +
			"instance_metadata=true to the bucket URL")
	}
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	ctx := context.WithValue(context.Background(), oauth2.HTTPClient, access.TokenClient)
	//nolint:staticcheck // The function is deprecated for files from untrusted sources. This one comes from the operator.
	credentials, err := google.CredentialsFromJSON(ctx, content, storage.DevstorageReadWriteScope)
	if err != nil {
		return nil, fmt.Errorf("credentials file %s is not a JSON credential of Google Cloud: %w", path, err)
	}
	return credentials.TokenSource, nil
}

func openService(access bucket.Access) (bucket.OpenDriver, error) {
	tokens, err := selectTokenSource(access)
	return func(endpoint *url.URL, name string, transport http.RoundTripper) (bucket.Driver, error) {
		client := &http.Client{Transport: &oauth2.Transport{Source: tokens, Base: checkedTransport{transport}}}
		service, err := storage.NewService(context.Background(), option.WithEndpoint(endpoint.String()+"/storage/v1/"), option.WithHTTPClient(client))
		if err != nil {
			return nil, err
		}
		return driver{service.Objects, name}, nil
	}, err
}

// checkedTransport refuses a response that the SDK would take for a success or a missing object, although it comes from a proxy or from
// another service (I10). The 404 of a download has no error document, but a listing confirms it.
type checkedTransport struct{ http.RoundTripper }

func (t checkedTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := t.RoundTripper.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	contentType, isOwn := response.Header.Get("Content-Type"), true
	if request.URL.Query().Get("alt") == "media" {
		isFromStart := request.Header.Get("Range") == "" || strings.HasPrefix(request.Header.Get("Range"), "bytes=0-")
		isOwn = response.StatusCode/100 != 2 ||
			response.Header.Get("X-Goog-Generation") != "" && (isFromStart || response.StatusCode == http.StatusPartialContent)
	} else if response.StatusCode == http.StatusOK || response.StatusCode == http.StatusNotFound {
		isOwn = strings.HasPrefix(contentType, "application/json")
	}
	if !isOwn {
		return nil, errors.Join(&bucket.ResponseError{StatusCode: response.StatusCode, ContentType: contentType}, response.Body.Close())
	}
	return response, nil
}

type driver struct {
	objects *storage.ObjectsService
	name    string
}

// parseGeneration returns 0, which stands for a missing object, for the empty ETag, and 1, which no object has, for that of another store.
func parseGeneration(etag bucket.ETag) int64 {
	if etag == "" {
		return 0
	}
	generation, _ := strconv.ParseInt(string(etag), 10, 64)
	return max(generation, 1)
}

func (d driver) OpenObject(ctx context.Context, key string, options bucket.ReadOptions) (bucket.Download, error) {
	call := d.objects.Get(d.name, key).Context(ctx)
	if options.Cached != "" {
		call.IfGenerationNotMatch(parseGeneration(options.Cached))
	}
	if options.Length > 0 {
		call.Header().Set("Range", options.FormatRange())
	}
	response, err := call.Download() //nolint:bodyclose // The caller closes Download.Body.
	if err != nil {
		return bucket.Download{}, convertError(err)
	}
	hashes := strings.Join(response.Header.Values("X-Goog-Hash"), ",")
	return bucket.Download{
		Body: response.Body, Size: response.ContentLength, ETag: bucket.ETag(response.Header.Get("X-Goog-Generation")),
		MatchesChecksum: func(data []byte) bool { return strings.Contains(hashes, "crc32c="+bucket.ComputeCRC(data)) },
	}, nil
}

func (d driver) PutObject(ctx context.Context, key string, upload *bucket.Upload) (bucket.ETag, error) {
	// Without chunks, an upload is one request, which the client neither buffers nor repeats.
	call := d.objects.Insert(d.name, &storage.Object{Name: key, Crc32c: bucket.ComputeCRC(upload.Data), CacheControl: "no-store"}).Context(ctx).
		Media(upload.NewReader(), googleapi.ChunkSize(0), googleapi.ContentType("application/octet-stream"))
	if upload.IsConditional {
		call.IfGenerationMatch(parseGeneration(upload.Expected))
	}
	object, err := call.Do()
	if err != nil || object.Generation == 0 {
		return "", convertError(err)
	}
	return bucket.ETag(strconv.FormatInt(object.Generation, 10)), nil
}

func (d driver) ListPage(ctx context.Context, prefix string, cursor bucket.Cursor) ([]bucket.ObjectInfo, *bucket.Cursor, error) {
	call := d.objects.List(d.name).Context(ctx).Prefix(prefix).MaxResults(bucket.ListPageSize).Fields("kind,nextPageToken,items(name,size,updated)")
	if cursor.Token != "" {
		call.PageToken(cursor.Token)
	}
	listing, err := call.Do()
	if err != nil {
		return nil, nil, convertError(err)
	} else if listing.Kind != "storage#objects" {
		return nil, nil, &bucket.ResponseError{StatusCode: listing.HTTPStatusCode, ContentType: listing.Header.Get("Content-Type")}
	}
	page := make([]bucket.ObjectInfo, len(listing.Items))
	for index, object := range listing.Items {
		page[index] = bucket.ObjectInfo{Key: object.Name, Size: int64(object.Size)}
		if page[index].Modified, err = time.Parse(time.RFC3339, object.Updated); err != nil {
			return nil, nil, err
		}
	}
	if listing.NextPageToken == "" {
		return page, nil, nil
	}
	return page, &bucket.Cursor{Token: listing.NextPageToken}, nil
}

func (d driver) DeleteObject(ctx context.Context, key string) error {
	return convertError(d.objects.Delete(d.name, key).Context(ctx).Do())
}

func convertError(err error) error {
	if refusal, isRefusal := errors.AsType[*oauth2.RetrieveError](err); isRefusal && refusal.Response.StatusCode/100 == 4 {
		return &bucket.ResponseError{StatusCode: refusal.Response.StatusCode, Code: "TokenRefused", Message: refusal.Error()}
	}
	response, isResponse := errors.AsType[*googleapi.Error](err)
	if !isResponse {
		return err
	}
	converted := &bucket.ResponseError{StatusCode: response.Code, Message: response.Message, ContentType: response.Header.Get("Content-Type")}
	switch {
	case response.Code == http.StatusNotModified:
		return bucket.ErrNotModified
	case response.Code == http.StatusNotFound && strings.Contains(response.Message, "bucket does not exist"):
		converted.Code = "NoSuchBucket"
	case response.Code == http.StatusNotFound:
		converted.Code = bucket.CodeNoSuchKey
	case response.Code == http.StatusBadRequest && strings.Contains(response.Message, "CRC32C"):
		converted.Code = bucket.CodeBadDigest
	case response.Message != "" || response.Code == http.StatusUnauthorized || response.Code == http.StatusForbidden ||
		response.Code == http.StatusRequestedRangeNotSatisfiable:
		converted.Code = http.StatusText(response.Code)
	}
	return converted
}
