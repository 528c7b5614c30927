package oidcauth

import (
	"cmp"
	"encoding/json"
	"slices"
	"strings"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"

	"ringlog/internal/labelpolicy"
	"ringlog/internal/model"
	"ringlog/internal/status"
	"ringlog/internal/tenant"
)

// maxActorBytes is the limit of OpenID Connect on the claim sub.
const maxActorBytes = 255

// allStreamsSelector is the element of the selector claim that permits the whole tenant.
const allStreamsSelector = "*"

// listStrings returns the elements of a claim that is a string or an array of strings, and otherwise nil.
func listStrings(claim any) (texts []string) {
	elements, isArray := claim.([]any)
	if !isArray {
		elements = []any{claim}
	}
	for _, element := range elements {
		text, isString := element.(string)
		if !isString {
			return nil
		}
		texts = append(texts, text)
	}
	return texts
}

// applyClaims fills token from a token whose signature, issuer and audience are right.
func (v *Verifier) applyClaims(signed *oidc.IDToken, token *verifiedToken) error {
	var claims map[string]any
	var times struct {
		NotBefore json.Number `json:"nbf"`
	}
	if err := cmp.Or(signed.Claims(&claims), signed.Claims(&times)); err != nil {
		return newInvalidTokenError("%.300s", err)
	}
	// A tenant.Token without Expires would be valid forever.
	if signed.Expiry.IsZero() {
		return newInvalidTokenError("it has no claim exp")
	}
	token.Created, token.Expires = signed.IssuedAt.UTC(), signed.Expiry.UTC()
	// With an iat in the future, a token would outlast the deletion of its tenant.
	seconds, _ := times.NotBefore.Float64() // It is 0 without the claim.
	token.notBefore = time.Unix(max(int64(seconds), signed.IssuedAt.Unix()), 0).UTC()
	newClaimError := func(key, expected string) error {
		return status.Errorf(status.PermissionDenied, "the token's claim %s must be %s", v.getClaimName(key), expected)
	}

	actor, _ := claims[v.getClaimName(actorClaim)].(string)
	// Some providers let a user enter any address.
	isUnverified := claims["email_verified"] == false || claims["email_verified"] == "false"
	if isUnverified && v.getClaimName(actorClaim) == "email" {
		actor = ""
	}
	if actor = cmp.Or(actor, signed.Subject); actor == "" || len(actor) > maxActorBytes {
		return newClaimError(actorClaim, "a name of 1 to 255 bytes, or else the claim sub")
	}
	token.ID = tenant.OIDCActorPrefix + actor

	tenants := listStrings(claims[v.getClaimName(tenantClaim)])
	if len(tenants) != 1 || model.ValidateTenantID(tenants[0]) != nil {
		return newClaimError(tenantClaim, "one tenant ID")
	}
	token.Tenant = tenants[0]

	// The claim may be the standard one, which also has scopes such as openid.
	scopeText := strings.Join(listStrings(claims[v.getClaimName(scopesClaim)]), " ")
	names := strings.Fields(strings.ReplaceAll(scopeText, ",", " "))
	for _, scope := range tenant.TenantScopes {
		if slices.Contains(names, string(scope)) {
			token.Scopes = append(token.Scopes, scope)
		}
	}
	if len(token.Scopes) == 0 {
		return newClaimError(scopesClaim, "a list with any of read, write, rules, delete and tokens")
	}

	// Providers omit the claim of an attribute that is not set, so the absence must not permit any stream. No selector
	// limits a push, so an agent needs none.
	claim, isSet := claims[v.getClaimName(selectorClaim)]
	selectors := labelpolicy.Policy(listStrings(claim))
	isAgent := slices.Equal(token.Scopes, []tenant.Scope{tenant.ScopeWrite})
	if !isSet && isAgent || slices.Contains(selectors, allStreamsSelector) {
		return nil
	}
	if len(selectors) == 0 {
		return newClaimError(selectorClaim, `"*" for all streams, a selector, or an array of at least one selector`)
	}
	if err := selectors.Validate(); err != nil {
		return status.Errorf(status.PermissionDenied, "the token's claim %s: %s", v.getClaimName(selectorClaim), err)
	}
	token.Selectors = selectors
	return nil
}
