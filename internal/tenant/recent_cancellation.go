package tenant

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"ringlog/internal/status"
)

// An attempt of a delete request can wait outside the cluster, as in a gateway, while its repetition is stored and canceled. It then
// has the same bytes as an intended new request. So a request that repeats a recent cancellation needs a base version from its client.

const (
	// cancellationGuardPeriod exceeds the timeouts of common gateways and of TCP.
	cancellationGuardPeriod = time.Hour
	// guardSettingPrefix precedes a name of DeleteRequest.listCanceledSettings, "@", and the end of the guard in Unix seconds.
	guardSettingPrefix = "guard_"
	// maxCancellationGuards bounds the guards of one page.
	maxCancellationGuards = 1024
)

// ErrRecentlyCanceled is a result of AddDeleteRequest with a context of WithoutClientVersion.
var ErrRecentlyCanceled = errors.New("an equal request was canceled within the last hour, and this one could be a delayed attempt of it")

type noClientVersionKey struct{}

// WithoutClientVersion returns a context for a request whose client has sent no base version, so that its age is unknown.
func WithoutClientVersion(ctx context.Context) context.Context {
	return context.WithValue(ctx, noClientVersionKey{}, true)
}

// parseGuardKey takes a key of changeHistory.Versions. canceledName is a name of DeleteRequest.listCanceledSettings.
func parseGuardKey(key string) (tenant, canceledName string, end time.Time, isGuard bool) {
	tenant, name, isGuard := strings.Cut(key, "/"+guardSettingPrefix)
	if !isGuard {
		return "", "", time.Time{}, false
	}
	canceledName, endText, _ := strings.Cut(name, "@")
	endSeconds, err := strconv.ParseInt(endText, 10, 64)
	return tenant, canceledName, time.Unix(endSeconds, 0), err == nil
}

// addCancellationGuards makes checkNotRecentlyCanceled fail for the repetitions of request, and removes the page's expired guards.
func (t *transaction) addCancellationGuards(tenant string, request DeleteRequest, now time.Time) {
	names, versions := request.listCanceledSettings(), t.editPage(getPageIndex(tenant)).Changes.Versions
	maps.DeleteFunc(versions, func(key string, _ uint64) bool {
		owner, name, end, isGuard := parseGuardKey(key)
		return isGuard && (now.After(end) || owner == tenant && slices.Contains(names, name))
	})
	for _, name := range names {
		t.recordChange(tenant, guardSettingPrefix+name+"@"+strconv.FormatInt(now.Add(cancellationGuardPeriod).Unix(), 10))
	}
	evictCancellationGuards(versions)
}

// evictCancellationGuards keeps at most maxCancellationGuards. It evicts the oldest of the tenant that has most.
func evictCancellationGuards(versions map[string]uint64) {
	keysByTenant, guardCount := map[string][]string{}, 0
	for key := range versions {
		if tenant, _, _, isGuard := parseGuardKey(key); isGuard {
			keysByTenant[tenant] = append(keysByTenant[tenant], key)
			guardCount++
		}
	}
	for ; guardCount > maxCancellationGuards; guardCount-- {
		tenant := slices.MaxFunc(slices.Collect(maps.Keys(keysByTenant)), func(a, b string) int { return len(keysByTenant[a]) - len(keysByTenant[b]) })
		oldest := slices.MinFunc(keysByTenant[tenant], func(a, b string) int { return cmp.Compare(versions[a], versions[b]) })
		keysByTenant[tenant] = slices.DeleteFunc(keysByTenant[tenant], func(key string) bool { return key == oldest })
		delete(versions, oldest)
	}
}

// checkNotRecentlyCanceled returns an error if request, which is new, has no base version from its client and has a guard.
func (c *registryContent) checkNotRecentlyCanceled(ctx context.Context, tenant string, request DeleteRequest) error {
	if ctx.Value(noClientVersionKey{}) == nil {
		return nil
	}
	names := request.listCanceledSettings()
	for key := range c.pages[getPageIndex(tenant)].Changes.Versions {
		if owner, name, end, isGuard := parseGuardKey(key); isGuard && owner == tenant && slices.Contains(names, name) && !request.Created.After(end) {
			return status.Errorf(status.Conflict, "%w", ErrRecentlyCanceled)
		}
	}
	return nil
}
