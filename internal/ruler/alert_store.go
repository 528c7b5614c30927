package ruler

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"time"

	"ringlog/internal/bucket"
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
	Format int         `json:"format"`
	Rules  groupAlerts `json:"rules"`
}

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

// alertStore is the object with the alerts of one group. The last writer wins, since any evaluator's state is valid.
type alertStore struct {
	bucket bucket.Bucket
	key    string
	// etag and stored describe the object as this node has last read or written it.
	etag   bucket.ETag
	stored groupAlerts
}

func newAlertStore(store bucket.Bucket, tenant string, id groupID) *alertStore {
	return &alertStore{bucket: store, key: catalog.FormatTenantKey(alertsPrefix, tenant) + "/" + hashValues(id.namespace, id.name)}
}

// load returns the stored alerts if another node has changed them, and otherwise current.
func (s *alertStore) load(ctx context.Context, current groupAlerts) (groupAlerts, error) {
	ctx, cancel := context.WithTimeout(ctx, alertStoreTimeout)
	defer cancel()
	data, etag, err := s.bucket.Get(ctx, s.key, s.etag)
	if errors.Is(err, bucket.ErrNotFound) || errors.Is(err, bucket.ErrNotModified) {
		return current, nil
	}
	var decoded storedAlerts
	if err == nil {
		err = envelope.UnmarshalJSON(data, formatVersion, &decoded)
	}
	if err != nil {
		return current, err
	}
	s.etag = etag
	if s.holds(decoded.Rules) {
		return current, nil
	}
	s.stored = decoded.Rules
	return decoded.Rules, nil
}

func (s *alertStore) holds(alerts groupAlerts) bool {
	return maps.EqualFunc(s.stored, alerts, alertSet.hasEqualStates)
}

// save writes alerts unless their states are stored.
func (s *alertStore) save(ctx context.Context, alerts groupAlerts) error {
	if s.holds(alerts) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, alertStoreTimeout)
	defer cancel()
	data, err := json.Marshal(storedAlerts{formatVersion, alerts})
	if err != nil {
		return err
	}
	if err := s.bucket.Put(ctx, s.key, data); err != nil {
		return err
	}
	// Another node may restore the earlier content, and with it the ETag.
	s.etag = ""
	s.stored = alerts
	return nil
}
