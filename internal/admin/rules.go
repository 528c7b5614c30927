package admin

import (
	"context"
	"net/http"
)

// ConfirmRules lets a restored cluster send the alerts and samples of its rules.
func (c *Client) ConfirmRules(ctx context.Context) error {
	_, err := c.send(ctx, http.MethodPost, "/rules/confirm", nil, nil)
	return err
}
