package tenant

import (
	"slices"
	"strings"
	"testing"
	"time"

	"ringlog/internal/bucket/buckettest"
	"ringlog/internal/goldentest"
	"ringlog/internal/labelpolicy"
	"ringlog/internal/require"
	"ringlog/internal/status"
	"ringlog/internal/version"
)

var teamTokenRequests = []TokenRequest{
	{Tenant: "acme", Scopes: []Scope{ScopeRead}, Selectors: labelpolicy.Policy{`{team="red"}`}},
	{Tenant: "acme", Scopes: []Scope{ScopeTokens}},
	{Tenant: "acme", Scopes: []Scope{ScopeRead}, CreatedBy: "oidc:admin"},
}

func TestTeamTokenNeedsClusterVersion3(t *testing.T) {
	registry, gate := NewRegistry(buckettest.NewMemory()), version.NewGate(version.Supported)
	registry.IsFeatureActive = gate.IsActive
	gate.RaiseVersion(2)
	for _, request := range teamTokenRequests {
		_, err := registry.CreateTokens(t.Context(), []TokenRequest{request})
		require.Equal(t, status.Unimplemented, status.GetCode(err))
	}
}

// An earlier release would serve every stream to a token whose selectors it ignores, so it must refuse that page.
func TestOnlyAPageWithATeamTokenHasTheLaterFormat(t *testing.T) {
	store := buckettest.NewMemory()
	writer, reader := NewRegistry(store), NewRegistry(store)
	writer.IsFeatureActive = func(version.Feature) bool { return true }
	requests := make([]TokenRequest, 2*minLargePageEntries*hashedPageCount)
	for index := range requests {
		requests[index] = TokenRequest{Tenant: "acme", Scopes: []Scope{ScopeWrite}}
	}
	require.Value(writer.CreateTokens(t.Context(), requests))
	isTeamPage := map[int]bool{}
	for _, created := range require.Value(writer.CreateTokens(t.Context(), teamTokenRequests)) {
		isTeamPage[getPageIndex(created.ID)] = true
		require.NoError(t, reader.Refresh(t.Context()))
		require.Equal(t, created.Token, reader.GetToken(created.ID))
	}
	for index := range hashedPageCount {
		require.Equal(t, isTeamPage[index], reader.content.Load().pages[index].Format == teamTokenFormat)
	}
}

func TestTeamTokenPageFormat(t *testing.T) {
	token := Token{
		ID: strings.Repeat("0", tokenIDLength), Tenant: "acme", Scopes: []Scope{ScopeRead, ScopeTokens},
		Selectors: labelpolicy.Policy{`{team="red"}`}, CreatedBy: "oidc:admin",
	}
	written := page{header: header{teamTokenFormat, 1}, Tokens: map[string]storedToken{token.ID: {token, []byte{1}}}}
	var decoded page
	require.NoError(t,
		decodePage("page", goldentest.Read(t, "v5-page.json", require.Value(encodeObject(written))), &decoded))
	require.Equal(t, token, decoded.Tokens[token.ID].Token)
}

func TestTenantCreatesALimitedNumberOfTokens(t *testing.T) {
	registry, now := NewRegistry(buckettest.NewMemory()), time.Now()
	registry.IsFeatureActive = func(version.Feature) bool { return true }
	registry.getTime = func() time.Time { return now }
	administrator := Token{ID: "oidc:admin", Tenant: "acme", Scopes: []Scope{ScopeRead, ScopeTokens}}
	request := require.Value(registry.DelegateToken(administrator, TokenRequest{Scopes: []Scope{ScopeRead}}))
	created := require.Value(
		registry.CreateTokens(t.Context(), slices.Repeat([]TokenRequest{request}, maxDelegatedTokens)),
	)
	require.NoError(t, registry.RevokeToken(t.Context(), created[0].ID))
	_, err := registry.DelegateToken(administrator, request)
	require.ErrorCode(t, err, status.Conflict)
	require.Value(
		registry.DelegateToken(Token{Tenant: "other", Scopes: request.Scopes}, TokenRequest{Scopes: request.Scopes}),
	)

	now = now.Add(delegatedTokenPeriod)
	require.Value(
		registry.CreateTokens(t.Context(),
			[]TokenRequest{require.Value(registry.DelegateToken(administrator, request))}),
	)
	_, err = registry.DelegateToken(administrator, request)
	require.ErrorCode(t, err, status.Conflict)
}
