// Package client is a Go client of Ringlog's HTTP API. It pushes and queries with retries, pages through results of
// any size, and holds the input and output handling of the command-line client.
package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"ringlog/internal/receipt"
	"ringlog/internal/redact"
	"ringlog/internal/status"
)

// maxErrorBytes bounds the part of an error response that is kept as its message.
const maxErrorBytes = 4096

// Config configures a Client.
type Config struct {
	// URL is the base URL of a node or a load balancer, such as http://127.0.0.1:3100.
	URL string
	// Tenant is sent as X-Scope-OrgID, unless it is empty.
	Tenant string
	// Token is sent as a bearer token, unless it is empty.
	Token string
	// Retry applies to every request. The zero value makes one attempt.
	Retry RetryPolicy
	// HTTPClient is http.DefaultClient if nil. Its redirects are never followed.
	HTTPClient *http.Client
	// RequiresReceipt makes a request succeed only if a Ringlog node has served it. Leave it unset for other servers.
	RequiresReceipt bool

	// reportPartialAnswer is nil unless queries accept partial answers.
	reportPartialAnswer func(warning string)
	acceptsEntryLists   bool
	listsIdentities     bool
	skipsCachedResults  bool
}

// Client sends requests for one tenant. It is safe for concurrent use.
//
// A response with an error status is returned as a *status.Error whose Code is that status.
type Client struct {
	config Config
}

// New returns a Client, or an error if config.URL is not an HTTP or HTTPS URL.
func New(config Config) (*Client, error) {
	parsed, err := url.Parse(config.URL)
	if err != nil || (parsed.Scheme != "http" && parsed.Scheme != "https") || parsed.Host == "" || strings.ContainsAny(config.URL, "?#") {
		return nil, fmt.Errorf("invalid URL %q: expected http://HOST:PORT or https://HOST:PORT", redact.URL(config.URL))
	}
	config.URL = strings.TrimRight(config.URL, "/")
	// net/http follows a redirect with a GET, whose success says nothing about the original request.
	httpClient := *cmp.Or(config.HTTPClient, http.DefaultClient)
	httpClient.CheckRedirect = func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
	config.HTTPClient = &httpClient
	return &Client{config}, nil
}

// GetURL returns the base URL of the server.
func (c *Client) GetURL() string { return c.config.URL }

// WithTenant returns a Client that differs from c only in its tenant.
func (c *Client) WithTenant(tenant string) *Client {
	config := c.config
	config.Tenant = tenant
	return &Client{config}
}

// Request is one call of the HTTP API.
type Request struct {
	Method string
	// Path includes the query string, if there is one.
	Path   string
	Header http.Header
	Body   []byte
	// ExpectedStatus is the only status that means success, or 0 for any from 200 to 299.
	ExpectedStatus int
	// ProcessingTime is how long the server may work before its response, beyond RetryPolicy.SilenceTimeout.
	ProcessingTime time.Duration
	// IsUnrepeatable prevents retries, because a second execution would have another effect or result.
	IsUnrepeatable bool
	// Decode, unless it is nil, is called with the body of a successful response. Its error is retried: a proxy that ends
	// a response by closing the connection makes a cut one look complete.
	Decode func(body []byte) error

	// responseBuffer, if not nil, provides the memory of the response's body.
	responseBuffer *bytes.Buffer
	transfer       *responseTransfer
	// responseHeader, if not nil, receives the header of a successful response.
	responseHeader *http.Header
}

// responseTransfer limits and measures the time in which the body of a response arrives.
type responseTransfer struct {
	// maxDuration is 0 for no limit.
	maxDuration, duration time.Duration
}

var errIncompleteResponse = errors.New("incomplete response")

// Do sends request, with retries, and returns the body of its successful response.
func (c *Client) Do(ctx context.Context, request Request) (body []byte, err error) {
	policy := c.config.Retry
	if request.IsUnrepeatable {
		policy.Timeout = 0
	}
	err = policy.Do(ctx, func(ctx context.Context, attemptIndex int) error {
		if attemptIndex > 0 {
			// A load balancer may choose the node once for each connection.
			c.config.HTTPClient.CloseIdleConnections()
		}
		body, err = c.sendRequest(ctx, request)
		return err
	})
	return body, err
}

func (c *Client) sendRequest(ctx context.Context, request Request) ([]byte, error) {
	httpRequest, err := http.NewRequestWithContext(ctx, request.Method, c.config.URL+request.Path,
		bytes.NewReader(request.Body))
	if err != nil {
		return nil, status.Errorf(status.InvalidArgument, "build request: %w", removeURL(err))
	}
	if request.Header != nil {
		httpRequest.Header = request.Header.Clone()
	}
	if isLoopback(httpRequest.URL.Hostname()) {
		// Compression would cost more than the rest of a large response, and save no network.
		httpRequest.Header.Set("Accept-Encoding", "identity")
	}
	expectedReceipt := c.prepareHeader(httpRequest.Header, httpRequest.Method, request.Path)
	timer := getSilenceTimer(ctx)
	timer.reset(request.ProcessingTime + time.Duration(len(request.Body)/minUploadBytesPerSecond)*time.Second)
	response, err := c.config.HTTPClient.Do(httpRequest)
	if err != nil {
		return nil, c.newNoResponseError(err)
	}
	defer response.Body.Close()
	timer.reset(0)
	if response.StatusCode/100 != 2 || response.Header.Get(receipt.Header) != expectedReceipt ||
		request.ExpectedStatus != 0 && response.StatusCode != request.ExpectedStatus {
		return nil, c.readResponseError(response)
	}
	if request.responseHeader != nil {
		*request.responseHeader = response.Header
	}
	return c.readBody(progressReader{reader: response.Body, timer: timer}, request)
}

// readBody reads and decodes the body of a successful response to request.
func (c *Client) readBody(reader progressReader, request Request) ([]byte, error) {
	startTime, transfer := time.Now(), cmp.Or(request.transfer, new(responseTransfer))
	if transfer.maxDuration > 0 {
		reader.deadline = startTime.Add(transfer.maxDuration)
	}
	body := cmp.Or(request.responseBuffer, new(bytes.Buffer))
	body.Reset()
	_, err := body.ReadFrom(reader)
	transfer.duration = time.Since(startTime)
	if err == nil && request.Decode != nil {
		err = request.Decode(body.Bytes())
	}
	if err != nil {
		return nil, fmt.Errorf("%w from %s: %w", errIncompleteResponse, redact.URL(c.config.URL), err)
	}
	return body.Bytes(), nil
}

func isLoopback(host string) bool { return host == "localhost" || net.ParseIP(host).IsLoopback() }

// prepareHeader adds the tenant, the token and the request ID. It returns the receipt that the response must have.
func (c *Client) prepareHeader(header http.Header, method, path string) (expectedReceipt string) {
	if c.config.Tenant != "" {
		header.Set("X-Scope-OrgID", c.config.Tenant)
	}
	if c.config.Token != "" {
		header.Set("Authorization", "Bearer "+c.config.Token)
	}
	if !c.config.RequiresReceipt {
		return ""
	}
	path, _, _ = strings.Cut(path, "?")
	path, _ = url.PathUnescape(path) // A request with an invalid path is never sent.
	return receipt.Request(header, method, path)
}

// removeURL returns the cause of a *url.Error, whose own message may have credentials.
func removeURL(err error) error {
	if urlError, ok := errors.AsType[*url.Error](err); ok {
		return urlError.Err
	}
	return err
}

func (c *Client) newNoResponseError(err error) error {
	return fmt.Errorf("no response from %s: %w", redact.URL(c.config.URL), removeURL(err))
}

// readResponseError returns the error for a response that does not mean success.
func (c *Client) readResponseError(response *http.Response) error {
	if response.StatusCode < http.StatusBadRequest {
		detail := fmt.Sprintf("with Content-Type %.100q and without the expected %s", response.Header.Get("Content-Type"), receipt.Header)
		if location := response.Header.Get("Location"); location != "" {
			detail = fmt.Sprintf("with a redirect to %.300q", location)
		}
		return status.Errorf(http.StatusMisdirectedRequest, "%s answered %d %s %s, which is not Ringlog's response; check the URL and any gateway",
			redact.URL(c.config.URL), response.StatusCode, http.StatusText(response.StatusCode), detail)
	}
	message, err := io.ReadAll(io.LimitReader(response.Body, maxErrorBytes))
	if err != nil && response.StatusCode == http.StatusBadRequest {
		// Only the message tells which lines were rejected, or that a page is too large. Other statuses need none.
		return c.newNoResponseError(err)
	}
	retryAfterSeconds, _ := strconv.Atoi(response.Header.Get("Retry-After"))
	return &status.Error{
		Code:       status.Code(response.StatusCode),
		RetryAfter: time.Duration(retryAfterSeconds) * time.Second,
		Cause:      fmt.Errorf("%s: %s", response.Status, AppendEscaped(nil, string(bytes.TrimSpace(message)))),
	}
}
