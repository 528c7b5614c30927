package admin

import (
	"context"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strconv"

	"ringlog/internal/usage"
)

// TakeUsageSample brings the usage up to date. selection has the optional parameters tenant, start and end.
func (c *Client) TakeUsageSample(ctx context.Context, selection url.Values) error {
	_, err := c.send(ctx, http.MethodPost, "/usage/sample", selection, nil)
	return err
}

// ReadUsage returns the rows of selection, by day and tenant.
func (c *Client) ReadUsage(ctx context.Context, selection url.Values) ([]usage.Row, error) {
	return fetchJSON[[]usage.Row](ctx, c, http.MethodGet, "/usage", selection, nil)
}

// ReadUsageCSV is ReadUsage in CSV.
func (c *Client) ReadUsageCSV(ctx context.Context, selection url.Values) ([]byte, error) {
	return c.send(ctx, http.MethodGet, "/usage?format=csv&"+selection.Encode(), nil, nil)
}

// PrintUsage prints rows as a table.
func PrintUsage(output io.Writer, rows []usage.Row) {
	table := [][]string{{"DAY", "TENANT", "INGESTED", "STORED", "SCANNED", "REFUSED", "STATE"}}
	for _, row := range rows {
		state := "open"
		if row.IsFinal {
			state = "final"
		}
		if row.IsStale {
			state += ", stale"
		}
		table = append(table, []string{
			row.Day, row.Tenant, formatBytes(row.IngestedBytes), formatBytes(row.StoredBytes),
			formatBytes(row.ScannedBytes), formatBytes(row.RefusedBytes), state,
		})
	}
	printTable(output, table)
	table = [][]string{{"DAY", "TENANT", "INGESTION RULE", "LINES", "BYTES"}}
	for _, row := range rows {
		for _, name := range slices.Sorted(maps.Keys(row.RuleEffects)) {
			effect := row.RuleEffects[name]
			table = append(table, []string{row.Day, row.Tenant, name, strconv.FormatInt(effect.LineCount, 10), formatBytes(effect.ByteCount)})
		}
	}
	if len(table) > 1 {
		fmt.Fprintln(output)
		printTable(output, table)
	}
}
