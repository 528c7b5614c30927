package admin

import (
	"context"
	"net/http"

	"ringlog/internal/tenant"
)

// ReadAuthStatus is tenant.Registry.ReadAuthStatus.
func (c *Client) ReadAuthStatus(ctx context.Context) (tenant.AuthStatus, error) {
	return fetchJSON[tenant.AuthStatus](ctx, c, http.MethodGet, "/auth", nil, nil)
}

// ConfirmTokens is tenant.Registry.ConfirmTokens.
func (c *Client) ConfirmTokens(ctx context.Context) error {
	_, err := c.send(ctx, http.MethodPost, "/tokens/confirm", nil, nil)
	return err
}

// SetAuthMode is tenant.Registry.SetAuthMode.
func (c *Client) SetAuthMode(ctx context.Context, mode tenant.AuthMode, isConfirmed bool) error {
	parameters := encodeConfirmation(isConfirmed)
	parameters.Set("mode", string(mode))
	_, err := c.send(ctx, http.MethodPut, "/auth", parameters, nil)
	return err
}

// ApplyRetentions is tenant.Store.ApplyRetentions of the called node.
func (c *Client) ApplyRetentions(ctx context.Context, isConfirmed bool) error {
	_, err := c.send(ctx, http.MethodPost, "/settings/apply-retention", encodeConfirmation(isConfirmed), nil)
	return err
}

// RepairSettings is tenant.Registry.RepairSettings of the called node.
func (c *Client) RepairSettings(ctx context.Context, isConfirmed bool) error {
	_, err := c.send(ctx, http.MethodPost, "/settings/repair", encodeConfirmation(isConfirmed), nil)
	return err
}
