package bucket

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"ringlog/internal/clock"
)

const (
	unsignedPayload = "UNSIGNED-PAYLOAD"
	// silenceTimeout is how long a read waits for an endpoint that answers no request at all. A slow endpoint still
	// answers some, so its reads get the full timeout and their retries.
	silenceTimeout = 6 * time.Second
	// outageTimeout replaces silenceTimeout from the failure of such a read until the next response.
	outageTimeout = 500 * time.Millisecond
)

var errEndpointSilent = fmt.Errorf("it has answered no request for %s", silenceTimeout)

// endpoint is the http.RoundTripper between the S3 library and one server. It does what the library cannot: it signs
// with the server's own time, so that no wrong clock causes RequestTimeTooSkewed, and it turns every response other
// than the store's own success into an error.
type endpoint struct {
	client *Client
	// regionalHost, if not empty, replaces the host that the library has chosen.
	regionalHost   string
	signer         atomic.Pointer[keySigner]
	hasWaitingRead atomic.Bool

	mutex sync.Mutex
	state endpointState
}

// endpointState is what the responses of an endpoint have shown.
type endpointState struct {
	// lastResponseTime is a monotonic time.
	lastResponseTime time.Time
	clockReading     clock.Reading
	storeID          string
	isSilent         bool
	// hasForeignDate is set while the store refuses the time in the Date header, which then comes from a gateway.
	hasForeignDate bool
}

// keySigner signs with one secret. The library caches the signing key by the access key ID and the date alone.
type keySigner struct {
	*v4.Signer
	secretAccessKey string
}

func newEndpoint(client *Client) *endpoint { return &endpoint{client: client} }

func (e *endpoint) getSigner(secretAccessKey string) *v4.Signer {
	if current := e.signer.Load(); current != nil && current.secretAccessKey == secretAccessKey {
		return current.Signer
	}
	// S3 signs the path as it is sent, unlike the other AWS services.
	signer := v4.NewSigner(func(options *v4.SignerOptions) { options.DisableURIPathEscaping = true })
	e.signer.Store(&keySigner{signer, secretAccessKey})
	return signer
}

func (e *endpoint) RoundTrip(unsigned *http.Request) (*http.Response, error) {
	request := unsigned.Clone(unsigned.Context())
	if e.regionalHost != "" {
		request.Host, request.URL.Host = e.regionalHost, e.regionalHost
	}
	state := e.getState()
	if err := e.signRequest(request, state); err != nil {
		return nil, err
	}
	sendTime := time.Now()
	response, err := e.client.connections.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	err = checkResponse(request, response)
	if err == nil || getErrorCode(err) != "" {
		e.recordResponse(response.Header, sendTime)
	}
	if getErrorCode(err) == "RequestTimeTooSkewed" && state.clockReading.IsValid() {
		e.setForeignDate(!state.hasForeignDate)
	}
	if isExpiredCredential(err) {
		e.client.credentials.Expire()
	}
	if err != nil {
		response.Body.Close()
		isObjectRead := request.Method == http.MethodGet && request.URL.RawQuery == ""
		if !isObjectRead || response.StatusCode != http.StatusNotFound || getErrorCode(err) != "NoSuchKey" {
			return nil, err
		}
		// The library sleeps for up to 200 ms after each error of its transport, even if no attempt follows.
		response.Body = http.NoBody
	}
	reportProgress(request.Context())
	return response, nil
}

func (e *endpoint) signRequest(request *http.Request, state endpointState) error {
	ctx := request.Context()
	value, err := e.client.credentials.GetWithContext(&credentials.CredContext{Client: &http.Client{Transport: e.client.connections}, Context: ctx})
	if err != nil {
		return fmt.Errorf("get the bucket credentials: %w", err)
	}
	signingTime := e.client.now()
	if state.clockReading.IsValid() && !state.hasForeignDate {
		signingTime, _ = state.clockReading.GetBounds(time.Now())
	}
	request.Header.Set("X-Amz-Content-Sha256", unsignedPayload)
	keys := aws.Credentials{AccessKeyID: value.AccessKeyID, SecretAccessKey: value.SecretAccessKey, SessionToken: value.SessionToken}
	return e.getSigner(keys.SecretAccessKey).SignHTTP(ctx, keys, request, unsignedPayload, "s3", e.client.url.region, signingTime)
}

func (e *endpoint) recordResponse(header http.Header, sendTime time.Time) {
	date, dateErr := http.ParseTime(header.Get("Date"))
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.state.lastResponseTime = time.Now()
	e.state.isSilent = false
	e.state.storeID = header.Get(StoreIDHeader)
	if dateErr == nil {
		// Some stores round Date down, and others up.
		e.state.clockReading = clock.NewReading(date.Add(-time.Second), 2*time.Second, sendTime, e.state.lastResponseTime).Narrow(e.state.clockReading)
	}
}

func (e *endpoint) setForeignDate(hasForeignDate bool) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.state.hasForeignDate = hasForeignDate
}

func (e *endpoint) getState() endpointState {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.state
}

// updateSilence returns the time until the endpoint counts as silent.
func (e *endpoint) updateSilence() time.Duration {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	remaining := silenceTimeout - time.Since(e.state.lastResponseTime)
	e.state.isSilent = remaining <= 0
	return remaining
}

// withSilenceTimeout returns a context that ends with the cause errEndpointSilent after silenceTimeout without a
// response to any request. The caller must call cancel.
func (e *endpoint) withSilenceTimeout(parent context.Context) (ctx context.Context, cancel func()) {
	ctx, cancelContext := context.WithCancelCause(parent)
	var checkSilence func()
	checkSilence = func() {
		remaining := e.updateSilence()
		if remaining <= 0 {
			cancelContext(errEndpointSilent)
		} else if ctx.Err() == nil {
			time.AfterFunc(remaining, checkSilence)
		}
	}
	timeout := silenceTimeout
	// One read at a time waits as long as ever, in case the endpoint has returned with a high latency.
	isWaiting := e.getState().isSilent && e.hasWaitingRead.CompareAndSwap(false, true)
	if e.getState().isSilent && !isWaiting {
		timeout = outageTimeout
	}
	firstCheck := time.AfterFunc(timeout, checkSilence)
	return ctx, func() {
		if isWaiting {
			e.hasWaitingRead.Store(false)
		}
		firstCheck.Stop()
		cancelContext(nil)
	}
}
