package oidcauth

import (
	"context"
	"crypto"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"reflect"
	"slices"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"github.com/go-jose/go-jose/v4"

	"ringlog/internal/status"
	"ringlog/internal/wait"
)

// oidc.RemoteKeySet is not used: it calls the provider for each bad signature, and keeps a withdrawn key until then.

const (
	// maxRefreshInterval is how long a key stays valid after the provider has withdrawn it.
	maxRefreshInterval = time.Minute
	// minRefreshInterval bounds the load that tokens with unknown keys put on the provider.
	minRefreshInterval = 2 * time.Second
	refreshTimeout     = 10 * time.Second
	maxKeySetBytes     = 1 << 20
)

// providerState is the immutable result of a refresh.
type providerState struct {
	AuthorizationURL string `json:"authorization_endpoint"`
	TokenURL         string `json:"token_endpoint"`
	KeySetURL        string `json:"jwks_uri"`
	keys             []jose.JSONWebKey
	// generation increases when a key is withdrawn, which voids the earlier verifications.
	generation int
}

// selectKeys returns the keys with keyID, or all if it is empty.
func (s *providerState) selectKeys(keyID string) (keys []crypto.PublicKey) {
	for _, key := range s.keys {
		if keyID == "" || key.KeyID == keyID {
			keys = append(keys, key.Key)
		}
	}
	return keys
}

// refresh is one read of the provider. err is set before done is closed.
type refresh struct {
	done chan struct{}
	err  error
}

// Run keeps the provider's keys current until ctx ends.
func (v *Verifier) Run(ctx context.Context) error {
	for wasReachable := true; v.config.Issuer != ""; {
		current := v.nextRefresh.Swap(&refresh{done: make(chan struct{})})
		current.err = v.refreshState(ctx)
		close(current.done)
		if current.err == nil {
			v.isProviderUp.Set(1)
		} else if v.isProviderUp.Set(0); wasReachable && ctx.Err() == nil {
			v.Logger.Warn("cannot read the keys of the OIDC provider; known keys stay valid", "error", current.err)
		}
		wasReachable = current.err == nil
		wait.Sleep(ctx, minRefreshInterval)
		if !wait.SleepInterruptibly(ctx, maxRefreshInterval-minRefreshInterval, v.refreshRequests) {
			break
		}
	}
	return nil
}

// waitForRefresh returns the result of a refresh that starts after the call, or status.Unavailable.
func (v *Verifier) waitForRefresh(ctx context.Context) (*providerState, error) {
	defer v.refreshWaiterCount.Add(-1)
	if v.refreshWaiterCount.Add(1) > maxWaitingTokens {
		return nil, errTooManyTokens
	}
	next := v.nextRefresh.Load()
	v.refreshRequests.Notify()
	select {
	case <-next.done:
		if next.err == nil {
			return v.state.Load(), nil
		}
	case <-ctx.Done():
	}
	// The cause can name internal addresses, and the client is not authenticated.
	return nil, status.Errorf(status.Unavailable,
		"this node cannot read the keys of the OIDC provider; its log has the cause")
}

func (v *Verifier) refreshState(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, refreshTimeout)
	defer cancel()
	provider, err := oidc.NewProvider(oidc.ClientContext(ctx, v.client), v.config.Issuer)
	if err != nil {
		return err
	}
	previous, next := v.state.Load(), &providerState{}
	if err := errors.Join(provider.Claims(next), checkProviderURL(next.KeySetURL)); err != nil {
		return fmt.Errorf("the provider's jwks_uri: %w", err)
	}
	if next.keys, err = v.fetchKeys(ctx, next.KeySetURL); err != nil {
		return fmt.Errorf("read %s: %w", next.KeySetURL, err)
	}
	isWithdrawn := func(old jose.JSONWebKey) bool {
		return !slices.ContainsFunc(next.keys,
			func(key jose.JSONWebKey) bool { return reflect.DeepEqual(key.Key, old.Key) })
	}
	if next.generation = previous.generation; slices.ContainsFunc(previous.keys, isWithdrawn) {
		next.generation++
	}
	v.state.Store(next)
	return nil
}

// fetchKeys returns the public signing keys. It skips those of unknown types, as RFC 7517 asks.
func (v *Verifier) fetchKeys(ctx context.Context, keySetURL string) (keys []jose.JSONWebKey, _ error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, keySetURL, nil)
	if err != nil {
		return nil, err
	}
	response, err := v.client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("the status is %s", response.Status)
	}
	var keySet struct{ Keys []json.RawMessage }
	if err := json.NewDecoder(io.LimitReader(response.Body, maxKeySetBytes)).Decode(&keySet); err != nil {
		return nil, err
	}
	for _, encoded := range keySet.Keys {
		var key jose.JSONWebKey
		if json.Unmarshal(encoded, &key) == nil && key.IsPublic() && key.Use != "enc" {
			keys = append(keys, key)
		}
	}
	// A provider that is starting or broken must not sign every user and agent out.
	if len(keys) == 0 {
		return nil, errors.New("the response has no public signing key")
	}
	return keys, nil
}

// SignIn tells the web page how to get a token by the authorization code flow. The zero value offers no sign-in.
type SignIn struct {
	ClientID         string `json:"client_id,omitzero"`
	Scope            string `json:"scope,omitzero"`
	AuthorizationURL string `json:"authorization_endpoint,omitzero"`
	TokenURL         string `json:"token_endpoint,omitzero"`
}

// GetSignIn waits for the provider only if this node has never reached it.
func (v *Verifier) GetSignIn(ctx context.Context) (_ SignIn, err error) {
	if v == nil || v.config.ClientID == "" {
		return SignIn{}, nil
	}
	state := v.state.Load()
	if len(state.keys) == 0 {
		ctx, cancel := context.WithTimeout(ctx, verificationTimeout)
		defer cancel()
		if state, err = v.waitForRefresh(ctx); err != nil {
			return SignIn{}, err
		}
	}
	if err := errors.Join(checkProviderURL(state.AuthorizationURL), checkProviderURL(state.TokenURL)); err != nil {
		return SignIn{}, status.Errorf(status.Unavailable, "the OIDC provider's endpoints are unusable: %w", err)
	}
	return SignIn{v.config.ClientID, v.config.RequestScopes, state.AuthorizationURL, state.TokenURL}, nil
}

// GetTokenURL returns the URL that the web page must be allowed to call, or "". It does not wait: until the provider
// has answered, it returns the issuer, whose origin is usually the same.
func (v *Verifier) GetTokenURL() string {
	if v == nil || v.config.ClientID == "" {
		return ""
	}
	if tokenURL := v.state.Load().TokenURL; tokenURL != "" {
		return tokenURL
	}
	return v.config.Issuer
}
