package tenant

import (
	"slices"
	"time"

	"ringlog/internal/status"
)

// A token with ScopeTokens manages the tokens of its tenant that grant no more than it does.

// Every node holds all tokens, and revoked ones too, so a tenant may create only so many. A token counts toward
// maxDelegatedTokens while it is valid, and for delegatedTokenPeriod after its creation.
const maxDelegatedTokens, delegatedTokenPeriod = 1000, 30 * 24 * time.Hour

// CheckCovers returns status.PermissionDenied if other grants a tenant, a scope or a stream that t does not.
func (t Token) CheckCovers(other Token) error {
	if other.Tenant != t.Tenant {
		return status.Errorf(status.PermissionDenied, "tenant is %.200q, but your token belongs to %q", other.Tenant,
			t.Tenant)
	}
	for _, scope := range other.Scopes {
		if !t.HasScope(scope) {
			return status.Errorf(status.PermissionDenied, "scopes has %.100q, but your token has only %s", scope,
				t.Scopes)
		}
	}
	if !t.Selectors.Contains(other.Selectors) {
		return status.Errorf(status.PermissionDenied,
			"each selector must have all matchers of one of your token's selectors, which are %s", t.Selectors)
	}
	return nil
}

// DelegateToken returns request as the administrator's request, or refuses it if the token would have more access than
// administrator, or for longer. The tenant and the selectors default to the administrator's. The expiry has no default,
// since an agent would lose lines to one that nobody has chosen.
func (r *Registry) DelegateToken(administrator Token, request TokenRequest) (TokenRequest, error) {
	if request.CreatedBy = administrator.GetActor(); request.Tenant == "" {
		request.Tenant = administrator.Tenant
	}
	if request.Selectors == nil {
		request.Selectors = administrator.Selectors
	}
	if err := request.Selectors.Validate(); err != nil {
		return request, err
	}
	if err := administrator.CheckCovers(
		Token{Tenant: request.Tenant, Scopes: request.Scopes, Selectors: request.Selectors},
	); err != nil {
		return request, err
	}
	if limit := administrator.Expires; !limit.IsZero() && (request.Expires.IsZero() || request.Expires.After(limit)) {
		return request, status.Errorf(status.PermissionDenied,
			"expires must be set, and not after %s, when your token expires", limit.Format(time.RFC3339))
	}
	counted := slices.DeleteFunc(r.selectTokens(request.Tenant), func(token Token) bool {
		isOld := r.getCurrentTime().Sub(token.Created) >= delegatedTokenPeriod
		return token.CreatedBy == "" || isOld && token.CheckValid(r.getCurrentTime) != nil
	})
	if len(counted) >= maxDelegatedTokens {
		return request, status.Errorf(status.Conflict, "tenant %q has created %d tokens that are valid or under 30 "+
			"days old, which is the limit; an operator can create more", request.Tenant, len(counted))
	}
	return request, nil
}

// ListCoveredTokens returns, as last read, the tokens that administrator covers, oldest first. It calls checkpoint for
// each token of the tenant, and returns its error.
func (r *Registry) ListCoveredTokens(administrator Token, checkpoint func() error) ([]Token, error) {
	covered := []Token{}
	for _, token := range r.selectTokens(administrator.Tenant) {
		if err := checkpoint(); err != nil {
			return nil, err
		}
		if administrator.CheckCovers(token) == nil {
			covered = append(covered, token)
		}
	}
	return covered, nil
}
