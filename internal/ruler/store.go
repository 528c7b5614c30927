package ruler

import (
	"context"
	"encoding/json"
	"maps"
	"slices"
	"sync"

	"ringlog/internal/bucket"
	"ringlog/internal/bucket/document"
	"ringlog/internal/catalog"
	"ringlog/internal/envelope"
	"ringlog/internal/parallel"
	"ringlog/internal/status"
	"ringlog/internal/tenant"
)

const (
	// DocumentPrefix precedes the tenant in the key of its rules.
	DocumentPrefix = "rules/tenants/"

	// The limits of one tenant.
	maxGroupCount = 200
	maxRuleCount  = 1000
	maxRulesBytes = 1 << 20
)

var rulesFormat = envelope.Format{Magic: "RRG", Version: 1}

// Grafana recognizes a ruler by these two texts.
var (
	errNoGroups = status.Errorf(status.NotFound, "no rule groups found")
	errNoGroup  = status.Errorf(status.NotFound, "group does not exist")
)

// Namespaces holds the groups of one tenant. No namespace is empty.
type Namespaces map[string][]Group

func (n Namespaces) findIndex(namespace, name string) int {
	return slices.IndexFunc(n[namespace], func(group Group) bool { return group.Name == name })
}

// findGroup fails with status.NotFound if the group does not exist.
func (n Namespaces) findGroup(namespace, name string) (Group, error) {
	if index := n.findIndex(namespace, name); index >= 0 {
		return n[namespace][index], nil
	}
	return Group{}, errNoGroup
}

// withGroups returns a copy of n in which namespace has groups.
func (n Namespaces) withGroups(namespace string, groups []Group) *Namespaces {
	next := Namespaces{}
	maps.Copy(next, n)
	next[namespace] = groups
	if len(groups) == 0 {
		delete(next, namespace)
	}
	return &next
}

func (n Namespaces) checkLimits() error {
	var groupCount, ruleCount int
	for _, groups := range n {
		groupCount += len(groups)
		for _, group := range groups {
			ruleCount += len(group.Rules)
		}
	}
	encoded, err := json.Marshal(n)
	if groupCount > maxGroupCount || ruleCount > maxRuleCount || len(encoded) > maxRulesBytes {
		return status.Errorf(status.InvalidArgument, "the tenant would have %d groups and %d rules in %d bytes; the limits are %d, %d and %d",
			groupCount, ruleCount, len(encoded), maxGroupCount, maxRuleCount, maxRulesBytes)
	}
	return err
}

func newRulesDocument(store bucket.Bucket, key string) document.Versioned[Namespaces] {
	rules := document.NewVersionedJSON[Namespaces](store, key, rulesFormat)
	rules.RepairAdvice = "the operator can restore the object's latest version, or empty it with DELETE /admin/tenants/ID/rules"
	return rules
}

func (r *Ruler) getRulesDocument(tenant string) document.Versioned[Namespaces] {
	rules := newRulesDocument(r.config.Bucket, catalog.FormatTenantKey(DocumentPrefix, tenant))
	rules.Tracker = &r.tracker
	return rules
}

// readRules returns the stored groups of tenant.
func (r *Ruler) readRules(ctx context.Context, tenant string) (Namespaces, error) {
	stored, _, err := r.getRulesDocument(tenant).ReadVerified(ctx, document.Snapshot[Namespaces]{})
	return stored.Value, err
}

// setGroup stores a result of ParseGroup, in place of the group with its name.
func (r *Ruler) setGroup(ctx context.Context, tenantID, namespace string, group Group) error {
	if err := validateName("the namespace", namespace); err != nil {
		return err
	}
	resetOnce := sync.OnceValue(func() error {
		return r.resetGroupDocument(ctx, formatAlertsKey(tenantID, groupID{namespace, group.Name}))
	})
	return r.updateRules(ctx, tenantID, func(current document.Snapshot[Namespaces], _ bool) (*Namespaces, error) {
		groups, index := slices.Clone(current.Value[namespace]), current.Value.findIndex(namespace, group.Name)
		if index >= 0 {
			groups[index] = group
		} else {
			groups = append(groups, group)
		}
		next := current.Value.withGroups(namespace, groups)
		if err := next.checkLimits(); err != nil || index >= 0 {
			return next, err
		}
		return next, resetOnce()
	})
}

// deleteGroups removes the group name or, if name is empty, all groups of namespace.
func (r *Ruler) deleteGroups(ctx context.Context, tenantID, namespace, name string) error {
	var alertKeys []string
	if err := r.updateRules(ctx, tenantID, func(current document.Snapshot[Namespaces], mayHaveApplied bool) (*Namespaces, error) {
		var groups []Group
		alertKeys = nil
		for _, group := range current.Value[namespace] {
			if name == "" || group.Name == name {
				alertKeys = append(alertKeys, formatAlertsKey(tenantID, groupID{namespace, group.Name}))
			} else {
				groups = append(groups, group)
			}
		}
		switch {
		case len(alertKeys) > 0:
			return current.Value.withGroups(namespace, groups), nil
		case mayHaveApplied:
			return nil, nil
		case name == "":
			return nil, errNoGroups
		}
		return nil, errNoGroup
	}); err != nil {
		return err
	}
	r.deleteAlerts(ctx, alertKeys)
	return nil
}

// deleteAlerts only frees space, since setGroup resets the alerts of a new group.
func (r *Ruler) deleteAlerts(ctx context.Context, keys []string) {
	if len(keys) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, outboxTimeout)
	defer cancel()
	err := parallel.Runner{}.RunTasks(len(keys), maxParallelRequests, func(index int) error { return r.config.Bucket.Delete(ctx, keys[index]) })
	if err != nil {
		r.config.Logger.Warn("cannot delete the alerts of a removed group", "error", err)
	}
}

func (r *Ruler) updateRules(ctx context.Context, tenantID string, modify document.Modifier[Namespaces]) error {
	if _, err := r.getRulesDocument(tenantID).Change(ctx, func(current document.Snapshot[Namespaces], mayHaveApplied bool) (*Namespaces, error) {
		if err := tenant.Reauthorize(ctx); err != nil {
			return nil, err
		}
		return modify(current, mayHaveApplied)
	}); err != nil {
		return err
	}
	r.announceChange(ctx, tenantID)
	return nil
}
