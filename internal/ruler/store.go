package ruler

import (
	"context"
	"encoding/json"
	"maps"
	"slices"

	"ringlog/internal/bucket"
	"ringlog/internal/bucket/document"
	"ringlog/internal/catalog"
	"ringlog/internal/status"
)

const (
	formatVersion = 1
	indexKey      = "rules/index.json"
	rulesPrefix   = "rules/tenants/"

	// The limits of one tenant.
	maxGroupCount = 200
	maxRuleCount  = 1000
	maxRulesBytes = 1 << 20
)

// Grafana recognizes a ruler by these two texts.
var (
	// ErrNoGroups reports that a tenant or a namespace has no group.
	ErrNoGroups = status.Errorf(status.NotFound, "no rule groups found")
	errNoGroup  = status.Errorf(status.NotFound, "group does not exist")
)

// Namespaces holds the groups of one tenant. No namespace is empty.
type Namespaces map[string][]Group

func (n Namespaces) findIndex(namespace, name string) int {
	return slices.IndexFunc(n[namespace], func(group Group) bool { return group.Name == name })
}

// FindGroup fails with status.NotFound if the group does not exist.
func (n Namespaces) FindGroup(namespace, name string) (Group, error) {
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

// getIndexDocument addresses the sorted list of the tenants that have or had rules.
func getIndexDocument(store bucket.Bucket) document.Document[[]string] {
	return document.NewJSON[[]string](store, indexKey, formatVersion)
}

func getRulesDocument(store bucket.Bucket, tenant string) document.Document[Namespaces] {
	return document.NewJSON[Namespaces](store, catalog.FormatTenantKey(rulesPrefix, tenant), formatVersion)
}

// ReadRules returns the stored groups of tenant.
func (r *Ruler) ReadRules(ctx context.Context, tenant string) (Namespaces, error) {
	stored, err := getRulesDocument(r.config.Bucket, tenant).Read(ctx, document.Snapshot[Namespaces]{})
	return stored.Value, err
}

// SetGroup stores a result of ParseGroup, in place of the group with its name.
func (r *Ruler) SetGroup(ctx context.Context, tenant, namespace string, group Group) error {
	if err := validateName("the namespace", namespace); err != nil {
		return err
	}
	// The index comes first, so that no stored rule is unknown to the nodes.
	if _, err := getIndexDocument(r.config.Bucket).ReadAndUpdate(ctx, document.Snapshot[[]string]{}, func(current document.Snapshot[[]string], _ bool) (*[]string, error) {
		index, isListed := slices.BinarySearch(current.Value, tenant)
		if isListed {
			return nil, nil
		}
		return new(slices.Insert(slices.Clone(current.Value), index, tenant)), nil
	}); err != nil {
		return err
	}
	return r.updateRules(ctx, tenant, func(current document.Snapshot[Namespaces], _ bool) (*Namespaces, error) {
		groups := slices.Clone(current.Value[namespace])
		if index := current.Value.findIndex(namespace, group.Name); index >= 0 {
			groups[index] = group
		} else {
			groups = append(groups, group)
		}
		next := current.Value.withGroups(namespace, groups)
		return next, next.checkLimits()
	})
}

// DeleteGroups removes the group name or, if name is empty, all groups of namespace.
func (r *Ruler) DeleteGroups(ctx context.Context, tenant, namespace, name string) error {
	return r.updateRules(ctx, tenant, func(current document.Snapshot[Namespaces], mayHaveApplied bool) (*Namespaces, error) {
		groups := slices.DeleteFunc(slices.Clone(current.Value[namespace]), func(group Group) bool { return name == "" || group.Name == name })
		switch {
		case len(groups) < len(current.Value[namespace]):
			return current.Value.withGroups(namespace, groups), nil
		case mayHaveApplied:
			return nil, nil
		case name == "":
			return nil, ErrNoGroups
		}
		return nil, errNoGroup
	})
}

func (r *Ruler) updateRules(ctx context.Context, tenant string, modify document.Modifier[Namespaces]) error {
	if _, err := getRulesDocument(r.config.Bucket, tenant).ReadAndUpdate(ctx, document.Snapshot[Namespaces]{}, modify); err != nil {
		return err
	}
	r.announceChange(ctx, tenant)
	return nil
}
