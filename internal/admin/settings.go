package admin

import (
	"context"
	"encoding/json"
	"net/http"
	"net/url"
	"strconv"

	"ringlog/internal/status"
	"ringlog/internal/tenant"
)

// BaseVersionHeader holds the argument of tenant.WithBaseVersion.
const BaseVersionHeader = "X-Ringlog-Settings-Version"

// SettingsVersion is the response of GET /admin/settings/version.
type SettingsVersion struct {
	Version uint64 `json:"version"`
}

// noContent is the response type of a request that gets 204.
type noContent struct{}

// changeSettings is fetchJSON for a change that must not undo a later one if a paused node reads it after this process has given up.
// A refusal that this process receives is due to a concurrent change, so it repeats the request with a new version.
func changeSettings[Response any](ctx context.Context, c *Client, method, path string, parameters url.Values, body any) (response Response, _ error) {
	request, err := newRequest(method, path, parameters, body)
	if err != nil {
		return response, err
	}
	if _, isEmpty := any(response).(noContent); !isEmpty {
		request.Decode = func(body []byte) error { return json.Unmarshal(body, &response) }
	}
	if request.Header == nil {
		request.Header = http.Header{}
	}
	for {
		if base, err := fetchJSON[SettingsVersion](ctx, c, http.MethodGet, "/settings/version", nil, nil); err == nil {
			request.Header.Set(BaseVersionHeader, strconv.FormatUint(base.Version, 10))
		} else if status.GetCode(err) != status.NotFound { // An earlier release has no such endpoint.
			return response, err
		}
		if _, err := c.http.Do(ctx, request); err == nil || status.GetCode(err) != status.PreconditionFailed {
			return response, err
		}
	}
}

// ReadAuthStatus is tenant.Registry.ReadAuthStatus.
func (c *Client) ReadAuthStatus(ctx context.Context) (tenant.AuthStatus, error) {
	return fetchJSON[tenant.AuthStatus](ctx, c, http.MethodGet, "/auth", nil, nil)
}

// ConfirmTokens is tenant.Registry.ConfirmTokens.
func (c *Client) ConfirmTokens(ctx context.Context) error {
	_, err := changeSettings[noContent](ctx, c, http.MethodPost, "/tokens/confirm", nil, nil)
	return err
}

// SetAuthMode is tenant.Registry.SetAuthMode.
func (c *Client) SetAuthMode(ctx context.Context, mode tenant.AuthMode, isConfirmed bool) error {
	parameters := encodeConfirmation(isConfirmed)
	parameters.Set("mode", string(mode))
	_, err := changeSettings[noContent](ctx, c, http.MethodPut, "/auth", parameters, nil)
	return err
}

// ApplyRetentions is tenant.Store.ApplyRetentions of the called node.
func (c *Client) ApplyRetentions(ctx context.Context, isConfirmed bool) error {
	_, err := changeSettings[noContent](ctx, c, http.MethodPost, "/settings/apply-retention", encodeConfirmation(isConfirmed), nil)
	return err
}

// RepairSettings is tenant.Registry.RepairSettings of the called node.
func (c *Client) RepairSettings(ctx context.Context, isConfirmed bool) error {
	_, err := c.send(ctx, http.MethodPost, "/settings/repair", encodeConfirmation(isConfirmed), nil)
	return err
}
