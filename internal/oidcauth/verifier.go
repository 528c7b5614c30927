package oidcauth

import (
	"cmp"
	"context"
	"crypto/sha256"
	"log/slog"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"github.com/go-jose/go-jose/v4"
	"github.com/maypok86/otter/v2"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"

	"ringlog/internal/status"
	"ringlog/internal/tenant"
	"ringlog/internal/wait"
)

const (
	maxTokenBytes = 32 << 10
	// verificationTimeout bounds the wait of a token that is not cached, for its key and for its turn.
	verificationTimeout = 5 * time.Second
	// maxWaitingTokens keeps such tokens from filling the listener's connections. The tokens of unknown keys have a
	// limit of their own, since they wait longest.
	maxWaitingTokens = 128
	// A failed verification blocks the next one for failureDelayFactor times its duration, and at most maxFailureDelay,
	// since a pause of the process also counts as duration.
	failureDelayFactor, maxFailureDelay = 9, 50 * time.Millisecond
	// cacheBytes holds about 16,000 tokens of cacheEntryBytes.
	cacheBytes, cacheEntryBytes = 8 << 20, 512
)

// signatureAlgorithms has no symmetric one, for which a public key would serve as the secret.
var signatureAlgorithms = []jose.SignatureAlgorithm{
	jose.RS256, jose.RS384, jose.RS512, jose.PS256, jose.PS384, jose.PS512,
	jose.ES256, jose.ES384, jose.ES512, jose.EdDSA,
}

// Dependencies is what a Verifier needs of its node.
type Dependencies struct {
	// GetTime returns the cluster's corrected time.
	GetTime func() time.Time
	// GetOwnershipStart is tenant.Registry.GetOwnershipStart.
	GetOwnershipStart func(tenantID string) time.Time
	Logger            *slog.Logger
	Registerer        prometheus.Registerer
}

// Verifier verifies tokens while Run is running. It is safe for concurrent use.
type Verifier struct {
	Dependencies
	config       Config
	client       *http.Client
	isProviderUp prometheus.Gauge

	state atomic.Pointer[providerState]
	// nextRefresh is the refresh that has not started yet.
	nextRefresh     atomic.Pointer[refresh]
	refreshRequests wait.Signal

	verificationLock *semaphore.Weighted
	// refreshWaiterCount and lockWaiterCount count the callers of waitForRefresh and of acquireVerificationLock.
	refreshWaiterCount, lockWaiterCount atomic.Int64
	// verified is keyed by the SHA-256 of the credential. It keeps expired tokens too, which agents repeat.
	verified *otter.Cache[[sha256.Size]byte, verifiedToken]
}

// verifiedToken is the part of a verification that does not depend on the time.
type verifiedToken struct {
	tenant.Token
	notBefore time.Time
	// generation is providerState.generation of the keys that verified the token.
	generation int
}

// New returns a Verifier for a valid config. It starts no goroutine.
func New(config Config, dependencies Dependencies) *Verifier {
	if config.Issuer == "" {
		dependencies.Registerer = nil // A gauge of 0 would report an outage.
	}
	v := &Verifier{
		Dependencies:     dependencies,
		config:           config,
		refreshRequests:  wait.NewSignal(),
		verificationLock: semaphore.NewWeighted(1),
		client: &http.Client{CheckRedirect: func(request *http.Request, previous []*http.Request) error {
			if len(previous) > 5 {
				return http.ErrUseLastResponse
			}
			return checkProviderURL(request.URL.String())
		}},
		isProviderUp: promauto.With(dependencies.Registerer).NewGauge(prometheus.GaugeOpts{
			Name: "ringlog_oidc_provider_up", Help: "1 if the last read of the OIDC provider's keys has succeeded.",
		}),
		verified: otter.Must(&otter.Options[[sha256.Size]byte, verifiedToken]{
			MaximumWeight: cacheBytes, Executor: func(task func()) { task() },
			Weigher: func(_ [sha256.Size]byte, token verifiedToken) uint32 {
				return uint32(cacheEntryBytes + len(strings.Join(token.Selectors, "")))
			},
		}),
	}
	v.state.Store(&providerState{})
	v.nextRefresh.Store(&refresh{done: make(chan struct{})})
	return v
}

// IsJWT reports whether credential has the form of a signed JSON web token, which no stored token has.
func IsJWT(credential string) bool { return strings.Count(credential, ".") == 2 }

// VerifyToken is tenant.Store.VerifyToken for a JSON web token. The error is status.Unavailable if a retry may succeed,
// so that agents keep their lines. If ctx has ended, only a cached token is accepted.
func (v *Verifier) VerifyToken(ctx context.Context, credential string) (_ tenant.Token, err error) {
	if v.config.Issuer == "" {
		return tenant.Token{}, newInvalidTokenError("it is a JSON web token, but this node has no --oidc-issuer")
	}
	if len(credential) > maxTokenBytes {
		return tenant.Token{}, newInvalidTokenError("it has %d bytes; the limit is %d", len(credential), maxTokenBytes)
	}
	hash := sha256.Sum256([]byte(credential))
	token, isCached := v.verified.GetIfPresent(hash)
	if !isCached || token.generation != v.state.Load().generation {
		if token, err = v.verifySignedToken(ctx, credential); err != nil {
			return tenant.Token{}, err
		}
		v.verified.Set(hash, token)
	}
	if err := v.checkValidNow(token); err != nil {
		return tenant.Token{}, err
	}
	return token.Token, nil
}

func newInvalidTokenError(format string, arguments ...any) error {
	return status.Errorf(status.Unauthenticated, "invalid token: "+format, arguments...)
}

// maxClockSkew is how far the provider's clock may be ahead of the cluster's.
const maxClockSkew = time.Minute

func (v *Verifier) checkValidNow(token verifiedToken) error {
	if v.GetTime().Add(maxClockSkew).Before(token.notBefore) {
		return newInvalidTokenError("it is not valid before %s", token.notBefore.Format(time.RFC3339))
	}
	// The deletion of a tenant revokes its stored tokens, so that none reads the data of the next owner of its ID.
	// The provider knows of no deletion, and may have issued tokens to the previous owner until the resumption.
	if start := v.GetOwnershipStart(token.Tenant); !start.IsZero() && !token.Created.After(start) {
		return newInvalidTokenError("its claim iat does not follow the deletion or resumption of tenant %q at %s",
			token.Tenant, start.Format(time.RFC3339))
	}
	return token.CheckValid(v.GetTime)
}

func (v *Verifier) verifySignedToken(ctx context.Context, credential string) (verifiedToken, error) {
	if ctx.Err() != nil {
		return verifiedToken{}, status.Errorf(status.Unavailable, "the token is not verified yet")
	}
	ctx, cancel := context.WithTimeout(ctx, verificationTimeout)
	defer cancel()
	signed, err := jose.ParseSignedCompact(credential, signatureAlgorithms)
	if err != nil {
		return verifiedToken{}, newInvalidTokenError("%.300s", err)
	}
	header, state := signed.Signatures[0].Header, v.state.Load()
	if state.selectKeys(header.KeyID) == nil {
		if state, err = v.waitForRefresh(ctx); err != nil {
			return verifiedToken{}, err
		}
	}
	keys := state.selectKeys(header.KeyID)
	if keys == nil {
		return verifiedToken{}, newInvalidTokenError("the OIDC provider has no key with the ID %.100q", header.KeyID)
	}
	if err := v.acquireVerificationLock(ctx); err != nil {
		return verifiedToken{}, err
	}
	startTime := time.Now()
	// checkValidNow checks the times at each use, and ClientID allows only one audience.
	claims, err := oidc.NewVerifier(v.config.Issuer, &oidc.StaticKeySet{PublicKeys: keys}, &oidc.Config{
		SupportedSigningAlgs: []string{header.Algorithm}, SkipExpiryCheck: true, SkipClientIDCheck: true,
	}).Verify(ctx, credential)
	token := verifiedToken{generation: state.generation}
	if err != nil {
		// The provider may have replaced a key without changing its ID.
		v.refreshRequests.Notify()
		err = newInvalidTokenError("%.300s", err)
	} else if !slices.ContainsFunc(claims.Audience, v.isAudience) {
		err = newInvalidTokenError("its claim aud is %.100q, which --oidc-client-id and --oidc-audience lack",
			claims.Audience)
	} else {
		err = v.applyClaims(claims, &token)
	}
	if err != nil {
		time.Sleep(min(failureDelayFactor*time.Since(startTime), maxFailureDelay))
	}
	v.verificationLock.Release(1)
	return token, err
}

var errTooManyTokens = status.Errorf(status.Unavailable, "too many new OIDC tokens await their verification")

func (v *Verifier) acquireVerificationLock(ctx context.Context) error {
	defer v.lockWaiterCount.Add(-1)
	if v.lockWaiterCount.Add(1) > maxWaitingTokens || v.verificationLock.Acquire(ctx, 1) != nil {
		return errTooManyTokens
	}
	return nil
}

func (v *Verifier) isAudience(audience string) bool {
	return audience != "" && audience == v.config.ClientID || slices.Contains(v.config.Audiences, audience)
}

func (v *Verifier) getClaimName(key string) string {
	return cmp.Or(v.config.ClaimNames[key], defaultClaimNames[key])
}
