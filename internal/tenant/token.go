package tenant

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"
	"time"

	"ringlog/internal/labelpolicy"
	"ringlog/internal/model"
	"ringlog/internal/redact"
	"ringlog/internal/status"
	"ringlog/internal/version"
)

// Scope is one permission of a token.
type Scope string

// The scopes. A token with ScopeOperator or ScopeMetrics has no tenant and no other scope. The others apply to the token's tenant.
const (
	ScopeRead     Scope = "read"
	ScopeWrite    Scope = "write"
	ScopeRules    Scope = "rules"
	ScopeDelete   Scope = "delete"
	ScopeTokens   Scope = "tokens"
	ScopeOperator Scope = "operator"
	ScopeMetrics  Scope = "metrics"
)

// TenantScopes lists the scopes that apply to a tenant.
var TenantScopes = []Scope{ScopeRead, ScopeWrite, ScopeRules, ScopeDelete, ScopeTokens}

// A credential, the text that a client sends, is credentialPrefix, the token ID, "_" and a random secret.
const (
	credentialPrefix    = "ringlog_"
	tokenIDLength       = 16
	maxDescriptionBytes = 256
	// maxExpiryYear is the last one of RFC 3339.
	maxExpiryYear = 9999
)

// Token describes one access token. It does not contain the credential.
type Token struct {
	ID     string  `json:"id"`
	Tenant string  `json:"tenant,omitzero"`
	Scopes []Scope `json:"scopes"`
	// Selectors, unless it is empty, limits the token to some streams of its tenant.
	Selectors   labelpolicy.Policy `json:"selectors,omitempty"`
	Description string             `json:"description,omitzero"`
	// CreatedBy is the audit.Entry.Actor of the tenant's administrator that has created the token, if one has.
	CreatedBy string    `json:"created_by,omitzero"`
	Created   time.Time `json:"created"`
	// Expires is the zero time if the token never expires, and Revoked unless it was revoked.
	Expires time.Time `json:"expires,omitzero"`
	Revoked time.Time `json:"revoked,omitzero"`
}

// TokenRequest describes a token to create. Its fields are those of Token.
type TokenRequest struct {
	Tenant      string             `json:"tenant"`
	Scopes      []Scope            `json:"scopes"`
	Description string             `json:"description"`
	Expires     time.Time          `json:"expires,omitzero"`
	Selectors   labelpolicy.Policy `json:"selectors,omitempty"`
	CreatedBy   string             `json:"-"`
}

// GetSortedScopes returns the Scopes of the requested Token.
func (r TokenRequest) GetSortedScopes() []Scope {
	return slices.Compact(slices.Sorted(slices.Values(r.Scopes)))
}

// CreatedToken is a new token with its credential, which cannot be recovered later.
type CreatedToken struct {
	Token
	Credential string `json:"credential"`
}

// OIDCActorPrefix precedes the actor in the ID of a Token that stands for an OIDC token, and is not stored.
const OIDCActorPrefix = "oidc:"

// GetActor returns the audit.Entry.Actor of a request with t. The zero Token stands for a request without one.
func (t Token) GetActor() string {
	if t.ID == "" || strings.HasPrefix(t.ID, OIDCActorPrefix) {
		return cmp.Or(t.ID, "anonymous")
	}
	return "token:" + t.ID
}

// HasScope reports whether t grants scope. ScopeOperator includes ScopeMetrics.
func (t Token) HasScope(scope Scope) bool {
	return slices.Contains(t.Scopes, scope) || scope == ScopeMetrics && slices.Contains(t.Scopes, ScopeOperator)
}

// CheckValid returns status.Unauthenticated if t is revoked or has expired. It calls getTime only if t can expire.
func (t Token) CheckValid(getTime func() time.Time) error {
	if !t.Revoked.IsZero() {
		return status.Errorf(status.Unauthenticated, "token %s was revoked", t.ID)
	}
	if !t.Expires.IsZero() && !getTime().Before(t.Expires) {
		return status.Errorf(status.Unauthenticated, "token %s expired at %s", t.ID, t.Expires.Format(time.RFC3339))
	}
	return nil
}

func (t Token) validate() error {
	if !t.Expires.IsZero() && (!t.Expires.After(t.Created) || t.Expires.Year() > maxExpiryYear) {
		return status.Errorf(status.InvalidArgument, "expires is %s; it must be in the future, and at most in the year %d", t.Expires.Format(time.RFC3339), maxExpiryYear)
	}
	if len(t.Description) > maxDescriptionBytes {
		return status.Errorf(status.InvalidArgument, "description has %d bytes; the limit is %d", len(t.Description), maxDescriptionBytes)
	}
	if t.HasScope(ScopeMetrics) {
		if t.Tenant != "" || len(t.Scopes) > 1 || len(t.Selectors) > 0 {
			return status.Errorf(status.InvalidArgument,
				"an operator or metrics token cannot have a tenant, a selector or another scope")
		}
		return nil
	}
	isUnknown := func(scope Scope) bool { return !slices.Contains(TenantScopes, scope) }
	if len(t.Scopes) == 0 || slices.ContainsFunc(t.Scopes, isUnknown) {
		return status.Errorf(status.InvalidArgument,
			"scopes are %q; expected any of %s, or else operator or metrics", t.Scopes, TenantScopes)
	}
	if err := model.ValidateTenantID(t.Tenant); err != nil {
		return status.Errorf(status.InvalidArgument, "%w", err)
	}
	if len(t.Selectors) > 0 && (t.HasScope(ScopeWrite) || t.HasScope(ScopeRules) || t.HasScope(ScopeDelete)) {
		return status.Errorf(status.InvalidArgument, "scopes are %q, but a token with a selector can have only "+
			"read and tokens, since pushes, rules and deletions concern all streams; use another token", t.Scopes)
	}
	return t.Selectors.Validate()
}

// teamTokenFeature covers the tokens for which needsTeamFormat holds. An earlier release would ignore their selectors.
var teamTokenFeature = version.Feature{Name: "a selector, the scope tokens or a tenant's own token", Version: 3}

// needsTeamFormat reports whether a page with t must have teamTokenFormat.
func (t Token) needsTeamFormat() bool {
	return len(t.Selectors) > 0 || t.CreatedBy != "" || t.HasScope(ScopeTokens)
}

type storedToken struct {
	Token
	// Hash is the SHA-256 of the credential. The secret has 128 random bits, so a slow hash would add nothing.
	Hash []byte `json:"sha256"`
}

// verify returns the token if credential is its credential and it is valid.
func (s storedToken) verify(credential string, getTime func() time.Time) (Token, error) {
	hash := sha256.Sum256([]byte(credential))
	if subtle.ConstantTimeCompare(hash[:], s.Hash) != 1 {
		return Token{}, errInvalidToken
	}
	if err := s.CheckValid(getTime); err != nil {
		return Token{}, err
	}
	return s.Token, nil
}

var errInvalidToken = status.Errorf(status.Unauthenticated, "invalid token")

func (c *registryContent) findToken(id string) (storedToken, bool) {
	stored, exists := c.pages[getPageIndex(id)].Tokens[id]
	return stored, exists
}

// GetToken returns the token id as last read, or the zero Token.
func (r *Registry) GetToken(id string) Token {
	stored, _ := r.content.Load().findToken(id)
	return stored.Token
}

// GetTokenID returns the ID in credential, or "" if that does not have the form of a token's. It verifies nothing.
func GetTokenID(credential string) string {
	if id, isWellFormed := parseTokenID(credential); isWellFormed {
		return id
	}
	return ""
}

// ResolveTokenID returns the ID in text if that is a credential, and otherwise text.
func ResolveTokenID(text string) string { return cmp.Or(GetTokenID(strings.TrimSpace(text)), text) }

func parseTokenID(credential string) (id string, isWellFormed bool) {
	rest, hasPrefix := strings.CutPrefix(credential, credentialPrefix)
	id, _, hasSecret := strings.Cut(rest, "_")
	return id, hasPrefix && hasSecret && len(id) == tokenIDLength
}

// getCurrentTime returns the corrected time on a node, and the machine's elsewhere.
func (r *Registry) getCurrentTime() time.Time {
	if r.getTime == nil {
		return time.Now()
	}
	return r.getTime()
}

// CreateToken is CreateTokens for one token that never expires.
func (r *Registry) CreateToken(ctx context.Context, tenant string, scopes []Scope, description string) (Token, string, error) {
	created, err := r.CreateTokens(ctx, []TokenRequest{{Tenant: tenant, Scopes: scopes, Description: description}})
	if err != nil {
		return Token{}, "", err
	}
	return created[0].Token, created[0].Credential, nil
}

// CreateTokens stores a new token for each of requests, in one commit, and returns them in that order.
func (r *Registry) CreateTokens(ctx context.Context, requests []TokenRequest) ([]CreatedToken, error) {
	return r.createTokens(ctx, requests, r.commitAlone)
}

func (r *Registry) createTokens(ctx context.Context, requests []TokenRequest, commit func(context.Context, *change) error) ([]CreatedToken, error) {
	created, stored := make([]CreatedToken, len(requests)), make([]storedToken, len(requests))
	for index, request := range requests {
		var id [tokenIDLength / 2]byte
		rand.Read(id[:])
		token := Token{
			ID: hex.EncodeToString(id[:]), Tenant: request.Tenant, Scopes: request.GetSortedScopes(),
			Description: redact.Tokens(request.Description), Created: r.getCurrentTime().UTC(), Expires: request.Expires.UTC(),
			Selectors: request.Selectors, CreatedBy: request.CreatedBy,
		}
		err := token.validate()
		if err == nil && request.Selectors != nil && len(request.Selectors) == 0 {
			err = status.Errorf(status.InvalidArgument, "selectors is empty; omit it to permit all streams")
		}
		if err == nil && token.needsTeamFormat() && !r.IsFeatureActive(teamTokenFeature) {
			err = status.Errorf(status.Unimplemented,
				"%s needs cluster version %d; run 'ringlog admin finalize-upgrade'",
				teamTokenFeature.Name, teamTokenFeature.Version)
		}
		if err != nil {
			if len(requests) > 1 {
				err = fmt.Errorf("element %d: %w", index, err)
			}
			return nil, err
		}
		created[index] = CreatedToken{token, credentialPrefix + token.ID + "_" + rand.Text()}
		hash := sha256.Sum256([]byte(created[index].Credential))
		stored[index] = storedToken{token, hash[:]}
	}
	if err := commit(ctx, &change{Tokens: stored}); err != nil {
		return nil, err
	}
	return created, nil
}

// ErrUnknownToken does not quote the ID, which may be a secret.
var ErrUnknownToken = status.Errorf(status.NotFound, "no token has this ID")

// RevokeToken invalidates the token id. Revoking a token again succeeds.
func (r *Registry) RevokeToken(ctx context.Context, id string) error {
	return r.update(ctx, func(t *transaction) error {
		stored, exists := t.findToken(id)
		if !exists {
			return ErrUnknownToken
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
	return r.selectTokens(tenant), nil
}

// selectTokens is ListTokens for the settings as last read.
func (r *Registry) selectTokens(tenant string) []Token {
	tokens := []Token{}
	for _, current := range r.content.Load().pages {
		for _, stored := range current.Tokens {
			if tenant == "" || stored.Tenant == tenant {
				tokens = append(tokens, stored.Token)
			}
		}
	}
	slices.SortFunc(tokens, func(a, b Token) int { return a.Created.Compare(b.Created) })
	return tokens
}
