package ruler

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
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
// last writer wins, and evaluation must continue if the object is lost.
type alertStore struct {
	bucket bucket.Bucket
	key    string
	// stored is the object as this node has last read or written it.
	stored storedAlerts
	// hasFailedRead keeps save from overwriting alerts that this node has not seen.
	hasFailedRead bool
	// hasFailedWrite means that the object may differ from stored.
	hasFailedWrite bool
}

func newAlertStore(store bucket.Bucket, tenant string, id groupID) *alertStore {
	return &alertStore{bucket: store, key: catalog.FormatTenantKey(alertsPrefix, tenant) + "/" + hashValues(id.namespace, id.name)}
}

// load returns the stored alerts if another node has changed them, and otherwise current.
func (s *alertStore) load(ctx context.Context, current groupAlerts) (groupAlerts, error) {
	ctx, cancel := context.WithTimeout(ctx, alertStoreTimeout)
	defer cancel()
	var decoded storedAlerts
	data, _, err := s.bucket.Get(ctx, s.key, "")
	if err == nil {
		decoded, _, err = alertsCodec.Decode(data)
	}
	hasUnstoredAlerts := s.hasFailedRead
	s.hasFailedRead = false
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

// save writes next unless its states are stored.
func (s *alertStore) save(ctx context.Context, next storedAlerts) error {
	if s.hasFailedRead || !s.hasFailedWrite && s.holdsStates(next.Rules) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, alertStoreTimeout)
	defer cancel()
	data, err := alertsCodec.Encode(next, 1)
	if err == nil {
		err = s.bucket.Put(ctx, s.key, data)
	}
	if s.hasFailedWrite = err != nil; err == nil {
		s.stored = next
	}
	return err
}
