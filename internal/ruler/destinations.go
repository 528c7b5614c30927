package ruler

import (
	"bytes"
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

// Destinations are the receivers that the operator has set.
type Destinations struct {
	// AlertmanagerURLs are base URLs. Each gets every alert.
	AlertmanagerURLs []string
	// RemoteWriteURL gets the samples of recording rules, unless it is empty.
	RemoteWriteURL string
}

// Validate checks the URLs. Its error omits them, since they may hold passwords.
func (d Destinations) Validate() error {
	isInvalid := func(text string) bool {
		parsed, err := url.Parse(text)
		return err != nil || parsed.Host == "" || parsed.Scheme != "http" && parsed.Scheme != "https"
	}
	if slices.ContainsFunc(d.AlertmanagerURLs, isInvalid) {
		return errors.New("--alertmanager-url must be an http or https URL, such as http://alertmanager:9093")
	}
	if d.RemoteWriteURL != "" && isInvalid(d.RemoteWriteURL) {
		return errors.New("--remote-write-url must be an http or https URL, such as http://prometheus:9090/api/v1/write")
	}
	return nil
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
	baseURLs := r.config.AlertmanagerURLs
	return parallel.Runner{}.RunTasks(len(baseURLs), max(len(baseURLs), 1), func(index int) error {
		endpoint, err := url.JoinPath(baseURLs[index], "api/v2/alerts")
		if err != nil {
			return err
		}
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
func (r *Ruler) deliver(ctx context.Context, operation, tenant, endpoint string, header http.Header, body []byte) error {
	header.Set("X-Scope-OrgID", tenant)
	backoff := wait.Backoff{Min: 250 * time.Millisecond, Max: time.Second}
	isTemporary, err := postBody(ctx, endpoint, header, body)
	for attemptCount := 1; isTemporary && attemptCount < maxAttemptCount && wait.Sleep(ctx, backoff.NextWithJitter()); attemptCount++ {
		isTemporary, err = postBody(ctx, endpoint, header, body)
	}
	if ctx.Err() != nil {
		return ctx.Err()
	}
	r.countOutcome(operation, err)
	if err != nil {
		r.config.Logger.Warn("cannot deliver the result of a rule", "operation", operation, "tenant", tenant, "error", err)
	}
	return err
}

func postBody(ctx context.Context, endpoint string, header http.Header, body []byte) (isTemporary bool, _ error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, endpoint, bytes.NewReader(body))
	if err != nil {
		return false, err
	}
	request.Header = header
	// A redirect would turn the request into a GET, whose success means nothing.
	client := http.Client{CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
	response, err := client.Do(request)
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
