package bucket

import (
	"fmt"
	"net/http"
	"sync/atomic"
	"time"

	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
)

const unsignedPayload = "UNSIGNED-PAYLOAD"

// s3Transport sends requests to one server. It signs with the server's own time, so that no
// wrong clock causes RequestTimeTooSkewed, and it turns every response other than the store's own success into an error.
type s3Transport struct {
	endpoint *endpoint
	signer   atomic.Pointer[keySigner]
	// hasForeignDate is set while the store refuses the time in the Date header, which then comes from a gateway.
	hasForeignDate atomic.Bool
}

// keySigner signs with one secret. The SDK caches the signing key by the access key ID and the date alone.
type keySigner struct {
	*v4.Signer
	secretAccessKey string
}

func (t *s3Transport) getSigner(secretAccessKey string) *v4.Signer {
	if current := t.signer.Load(); current != nil && current.secretAccessKey == secretAccessKey {
		return current.Signer
	}
	// S3 signs the path as it is sent, unlike the other AWS services.
	signer := v4.NewSigner(func(options *v4.SignerOptions) { options.DisableURIPathEscaping = true })
	t.signer.Store(&keySigner{signer, secretAccessKey})
	return signer
}

// RoundTrip adds the signature to request.
func (t *s3Transport) RoundTrip(request *http.Request) (*http.Response, error) {
	client, reading, hasForeignDate := t.endpoint.client, t.endpoint.getState().clockReading, t.hasForeignDate.Load()
	signingTime := client.now()
	if reading.IsValid() && !hasForeignDate {
		signingTime, _ = reading.GetBounds(time.Now())
	}
	if err := t.signRequest(request, signingTime); err != nil {
		return nil, err
	}
	sendTime := time.Now()
	response, err := client.connections.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	err = checkResponse(request, response)
	if err == nil || getErrorCode(err) != "" {
		t.endpoint.recordResponse(response.Header, sendTime)
	}
	if getErrorCode(err) == "RequestTimeTooSkewed" && reading.IsValid() {
		t.hasForeignDate.Store(!hasForeignDate)
	}
	if isExpiredCredential(err) {
		client.s3Credentials.Invalidate()
	}
	if err == nil && response.StatusCode == http.StatusNotModified {
		err = ErrNotModified
	}
	if err != nil {
		response.Body.Close()
		return nil, err
	}
	return response, nil
}

func (t *s3Transport) signRequest(request *http.Request, signingTime time.Time) error {
	client := t.endpoint.client
	keys, err := client.s3Credentials.Retrieve(request.Context())
	if err != nil {
		return fmt.Errorf("get the bucket credentials: %w", err)
	}
	request.Header.Set("X-Amz-Content-Sha256", unsignedPayload)
	return t.getSigner(keys.SecretAccessKey).SignHTTP(request.Context(), keys, request, unsignedPayload, "s3", client.url.region, signingTime)
}
