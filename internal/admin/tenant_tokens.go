package admin

import (
	"context"
	"net/http"
	"net/url"

	"ringlog/internal/tenant"
)

// TenantTokensPath is the endpoint with which a tenant's administrator manages its tokens.
const TenantTokensPath = "/loki/api/v1/tokens"

// CreateTenantToken creates a token with at most the access of the client's own.
func (c *Client) CreateTenantToken(ctx context.Context, request tenant.TokenRequest) (tenant.CreatedToken, error) {
	return fetchJSON[tenant.CreatedToken](ctx, c, http.MethodPost, TenantTokensPath, nil, request)
}

// ListTenantTokens returns the tokens that have at most the access of the client's own.
func (c *Client) ListTenantTokens(ctx context.Context) ([]tenant.Token, error) {
	return fetchJSON[[]tenant.Token](ctx, c, http.MethodGet, TenantTokensPath, nil, nil)
}

// RevokeTenantToken revokes one of the tokens of ListTenantTokens.
func (c *Client) RevokeTenantToken(ctx context.Context, id string) error {
	_, err := c.send(ctx, http.MethodDelete, TenantTokensPath+"/"+url.PathEscape(id), nil, nil)
	return err
}
