package ruler

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"ringlog/internal/redact"
	"ringlog/internal/tenant"
)

const (
	// tenantLabel keeps one tenant from resolving another's alerts, or writing its series, in a receiver that they share.
	tenantLabel = "tenant"

	requestTimeout    = 10 * time.Second
	maxErrorBodyBytes = 512

	// The values of the metric label operation.
	operationLoad        = "load_outbox"
	operationCommit      = "commit_outbox"
	operationSendAlerts  = "send_alerts"
	operationSendSamples = "send_samples"
)

var errUnavailableReceiver = errors.New("the receiver is unavailable")

// Destinations are the receivers that the operator has set.
type Destinations struct {
	// Each base URL in AlertmanagerURLs gets every alert, and each of RemoteWriteURLs every sample. Neither has a default.
	AlertmanagerURLs, RemoteWriteURLs tenant.URLList
}

// Validate checks the URLs.
func (d Destinations) Validate() error {
	if _, err := d.AlertmanagerURLs.ParseURLs(); err != nil {
		return fmt.Errorf("--alertmanager-url: %w", err)
	}
	if _, err := d.RemoteWriteURLs.ParseURLs(); err != nil {
		return fmt.Errorf("--remote-write-url: %w", err)
	}
	return nil
}

func (r *Ruler) getAlertmanagerURLs(tenantID string) []*url.URL {
	urls, _ := cmp.Or(r.config.GetLimits(tenantID).AlertmanagerURLs, r.config.AlertmanagerURLs).ParseURLs() // Both are validated.
	return urls
}

func (r *Ruler) getRemoteWriteURLs(tenantID string) []*url.URL {
	urls, _ := cmp.Or(r.config.GetLimits(tenantID).RemoteWriteURLs, r.config.RemoteWriteURLs).ParseURLs() // Both are validated.
	return urls
}

// getReceiverID identifies endpoint in the bucket. It is too short to reveal a password in the URL.
func getReceiverID(endpoint *url.URL) string { return hashValues(endpoint.String())[:8] }

// listReceiverIDs returns none while deliveries are held, so that a restored cluster queues nothing.
func (r *Ruler) listReceiverIDs(urls []*url.URL) (ids []string) {
	for _, endpoint := range urls {
		if r.isDeliveryAllowed.Load() {
			ids = append(ids, getReceiverID(endpoint))
		}
	}
	return ids
}

func containsURL(urls []*url.URL, expected *url.URL) bool {
	return slices.ContainsFunc(urls, func(listed *url.URL) bool { return listed.String() == expected.String() })
}

func newHTTPClient() *http.Client {
	return &http.Client{
		Transport: &http.Transport{Proxy: http.ProxyFromEnvironment, MaxIdleConnsPerHost: 32, MaxIdleConns: 256, IdleConnTimeout: 90 * time.Second},
		Timeout:   requestTimeout,
		// A redirect could name a host that the operator has not set, and would turn the request into a GET.
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
}

// addTenantLabel returns a copy of labels with tenantLabel. As in a Prometheus scrape, another value gets a prefixed name.
func addTenantLabel(labels map[string]string, tenant string) map[string]string {
	result := maps.Clone(labels)
	if value := labels[tenantLabel]; value != "" {
		name := tenantLabel
		for labels[name] != "" {
			name = "exported_" + name
		}
		result[name] = value
	}
	result[tenantLabel] = tenant
	return result
}

// deliver posts body once. Its error names endpoint without secrets, and is errUnavailableReceiver if a retry may succeed.
func (t *tenantRunner) deliver(ctx context.Context, operation string, endpoint *url.URL, header http.Header, body []byte) error {
	header.Set("X-Scope-OrgID", t.tenant)
	isTemporary, err := t.postBody(ctx, endpoint, header, body)
	if ctx.Err() == nil {
		t.countOutcome(operation, err)
	}
	if err == nil {
		return nil
	}
	if requestErr, hasURL := errors.AsType[*url.Error](err); hasURL {
		err = requestErr.Err
	}
	// The body of a response may quote the request.
	cause := err.Error()
	if endpoint.RawQuery != "" {
		cause = strings.ReplaceAll(cause, endpoint.RawQuery, "")
	}
	err = fmt.Errorf("POST %s: %s", redact.URL(endpoint.String()), cause)
	if isTemporary {
		return fmt.Errorf("%w: %w", errUnavailableReceiver, err)
	}
	t.config.Logger.Warn("a receiver has refused the result of a rule", "operation", operation, "tenant", t.tenant, "error", err)
	return err
}

func (r *Ruler) postBody(ctx context.Context, endpoint *url.URL, header http.Header, body []byte) (isTemporary bool, _ error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, endpoint.String(), bytes.NewReader(body))
	if err != nil {
		return false, err
	}
	request.Header = header
	response, err := r.httpClient.Do(request)
	if err != nil {
		return true, err
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(io.LimitReader(response.Body, maxErrorBodyBytes)) // The text only explains the status.
	if response.StatusCode/100 == 2 {
		return false, nil
	}
	isTemporary = response.StatusCode == http.StatusTooManyRequests || response.StatusCode/100 == 5
	return isTemporary, fmt.Errorf("%s: %s", response.Status, text)
}
