// Package oidcauth accepts the JSON web tokens of one OpenID Connect provider, and turns their claims into a
// tenant.Token. docs/access.md describes the claims.
//
// No request calls the provider. One goroutine keeps its keys, so a node starts without the provider, and accepts the
// tokens of known keys throughout an outage. A verified token is cached, so a push pays for a hash and not for a
// signature. All other tokens are verified one at a time, and failures may use a tenth of one core.
package oidcauth

import (
	"errors"
	"fmt"
	"maps"
	"net/url"
	"slices"

	"ringlog/internal/httpserver"
	"ringlog/internal/redact"
)

// The keys of Config.ClaimNames.
const tenantClaim, scopesClaim, selectorClaim, actorClaim = "tenant", "scopes", "selector", "actor"

var defaultClaimNames = map[string]string{
	tenantClaim:   "ringlog_tenant",
	scopesClaim:   "ringlog_scopes",
	selectorClaim: "ringlog_selector",
	actorClaim:    "email",
}

// DefaultRequestScopes is the default of Config.RequestScopes.
const DefaultRequestScopes = "openid email profile"

// Config holds the flags --oidc-*. Without an Issuer, no such token is accepted.
type Config struct {
	Issuer string
	// ClientID is the public client with which the web page signs in. It may be empty.
	ClientID string
	// Audiences are accepted in the claim aud, besides ClientID.
	Audiences []string
	// ClaimNames overrides elements of defaultClaimNames.
	ClaimNames map[string]string
	// RequestScopes is the parameter scope of the web page's authorization request.
	RequestScopes string
}

// Validate returns an error that names the wrong flag.
func (c Config) Validate() error {
	if c.Issuer == "" {
		if c.ClientID != "" || len(c.Audiences)+len(c.ClaimNames) > 0 {
			return errors.New("--oidc-client-id, --oidc-audience and --oidc-claims require --oidc-issuer")
		}
		return nil
	}
	if err := checkProviderURL(c.Issuer); err != nil {
		return fmt.Errorf("--oidc-issuer: %w", err)
	}
	if c.ClientID == "" && len(c.Audiences) == 0 || slices.Contains(c.Audiences, "") {
		return errors.New(
			"--oidc-issuer requires --oidc-client-id or --oidc-audience, with values that are not empty; " +
				"otherwise the tokens of the provider's other applications would be accepted",
		)
	}
	for key, name := range c.ClaimNames {
		if defaultClaimNames[key] == "" || name == "" {
			return fmt.Errorf("--oidc-claims has %s=%s, expected KEY=CLAIM with one of the keys %s",
				key, name, slices.Sorted(maps.Keys(defaultClaimNames)))
		}
	}
	return nil
}

// checkProviderURL refuses a URL over which someone on the network could substitute the keys, or read a token.
func checkProviderURL(text string) error {
	parsed, err := url.Parse(text)
	if err == nil && parsed.Host != "" && parsed.User == nil &&
		(parsed.Scheme == "https" || parsed.Scheme == "http" && httpserver.IsLoopback(parsed.Host)) {
		return nil
	}
	return fmt.Errorf("%.200q must be an https URL, or an http URL on loopback, without a user name", redact.URL(text))
}
