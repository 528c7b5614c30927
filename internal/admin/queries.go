package admin

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"

	"ringlog/internal/model"
	"ringlog/internal/query/control"
)

// QueryList describes the running queries of a cluster.
type QueryList struct {
	// Queries is oldest first.
	Queries []control.Status `json:"queries"`
	// UnreachableNodes may run further queries.
	UnreachableNodes []model.NodeID `json:"unreachable_nodes,omitempty"`
}

// ListQueries returns the running queries. selection has the optional parameter tenant.
func (c *Client) ListQueries(ctx context.Context, selection url.Values) (QueryList, error) {
	return fetchJSON[QueryList](ctx, c, http.MethodGet, "/queries", selection, nil)
}

// CancelQuery cancels the query id on whichever node runs it.
func (c *Client) CancelQuery(ctx context.Context, id string) error {
	_, err := c.send(ctx, http.MethodDelete, "/queries/"+url.PathEscape(id), nil, nil)
	return err
}

// PrintQueries prints one row for each query.
func PrintQueries(output io.Writer, list QueryList) {
	rows := [][]string{{"ID", "TENANT", "ACTOR", "ELAPSED", "SCANNED", "REQUEST"}}
	for _, query := range list.Queries {
		rows = append(rows, []string{query.ID, query.Tenant, query.Actor, fmt.Sprintf("%.1fs", query.ElapsedSeconds), formatBytes(query.ScannedBytes), query.Request})
	}
	printTable(output, rows)
	printUnreachableNodes(output, list.UnreachableNodes)
}
