package admin

import (
	"context"
	"io"
	"net/http"
	"net/url"
	"strconv"

	"ringlog/internal/audit"
)

// ReadAuditLog returns the entries of selection, which has the optional parameters start, end, tenant and actor.
func (c *Client) ReadAuditLog(ctx context.Context, selection url.Values) (audit.Listing, error) {
	return fetchJSON[audit.Listing](ctx, c, http.MethodGet, "/audit", selection, nil)
}

// PrintAuditLog prints one row for each entry.
func PrintAuditLog(output io.Writer, listing audit.Listing) {
	rows := [][]string{{"TIME", "ACTOR", "ADDRESS", "TENANT", "STATUS", "ACTION", "DETAILS"}}
	for _, entry := range listing.Entries {
		rows = append(rows, []string{formatTime(entry.Time), entry.Actor, entry.RemoteAddress, entry.Tenant, strconv.Itoa(entry.Status), entry.Action, entry.Details})
	}
	printTable(output, rows)
	printUnreachableNodes(output, listing.UnreachableNodes)
}
