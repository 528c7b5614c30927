package tenant

import (
	"context"

	"ringlog/internal/status"
)

// A restore, or a repair without the newest settings, can undo a revocation, and nothing that remains shows whether it
// has. So no stored token works until an operator has reviewed the list, with the bucket's credentials or the token of
// a node's file. The status is 503, after which agents resend their lines.

// TokenConfirmationAdvice tells an operator how to end the effect of RequireTokenConfirmation.
const TokenConfirmationAdvice = "a restore or a repair of the settings may have made a revoked token valid again, so requests with a token get 503; " +
	"with --bucket or the token of --operator-token-file, review 'ringlog admin token list', revoke such tokens, and run 'ringlog admin token confirm'"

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

// ConfirmTokens records that an operator has reviewed the valid tokens. A repair rewrites every page, so a confirmation that
// began before it fails.
func (r *Registry) ConfirmTokens(ctx context.Context) error {
	return r.update(ctx, func(t *transaction) error {
		for index := range t.pages {
			if len(t.pages[index].Tokens) > 0 && t.root.Value.HasUnconfirmedTokens {
				if err := checkBaseVersion(getBaseVersion(ctx), t.root.Value.Pages[index].Version, "the tokens"); err != nil {
					return err
				}
			}
		}
		t.root.Value.HasUnconfirmedTokens = false
		return nil
	})
}

// CheckTokensConfirmed returns status.Unavailable while no stored token may be used.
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
