package ruler

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

// The values of RuleStatus.Type.
const (
	typeAlerting  = "alerting"
	typeRecording = "recording"
)

// GroupStatus is the result of a group's last evaluation. Its JSON is that of the Prometheus API.
type GroupStatus struct {
	Name              string       `json:"name" cbor:"1,keyasint"`
	Namespace         string       `json:"file" cbor:"2,keyasint"`
	IntervalSeconds   float64      `json:"interval" cbor:"3,keyasint"`
	Limit             int          `json:"limit" cbor:"4,keyasint"`
	LastEvaluation    time.Time    `json:"lastEvaluation" cbor:"5,keyasint"`
	EvaluationSeconds float64      `json:"evaluationTime" cbor:"6,keyasint"`
	Rules             []RuleStatus `json:"rules" cbor:"7,keyasint"`
}

// RuleStatus is the result of a rule's last evaluation. A recording rule has no State and no Alerts.
type RuleStatus struct {
	Type                 string            `json:"type" cbor:"1,keyasint"`
	Name                 string            `json:"name" cbor:"2,keyasint"`
	Query                string            `json:"query" cbor:"3,keyasint"`
	ForSeconds           float64           `json:"duration" cbor:"4,keyasint"`
	KeepFiringForSeconds float64           `json:"keepFiringFor" cbor:"5,keyasint"`
	Labels               map[string]string `json:"labels" cbor:"6,keyasint"`
	Annotations          map[string]string `json:"annotations" cbor:"7,keyasint"`
	State                string            `json:"state,omitzero" cbor:"8,keyasint"`
	Alerts               []Alert           `json:"alerts,omitzero" cbor:"9,keyasint"`
	Health               string            `json:"health" cbor:"10,keyasint"`
	LastError            string            `json:"lastError" cbor:"11,keyasint"`
	LastEvaluation       time.Time         `json:"lastEvaluation" cbor:"12,keyasint"`
	EvaluationSeconds    float64           `json:"evaluationTime" cbor:"13,keyasint"`
}

// evaluation is the immutable result of evaluating a group once.
type evaluation struct {
	time   time.Time
	alerts groupAlerts
	// outcomes has an element for each rule.
	outcomes []ruleOutcome
}

type ruleOutcome struct {
	duration time.Duration
	err      error
	// hasResult is set if the query has succeeded.
	hasResult bool
}

// newGroupStatus takes the result of getCompleteGroup.
func (g *groupRunner) newGroupStatus(group Group) GroupStatus {
	last := g.last.Load()
	result := GroupStatus{Name: group.Name, Namespace: g.id.namespace, IntervalSeconds: group.getInterval().Seconds(), Limit: group.Limit, LastEvaluation: last.time}
	for index, key := range g.ruleKeys {
		outcome := last.outcomes[index]
		if outcome.err == nil && group.Rules[index].Record != "" && g.hasSampleFailure(key) {
			outcome.err = errRemoteWrite
		}
		result.Rules = append(result.Rules, newRuleStatus(group.Rules[index], last.time, outcome, last.alerts[key]))
		result.EvaluationSeconds += outcome.duration.Seconds()
	}
	return result
}

func newRuleStatus(rule Rule, evaluationTime time.Time, outcome ruleOutcome, alerts alertSet) RuleStatus {
	result := RuleStatus{
		Type: typeRecording, Name: rule.getName(), Query: rule.Expression,
		ForSeconds: time.Duration(rule.For).Seconds(), KeepFiringForSeconds: time.Duration(rule.KeepFiringFor).Seconds(),
		// Clients expect an empty object, not null.
		Labels: maps.Collect(maps.All(rule.Labels)), Annotations: maps.Collect(maps.All(rule.Annotations)),
		Health: "ok", LastEvaluation: evaluationTime, EvaluationSeconds: outcome.duration.Seconds(),
	}
	if evaluationTime.IsZero() {
		result.Health = "unknown"
	} else if outcome.err != nil {
		result.Health = "err"
		result.LastError = outcome.err.Error()
	}
	if rule.Alert == "" {
		return result
	}
	result.Type = typeAlerting
	result.State = stateInactive
	result.Alerts = []Alert{}
	for _, key := range slices.Sorted(maps.Keys(alerts)) {
		result.Alerts = append(result.Alerts, alerts[key])
		if result.State != stateFiring {
			result.State = alerts[key].State
		}
	}
	return result
}

func compareGroupStatuses(a, b GroupStatus) int {
	return cmp.Or(cmp.Compare(a.Namespace, b.Namespace), cmp.Compare(a.Name, b.Name))
}
