package api

import (
	"cmp"
	"context"
	"crypto/subtle"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"ringlog/internal/httpserver"
	"ringlog/internal/model"
	"ringlog/internal/status"
	"ringlog/internal/tenant"
	"ringlog/internal/wait"
)

const (
	tenantHeader  = "X-Scope-OrgID"
	defaultTenant = "default"
)

// Access decides who may use which endpoint. Authority never follows from the address of a listener or of a client,
// or from Host: a proxy on the same machine makes every request look local.
type Access struct {
	// Mode is the node's own setting. The zero value requires tokens.
	Mode tenant.AuthMode
	// GetClusterMode, unless it is nil, returns the mode in the bucket. The stricter of the two applies.
	GetClusterMode func() tenant.AuthMode
	// IsLoopback reports whether the listener is bound to a loopback address. It only adds restrictions.
	IsLoopback bool
	// IsLocalCluster is set on the nodes of `ringlog cluster`. They serve the operator endpoints without a token, unless
	// they require tenant tokens or have ReadOperatorToken.
	IsLocalCluster bool
	// AllowedHosts are further host names that checkSite accepts for a gateway on the same machine.
	AllowedHosts []string
	// ReadOperatorToken, unless it is nil, returns a token that is accepted besides the operator tokens that VerifyToken
	// knows, or "" for none.
	ReadOperatorToken func() string
	// EnsureCurrentSettings is as propagation.Service.EnsureCurrent. It is nil if the settings never change.
	EnsureCurrentSettings func(ctx context.Context) error
	// CheckTokensConfirmed, unless it is nil, is that of tenant.Registry.
	CheckTokensConfirmed func() error
	// CheckTenantActive, unless it is nil, is tenant.Registry.CheckActive.
	CheckTenantActive func(tenantID string) error
	// GetLifecycle, unless it is nil, is that of tenant.Registry.
	GetLifecycle func(tenantID string) tenant.Lifecycle
	// CheckOwnerUnchangedSince, unless it is nil, is that of tenant.Registry.
	CheckOwnerUnchangedSince func(tenantID string, arrival time.Time) error
	VerifyToken              func(ctx context.Context, credential string) (tenant.Token, error)
}

var errTokenRequired = status.Errorf(status.Unauthenticated, "a token is required: send 'Authorization: Bearer TOKEN', or Basic with TENANT:TOKEN")

func (a *Access) trustsHeader() bool {
	return a.Mode == tenant.AuthHeader && (a.GetClusterMode == nil || a.GetClusterMode() != tenant.AuthToken)
}

// checkSite stops a web page from using a loopback listener that needs no token, through the browser of someone on
// this machine: DNS rebinding shows in Host, and a cross-site request in Origin.
func (a *Access) checkSite(request *http.Request, allowedHosts []string) error {
	if !a.IsLoopback || !a.trustsHeader() {
		return nil
	}
	hostname := (&url.URL{Host: request.Host}).Hostname()
	isAllowed := slices.ContainsFunc(allowedHosts, func(allowed string) bool { return strings.EqualFold(allowed, hostname) })
	if !isAllowed && !httpserver.IsLoopback(hostname) {
		return status.Errorf(status.PermissionDenied, "Host %q is refused on a loopback listener; use localhost or 127.0.0.1 "+
			"(--allowed-hosts adds names for the tenant API)", request.Host)
	}
	if origin := request.Header.Get("Origin"); origin != "" {
		if _, originHost, _ := strings.Cut(origin, "://"); !strings.EqualFold(originHost, request.Host) {
			return status.Errorf(status.PermissionDenied, "Origin %q is refused on a loopback listener; it must match Host %q", origin, request.Host)
		}
	}
	return nil
}

// authorizeOperator admits a request to /admin, to /metrics and to the profiles. scope is tenant.ScopeOperator or tenant.ScopeMetrics.
func (a *Access) authorizeOperator(request *http.Request, scope tenant.Scope) error {
	_, credential, err := getCredential(request)
	if err != nil {
		return err
	}
	// The token of the file does not depend on the settings, so it also works on an isolated node.
	if credential != "" && a.ReadOperatorToken != nil && subtle.ConstantTimeCompare([]byte(credential), []byte(a.ReadOperatorToken())) == 1 {
		return nil
	}
	if err := a.updateSettings(request.Context(), credential); err != nil {
		return fmt.Errorf("%w; only the token of --operator-token-file works meanwhile", err)
	}
	if credential == "" && a.IsLocalCluster && a.trustsHeader() && a.ReadOperatorToken == nil {
		return a.checkSite(request, nil)
	}
	_, err = a.verifyScope(request.Context(), credential, scope)
	return err
}

// authorizeTenant returns the token of a request that needs scope. If it needs none, the result has only a Tenant.
func (a *Access) authorizeTenant(request *http.Request, scope tenant.Scope) (tenant.Token, error) {
	token, err := a.authenticateTenant(request, scope)
	if err != nil || a.CheckTenantActive == nil {
		return token, err
	}
	return token, a.CheckTenantActive(token.Tenant)
}

// authenticateTenant is authorizeTenant without the state of the tenant.
func (a *Access) authenticateTenant(request *http.Request, scope tenant.Scope) (none tenant.Token, _ error) {
	headerTenant, err := getHeaderTenant(request)
	if err != nil {
		return none, err
	}
	username, credential, err := getCredential(request)
	if err != nil {
		return none, err
	}
	if err := a.updateSettings(request.Context(), credential); err != nil {
		return none, err
	}
	if err := a.checkSite(request, a.AllowedHosts); err != nil {
		return none, err
	}
	// A token that an anonymous client has created would stay valid after the cluster begins to require tokens.
	if credential == "" && a.trustsHeader() && scope != tenant.ScopeTokens {
		return tenant.Token{Tenant: cmp.Or(headerTenant, defaultTenant)}, nil
	}
	token, err := a.verifyScope(request.Context(), credential, scope)
	if err != nil {
		return none, err
	}
	for _, claimedTenant := range []string{headerTenant, username} {
		if claimedTenant != "" && claimedTenant != token.Tenant {
			return none, status.Errorf(status.PermissionDenied, "the token does not belong to tenant %q", claimedTenant)
		}
	}
	return token, nil
}

// updateSettings obtains every confirmed change of the settings, unless no change could admit a request with credential.
// The rest of the request, such as its use of the retention, relies on that too.
func (a *Access) updateSettings(ctx context.Context, credential string) error {
	if a.EnsureCurrentSettings == nil || credential == "" && a.Mode != tenant.AuthHeader {
		return nil
	}
	return a.EnsureCurrentSettings(ctx)
}

// reauthorizeTail admits one more message of an open tail. It waits out status.Unavailable until ctx ends, since most clients
// do not reconnect.
func (a *Access) reauthorizeTail(ctx context.Context, request *http.Request, authorization *tenantAuthorization) error {
	backoff := wait.Backoff{Min: 100 * time.Millisecond, Max: time.Second}
	for {
		err := authorization.authorizeRequest(a, request.WithContext(ctx))
		if err == nil || status.GetCode(err) != status.Unavailable || !wait.Sleep(ctx, backoff.Next()) {
			return err
		}
	}
}

func (a *Access) verifyScope(ctx context.Context, credential string, scope tenant.Scope) (tenant.Token, error) {
	if credential == "" {
		return tenant.Token{}, errTokenRequired
	}
	token, err := a.VerifyToken(ctx, credential)
	if err == nil && !token.HasScope(scope) {
		err = status.Errorf(status.PermissionDenied, "the token does not have the scope %s", scope)
	}
	if err == nil && a.CheckTokensConfirmed != nil {
		err = a.CheckTokensConfirmed()
	}
	return token, err
}

// getHeaderTenant returns the validated X-Scope-OrgID, or "" if there is none.
func getHeaderTenant(request *http.Request) (string, error) {
	values := request.Header.Values(tenantHeader)
	if len(values) == 0 {
		return "", nil
	}
	if len(values) > 1 || strings.Contains(values[0], "|") {
		return "", status.Errorf(status.InvalidArgument, "%s names several tenants; a request has one", tenantHeader)
	}
	if values[0] == "" {
		return "", nil
	}
	if err := model.ValidateTenantID(values[0]); err != nil {
		return "", status.Errorf(status.InvalidArgument, "%s: %w", tenantHeader, err)
	}
	return values[0], nil
}

// getCredential returns the token of the Authorization header, or "" if the header is absent or blank, and the user
// name of the Basic scheme. A header in another form is an error, since ignoring it could select another tenant.
func getCredential(request *http.Request) (username, credential string, err error) {
	scheme, value, _ := strings.Cut(request.Header.Get("Authorization"), " ")
	if scheme == "" || strings.EqualFold(scheme, "Bearer") || strings.EqualFold(scheme, "Splunk") {
		return "", strings.TrimSpace(value), nil
	}
	username, credential, isBasic := request.BasicAuth()
	if !isBasic || username != "" && credential == "" {
		return "", "", errTokenRequired
	}
	return username, credential, nil
}
