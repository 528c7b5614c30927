package ruler

import (
	"cmp"
	"fmt"
	"maps"
	"strconv"
	"strings"
	"time"

	prometheusmodel "github.com/prometheus/common/model"

	"ringlog/internal/logql"
	"ringlog/internal/logql/linetemplate"
	"ringlog/internal/model"
	"ringlog/internal/sched/checkpoint"
)

// The states of a rule. An alert has one of the last two.
const (
	stateInactive = "inactive"
	statePending  = "pending"
	stateFiring   = "firing"
)

// maxTenantAlertBytes limits the memory of the alerts of one tenant.
const maxTenantAlertBytes = maxAccountBytes

// The memory of an alert, and of one of its labels or annotations, beyond their texts.
const (
	alertOverheadBytes = 512
	labelOverheadBytes = 64
)

// Alert is one series of an alerting rule. Its JSON is that of the Prometheus API.
type Alert struct {
	Labels      map[string]string `json:"labels" cbor:"1,keyasint"`
	Annotations map[string]string `json:"annotations" cbor:"2,keyasint"`
	State       string            `json:"state" cbor:"3,keyasint"`
	ActiveAt    time.Time         `json:"activeAt" cbor:"4,keyasint"`
	// KeepFiringSince is the first evaluation in which the series of a firing alert was absent.
	KeepFiringSince time.Time `json:"keepFiringSince,omitzero" cbor:"5,keyasint"`
	Value           string    `json:"value" cbor:"6,keyasint"`
}

// alertSet holds the alerts of one rule, by the text of their labels. It is immutable once advanceAlerts has returned it.
type alertSet map[string]Alert

// measureBytes counts texts as they are stored and sent, in JSON.
func (a Alert) measureBytes() int {
	const escapeGrowthBytes = len(`\u0000`) - 1
	size := alertOverheadBytes
	for _, texts := range []map[string]string{a.Labels, a.Annotations} {
		for name, text := range texts {
			size += labelOverheadBytes + len(name) + len(text)
			for index := range len(text) {
				if code := text[index]; code < ' ' && code != '\n' || code == '<' || code == '>' || code == '&' {
					size += escapeGrowthBytes
				}
			}
		}
	}
	return size
}

func (s alertSet) measureBytes() (size int) {
	for _, alert := range s {
		size += alert.measureBytes()
	}
	return size
}

func (s alertSet) hasPending() bool {
	for _, alert := range s {
		if alert.State == statePending {
			return true
		}
	}
	return false
}

// delayPending returns s after a period of duration that does not count toward `for`.
func (s alertSet) delayPending(duration time.Duration) alertSet {
	if duration <= 0 {
		return s
	}
	delayed := maps.Clone(s)
	for labels, alert := range s {
		if alert.State == statePending {
			alert.ActiveAt = alert.ActiveAt.Add(duration)
			delayed[labels] = alert
		}
	}
	return delayed
}

// buildAlerts returns an alert without a state for each of series. It fails once they need more than maxBytes.
func buildAlerts(rule Rule, series []logql.Series, maxBytes int, checkpoints *checkpoint.Counter) (alertSet, error) {
	if len(series) == 0 {
		return nil, nil
	}
	labelTemplates, labelErr := compileTemplates(rule.Labels)
	annotationTemplates, annotationErr := compileTemplates(rule.Annotations)
	if err := cmp.Or(labelErr, annotationErr); err != nil {
		return nil, err
	}
	alerts := alertSet{}
	for _, item := range series {
		sample := linetemplate.Sample{Labels: item.Labels, Timestamp: item.Points[0].Timestamp, Value: item.Points[0].Value}
		alert := Alert{Labels: item.Labels.Map(), Annotations: map[string]string{}, Value: strconv.FormatFloat(sample.Value, 'e', -1, 64)}
		expandTemplates(alert.Labels, labelTemplates, sample, checkpoints)
		expandTemplates(alert.Annotations, annotationTemplates, sample, checkpoints)
		alert.Labels[prometheusmodel.AlertNameLabel] = rule.Alert
		key := model.LabelsFromMap(alert.Labels).String()
		if _, isDuplicate := alerts[key]; isDuplicate {
			return nil, newDuplicateError(key)
		}
		alerts[key] = alert
		size := alert.measureBytes()
		if maxBytes -= size; maxBytes < 0 {
			return nil, fmt.Errorf("the rule has %d series, and the tenant's alerts would exceed %d bytes or its share of the node's memory", len(series), maxTenantAlertBytes)
		}
		if err := checkpoints.AddWork(size); err != nil {
			return nil, err
		}
	}
	return alerts, nil
}

func newDuplicateError(labels string) error {
	return fmt.Errorf("several series have the labels %.500s after the rule's labels are applied", labels)
}

// expandTemplates sets a member of destination for each template, or deletes it if the output is empty. A template that
// fails gives its error as the text, since the alert must be sent anyway.
func expandTemplates(destination map[string]string, templates map[string]*linetemplate.Executor, sample linetemplate.Sample, checkpoints *checkpoint.Counter) {
	for name, executor := range templates {
		executor.Checkpoints = checkpoints
		text, err := executor.Append(nil, sample)
		if err != nil {
			text = fmt.Appendf(nil, "<error expanding template: %v>", err)
		}
		destination[name] = strings.ToValidUTF8(string(text[:min(len(text), maxTextBytes)]), "\uFFFD")
		if len(text) == 0 {
			delete(destination, name)
		}
	}
}

// advanceAlerts returns the alerts after an evaluation at now that found present.
// keep_firing_for prolongs only the alerts that fit in maxBytes beside present.
func advanceAlerts(rule Rule, previous, present alertSet, now time.Time, maxBytes int) alertSet {
	next := alertSet{}
	for key, alert := range present {
		alert.ActiveAt = now
		alert.State = statePending
		if earlier, exists := previous[key]; exists {
			alert.ActiveAt = earlier.ActiveAt
			alert.State = earlier.State
		}
		if now.Sub(alert.ActiveAt) >= time.Duration(rule.For) {
			alert.State = stateFiring
		}
		next[key] = alert
	}
	freeBytes := maxBytes - next.measureBytes()
	for key, alert := range previous {
		if _, isPresent := present[key]; isPresent || alert.State != stateFiring {
			continue
		}
		if alert.KeepFiringSince.IsZero() {
			alert.KeepFiringSince = now
		}
		if now.Sub(alert.KeepFiringSince) < time.Duration(rule.KeepFiringFor) && alert.measureBytes() <= freeBytes {
			freeBytes -= alert.measureBytes()
			next[key] = alert
		}
	}
	return next
}
