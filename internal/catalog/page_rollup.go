package catalog

import (
	"context"
	"maps"
	"slices"
	"time"
)

const (
	// maxExcludedObjects bounds the ExcludedObjects of a leaf.
	maxExcludedObjects = 128
	// minUnsealedRollupAge is the age of its newest entry from which commits rarely rewrite an interior page.
	minUnsealedRollupAge = 24 * time.Hour
)

// buildPageRollup returns the stored roll-up of content, or nil if it gets none. That of an interior page costs a read for
// each child, so the pages that each commit of slices rewrites get none.
func (s *Store) buildPageRollup(ctx context.Context, tenant string, content *page) ([]byte, error) {
	cutoff := s.environment.Now().Add(-minUnsealedRollupAge).UnixNano()
	if slices.ContainsFunc(content.Children, func(child pageReference) bool {
		return child.RollupLength == 0 || child.UnsealedCount > 0 && child.TimeRange.Max > cutoff
	}) {
		return nil, nil
	}
	builder := rollupBuilder{valuesByLabel: map[string]stringSet{}, services: stringSet{}, metadataNames: stringSet{}, totals: Totals{}}
	builder.addObjects(OmitSpareObjects(content.Objects))
	err := s.visitRollups(ctx, tenant, content.Children, func(_ pageReference, rollup *Rollup) { builder.addRollup(rollup) })
	if err != nil || builder.isIncomplete {
		return nil, nil //nolint:nilerr // A damaged page must not fail the commits to its siblings.
	}
	return builder.encodeRollup()
}

type stringSet map[string]bool

func (s stringSet) addAll(values []string) {
	for _, value := range values {
		s[value] = true
	}
}

func (s stringSet) listSorted() []string { return slices.Sorted(maps.Keys(s)) }

// rollupBuilder merges the roll-ups of distinct objects.
type rollupBuilder struct {
	// valuesByLabel has each label name. The set is nil unless every roll-up with that name lists its values.
	valuesByLabel           map[string]stringSet
	services, metadataNames stringSet
	// totals is nil unless every roll-up has them.
	totals       Totals
	excluded     []Object
	isIncomplete bool
}

// addObjects excludes the objects without totals if they are few, so that one late line does not cost a leaf its totals.
func (b *rollupBuilder) addObjects(objects []Object) {
	otherCount := 0
	for index := range objects {
		if !objects[index].hasTotals() {
			otherCount++
		}
	}
	keepsTotals := otherCount <= min(maxExcludedObjects, len(objects)/2)
	// Most objects of a leaf repeat the names and the services of another one.
	isAdded := map[string]bool{}
	for index := range objects {
		switch object := &objects[index]; {
		case keepsTotals && object.hasTotals():
			b.addRollup(object.GetRollup())
		case keepsTotals:
			b.excluded = append(b.excluded, *object)
		case !isAdded[string(object.Rollup)]:
			isAdded[string(object.Rollup)] = true
			b.addRollup((&Object{Rollup: object.Rollup}).GetRollup())
		}
	}
}

func (b *rollupBuilder) addRollup(rollup *Rollup) {
	if b.isIncomplete = b.isIncomplete || rollup == nil || len(b.valuesByLabel)+len(b.services) >= maxPageRollupBytes/2; b.isIncomplete {
		return
	}
	for _, name := range rollup.LabelNames {
		values, isKnown := b.valuesByLabel[name]
		if !isKnown {
			values = stringSet{}
		}
		if added := rollup.LabelValues[name]; len(added) == 0 || len(values) > maxPageLabelValues {
			values = nil
		} else if values != nil {
			values.addAll(added)
		}
		b.valuesByLabel[name] = values
	}
	b.services.addAll(rollup.Services)
	b.metadataNames.addAll(rollup.MetadataNames)
	b.excluded = append(b.excluded, rollup.ExcludedObjects...)
	if b.totals != nil && (len(rollup.Totals) == 0 || rollup.VisitTotals(b.totals.addTotal) != nil || len(b.totals) > maxPageTotals) {
		b.totals = nil
	}
}

// encodeRollup omits the details if they are too large, and returns nil if the remainder is too.
func (b *rollupBuilder) encodeRollup() (encoded []byte, err error) {
	rollup := Rollup{LabelNames: slices.Sorted(maps.Keys(b.valuesByLabel)), Services: b.services.listSorted(), ExcludedObjects: b.excluded}
	if len(b.totals) > 0 {
		detailed := rollup
		detailed.MetadataNames, detailed.LabelValues = b.metadataNames.listSorted(), map[string][]string{}
		for name, values := range b.valuesByLabel {
			if values != nil {
				detailed.LabelValues[name] = values.listSorted()
			}
		}
		if err = detailed.SetTotals(b.totals); err == nil {
			encoded, err = encodeWithinLimit(&detailed, maxDetailedPageRollupBytes)
		}
	}
	if len(encoded) == 0 && err == nil {
		encoded, err = encodeWithinLimit(&rollup, maxPageRollupBytes)
	}
	if len(encoded) == 0 {
		return nil, err
	}
	return rollupFormat.Wrap(encoded), nil
}
