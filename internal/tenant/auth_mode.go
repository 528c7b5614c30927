package tenant

import (
	"context"

	"ringlog/internal/status"
)

// AuthMode selects how the tenant of a request without a token is determined.
type AuthMode string

// The modes.
const (
	// AuthToken refuses the request.
	AuthToken AuthMode = "token"
	// AuthHeader trusts the X-Scope-OrgID header.
	AuthHeader AuthMode = "header"
)

// ParseAuthMode returns the mode named text.
func ParseAuthMode(text string) (AuthMode, error) {
	mode := AuthMode(text)
	if mode != AuthToken && mode != AuthHeader {
		return "", status.Errorf(status.InvalidArgument, "the authentication mode is %.100q; it must be %s or %s", text, AuthToken, AuthHeader)
	}
	return mode, nil
}

// GetAuthMode returns the cluster's mode as last read, or "" if no node has recorded one. While it is AuthToken, no
// node trusts the header, whatever its flags.
func (r *Registry) GetAuthMode() AuthMode { return r.content.Load().root.Value.AuthMode }

// AuthStatus describes the authentication of a cluster.
type AuthStatus struct {
	Mode AuthMode `json:"mode"`
	// HasUnconfirmedTokens is set while Registry.CheckTokensConfirmed fails.
	HasUnconfirmedTokens bool `json:"tokens_unconfirmed,omitzero"`
}

// ReadAuthStatus returns the status that the bucket records.
func (r *Registry) ReadAuthStatus(ctx context.Context) (AuthStatus, error) {
	err := r.Refresh(ctx)
	current := &r.content.Load().root.Value
	return AuthStatus{current.AuthMode, current.HasUnconfirmedTokens}, err
}

// SetAuthMode changes the cluster's mode, which needs isConfirmed.
func (r *Registry) SetAuthMode(ctx context.Context, mode AuthMode, isConfirmed bool) error {
	if _, err := ParseAuthMode(string(mode)); err != nil {
		return err
	}
	return r.update(ctx, func(t *transaction) error {
		if err := t.admitRootChange(ctx, &t.root.Value.AuthModeVersion, "the authentication mode", t.root.Value.AuthMode != mode); err != nil {
			return err
		}
		switch {
		case isConfirmed || t.root.Value.AuthMode == mode:
			t.root.Value.AuthMode = mode
			return nil
		case mode == AuthToken:
			return NewUnconfirmedError("every node will refuse requests without a token, and agents drop the lines of a refused push")
		default:
			return NewUnconfirmedError("anyone who reaches a node with --auth=header will be able to read and push the lines of every tenant")
		}
	})
}
