package ruler

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/semaphore"

	"ringlog/internal/bucket"
	"ringlog/internal/bucket/document"
	"ringlog/internal/catalog"
	"ringlog/internal/envelope"
)

const (
	alertsPrefix = "rules/alerts/"
	// alertStoreTimeout bounds how long an outage of the bucket delays an evaluation that needs the stored alerts.
	alertStoreTimeout = 5 * time.Second
	// pendingSaveInterval is how often the time of a group with a pending alert is stored. It is well within catchUpWindow.
	pendingSaveInterval = 5 * time.Second
	// maxParallelAlertObjects bounds the encoded alerts that one tenant has in memory.
	maxParallelAlertObjects = 4
)

var errNoBucket = errors.New("this node cannot read the bucket")

type storedAlerts struct {
	// Time is that of an evaluation whose result is Rules. It is zero in the object of a new group.
	Time  time.Time   `json:"time"`
	Rules groupAlerts `json:"rules"`
}

// The version of an object is a random number of its writer.
var alertsCodec = document.NewJSONCodec[storedAlerts](envelope.Format{Magic: "RRA", Version: 1})

func hashValues(values ...any) string {
	hash := sha256.Sum256(fmt.Appendf(nil, "%q", values))
	return fmt.Sprintf("%x", hash[:16])
}

func formatAlertsKey(tenant string, id groupID) string {
	return catalog.FormatTenantKey(alertsPrefix, tenant) + "/" + hashValues(id.namespace, id.name)
}

// resetAlerts stores the empty object of a new group. Its ETag is unique, so each conditional PUT of an earlier group with the name fails.
func resetAlerts(ctx context.Context, store bucket.Bucket, key string) error {
	data, err := alertsCodec.Encode(storedAlerts{}, rand.Uint64())
	if err != nil {
		return err
	}
	return store.Put(ctx, key, data)
}

// alertStore is the object with the alerts of one group. It has no version marker, since evaluation must continue if the object is
// lost. It never replaces the object of another writer that loadChange has not returned. It is safe for concurrent use.
type alertStore struct {
	tenant   *tenantRunner
	key      string
	writerID uint64
	// changeCount counts the reads that have found an object of another writer, and the copies. A state that was derived before one is outdated.
	changeCount atomic.Int64
	// isUnreachable is set if the last request has failed.
	isUnreachable atomic.Bool
	// known is nil before the first read. It changes only under lock.
	known atomic.Pointer[objectSummary]
	lock  *semaphore.Weighted
	// evaluated is what other candidates copy, and copied is a copy from one of them that loadAlerts has not seen. Either may be nil.
	evaluated atomic.Pointer[evaluatedAlerts]
	copied    atomic.Pointer[groupCopy]
	// sentTime is that of the last state which this node has sent without leaving an alert to a predecessor.
	sentTime atomic.Pointer[time.Time]
	saved    atomic.Pointer[savedState]
}

// savedState describes the last groupState whose PUT by this node has succeeded. It is immutable.
type savedState struct {
	time time.Time
	// endedStartTimes holds the StartsAt of each of its resolutions whose alert has fired in an object that this node has replaced by
	// one in which it does not.
	endedStartTimes map[string]time.Time
}

// objectSummary describes the object as this node has last loaded or written it.
type objectSummary struct {
	etag bucket.ETag
	time time.Time
	alertSummary
	// firingHashes has, in ascending order, a hash of the labels of each firing alert.
	firingHashes []uint64
	// needsRewrite is set for a corrupt object, and after a PUT with an unknown outcome.
	needsRewrite bool
}

func newAlertStore(tenant *tenantRunner, id groupID) *alertStore {
	s := &alertStore{tenant: tenant, key: formatAlertsKey(tenant.tenant, id), writerID: rand.Uint64(), lock: semaphore.NewWeighted(1)}
	s.sentTime.Store(&time.Time{})
	s.saved.Store(&savedState{})
	return s
}

// runExclusively calls run with the result of readChange.
func (s *alertStore) runExclusively(ctx context.Context, timeout time.Duration, run func(context.Context, *storedAlerts, bucket.ETag) error) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for _, lock := range []*semaphore.Weighted{s.lock, s.tenant.objectSlots} {
		if err := lock.Acquire(ctx, 1); err != nil {
			s.isUnreachable.Store(true)
			return err
		}
		defer lock.Release(1)
	}
	changed, etag, err := s.readChange(ctx)
	if s.isUnreachable.Store(err != nil); err != nil {
		return err
	}
	return run(ctx, changed, etag)
}

// readChange returns the object if another writer has stored it since s.known.
func (s *alertStore) readChange(ctx context.Context) (*storedAlerts, bucket.ETag, error) {
	var knownETag bucket.ETag
	if known := s.known.Load(); known != nil {
		knownETag = known.etag
	}
	data, etag, err := s.tenant.config.Bucket.Get(ctx, s.key, knownETag)
	var decoded storedAlerts
	var writerID uint64
	if err == nil {
		decoded, writerID, err = alertsCodec.Decode(data)
	}
	switch {
	case errors.Is(err, bucket.ErrNotModified):
	case errors.Is(err, bucket.ErrNotFound):
		s.known.Store(&objectSummary{})
	case errors.Is(err, document.ErrCorrupt):
		s.tenant.config.Logger.Warn("the stored alerts are corrupt, and will be replaced", "key", s.key, "error", err)
		s.known.Store(&objectSummary{etag: etag, needsRewrite: true})
	case err != nil:
		return nil, "", err
	case writerID == s.writerID:
		s.setKnown(decoded, etag)
	default:
		s.changeCount.Add(1)
		return &decoded, etag, nil
	}
	return nil, "", nil
}

func (s *alertStore) setKnown(object storedAlerts, etag bucket.ETag) {
	known := &objectSummary{etag: etag, time: object.Time, alertSummary: object.Rules.summarize()}
	for _, alerts := range object.Rules {
		for labels, alert := range alerts {
			if alert.State == stateFiring {
				known.firingHashes = append(known.firingHashes, xxh3.HashString(labels))
			}
		}
	}
	slices.Sort(known.firingHashes)
	s.known.Store(known)
}

func (o *objectSummary) hasFiringAlert(labels string) bool {
	_, isFiring := slices.BinarySearch(o.firingHashes, xxh3.HashString(labels))
	return isFiring
}

// setSaved records that state, which s.known describes, has overwritten the object that replaced describes.
func (s *alertStore) setSaved(state *groupState, replaced *objectSummary) {
	saved, previous, known := &savedState{state.time, map[string]time.Time{}}, s.saved.Load(), s.known.Load()
	for labels, item := range state.resolutions {
		hasEnded := previous.endedStartTimes[labels].Equal(item.StartsAt) || replaced.hasFiringAlert(labels) && !replaced.time.Before(item.StartsAt)
		if hasEnded && !known.hasFiringAlert(labels) && state.time.Sub(item.StartsAt) < catchUpWindow {
			saved.endedStartTimes[labels] = item.StartsAt
		}
	}
	s.saved.Store(saved)
}

// getKnownTime returns the time of s.known, or the zero time before the first read.
func (s *alertStore) getKnownTime() time.Time {
	return cmp.Or(s.known.Load(), &objectSummary{}).time
}

// loadChange calls apply if another writer has changed the object, and returns the changeCount that the caller's state then has.
// After an error the caller continues with the state that it has.
func (s *alertStore) loadChange(ctx context.Context, apply func(object storedAlerts, etag bucket.ETag, isFirstRead bool)) (changeCount int64, _ error) {
	if changeCount = s.changeCount.Load(); !s.tenant.config.CanReadBucket() {
		s.isUnreachable.Store(true)
		return changeCount, errNoBucket
	}
	err := s.runExclusively(ctx, alertStoreTimeout, func(_ context.Context, changed *storedAlerts, etag bucket.ETag) error {
		if changeCount = s.changeCount.Load(); changed != nil {
			apply(*changed, etag, s.known.Load() == nil)
			s.setKnown(*changed, etag)
		}
		return nil
	})
	return changeCount, err
}

// detectChange updates changeCount, if the bucket answers within timeout.
func (s *alertStore) detectChange(ctx context.Context, timeout time.Duration) error {
	return s.runExclusively(ctx, timeout, func(context.Context, *storedAlerts, bucket.ETag) error { return nil })
}

// needsSave also holds if the object is far larger than state, so that the objects of a tenant are bounded as its alerts are.
// The stored time covers each resolution, so that no other node repeats the evaluations of an alert that has ended.
func (s *alertStore) needsSave(state *groupState) bool {
	known := s.known.Load()
	return known == nil || known.needsRewrite || state.hasResolutionAfter(known.time) || known.stateDigest != state.summary.stateDigest ||
		known.size > 2*state.summary.size || state.summary.hasPending && state.time.Sub(known.time).Abs() >= pendingSaveInterval
}

// save writes state, unless that is stored or outdated.
func (s *alertStore) save(ctx context.Context, state *groupState) error {
	return s.runExclusively(ctx, alertStoreTimeout, func(ctx context.Context, _ *storedAlerts, _ bucket.ETag) error {
		if state.changeCount != s.changeCount.Load() || !s.needsSave(state) {
			return nil
		}
		if err := s.tenant.checkCurrent(ctx); err != nil {
			return err
		}
		object, uncertain := storedAlerts{state.time, state.alerts}, *s.known.Load()
		data, err := alertsCodec.Encode(object, s.writerID)
		if err != nil {
			return err
		}
		uncertain.needsRewrite = true
		s.known.Store(&uncertain)
		etag, err := s.tenant.config.Bucket.PutIf(ctx, s.key, data, uncertain.etag)
		if err == nil {
			s.setKnown(object, etag)
			s.setSaved(state, &uncertain)
		} else if ctx.Err() != nil {
			s.isUnreachable.Store(true)
		}
		return err
	})
}
