package admin

import (
	"context"
	"net/http"
	"net/url"
)

// DeleteTenant returns when no query answers with a line of the tenant id. The lines leave the bucket later.
func (c *Client) DeleteTenant(ctx context.Context, id string, isConfirmed bool) error {
	_, err := c.send(ctx, http.MethodPost, "/tenants/"+url.PathEscape(id)+"/delete", encodeConfirmation(isConfirmed), nil)
	return err
}
