package tenant

import (
	"context"
	"maps"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"ringlog/internal/status"
)

// A change can reach the bucket at any time after its client has given up, since the node that accepted it or got its forwarded copy
// may be paused. It must not then undo a change that the operator has made meanwhile. Comparing the old value cannot detect that: the
// later change may have restored the value, or only confirmed it.
//
// So a change has a base version, a version of the settings that was read while its client was waiting. Each change records its
// commit's version for the settings that it names, even if it alters none. It is refused if it would alter one whose recorded version
// exceeds its base version. No clock is involved, and no action of a node that may have crashed.

// maxRecordedChanges bounds the keys of changeHistory.Versions with canceledSettingPrefix, and separately the others without
// guardSettingPrefix. Forgetting one of the others can only cause a refusal.
const maxRecordedChanges = 128

// The names of a tenant's settings that are not keys of Overrides.
const (
	stateSetting        = "state"
	cancellationSetting = "delete_request_cancellation"
	// repetitionSettingPrefix precedes the ID of a delete request.
	repetitionSettingPrefix = "delete_request_repetition_"
	// canceledSettingPrefix precedes the ID of a canceled delete request or, in a guard, a hash of its parameters.
	canceledSettingPrefix = "delete_request_canceled_"
)

type baseVersionKey struct{}

// WithBaseVersion returns a context whose changes fail with status.PreconditionFailed instead of undoing one that was committed
// after version.
func WithBaseVersion(ctx context.Context, version uint64) context.Context {
	return context.WithValue(ctx, baseVersionKey{}, version)
}

// getBaseVersion returns math.MaxUint64 for a caller that is the client itself, and so cannot be late.
func getBaseVersion(ctx context.Context) uint64 {
	if version, isSet := ctx.Value(baseVersionKey{}).(uint64); isSet {
		return version
	}
	return math.MaxUint64
}

// maxVersionLoads bounds versionLoads. Forgetting a version can only cause a refusal.
const maxVersionLoads = 256

// versionLoads holds the latest versions of the settings that this process has loaded, in ascending order.
type versionLoads struct {
	mutex sync.Mutex
	loads []versionLoad
}

type versionLoad struct {
	version uint64
	// time has a monotonic reading.
	time time.Time
}

func (v *versionLoads) recordVersion(version uint64) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if count := len(v.loads); count == 0 || v.loads[count-1].version < version {
		v.loads = append(v.loads[max(0, count+1-maxVersionLoads):], versionLoad{version, time.Now()})
	}
}

// GetVersionAt returns the version that this process had loaded at instant, or 0 if that is unknown. It is a base version for a request
// that arrived then, however long the request has waited since.
func (r *Registry) GetVersionAt(instant time.Time) uint64 {
	r.versionLoads.mutex.Lock()
	defer r.versionLoads.mutex.Unlock()
	for _, load := range slices.Backward(r.versionLoads.loads) {
		if !load.time.After(instant) {
			return load.version
		}
	}
	return 0
}

// CheckOwnerUnchangedSince is CheckOwnerUnchanged for the version that this process had loaded at arrival.
func (r *Registry) CheckOwnerUnchangedSince(tenant string, arrival time.Time) error {
	return r.CheckOwnerUnchanged(tenant, r.GetVersionAt(arrival))
}

// changeHistory holds the latest changes of the tenants of one page.
type changeHistory struct {
	// Versions holds the version of the last change of each setting, by TENANT/NAME.
	Versions map[string]uint64 `json:"versions,omitempty"`
	// MaxEvictedVersion stands for all other settings.
	MaxEvictedVersion uint64 `json:"max_evicted_version,omitzero"`
}

// IsZero implements the omitzero option of encoding/json.
func (h changeHistory) IsZero() bool { return len(h.Versions) == 0 && h.MaxEvictedVersion == 0 }

func (h *changeHistory) evictOldestChanges() {
	isCanceledRequest := func(key string) bool { return strings.Contains(key, "/"+canceledSettingPrefix) }
	h.evictSelectedChanges(isCanceledRequest)
	h.MaxEvictedVersion = max(h.MaxEvictedVersion, h.evictSelectedChanges(func(key string) bool {
		return !isCanceledRequest(key) && !strings.Contains(key, "/"+guardSettingPrefix)
	}))
}

// evictSelectedChanges keeps at most maxRecordedChanges keys that satisfy isSelected. It returns the highest evicted version, or 0.
func (h *changeHistory) evictSelectedChanges(isSelected func(key string) bool) (maxEvictedVersion uint64) {
	var versions []uint64
	for key, version := range h.Versions {
		if isSelected(key) {
			versions = append(versions, version)
		}
	}
	if excessCount := len(versions) - maxRecordedChanges; excessCount > 0 {
		slices.Sort(versions)
		maxEvictedVersion = versions[excessCount-1]
		maps.DeleteFunc(h.Versions, func(key string, version uint64) bool { return version <= maxEvictedVersion && isSelected(key) })
	}
	return maxEvictedVersion
}

func checkBaseVersion(baseVersion, changeVersion uint64, setting string) error {
	if changeVersion <= baseVersion {
		return nil
	}
	return status.Errorf(status.PreconditionFailed, "the request began at version %d of the settings, and could undo a change of %s "+
		"in version %d; repeat the request if it is still intended", baseVersion, setting, changeVersion)
}

// checkUnchangedSince returns an error if one of the named settings of tenant may have been changed after baseVersion.
func (c *registryContent) checkUnchangedSince(baseVersion uint64, tenant string, names ...string) error {
	history := &c.pages[getPageIndex(tenant)].Changes
	for _, name := range names {
		if err := checkBaseVersion(baseVersion, max(history.Versions[tenant+"/"+name], history.MaxEvictedVersion), tenant+"/"+name); err != nil {
			return err
		}
	}
	return nil
}

// recordChange makes checkUnchangedSince fail for the named settings of tenant and all earlier versions.
func (t *transaction) recordChange(tenant string, names ...string) {
	for _, name := range names {
		t.editPage(getPageIndex(tenant)).Changes.Versions[tenant+"/"+name] = t.root.Version + 1
	}
}

// admitStateChange is recordChange for the state of tenant, after checkUnchangedSince if isAltered.
func (t *transaction) admitStateChange(ctx context.Context, tenant string, isAltered bool) error {
	if err := t.checkUnchangedSince(getBaseVersion(ctx), tenant, stateSetting); isAltered && err != nil {
		return err
	}
	t.recordChange(tenant, stateSetting)
	return nil
}

// admitRootChange is admitStateChange for a setting of the cluster. changeVersion is a field of t.root.Value.
func (t *transaction) admitRootChange(ctx context.Context, changeVersion *uint64, setting string, isAltered bool) error {
	if err := checkBaseVersion(getBaseVersion(ctx), *changeVersion, setting); isAltered && err != nil {
		return err
	}
	*changeVersion = t.root.Version + 1
	return nil
}
