package tenant

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/hex"
	"slices"
	"strings"
	"time"

	"ringlog/internal/model"
	"ringlog/internal/status"
)

// Scope is one permission of a token.
type Scope string

// The scopes. All but ScopeOperator apply to the token's tenant. An operator token has no tenant and no other scope.
const (
	ScopeRead     Scope = "read"
	ScopeWrite    Scope = "write"
	ScopeRules    Scope = "rules"
	ScopeDelete   Scope = "delete"
	ScopeOperator Scope = "operator"
)

var tenantScopes = []Scope{ScopeRead, ScopeWrite, ScopeRules, ScopeDelete}

// A credential, the text that a client sends, is credentialPrefix, the token ID, "_" and a random secret.
const (
	credentialPrefix    = "ringlog_"
	tokenIDLength       = 16
	maxDescriptionBytes = 256
)

// Token describes one access token. It does not contain the credential.
type Token struct {
	ID          string    `json:"id"`
	Tenant      string    `json:"tenant,omitzero"`
	Scopes      []Scope   `json:"scopes"`
	Description string    `json:"description,omitzero"`
	Created     time.Time `json:"created"`
	// Revoked is the zero time while the token is valid.
	Revoked time.Time `json:"revoked,omitzero"`
}

// HasScope reports whether t grants scope.
func (t Token) HasScope(scope Scope) bool { return slices.Contains(t.Scopes, scope) }

func (t Token) validate() error {
	if len(t.Description) > maxDescriptionBytes {
		return status.Errorf(status.InvalidArgument, "description has %d bytes; the limit is %d", len(t.Description), maxDescriptionBytes)
	}
	if t.HasScope(ScopeOperator) {
		if t.Tenant != "" || len(t.Scopes) > 1 {
			return status.Errorf(status.InvalidArgument, "an operator token cannot have a tenant or another scope")
		}
		return nil
	}
	isUnknown := func(scope Scope) bool { return !slices.Contains(tenantScopes, scope) }
	if len(t.Scopes) == 0 || slices.ContainsFunc(t.Scopes, isUnknown) {
		return status.Errorf(status.InvalidArgument, "scopes are %q; expected any of %s, or operator", t.Scopes, tenantScopes)
	}
	if err := model.ValidateTenantID(t.Tenant); err != nil {
		return status.Errorf(status.InvalidArgument, "%w", err)
	}
	return nil
}

type storedToken struct {
	Token
	// Hash is the SHA-256 of the credential. The secret has 128 random bits, so a slow hash would add nothing.
	Hash []byte `json:"sha256"`
}

// verify returns the token if credential is its credential and it is not revoked.
func (s storedToken) verify(credential string) (Token, error) {
	hash := sha256.Sum256([]byte(credential))
	if subtle.ConstantTimeCompare(hash[:], s.Hash) != 1 {
		return Token{}, errInvalidToken
	}
	if !s.Revoked.IsZero() {
		return Token{}, status.Errorf(status.Unauthenticated, "token %s was revoked", s.ID)
	}
	return s.Token, nil
}

var errInvalidToken = status.Errorf(status.Unauthenticated, "invalid token")

func (c *registryContent) findToken(id string) (storedToken, bool) {
	stored, exists := c.pages[getPageIndex(id)].Tokens[id]
	return stored, exists
}

func parseTokenID(credential string) (id string, isWellFormed bool) {
	rest, hasPrefix := strings.CutPrefix(credential, credentialPrefix)
	id, _, hasSecret := strings.Cut(rest, "_")
	return id, hasPrefix && hasSecret && len(id) == tokenIDLength
}

// CreateToken stores a new token, and returns it with its credential, which cannot be recovered later. For an
// operator token, tenant is "".
func (r *Registry) CreateToken(ctx context.Context, tenant string, scopes []Scope, description string) (Token, string, error) {
	var id [tokenIDLength / 2]byte
	rand.Read(id[:])
	token := Token{ID: hex.EncodeToString(id[:]), Tenant: tenant, Scopes: slices.Compact(slices.Sorted(slices.Values(scopes))),
		Description: description, Created: time.Now().UTC()}
	if err := token.validate(); err != nil {
		return Token{}, "", err
	}
	credential := credentialPrefix + token.ID + "_" + rand.Text()
	hash := sha256.Sum256([]byte(credential))
	err := r.update(ctx, func(t *transaction) error {
		if _, exists := t.findToken(token.ID); !exists {
			t.editPage(getPageIndex(token.ID)).Tokens[token.ID] = storedToken{Token: token, Hash: hash[:]}
		}
		return nil
	})
	if err != nil {
		return Token{}, "", err
	}
	return token, credential, nil
}

// RevokeToken invalidates the token id. Revoking a token again succeeds.
func (r *Registry) RevokeToken(ctx context.Context, id string) error {
	return r.update(ctx, func(t *transaction) error {
		stored, exists := t.findToken(id)
		if !exists {
			return status.Errorf(status.NotFound, "no token has the ID %q", id)
		}
		if stored.Revoked.IsZero() {
			stored.Revoked = time.Now().UTC()
			t.editPage(getPageIndex(id)).Tokens[id] = stored
		}
		return nil
	})
}

// ListTokens returns the tokens of tenant, or all if it is "", oldest first. It includes the revoked ones.
func (r *Registry) ListTokens(ctx context.Context, tenant string) ([]Token, error) {
	if err := model.ValidateTenantID(tenant); tenant != "" && err != nil {
		return nil, status.Errorf(status.InvalidArgument, "%w", err)
	}
	if err := r.Refresh(ctx); err != nil {
		return nil, err
	}
	tokens := []Token{}
	for _, current := range r.content.Load().pages {
		for _, stored := range current.Tokens {
			if tenant == "" || stored.Tenant == tenant {
				tokens = append(tokens, stored.Token)
			}
		}
	}
	slices.SortFunc(tokens, func(a, b Token) int { return a.Created.Compare(b.Created) })
	return tokens, nil
}
