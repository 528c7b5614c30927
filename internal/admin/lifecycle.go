package admin

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"time"

	"ringlog/internal/client"
	"ringlog/internal/wait"
)

const erasurePollInterval = 500 * time.Millisecond

// DeleteRequest is a delete request as Loki's API lists it. Its times are Unix seconds.
type DeleteRequest struct {
	ID        string      `json:"request_id"`
	Query     string      `json:"query"`
	StartTime json.Number `json:"start_time"`
	EndTime   json.Number `json:"end_time"`
	CreatedAt json.Number `json:"created_at"`
	// Status is StatusReceived or StatusProcessed.
	Status string `json:"status"`
	// CancelableUntil is absent once the removal has begun.
	CancelableUntil json.Number `json:"cancelable_until,omitempty"`
}

// The values of DeleteRequest.Status.
const (
	StatusReceived  = "received"
	StatusProcessed = "processed"
)

// Lifecycle describes the state and the delete requests of a tenant.
type Lifecycle struct {
	Tenant string `json:"tenant"`
	// State is active, suspended or deleted.
	State          string          `json:"state"`
	DeleteRequests []DeleteRequest `json:"delete_requests"`
}

// GetLifecycle returns the lifecycle of tenantID.
func (c *Client) GetLifecycle(ctx context.Context, tenantID string) (Lifecycle, error) {
	return fetchJSON[Lifecycle](ctx, c, http.MethodGet, "/tenants/"+url.PathEscape(tenantID)+"/lifecycle", nil, nil)
}

// ChangeLifecycle applies action, which is suspend, resume, delete or reset-cutoff. The last two need isConfirmed.
func (c *Client) ChangeLifecycle(ctx context.Context, tenantID, action string, isConfirmed bool) (Lifecycle, error) {
	var parameters url.Values
	if isConfirmed {
		parameters = encodeConfirmation(true)
	}
	return changeSettings[Lifecycle](ctx, c, http.MethodPost, "/tenants/"+url.PathEscape(tenantID)+"/"+action, parameters, nil)
}

// WaitForErasure returns when every delete request of tenantID is processed.
func (c *Client) WaitForErasure(ctx context.Context, tenantID string) (Lifecycle, error) {
	for {
		lifecycle, err := c.GetLifecycle(ctx, tenantID)
		isPending := slices.ContainsFunc(lifecycle.DeleteRequests, func(request DeleteRequest) bool { return request.Status != StatusProcessed })
		if err == nil && !isPending || err != nil && !client.IsRetryable(err) {
			return lifecycle, err
		}
		if !wait.Sleep(ctx, erasurePollInterval) {
			return lifecycle, context.Cause(ctx)
		}
	}
}

// PrintLifecycle prints the state of a tenant, and one row for each of its delete requests.
func PrintLifecycle(output io.Writer, lifecycle Lifecycle) {
	fmt.Fprintf(output, "Tenant %s is %s.\n", lifecycle.Tenant, lifecycle.State)
	if len(lifecycle.DeleteRequests) == 0 {
		return
	}
	formatSeconds := func(number json.Number) string {
		seconds, err := number.Float64()
		if err != nil {
			return ""
		}
		return time.Unix(int64(seconds), 0).UTC().Format(time.RFC3339)
	}
	rows := [][]string{{"DELETE REQUEST", "STATUS", "CANCELABLE UNTIL", "START", "END", "QUERY"}}
	for _, request := range lifecycle.DeleteRequests {
		rows = append(rows, []string{
			request.ID, request.Status, formatSeconds(request.CancelableUntil), formatSeconds(request.StartTime), formatSeconds(request.EndTime), request.Query,
		})
	}
	fmt.Fprintln(output)
	printTable(output, rows)
}
