package objstore

import (
	"context"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"

	"ringlog/internal/bucket"
)

// faultsPath accepts a signed PUT whose query parameters, named like the flags, replace the server's Faults.
const faultsPath = "/_faults"

// Faults are injected into S3 requests. The rates are probabilities per request.
type Faults struct {
	// Each request is delayed by Latency plus a uniformly random part of Jitter.
	Latency, Jitter time.Duration
	// ErrorRate gives 500 and ThrottleRate gives 503 SlowDown; the request has no effect.
	ErrorRate, ThrottleRate float64
	// LostReplyRate applies the request, then closes the connection without a response.
	LostReplyRate float64
	// ClockOffset is added to the server's time in the Date header and in the check of signatures.
	ClockOffset time.Duration
}

// NewFlagSet returns flags that set the fields of f.
func (f *Faults) NewFlagSet() *flag.FlagSet {
	flags := flag.NewFlagSet("faults", flag.ContinueOnError)
	flags.DurationVar(&f.Latency, "latency", f.Latency, "delay of every request")
	flags.DurationVar(&f.Jitter, "jitter", f.Jitter, "maximum random delay, added to --latency")
	flags.Float64Var(&f.ErrorRate, "error-rate", f.ErrorRate, "fraction of requests that fail with 500")
	flags.Float64Var(&f.ThrottleRate, "throttle-rate", f.ThrottleRate, "fraction of requests that fail with 503 SlowDown")
	flags.Float64Var(&f.LostReplyRate, "lost-reply-rate", f.LostReplyRate, "fraction of requests that apply, but get no response")
	flags.DurationVar(&f.ClockOffset, "clock-offset", f.ClockOffset, "error of the server's clock")
	return flags
}

func (f *Faults) validate() error {
	if f.Latency < 0 || f.Jitter < 0 {
		return fmt.Errorf("latency %s and jitter %s must not be negative", f.Latency, f.Jitter)
	}
	for _, rate := range []float64{f.ErrorRate, f.ThrottleRate, f.LostReplyRate} {
		if isProbability := rate >= 0 && rate <= 1; !isProbability {
			return fmt.Errorf("fault rate %v must be from 0 to 1", rate)
		}
	}
	return nil
}

// delayAndDrawError waits for the latency, and returns the error to inject, if any.
func (f *Faults) delayAndDrawError() error {
	time.Sleep(f.Latency + rand.N(f.Jitter+1))
	if rand.Float64() < f.ErrorRate {
		return newS3Error(http.StatusInternalServerError, "InternalError", "injected error")
	}
	if rand.Float64() < f.ThrottleRate {
		return newS3Error(http.StatusServiceUnavailable, "SlowDown", "injected throttling")
	}
	return nil
}

func (s *Server) replaceFaults(request *http.Request) error {
	var faults Faults
	flags := faults.NewFlagSet()
	for name, values := range request.URL.Query() {
		if err := flags.Set(name, values[0]); err != nil {
			return newS3Error(http.StatusBadRequest, "InvalidArgument", "parameter %s: %v", name, err)
		}
	}
	if err := faults.validate(); err != nil {
		return newS3Error(http.StatusBadRequest, "InvalidArgument", "%v", err)
	}
	s.faults.Store(&faults)
	return nil
}

// SetFaults replaces the faults of the running server at the URL endpoint.
func SetFaults(ctx context.Context, endpoint string, keyPair bucket.KeyPair, faults Faults) error {
	parameters := url.Values{}
	faults.NewFlagSet().VisitAll(func(parameter *flag.Flag) { parameters.Set(parameter.Name, parameter.Value.String()) })
	return SendSignedPut(ctx, endpoint+faultsPath+"?"+parameters.Encode(), keyPair)
}

// SendSignedPut sends a PUT without a body to an S3 server. That of a bucket's URL creates the bucket.
func SendSignedPut(ctx context.Context, requestURL string, keyPair bucket.KeyPair) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodPut, requestURL, nil)
	if err != nil {
		return err
	}
	request.Header.Set(payloadHashHeader, unsignedPayload)
	keys := aws.Credentials{AccessKeyID: keyPair.AccessKeyID, SecretAccessKey: keyPair.SecretAccessKey}
	if err := v4.NewSigner().SignHTTP(ctx, keys, request, unsignedPayload, "s3", "us-east-1", time.Now()); err != nil {
		return err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		body, _ := io.ReadAll(response.Body)
		return fmt.Errorf("PUT %s: %s: %s", request.URL.Path, response.Status, body)
	}
	return nil
}

// discardingWriter is the ResponseWriter of a request whose reply is lost.
type discardingWriter struct{}

func (discardingWriter) Header() http.Header            { return http.Header{} }
func (discardingWriter) Write(data []byte) (int, error) { return len(data), nil }
func (discardingWriter) WriteHeader(int)                {}
