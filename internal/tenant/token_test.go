package tenant

import (
	"testing"
	"testing/synctest"
	"time"

	"ringlog/internal/bucket/buckettest"
	"ringlog/internal/status"
)

func TestTokenExpiresByTheCorrectedClock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		objects, expiry := buckettest.NewMemory(), time.Now().Add(time.Hour)
		created, err := NewRegistry(objects).CreateTokens(t.Context(), []TokenRequest{{Tenant: "acme", Scopes: []Scope{ScopeRead}, Expires: expiry}})
		requireNoError(t, err)
		store, now := newTestStore(t, objects, ""), expiry.Add(-time.Nanosecond)
		store.getTime = func() time.Time { return now }
		requireNoError(t, store.Refresh(t.Context()))
		_, err = store.VerifyToken(t.Context(), created[0].Credential)
		requireNoError(t, err)
		now = expiry
		_, err = store.VerifyToken(t.Context(), created[0].Credential)
		requireError(t, err, status.Unauthenticated, "expired at")
	})
}

func TestOneInvalidRequestCreatesNoToken(t *testing.T) {
	registry := NewRegistry(buckettest.NewMemory())
	for expected, invalid := range map[string]TokenRequest{
		"element 1: expires": {Scopes: []Scope{ScopeMetrics}, Expires: time.Now().Add(-time.Second)},
		"have a tenant":      {Tenant: "acme", Scopes: []Scope{ScopeMetrics}},
		"or another scope":   {Scopes: []Scope{ScopeMetrics, ScopeOperator}},
		"has 0 bytes":        {Scopes: []Scope{ScopeRead}},
	} {
		_, err := registry.CreateTokens(t.Context(), []TokenRequest{{Scopes: []Scope{ScopeMetrics}}, invalid})
		requireError(t, err, status.InvalidArgument, expected)
	}
	tokens, err := registry.ListTokens(t.Context(), "")
	requireNoError(t, err)
	checkEqual(t, []Token{}, tokens)
}
