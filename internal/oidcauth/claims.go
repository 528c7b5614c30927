package oidcauth

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"

	"ringlog/internal/model"
	"ringlog/internal/status"
	"ringlog/internal/tenant"
)

// maxActorBytes is the limit of OpenID Connect on the claim sub.
const maxActorBytes = 255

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
	if err := signed.Claims(&claims); err != nil {
		return newInvalidTokenError("%.300s", err)
	}
	// A tenant.Token without Expires would be valid forever.
	if signed.Expiry.IsZero() {
		return newInvalidTokenError("it has no claim exp")
	}
	token.Created, token.Expires = signed.IssuedAt.UTC(), signed.Expiry.UTC()
	if seconds, isSet := claims["nbf"].(float64); isSet {
		token.notBefore = time.Unix(int64(seconds), 0).UTC()
	}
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

	// An empty claim may be that of a user without a team, and a distributed one is not in the token. Neither may read
	// all streams.
	distributed, _ := claims["_claim_names"].(map[string]any)
	claim, isSet := claims[v.getClaimName(selectorClaim)]
	if isSet || distributed[v.getClaimName(selectorClaim)] != nil {
		if token.Selectors = listStrings(claim); len(token.Selectors) == 0 {
			return newClaimError(selectorClaim, "absent, a selector, or an array of at least one selector")
		}
		if err := token.Selectors.Validate(); err != nil {
			return status.Errorf(status.PermissionDenied, "the token's claim %s: %s", v.getClaimName(selectorClaim),
				err)
		}
	}
	return nil
}
