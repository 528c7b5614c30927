package ruler

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"time"

	"ringlog/internal/parallel"
	"ringlog/internal/tenant"
	"ringlog/internal/wait"
)

const (
	// tenantLabel keeps one tenant from resolving another's alerts, or writing its series, in a receiver that they share.
	tenantLabel = "tenant"

	requestTimeout        = 10 * time.Second
	maxAttemptCount       = 3
	maxErrorBodyBytes     = 512
	notificationBatchSize = 256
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

// notification is an alert in version 2 of Alertmanager's API.
type notification struct {
	Labels      map[string]string `json:"labels"`
	Annotations map[string]string `json:"annotations"`
	StartsAt    time.Time         `json:"startsAt"`
	EndsAt      time.Time         `json:"endsAt"`
}

func newNotification(tenant string, alert Alert, endTime time.Time) notification {
	return notification{addTenantLabel(alert.Labels, tenant), alert.Annotations, alert.ActiveAt, endTime}
}

func (r *Ruler) sendNotifications(ctx context.Context, tenant string, notifications []notification) error {
	baseURLs, err := cmp.Or(r.config.GetLimits(tenant).AlertmanagerURLs, r.config.AlertmanagerURLs).ParseURLs()
	if err != nil {
		return err
	}
	return parallel.Runner{}.RunTasks(len(baseURLs), max(len(baseURLs), 1), func(index int) error {
		endpoint := baseURLs[index].JoinPath("api/v2/alerts")
		for batch := range slices.Chunk(notifications, notificationBatchSize) {
			body, err := json.Marshal(batch)
			if err != nil {
				return err
			}
			if err := r.deliver(ctx, "send_alerts", tenant, endpoint, http.Header{"Content-Type": {"application/json"}}, body); err != nil {
				return err
			}
		}
		return nil
	})
}

// deliver posts body, and repeats that after a temporary failure. It logs and counts its error, which names endpoint.
func (r *Ruler) deliver(ctx context.Context, operation, tenant string, endpoint *url.URL, header http.Header, body []byte) error {
	header.Set("X-Scope-OrgID", tenant)
	backoff := wait.Backoff{Min: 250 * time.Millisecond, Max: time.Second}
	isTemporary, err := r.postBody(ctx, endpoint, header, body)
	for attemptCount := 1; isTemporary && attemptCount < maxAttemptCount && wait.Sleep(ctx, backoff.NextWithJitter()); attemptCount++ {
		isTemporary, err = r.postBody(ctx, endpoint, header, body)
	}
	if ctx.Err() != nil {
		return ctx.Err()
	}
	r.countOutcome(operation, err)
	if isTemporary {
		err = fmt.Errorf("%w: %w", errUnavailableReceiver, err)
	}
	if err != nil {
		r.config.Logger.Warn("cannot deliver the result of a rule", "operation", operation, "tenant", tenant, "error", err)
	}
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
	return isTemporary, fmt.Errorf("POST %s: %s: %s", request.URL.Redacted(), response.Status, text)
}
