package tenant

import (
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
