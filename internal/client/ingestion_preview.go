package client

import (
	"context"
	"encoding/json"
	"net/http"
	"net/url"
	"strconv"
)

// PreviewIngestionRules returns the JSON of an ingestrules.Preview for each of rules, a YAML list, in the range of query.
// If rules is empty, the tenant's own apply.
func (c *Client) PreviewIngestionRules(ctx context.Context, rules string, query Query, limit int) (json.RawMessage, error) {
	parameters := url.Values{
		"rules": {rules}, "start": {formatTimestamp(query.Start)}, "end": {formatTimestamp(query.End)}, "limit": {strconv.Itoa(limit)},
	}
	var response struct{ Data json.RawMessage }
	err := c.sendRead(ctx, "/loki/api/v1/ingestion_rules/preview", parameters, nil, func(_ http.Header, body []byte) error {
		return json.Unmarshal(body, &response)
	})
	return response.Data, err
}
