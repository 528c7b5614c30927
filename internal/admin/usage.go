package admin

import (
	"context"
	"encoding/csv"
	"io"
	"net/http"
	"net/url"
	"strconv"

	"ringlog/internal/tenant"
	"ringlog/internal/usage"
)

// UsageRequest selects rows of usage.
type UsageRequest struct {
	// Tenant is empty for all tenants.
	Tenant string
	// FirstDay and LastDay are inclusive results of usage.FormatDay.
	FirstDay, LastDay string
	// TakesSample brings the current day up to date first.
	TakesSample bool
}

// ReadUsage returns rows by day and tenant.
func (c *Client) ReadUsage(ctx context.Context, request UsageRequest) ([]usage.Row, error) {
	parameters := url.Values{"tenant": {request.Tenant}}
	if request.TakesSample {
		if _, err := c.send(ctx, http.MethodPost, "/usage/sample", parameters, nil); err != nil {
			return nil, err
		}
	}
	days, err := decodeResponse[[]string](c.send(ctx, http.MethodGet, "/usage/days", nil, nil))
	rows := []usage.Row{}
	for _, day := range days {
		if day < request.FirstDay || day > request.LastDay {
			continue
		}
		dayRows, err := decodeResponse[[]usage.Row](c.send(ctx, http.MethodGet, "/usage/days/"+url.PathEscape(day), parameters, nil))
		if err != nil {
			return nil, err
		}
		rows = append(rows, dayRows...)
	}
	return rows, err
}

// MergeOverrides is tenant.Registry.MergeOverrides.
func (c *Client) MergeOverrides(ctx context.Context, file tenant.OverridesFile, isConfirmed bool) error {
	_, err := c.send(ctx, http.MethodPatch, "/tenants", encodeConfirmation(isConfirmed), file)
	return err
}

// PrintUsage prints rows as a table.
func PrintUsage(output io.Writer, rows []usage.Row) {
	table := [][]string{{"DAY", "TENANT", "INGESTED", "STORED", "SCANNED", "STATE"}}
	for _, row := range rows {
		state := "open"
		if row.IsFinal {
			state = "final"
		}
		if row.IsStale {
			state += ", stale"
		}
		table = append(table, []string{row.Day, row.Tenant, formatBytes(row.IngestedBytes), formatBytes(row.StoredBytes), formatBytes(row.ScannedBytes), state})
	}
	printTable(output, table)
}

// WriteUsageCSV writes rows with a header that has their JSON keys.
func WriteUsageCSV(output io.Writer, rows []usage.Row) error {
	records := [][]string{{"day", "tenant", "ingested_bytes", "stored_bytes", "scanned_bytes", "final", "stale"}}
	for _, row := range rows {
		records = append(records, []string{
			row.Day, row.Tenant, strconv.FormatInt(row.IngestedBytes, 10), strconv.FormatInt(row.StoredBytes, 10),
			strconv.FormatInt(row.ScannedBytes, 10), strconv.FormatBool(row.IsFinal), strconv.FormatBool(row.IsStale),
		})
	}
	return csv.NewWriter(output).WriteAll(records)
}
