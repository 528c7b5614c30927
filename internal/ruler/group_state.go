package ruler

import (
	"fmt"
	"maps"
	"time"

	"github.com/zeebo/xxh3"

	"ringlog/internal/bucket"
)

// groupAlerts holds the alerts of the rules of a group that have any, by getRuleKeys.
type groupAlerts map[string]alertSet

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

// groupState is the alerts of a group as of one evaluation. Its maps are immutable.
type groupState struct {
	time    time.Time
	alerts  groupAlerts
	summary alertSummary
	// resolutions holds the alerts that have recently stopped firing, by the text of their labels.
	resolutions map[string]resolution
	// copiedStartTimes holds the StartsAt of the resolutions with WasSent in the latest copy. This node may have yet to evaluate their ends.
	copiedStartTimes map[string]time.Time
	// undeliveredStartTimes holds the marks of the latest copy whose alerts fire in the latest object of another node.
	undeliveredStartTimes map[string]time.Time
	// predecessorTime is the time up to which another node was responsible for the notifications.
	predecessorTime time.Time
	// evaluatedTime is the time of the last evaluation, on any node, in which not all queries have failed.
	evaluatedTime time.Time
	// adoptedTime is that of the latest alerts of another node that the state has taken in, and copyTime that of the latest copy.
	adoptedTime, copyTime time.Time
	// adoptionTime is when the state has last taken in the alerts or resolutions of another node.
	adoptionTime time.Time
	// initialETag is that of the object from resetAlerts, if the state derives from it. It distinguishes groups with one name.
	initialETag bucket.ETag
	// evaluatedSince holds, for each rule whose last query has succeeded on this node, the time from which every due one has.
	evaluatedSince map[string]time.Time
	hasFailedQuery bool
	// isUnverified is set from a start, a gap or a failed query until the stored alerts are read: another node may know more.
	isUnverified bool
	// interruptionTime is when this node has last started, or noticed a gap or a failed query. A takeover is no interruption.
	interruptionTime time.Time
	// changeCount is the one of the alertStore when the state last took in the stored alerts.
	changeCount int64
}

// mayLackUnsavedAlerts reports whether another evaluator may know more than s and the stored alerts, as just after an outage of the bucket.
func (s *groupState) mayLackUnsavedAlerts() bool {
	return s.hasFailedQuery || time.Since(s.interruptionTime) < takeoverTimeout
}

// alertSummary compares alerts without holding them. The digests ignore values and annotations, which change in every evaluation.
type alertSummary struct {
	stateDigest, firingDigest uint64
	size                      int
	hasPending                bool
}

func (g groupAlerts) summarize() (summary alertSummary) {
	var text []byte
	for ruleKey, alerts := range g {
		for labels, alert := range alerts {
			text = fmt.Appendln(text[:0], ruleKey, labels, alert.State, alert.ActiveAt.UnixNano(), alert.KeepFiringSince.Unix())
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

// mergeStored returns the alerts of state and of another node's object, as of the later of their times. The results of this node's
// own queries stand, but the object knows better when an alert began that was present in all of them.
func (g *groupRunner) mergeStored(object storedAlerts) (groupAlerts, time.Time) {
	if object.Time.After(g.state.time) {
		return object.Rules, object.Time
	}
	merged := groupAlerts{}
	for key, stored := range object.Rules {
		merged[key] = stored.delayPending(g.state.time.Sub(object.Time))
	}
	for index, key := range g.ruleKeys {
		since, isEvaluated := g.state.evaluatedSince[key]
		if !isEvaluated {
			continue
		}
		alerts, stored := maps.Clone(g.state.alerts[key]), object.Rules[key].delayPending(since.Sub(object.Time)-g.group.getInterval())
		for labels, alert := range alerts {
			if alert.ActiveAt.After(since) {
				continue
			}
			alert.ActiveAt, alert.State = since, statePending
			if earlier, exists := stored[labels]; exists && !earlier.ActiveAt.After(since) {
				alert.ActiveAt, alert.State = earlier.ActiveAt, earlier.State
			}
			if g.state.time.Sub(alert.ActiveAt) >= time.Duration(g.group.Rules[index].For) {
				alert.State = stateFiring
			}
			alerts[labels] = alert
		}
		if merged[key] = alerts; len(alerts) == 0 {
			delete(merged, key)
		}
	}
	return merged, g.state.time
}

// omitAnnotations returns a smaller copy of g. The next evaluation adds the annotations again.
func (g groupAlerts) omitAnnotations() groupAlerts {
	result := groupAlerts{}
	for ruleKey, alerts := range g {
		result[ruleKey] = alertSet{}
		for labels, alert := range alerts {
			alert.Annotations = map[string]string{}
			result[ruleKey][labels] = alert
		}
	}
	return result
}
