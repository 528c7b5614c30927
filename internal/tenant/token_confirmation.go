package tenant

import (
	"context"

	"ringlog/internal/status"
)

// A restore, or a repair without the newest settings, can undo a revocation, and nothing that remains shows whether it
// has. So no token can read lines until an operator has reviewed the list. Pushes continue, since agents would drop
// their lines, and so do operator requests, which the review needs.

// TokenConfirmationAdvice tells an operator how to end the effect of RequireTokenConfirmation.
const TokenConfirmationAdvice = "a restore or a repair of the settings may have made a revoked token valid again, so reads with a token get 503; " +
	"review 'ringlog admin token list', revoke such tokens, and run 'ringlog admin token confirm'"

// RequireTokenConfirmation makes CheckTokensConfirmed fail until ConfirmTokens, unless no token is valid. A restore
// calls it before any node starts.
func (r *Registry) RequireTokenConfirmation(ctx context.Context) (isRequired bool, err error) {
	err = r.update(ctx, func(t *transaction) error {
		isRequired = t.hasValidToken()
		t.root.Value.HasUnconfirmedTokens = isRequired
		return nil
	})
	return isRequired, err
}

// ConfirmTokens records that an operator has reviewed the valid tokens.
func (r *Registry) ConfirmTokens(ctx context.Context) error {
	return r.update(ctx, func(t *transaction) error {
		t.root.Value.HasUnconfirmedTokens = false
		return nil
	})
}

// CheckTokensConfirmed returns status.Unavailable while no token may read lines.
func (r *Registry) CheckTokensConfirmed() error {
	if r.content.Load().root.Value.HasUnconfirmedTokens {
		return status.Errorf(status.Unavailable, "%s", TokenConfirmationAdvice)
	}
	return nil
}

func (c *registryContent) hasValidToken() bool {
	for index := range c.pages {
		for _, token := range c.pages[index].Tokens {
			if token.Revoked.IsZero() {
				return true
			}
		}
	}
	return false
}
