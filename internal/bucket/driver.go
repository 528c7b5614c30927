package bucket

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"sync"
)

// Driver adapts the SDK of one kind of object store to one endpoint. Its methods do not retry, and take keys that include the prefix of
// the bucket URL. They report an error response of the store as a *ResponseError.
type Driver interface {
	// OpenObject starts to read an object.
	OpenObject(ctx context.Context, key string, options ReadOptions) (Download, error)
	// PutObject stores an object with a checksum that the store verifies (I10), and returns its ETag.
	PutObject(ctx context.Context, key string, upload *Upload) (ETag, error)
	// ListPage returns the objects under prefix that follow cursor, and the cursor of the next page, which is nil after the last one.
	ListPage(ctx context.Context, prefix string, cursor Cursor) ([]ObjectInfo, *Cursor, error)
	DeleteObject(ctx context.Context, key string) error
}

// ReadOptions selects a range if Length is above 0, and otherwise the whole object.
type ReadOptions struct {
	Offset, Length int64
	// Cached, unless it is empty, makes the read of that version fail with ErrNotModified.
	Cached ETag
}

// FormatRange returns the value of the Range header.
func (o ReadOptions) FormatRange() string {
	return fmt.Sprintf("bytes=%d-%d", o.Offset, o.Offset+o.Length-1)
}

// Download is a response to a read.
type Download struct {
	Body io.ReadCloser
	// Size is the length of Body, or negative if it is unknown.
	Size int64
	ETag ETag
	// MatchesChecksum reports whether the response has a checksum of the whole object, and data matches it.
	MatchesChecksum func(data []byte) bool
}

// Cursor is a position in a listing. The zero value is the start.
type Cursor struct {
	// Token is the store's continuation token.
	Token string
	// StartAfter, unless it is empty, is a key up to which the driver may skip objects.
	StartAfter string
}

// Upload is the content of a PUT.
type Upload struct {
	// Data is only for checksums. A request reads NewReader.
	Data []byte
	// IsConditional restricts the PUT to an object whose ETag is Expected or, if that is empty, to a missing one.
	IsConditional bool
	Expected      ETag

	mutex     sync.Mutex
	isRevoked bool
}

// NewReader returns a reader of Data that fails once the PUT has returned. net/http may go on reading a request body after the
// request has failed, when the caller is already reusing the buffer.
func (u *Upload) NewReader() *io.SectionReader { return io.NewSectionReader(u, 0, int64(len(u.Data))) }

// ReadAt implements io.ReaderAt for NewReader, which keeps offset within Data.
func (u *Upload) ReadAt(dst []byte, offset int64) (int, error) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.isRevoked {
		return 0, io.ErrClosedPipe
	}
	return copy(dst, u.Data[offset:]), nil
}

func (u *Upload) revoke() {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.isRevoked = true
}

// Access says which credentials a Service may use.
type Access struct {
	// CredentialsFile is Config.CredentialsFile.
	CredentialsFile string
	// AllowsInstanceMetadata permits requests to the machine's metadata service.
	AllowsInstanceMetadata bool
	// TokenClient sends the requests that obtain tokens.
	TokenClient *http.Client
}

type (
	// Service selects the credentials for one kind of object store, without sending a request.
	Service func(Access) (OpenDriver, error)
	// OpenDriver returns the driver of the bucket name at endpoint, which sends its requests through transport.
	OpenDriver func(endpoint *url.URL, name string, transport http.RoundTripper) (Driver, error)
)

var services = map[string]Service{}

// RegisterService makes Open accept the URLs of scheme. The packages gcs and azure call it when they are initialized, so that only
// programs that import them link their SDKs.
func RegisterService(scheme string, service Service) { services[scheme] = service }

// The error codes of S3 to which other drivers translate theirs.
const (
	CodeNoSuchKey    = "NoSuchKey"
	CodeBadDigest    = "BadDigest"
	CodeExpiredToken = "ExpiredToken"
	CodeSlowDown     = "SlowDown"
)

// ResponseError is a response other than the success of its request. Code is empty if the body is not an error document of the store,
// so that the sender may be a proxy or another service. Such a response proves nothing about an object (I10).
type ResponseError struct {
	StatusCode                 int
	Code, Message, ContentType string
}

func (e *ResponseError) Error() string {
	if e.Code == "" {
		return fmt.Sprintf("a response with status %d and Content-Type %q is not the object store's response to the request; "+
			"check the endpoint and any proxy", e.StatusCode, e.ContentType)
	}
	return fmt.Sprintf("status %d, %s: %s", e.StatusCode, e.Code, e.Message)
}
