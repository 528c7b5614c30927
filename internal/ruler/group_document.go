package ruler

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"ringlog/internal/bucket/document"
	"ringlog/internal/catalog"
	"ringlog/internal/envelope"
)

const (
	alertsPrefix = "rules/alerts/"
	// pendingSaveInterval is how often the time of a group with a pending alert is committed, well within catchUpWindow.
	pendingSaveInterval = 5 * time.Second
	// maxUndeliveredAge is how long samples, and alerts that have ended, wait for a receiver.
	maxUndeliveredAge = 10 * time.Minute
	// maxCleanupDelay is how long the removal of delivered or expired items waits to share the PUT of another change.
	maxCleanupDelay = 2 * time.Minute
)

// The version field of an object is a random number of its writer. Format 1 has only storedAlerts.
var (
	groupCodec        = document.NewJSONCodec[groupDocument](envelope.Format{Magic: "RRA", Version: 2})
	format1GroupCodec = document.NewJSONCodec[storedAlerts](envelope.Format{Magic: "RRA", Version: 1})
)

// groupAlerts holds the alerts of the rules of a group that have any, by getRuleKeys.
type groupAlerts map[string]alertSet

type storedAlerts struct {
	// Rules is the result of the evaluation at Time, which is zero before the group's first evaluation.
	Time  time.Time   `json:"time"`
	Rules groupAlerts `json:"rules"`
}

// groupDocument is the whole state of one group. Its maps and slices are immutable, so a copy is a snapshot.
type groupDocument struct {
	storedAlerts
	// Epoch increases with each takeover.
	Epoch int64 `json:"epoch"`
	// Revision increases with each change that must be committed. Values and annotations change without it.
	Revision int64 `json:"revision"`
	// Undelivered holds the firing and resolved alerts that some receiver has not accepted as firing, and Resolutions
	// the alerts that have recently stopped firing. The key of both is the text of the alert's labels.
	Undelivered map[string]delivery   `json:"undelivered,omitempty"`
	Resolutions map[string]resolution `json:"resolutions,omitempty"`
	// Recordings holds the latest series of each recording rule that has any, by getRuleKeys.
	Recordings map[string]recording `json:"recordings,omitempty"`
	// Samples is the queue of remote-write requests, oldest first.
	Samples []sampleRequest `json:"samples,omitempty"`

	summary alertSummary
	// revisionTime and revisionSize are Time and summary.size as of the last increase of Revision.
	revisionTime time.Time
	revisionSize int
	// cleanupTime is the time of the first removal that Revision does not cover, or zero.
	cleanupTime time.Time
}

// delivery describes an item that was added in Revision, and that Receivers have yet to accept.
type delivery struct {
	Revision int64 `json:"revision"`
	// Receivers holds results of getReceiverID.
	Receivers []string `json:"receivers"`
}

func (d delivery) isAwaitedBy(receiver string) bool { return slices.Contains(d.Receivers, receiver) }

func (d delivery) omitReceivers(isOmitted func(receiver string) bool) delivery {
	return delivery{d.Revision, slices.DeleteFunc(slices.Clone(d.Receivers), isOmitted)}
}

// resolution is the last notification of an alert. It is repeated until ExpiresAt.
type resolution struct {
	notification
	ExpiresAt time.Time `json:"expires_at"`
}

func (r resolution) measureBytes() int {
	return Alert{Labels: r.Labels, Annotations: r.Annotations}.measureBytes()
}

func hashValues(values ...any) string {
	hash := sha256.Sum256(fmt.Appendf(nil, "%q", values))
	return fmt.Sprintf("%x", hash[:16])
}

func formatAlertsKey(tenant string, id groupID) string {
	return catalog.FormatTenantKey(alertsPrefix, tenant) + "/" + hashValues(id.namespace, id.name)
}

// getRuleKeys returns a distinct key for each rule. As in Prometheus, its state survives an edit that keeps the name
// and the labels.
func getRuleKeys(rules []Rule) (keys []string) {
	counts := map[string]int{}
	for _, rule := range rules {
		hash := hashValues(rule.Alert, rule.Labels)
		if rule.Record != "" {
			hash = hashValues("", rule.Record, rule.Labels)
		}
		keys = append(keys, fmt.Sprintf("%s-%d", hash, counts[hash]))
		counts[hash]++
	}
	return keys
}

func decodeGroupDocument(data []byte) (decoded groupDocument, writerID uint64, err error) {
	if decoded, writerID, err = groupCodec.Decode(data); errors.Is(err, envelope.ErrUnsupportedVersion) {
		decoded.storedAlerts, writerID, err = format1GroupCodec.Decode(data)
	}
	return decoded, writerID, err
}

// resetGroupDocument stores the empty document of a new group. Its ETag is unique, so each conditional PUT of an
// earlier group with the same name fails.
func (r *Ruler) resetGroupDocument(ctx context.Context, key string) error {
	data, err := r.encodeGroupDocument(groupDocument{}, rand.Uint64())
	if err != nil {
		return err
	}
	return r.config.Bucket.Put(ctx, key, data)
}

func (d *groupDocument) increaseRevision() {
	d.Revision++
	d.revisionTime, d.revisionSize, d.cleanupTime = d.Time, d.summary.size, time.Time{}
}

// setAlerts advances d to alerts. It adds a delivery to receivers for each alert that begins to fire, and the result of
// resolve, if that is valid, for each one that stops.
func (d *groupDocument) setAlerts(alerts storedAlerts, receivers []string, resolve resolveFunction) {
	previous := *d
	d.storedAlerts, d.summary = alerts, alerts.Rules.summarize()
	// A document that is far larger than its alerts is rewritten, so that it is bounded as they are.
	if d.summary.stateDigest != previous.summary.stateDigest || previous.Time.IsZero() ||
		d.revisionSize > 2*d.summary.size ||
		d.summary.hasPending && d.Time.Sub(d.revisionTime).Abs() >= pendingSaveInterval {
		d.increaseRevision()
	}
	if d.summary.firingDigest == previous.summary.firingDigest {
		return
	}
	d.Undelivered, d.Resolutions = cloneMap(d.Undelivered), cloneMap(d.Resolutions)
	previousKeys, firingKeys := previous.Rules.indexFiringAlerts(), d.Rules.indexFiringAlerts()
	for labels := range firingKeys {
		if delete(d.Resolutions, labels); previousKeys[labels] == "" && len(receivers) > 0 {
			d.Undelivered[labels] = delivery{d.Revision, receivers}
		}
	}
	for labels, ruleKey := range previousKeys {
		if firingKeys[labels] != "" {
			continue
		}
		if item, isValid := resolve(ruleKey, previous.Rules[ruleKey][labels]); isValid {
			d.Resolutions[labels] = item
		} else {
			delete(d.Undelivered, labels)
		}
	}
}

// resolveFunction returns the resolution of alert. isValid is false if the group no longer has the rule.
type resolveFunction func(ruleKey string, alert Alert) (_ resolution, isValid bool)

// cloneMap is maps.Clone with a result that is never nil.
func cloneMap[Value any](source map[string]Value) map[string]Value {
	return maps.Collect(maps.All(source))
}

// acknowledgeAlerts records that receiver has accepted the alerts of accepted as firing.
func (d *groupDocument) acknowledgeAlerts(receiver string, accepted map[string]delivery) {
	d.Undelivered = cloneMap(d.Undelivered)
	for labels, sent := range accepted {
		// The alert may have ended and begun again during the request.
		if current := d.Undelivered[labels]; current.Revision == sent.Revision {
			d.Undelivered[labels] = current.omitReceivers(func(id string) bool { return id == receiver })
		}
	}
	maps.DeleteFunc(d.Undelivered, func(_ string, item delivery) bool { return len(item.Receivers) == 0 })
	d.increaseRevision()
}

// pruneResolutions removes the expired resolutions and, oldest first, those beyond maxBytes. Resolutions of earlier
// evaluations may fill only maxEarlierBytes. Alertmanager resolves the alert of a removed one after getAlertLifetime.
func (d *groupDocument) pruneResolutions(now time.Time, maxBytes, maxEarlierBytes int) (size, droppedCount int) {
	compareAges := func(a, b string) int { return d.Resolutions[b].EndsAt.Compare(d.Resolutions[a].EndsAt) }
	var removed []string
	for _, labels := range slices.SortedFunc(maps.Keys(d.Resolutions), compareAges) {
		item := d.Resolutions[labels]
		_, isUndelivered := d.Undelivered[labels]
		if item.EndsAt.Before(d.Time) {
			maxBytes = maxEarlierBytes
		}
		isRetained := now.Before(item.ExpiresAt) || isUndelivered && now.Sub(item.EndsAt) < maxUndeliveredAge
		if isRetained && size+item.measureBytes() <= maxBytes {
			size += item.measureBytes()
		} else if removed = append(removed, labels); isUndelivered {
			droppedCount++
		}
	}
	if len(removed) > 0 {
		d.Undelivered, d.Resolutions = cloneMap(d.Undelivered), cloneMap(d.Resolutions)
		d.cleanupTime = cmp.Or(d.cleanupTime, now)
	}
	for _, labels := range removed {
		delete(d.Undelivered, labels)
		delete(d.Resolutions, labels)
	}
	return size, droppedCount
}

// getNotificationDigest changes with the notifications for receiver, and is 0 without any.
func (d *groupDocument) getNotificationDigest(receiver string) uint64 {
	digest := d.summary.firingDigest
	for labels, item := range d.Resolutions {
		if digest += xxh3.HashStringSeed(labels, uint64(item.EndsAt.UnixNano())); d.Undelivered[labels].isAwaitedBy(receiver) {
			digest++
		}
	}
	return digest
}

// alertSummary compares alerts. The digests ignore values and annotations, which change in every evaluation.
type alertSummary struct {
	stateDigest, firingDigest uint64
	size                      int
	hasPending                bool
}

func (g groupAlerts) summarize() (summary alertSummary) {
	var text []byte
	for ruleKey, alerts := range g {
		for labels, alert := range alerts {
			text = fmt.Appendln(text[:0], ruleKey, labels, alert.State,
				alert.ActiveAt.UnixNano(), alert.KeepFiringSince.Unix())
			summary.stateDigest += xxh3.Hash(text)
			summary.size += alert.measureBytes()
			if alert.State == stateFiring {
				summary.firingDigest += xxh3.Hash(text)
			} else {
				summary.hasPending = true
			}
		}
	}
	return summary
}

// indexFiringAlerts returns the key of a rule for the labels of each firing alert.
func (g groupAlerts) indexFiringAlerts() map[string]string {
	ruleKeys := map[string]string{}
	for ruleKey, alerts := range g {
		for labels, alert := range alerts {
			if alert.State == stateFiring {
				ruleKeys[labels] = max(ruleKeys[labels], ruleKey)
			}
		}
	}
	return ruleKeys
}

// fitAlerts returns g if it has at most maxBytes, or else a copy without annotations, or else nil. The next evaluation
// adds the annotations again.
func (g groupAlerts) fitAlerts(maxBytes int) groupAlerts {
	if g.summarize().size <= maxBytes {
		return g
	}
	result := groupAlerts{}
	for ruleKey, alerts := range g {
		result[ruleKey] = alertSet{}
		for labels, alert := range alerts {
			alert.Annotations = map[string]string{}
			result[ruleKey][labels] = alert
		}
	}
	if result.summarize().size > maxBytes {
		return nil
	}
	return result
}
