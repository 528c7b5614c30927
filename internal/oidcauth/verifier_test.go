package oidcauth

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/rsa"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/go-jose/go-jose/v4"

	"ringlog/internal/labelpolicy"
	"ringlog/internal/require"
	"ringlog/internal/status"
	"ringlog/internal/tenant"
)

const testIssuer = "https://provider.invalid"

type claimMap = map[string]any

// absent removes a claim in signToken.
type absent struct{}

func newKey(id string) jose.JSONWebKey {
	_, private, _ := ed25519.GenerateKey(nil)
	return jose.JSONWebKey{Key: private, KeyID: id, Algorithm: string(jose.EdDSA)}
}

// signToken returns a token of the tenant acme that is valid for an hour, with changes.
func signToken(key jose.JSONWebKey, changes claimMap) string {
	claims := claimMap{
		"iss": testIssuer, "aud": "web", "sub": "u1", "iat": time.Now().Unix(), "exp": time.Now().Add(time.Hour).Unix(),
		"ringlog_tenant": "acme", "ringlog_scopes": "read", "ringlog_selector": "*",
	}
	maps.Copy(claims, changes)
	maps.DeleteFunc(claims, func(_ string, value any) bool { _, isAbsent := value.(absent); return isAbsent })
	signer := require.Value(
		jose.NewSigner(jose.SigningKey{Algorithm: jose.SignatureAlgorithm(key.Algorithm), Key: key}, nil),
	)
	return require.Value(require.Value(signer.Sign(require.Value(json.Marshal(claims)))).CompactSerialize())
}

// testProvider is the HTTP transport of its Verifier.
type testProvider struct {
	*Verifier
	ownershipStart time.Time

	mutex       sync.Mutex
	keys        []jose.JSONWebKey
	isHung      bool
	keySetReads int
}

func (p *testProvider) setKeys(isHung bool, keys ...jose.JSONWebKey) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isHung, p.keys = isHung, keys
}

func (p *testProvider) RoundTrip(request *http.Request) (*http.Response, error) {
	p.mutex.Lock()
	isHung, body := p.isHung, claimMap{
		"issuer": testIssuer, "jwks_uri": testIssuer + "/keys", "authorization_endpoint": testIssuer + "/authorize",
		"token_endpoint": "https://tokens.invalid/token",
	}
	if request.URL.Path == "/keys" {
		keys := []any{claimMap{"kty": "unknown"}}
		for _, key := range p.keys {
			keys = append(keys, key.Public())
		}
		body = claimMap{"keys": keys}
		p.keySetReads++
	}
	p.mutex.Unlock()
	if isHung {
		<-request.Context().Done()
		return nil, errors.New("no route to an internal address")
	}
	recorder := httptest.NewRecorder()
	recorder.Header().Set("Content-Type", "application/json")
	err := json.NewEncoder(recorder).Encode(body)
	return recorder.Result(), err
}

func startProvider(t testing.TB, claimNames map[string]string, isHung bool, keys ...jose.JSONWebKey) *testProvider {
	p := &testProvider{keys: keys, isHung: isHung}
	p.Verifier = New(
		Config{Issuer: testIssuer, ClientID: "web", Audiences: []string{"agents"}, ClaimNames: claimNames},
		Dependencies{
			GetTime:           time.Now,
			GetOwnershipStart: func(string) time.Time { return p.ownershipStart },
			Logger:            slog.New(slog.DiscardHandler),
		},
	)
	p.client.Transport = p
	var running sync.WaitGroup
	running.Go(func() { _ = p.Run(t.Context()) })
	t.Cleanup(running.Wait)
	return p
}

// requireResult requires that verifying credential succeeds if expected is empty, or else has it in its status and
// error.
func (p *testProvider) requireResult(t *testing.T, credential, expected string) tenant.Token {
	t.Helper()
	token, err := p.VerifyToken(t.Context(), credential)
	if (err == nil) != (expected == "") ||
		err != nil && !strings.Contains(fmt.Sprint(int(status.GetCode(err)), " ", err), expected) {
		t.Errorf("expected the error %q, actual %v", expected, err)
	}
	return token
}

func TestClaimsBecomeAToken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		key, now := newKey("a"), time.Now().UTC()
		p := startProvider(t, map[string]string{scopesClaim: "scope", selectorClaim: "https://example.com/teams"},
			false, key)
		require.Equal(t, tenant.Token{
			ID: "oidc:ops@example.com", Tenant: "acme", Scopes: []tenant.Scope{tenant.ScopeRead, tenant.ScopeTokens},
			Selectors: labelpolicy.Policy{`{team="red"}`, `{team="blue"}`}, Created: now, Expires: now.Add(time.Hour),
		}, p.requireResult(t, signToken(key, claimMap{
			"aud":                       []string{"other", "agents"},
			"email":                     "ops@example.com",
			"ringlog_tenant":            []string{"acme"},
			"scope":                     "openid tokens operator metrics read",
			"https://example.com/teams": []string{`{team="red"}`, `{team="blue"}`},
		}), ""))
		unverified := claimMap{"scope": []string{"write"}, "email": "ops@example.com", "email_verified": false}
		require.Equal(t, "oidc:u1", p.requireResult(t, signToken(key, unverified), "").GetActor())
	})
}

// Providers omit the claim of an attribute that is not set, as for a user who has no team yet.
func TestOnlyAnExplicitClaimPermitsAllStreams(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		key := newKey("a")
		p := startProvider(t, nil, false, key)
		for _, scopes := range []string{"read", "rules", "delete", "tokens", "write read"} {
			claims := claimMap{"ringlog_scopes": scopes, "ringlog_selector": absent{}}
			p.requireResult(t, signToken(key, claims), "403 the token's claim ringlog_selector")
		}
		for _, claims := range []claimMap{
			{"ringlog_scopes": "write", "ringlog_selector": absent{}},
			{"ringlog_selector": "*"},
			{"ringlog_selector": []string{`{team="red"}`, "*"}},
		} {
			require.Equal(t, nil, p.requireResult(t, signToken(key, claims), "").Selectors)
		}
	})
}

func TestBadTokensAreRefusedWithTheirCause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		key := newKey("a")
		p := startProvider(t, nil, false, key)
		for _, testCase := range []struct {
			claim    string
			value    any
			expected string
		}{
			{"iss", "https://other.invalid", "401 invalid token: oidc: id token issued by a different provider"},
			{"aud", "other", "401 invalid token: its claim aud"},
			{"aud", absent{}, "401 invalid token: its claim aud"},
			{"exp", absent{}, "401 invalid token: it has no claim exp"},
			{"exp", 0, "401 token oidc:u1 expired"},
			{"nbf", time.Now().Add(time.Hour).Unix(), "401 invalid token: it is not valid before"},
			{"nbf", fmt.Sprint(time.Now().Add(time.Hour).Unix()), "401 invalid token: it is not valid before"},
			{"iat", time.Now().Add(time.Hour).Unix(), "401 invalid token: it is not valid before"},
			{"sub", absent{}, "403 the token's claim email"},
			{"ringlog_tenant", absent{}, "403 the token's claim ringlog_tenant must be one tenant ID"},
			{"ringlog_tenant", []string{"acme", "other"}, "one tenant ID"},
			{"ringlog_tenant", "../acme", "one tenant ID"},
			{"ringlog_scopes", "operator", "403 the token's claim ringlog_scopes"},
			{"ringlog_selector", absent{}, `403 the token's claim ringlog_selector must be "*"`},
			{"ringlog_selector", "", "403 the token's claim ringlog_selector"},
			{"ringlog_selector", nil, "at least one selector"},
			{"ringlog_selector", []string{}, "at least one selector"},
			{"ringlog_selector", []any{`{a="b"}`, 1}, "at least one selector"},
			{"ringlog_selector", "{}", "has no matcher"},
			{"padding", strings.Repeat("x", maxTokenBytes), "the limit is 32768"},
		} {
			p.requireResult(t, signToken(key, claimMap{testCase.claim: testCase.value}), testCase.expected)
		}
		p.requireResult(t, signToken(key, claimMap{
			"_claim_names": claimMap{"ringlog_selector": "s"}, "_claim_sources": claimMap{"s": claimMap{}},
			"ringlog_selector": absent{},
		}), "at least one selector")
		p.requireResult(t, signToken(newKey("a"), nil), "401 invalid token: failed to verify signature")
		p.requireResult(t, signToken(newKey(""), nil), "401 invalid token: failed to verify signature")
		symmetric := jose.JSONWebKey{
			Key:       []byte(key.Public().Key.(ed25519.PublicKey)),
			KeyID:     "a",
			Algorithm: string(jose.HS256),
		}
		p.requireResult(t, signToken(symmetric, nil), "unexpected signature algorithm")
		unsigned := base64.RawURLEncoding.EncodeToString(
			[]byte(`{"alg":"none"}`),
		) + "." + strings.Split(signToken(key, nil), ".")[1] + "."
		p.requireResult(t, unsigned, "unexpected signature algorithm")
		p.requireResult(t, "..", "401 invalid token")
	})
}

func TestCachedTokenEndsWithItsExpiryItsKeyOrItsTenant(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first, second := newKey("first"), newKey("second")
		p := startProvider(t, nil, false, first)
		old, rotated := signToken(first, nil), signToken(second, nil)
		p.requireResult(t, old, "")
		p.requireResult(t, rotated, `401 invalid token: the OIDC provider has no key with the ID "second"`)
		p.setKeys(false, first, second)
		p.requireResult(t, rotated, "")
		p.setKeys(false, second)
		time.Sleep(maxRefreshInterval + time.Second)
		p.requireResult(t, old, "no key with the ID")
		p.requireResult(t, rotated, "")

		p.ownershipStart = time.Now()
		p.requireResult(t, rotated, "does not follow the deletion")
		time.Sleep(time.Second)
		later := signToken(second, nil)
		p.requireResult(t, later, "")
		time.Sleep(time.Hour)
		p.requireResult(t, later, "401 token oidc:u1 expired")
	})
}

func TestOutageOfTheProviderFailsOnlyUnknownKeys(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		key := newKey("a")
		p := startProvider(t, nil, true, key)
		startTime := time.Now()
		p.requireResult(t, signToken(key, nil), "503 this node cannot read the keys")
		require.Equal(t, verificationTimeout, time.Since(startTime))
		_, err := p.GetSignIn(t.Context())
		require.ErrorCode(t, err, status.Unavailable)

		p.setKeys(false, key)
		p.requireResult(t, signToken(key, nil), "")
		for _, isHung := range []bool{true, false} {
			p.setKeys(isHung) // An empty key set is an outage too.
			time.Sleep(24 * time.Hour)
			startTime = time.Now()
			p.requireResult(t, signToken(key, nil), "")
			require.Equal(t, "https://tokens.invalid/token", require.Value(p.GetSignIn(t.Context())).TokenURL)
			require.Equal(t, 0, time.Since(startTime))
			p.requireResult(t, signToken(newKey("b"), nil), "503")
		}
	})
}

func TestFloodOfBadTokensDelaysNeitherCachedTokensNorTheProvider(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		key, startTime := newKey("a"), time.Now()
		p, valid := startProvider(t, nil, false, key), signToken(key, nil)
		p.requireResult(t, valid, "")
		var flood sync.WaitGroup
		for index := range 20 {
			forged := signToken(newKey([]string{"a", fmt.Sprint(index)}[index%2]), nil)
			flood.Go(func() {
				for range 10 {
					p.requireResult(t, forged, "401")
					time.Sleep(300 * time.Millisecond)
				}
			})
		}
		flood.Wait()
		p.mutex.Lock()
		if maxReads := int(time.Since(startTime)/minRefreshInterval) + 1; p.keySetReads > maxReads {
			t.Errorf("the provider has got %d requests for its keys, expected at most %d", p.keySetReads, maxReads)
		}
		p.mutex.Unlock()

		require.NoError(t, p.verificationLock.Acquire(t.Context(), 1))
		ended, cancel := context.WithCancel(t.Context())
		cancel()
		require.Value(p.VerifyToken(ended, valid))
		p.setKeys(true)
		for _, waiting := range []string{signToken(key, claimMap{"sub": "u2"}), signToken(newKey("b"), nil)} {
			for range maxWaitingTokens {
				flood.Go(func() { p.requireResult(t, waiting, "503") })
			}
			synctest.Wait()
			startTime = time.Now()
			p.requireResult(t, waiting, "503 too many new OIDC tokens")
			require.Equal(t, 0, time.Since(startTime))
		}
		flood.Wait()
	})
}

func TestValidateNamesTheWrongFlag(t *testing.T) {
	require.NoError(t,
		errors.Join(Config{}.Validate(), Config{Issuer: "http://localhost:8080", ClientID: "web"}.Validate()))
	for expected, config := range map[string]Config{
		"require --oidc-issuer":     {ClientID: "web"},
		"must be an https URL":      {Issuer: "http://provider.invalid", ClientID: "web"},
		"requires --oidc-client-id": {Issuer: testIssuer},
		"not empty":                 {Issuer: testIssuer, Audiences: []string{""}},
		"--oidc-claims has team=a":  {Issuer: testIssuer, ClientID: "web", ClaimNames: map[string]string{"team": "a"}},
	} {
		require.ErrorContains(t, config.Validate(), expected)
	}
}

func BenchmarkVerifyToken(b *testing.B) {
	key := jose.JSONWebKey{
		Key:       require.Value(rsa.GenerateKey(rand.Reader, 2048)),
		KeyID:     "a",
		Algorithm: string(jose.RS256),
	}
	p, credential := startProvider(b, nil, false, key), signToken(key, nil)
	require.Value(p.VerifyToken(b.Context(), credential))
	b.Run("cached", func(b *testing.B) {
		for b.Loop() {
			require.Value(p.VerifyToken(b.Context(), credential))
		}
	})
	b.Run("new", func(b *testing.B) {
		for b.Loop() {
			require.Value(p.verifySignedToken(b.Context(), credential))
		}
	})
}
