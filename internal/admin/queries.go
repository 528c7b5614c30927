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

// QueryList holds the running queries of a cluster, oldest first.
type QueryList struct {
	Queries          []control.Status `json:"queries"`
	UnreachableNodes []model.NodeID   `json:"unreachable_nodes,omitempty"`
}

// ListQueries returns the running queries of all nodes.
func (c *Client) ListQueries(ctx context.Context) (QueryList, error) {
	return decodeResponse[QueryList](c.send(ctx, http.MethodGet, "/queries", nil, nil))
}

// CancelQuery stops a running query.
func (c *Client) CancelQuery(ctx context.Context, id string) error {
	_, err := c.send(ctx, http.MethodDelete, "/queries/"+url.PathEscape(id), nil, nil)
	return err
}

// PrintQueries prints one row for each query.
func PrintQueries(output io.Writer, list QueryList) {
	rows := [][]string{{"ID", "TENANT", "ACTOR", "NODE", "STARTED", "SCANNED", "REQUEST"}}
	for _, query := range list.Queries {
		rows = append(rows, []string{query.ID, query.Tenant, query.Actor, string(query.Node), formatTime(query.StartTime),
			formatBytes(query.ScannedBytes), query.Description})
	}
	printTable(output, rows)
	if len(list.UnreachableNodes) > 0 {
		fmt.Fprintln(output, "These nodes did not answer:", list.UnreachableNodes)
	}
}
