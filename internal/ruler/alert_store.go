package ruler

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"time"

	"ringlog/internal/bucket"
	"ringlog/internal/bucket/document"
	"ringlog/internal/catalog"
	"ringlog/internal/envelope"
)

const (
	alertsPrefix = "rules/alerts/"
	// alertStoreTimeout bounds how long an outage of the bucket delays an alert.
	alertStoreTimeout = 5 * time.Second
)

// groupAlerts holds the alerts of the rules of a group that have any, by getRuleKeys.
type groupAlerts map[string]alertSet

type storedAlerts struct {
	// Time is that of the evaluation that has last changed Rules.
	Time  time.Time   `json:"time"`
	Rules groupAlerts `json:"rules"`
}

var alertsCodec = document.NewJSONCodec[storedAlerts](envelope.Format{Magic: "RRA", Version: 1})

func hashValues(values ...any) string {
	hash := sha256.Sum256(fmt.Appendf(nil, "%q", values))
	return fmt.Sprintf("%x", hash[:16])
}

// getRuleKeys returns a distinct key for each rule. As in Prometheus, alerts survive an edit that keeps the name and labels.
func getRuleKeys(rules []Rule) (keys []string) {
	counts := map[string]int{}
	for _, rule := range rules {
		hash := hashValues(rule.Alert, rule.Labels)
		keys = append(keys, fmt.Sprintf("%s-%d", hash, counts[hash]))
		counts[hash]++
	}
	return keys
}

// alertStore is the object with the alerts of one group. It has no version marker: any evaluator's state is valid, so the
// latest evaluation wins, and evaluation must continue if the object is lost.
type alertStore struct {
	bucket bucket.Bucket
	key    string
	// stored is the object as this node has last read or written it.
	stored storedAlerts
	// hasFailedRead keeps save from overwriting alerts that this node has not seen.
	hasFailedRead bool
	// hasFailedWrite means that the object may differ from stored.
	hasFailedWrite bool
	// isSuperseded means that save has found another node's later evaluation.
	isSuperseded bool
}

func newAlertStore(store bucket.Bucket, tenant string, id groupID) *alertStore {
	return &alertStore{bucket: store, key: formatAlertsKey(tenant, id)}
}

func formatAlertsKey(tenant string, id groupID) string {
	return catalog.FormatTenantKey(alertsPrefix, tenant) + "/" + hashValues(id.namespace, id.name)
}

// reset stores the empty object of a new group. Its ETag is unique, so every conditional PUT of an earlier group with the name fails.
func (s *alertStore) reset(ctx context.Context) error {
	data, err := alertsCodec.Encode(storedAlerts{}, rand.Uint64())
	if err != nil {
		return err
	}
	return s.bucket.Put(ctx, s.key, data)
}

func (s *alertStore) readObject(ctx context.Context) (decoded storedAlerts, _ bucket.ETag, _ error) {
	data, etag, err := s.bucket.Get(ctx, s.key, "")
	if err == nil {
		decoded, _, err = alertsCodec.Decode(data)
	}
	return decoded, etag, err
}

// load returns the stored alerts if another node has changed them, and otherwise current.
func (s *alertStore) load(ctx context.Context, current groupAlerts) (groupAlerts, error) {
	ctx, cancel := context.WithTimeout(ctx, alertStoreTimeout)
	defer cancel()
	decoded, _, err := s.readObject(ctx)
	hasUnstoredAlerts := s.hasFailedRead
	s.hasFailedRead, s.isSuperseded = false, false
	switch {
	case errors.Is(err, bucket.ErrNotFound):
		s.stored = storedAlerts{}
		return current, nil
	case errors.Is(err, document.ErrCorrupt):
		s.hasFailedWrite = true
		return current, err
	case err != nil:
		s.hasFailedRead = true
		return current, err
	case s.holdsStates(decoded.Rules):
		s.stored.Time = decoded.Time
		return current, nil
	}
	s.stored = decoded
	if hasUnstoredAlerts {
		return mergeAlerts(current, decoded.Rules), nil
	}
	return decoded.Rules, nil
}

// mergeAlerts returns each alert of the groups in the version that has been active for longest.
func mergeAlerts(groups ...groupAlerts) groupAlerts {
	merged := groupAlerts{}
	for _, group := range groups {
		for ruleKey, alerts := range group {
			if merged[ruleKey] == nil {
				merged[ruleKey] = alertSet{}
			}
			for labels, alert := range alerts {
				if other, exists := merged[ruleKey][labels]; !exists || alert.ActiveAt.Before(other.ActiveAt) {
					merged[ruleKey][labels] = alert
				}
			}
		}
	}
	return merged
}

func (s *alertStore) holdsStates(alerts groupAlerts) bool {
	return maps.EqualFunc(s.stored.Rules, alerts, alertSet.hasEqualStates)
}

// save writes next unless its states are stored, or another node has stored a later evaluation while this one was paused.
func (s *alertStore) save(ctx context.Context, next storedAlerts, checkCurrent func(context.Context) error) error {
	if s.hasFailedRead || !s.hasFailedWrite && s.holdsStates(next.Rules) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, alertStoreTimeout)
	defer cancel()
	err := s.replaceObject(ctx, next, checkCurrent)
	s.isSuperseded = errors.Is(err, document.ErrSuperseded)
	if s.hasFailedWrite = err != nil; err == nil {
		s.stored = next
	}
	return err
}

// replaceObject leaves the outcome of a failed PUT to the next evaluation.
func (s *alertStore) replaceObject(ctx context.Context, next storedAlerts, checkCurrent func(context.Context) error) error {
	current, etag, err := s.readObject(ctx)
	switch {
	case errors.Is(err, bucket.ErrNotFound), errors.Is(err, document.ErrCorrupt):
	case err != nil:
		return err
	case current.Time.After(next.Time) && !current.Time.Equal(s.stored.Time):
		return document.ErrSuperseded
	}
	if err := checkCurrent(ctx); err != nil {
		return err
	}
	data, err := alertsCodec.Encode(next, 1)
	if err == nil {
		_, err = s.bucket.PutIf(ctx, s.key, data, etag)
	}
	return err
}
