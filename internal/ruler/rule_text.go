package ruler

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/zeebo/xxh3"

	"ringlog/internal/bucket/document"
)

// A group keeps its expressions and templates in memory only within the node's quota for rules. Any other group takes them from the
// cache, or from the bucket, for each evaluation. So the number of tenants changes the cost of their rules, and not which ones run.

const (
	// maxBorrowedTextBytes bounds the texts of the evaluations in progress that are beyond the quota.
	maxBorrowedTextBytes = 16 << 20
	// maxParallelDocumentBytes bounds the encoded documents that a node reads at once, apart from those below minLimitedDocumentBytes.
	maxParallelDocumentBytes = 4 * maxRulesBytes
	minLimitedDocumentBytes  = 16 << 10

	// The memory of a group's runner, and of each of its rules, without their texts.
	groupOverheadBytes = 8 << 10
	ruleOverheadBytes  = 256
	// workerOverheadBytes is the further memory of a group with alerts, mostly goroutine stacks. It displaces the cache, but no texts.
	workerOverheadBytes = 16 << 10
)

var (
	errEditedGroup = errors.New("the group has just been edited")
	errNoBucket    = errors.New("this node cannot read the bucket")
)

// documentKey identifies one version of a tenant's rules.
type documentKey struct {
	tenant  string
	version uint64
}

// groupText describes the expressions, labels and annotations of a group.
type groupText struct {
	// digest is that of the whole group.
	digest xxh3.Uint128
	size   int
	// isResident is false if the runner's group lacks them.
	isResident bool
}

func describeText(group Group) groupText {
	encoded, _ := json.Marshal(group) // A Group has only texts and numbers.
	text := groupText{digest: xxh3.Hash128(encoded), size: group.measureTextBytes()}
	for _, rule := range group.Rules {
		text.size += labelOverheadBytes * (len(rule.Labels) + len(rule.Annotations))
	}
	return text
}

// retainText keeps the texts of g.group if they fit in the tenant's account.
func (g *groupRunner) retainText() {
	overheadBytes := groupOverheadBytes + ruleOverheadBytes*len(g.group.Rules)
	g.ruleMemory.setSize(overheadBytes)
	if g.text.isResident = g.text.size <= g.ruleMemory.getFreeBytes(); g.text.isResident {
		g.ruleMemory.setSize(overheadBytes + g.text.size)
		return
	}
	rules := make([]Rule, len(g.group.Rules))
	for index, rule := range g.group.Rules {
		rules[index] = Rule{Alert: rule.Alert, Record: rule.Record, For: rule.For, KeepFiringFor: rule.KeepFiringFor}
	}
	g.group.Rules = rules
}

// readDocument is ReadAndMark within the node's limit on the documents in progress.
func (r *Ruler) readDocument(ctx context.Context, tenant string, known document.Snapshot[Namespaces]) (document.Snapshot[Namespaces], error) {
	if size := min(r.latestListing.Load().Stamps[tenant].Size, maxRulesBytes); size >= minLimitedDocumentBytes {
		if err := r.documentBytes.Acquire(ctx, size); err != nil {
			return known, err
		}
		defer r.documentBytes.Release(size)
	}
	return r.getRulesDocument(tenant).ReadAndMark(ctx, known)
}

func (n Namespaces) measureBytes() (size int64) {
	for _, groups := range n {
		for _, group := range groups {
			size += int64(describeText(group).size + ruleOverheadBytes*len(group.Rules))
		}
	}
	return size
}

// loadDocument returns the rules in the applied version, or in a later one.
func (t *tenantRunner) loadDocument(ctx context.Context) (Namespaces, error) {
	ctx, cancel := context.WithTimeout(ctx, takeoverTimeout)
	defer cancel()
	return t.documents.Load(ctx, documentKey{t.tenant, t.appliedVersion.Load()}, func() (Namespaces, int64, error) {
		if !t.config.CanReadBucket() {
			return nil, 0, errNoBucket
		}
		current, err := t.readDocument(ctx, t.tenant, document.Snapshot[Namespaces]{})
		return current.Value, current.Value.measureBytes(), err
	})
}

// getCompleteGroup returns g.group with its texts. It calls loadDocument only if they are not resident.
func (g *groupRunner) getCompleteGroup(loadDocument func() (Namespaces, error)) (Group, error) {
	if g.text.isResident {
		return g.group, nil
	}
	namespaces, err := loadDocument()
	if err != nil {
		return g.group, fmt.Errorf("the node has too many rules to keep them in memory, and cannot read them: %w", err)
	}
	group, _ := namespaces.findGroup(g.id.namespace, g.id.name) // A deleted group differs too.
	if describeText(group).digest != g.text.digest {
		g.reloadSignal.Notify()
		return g.group, errEditedGroup
	}
	return group, nil
}

// borrowRules returns the complete rules for one evaluation or, with an error, those of g.group. The caller must call release.
func (g *groupRunner) borrowRules(ctx context.Context) (_ []Rule, release func(), _ error) {
	if g.text.isResident {
		return g.group.Rules, func() {}, nil
	}
	size := int64(min(g.text.size, maxBorrowedTextBytes))
	if err := g.borrowedTextBytes.Acquire(ctx, size); err != nil {
		return g.group.Rules, func() {}, err
	}
	group, err := g.getCompleteGroup(func() (Namespaces, error) { return g.loadDocument(ctx) })
	return group.Rules, func() { g.borrowedTextBytes.Release(size) }, err
}
