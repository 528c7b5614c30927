package push

import (
	"bytes"
	"slices"
	"strings"

	"ringlog/internal/model"
)

const (
	// A pairLayout has at most maxLayoutPairs keys, of at most maxLayoutKeyBytes.
	maxLayoutPairs, maxLayoutKeyBytes = 64, 64
	// maxNewLayouts bounds the layouts that one push builds, and thereby its allocations.
	maxNewLayouts = 8
)

// pairLayout holds the result of normalizing and sorting one sequence of keys. The entries of one logging call have the same keys,
// so most entries only compare theirs with a layout. A sequence whose result depends on values or ranks has none.
type pairLayout struct {
	// names is sorted. Their bytes never change, so they outlive a replacement of the layout.
	names []layoutName
	// missedHash is the hash of the last sequence that did not match. Only a repeated one replaces names.
	missedHash uint64
}

// layoutName is the name of the pair at sourceIndex, which has key.
type layoutName struct {
	name        []byte
	key         string
	sourceIndex int
}

// pairLayouts is a direct-mapped cache.
type pairLayouts [32]pairLayout

// mergeByLayout is the fast path of mergePairs, for pairs that nothing has renamed. It fails if one is detected_level.
func (b *builder) mergeByLayout() (isMerged bool) {
	if b.layouts == nil {
		b.layouts = new(pairLayouts)
	}
	var hash uint64
	for index := range b.pairs {
		hash = (hash + 1 + uint64(len(b.pairs[index].key))) * 0x9E3779B97F4A7C15
	}
	layout := &b.layouts[hash>>32%uint64(len(b.layouts))]
	if b.applyLayout(layout.names) {
		return true
	}
	if layout.missedHash == hash && b.newLayoutCount < maxNewLayouts && len(b.pairs) <= maxLayoutPairs {
		b.newLayoutCount++
		layout.names = b.listLayoutNames()
	}
	layout.missedHash = hash
	return false
}

func (b *builder) applyLayout(names []layoutName) (isMatch bool) {
	if len(b.pairs) != len(names) {
		return false
	}
	sorted := slices.Grow(b.sparePairs[:0], len(names))[:len(names)]
	b.sparePairs = sorted
	for index := range names {
		expected, target := &names[index], &sorted[index]
		source := &b.pairs[expected.sourceIndex]
		if source.key != expected.key {
			return false
		}
		target.name, target.value, target.key, target.rank = expected.name, source.value, source.key, source.rank
	}
	b.pairs, b.sparePairs = sorted, b.pairs
	return true
}

// listLayoutNames returns nil if the pending pairs can have no layout.
func (b *builder) listLayoutNames() (names []layoutName) {
	b.normalizeNames()
	for index, pair := range b.pairs {
		hasName := func(other metadataPair) bool { return bytes.Equal(other.name, pair.name) }
		if len(pair.key) > maxLayoutKeyBytes || string(pair.name) == model.DetectedLevelLabel || slices.ContainsFunc(b.pairs[:index], hasName) {
			return nil
		}
	}
	for index, pair := range b.pairs {
		names = append(names, layoutName{slices.Clip(bytes.Clone(pair.name)), strings.Clone(pair.key), index})
	}
	slices.SortFunc(names, func(x, y layoutName) int { return bytes.Compare(x.name, y.name) })
	return names
}
