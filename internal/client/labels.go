package client

import (
	"context"
	"encoding/json"
	"net/http"
	"net/url"
)

// The methods of this file take a Query whose Expression is a selector, or empty for all streams.

// ListLabelNames returns the label names of the selected streams.
func (c *Client) ListLabelNames(ctx context.Context, query Query) ([]string, error) {
	return fetchList[string](ctx, c, "labels", "query", query)
}

// ListLabelValues returns the values of the label name in the selected streams.
func (c *Client) ListLabelValues(ctx context.Context, name string, query Query) ([]string, error) {
	return fetchList[string](ctx, c, "label/"+url.PathEscape(name)+"/values", "query", query)
}

// ListSeries returns the labels of each selected stream.
func (c *Client) ListSeries(ctx context.Context, query Query) ([]map[string]string, error) {
	return fetchList[map[string]string](ctx, c, "series", "match[]", query)
}

func fetchList[Element any](ctx context.Context, c *Client, endpoint, selectorParameter string, query Query) ([]Element, error) {
	parameters := url.Values{"start": {formatTimestamp(query.Start)}, "end": {formatTimestamp(query.End)}}
	if query.Expression != "" {
		parameters.Set(selectorParameter, query.Expression)
	}
	var response struct{ Data []Element }
	err := c.sendRead(ctx, "/loki/api/v1/"+endpoint, parameters, nil, func(_ http.Header, body []byte) error { return json.Unmarshal(body, &response) })
	return response.Data, err
}
