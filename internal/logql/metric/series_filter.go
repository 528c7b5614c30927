package metric

import (
	"slices"

	"github.com/zeebo/xxh3"

	"ringlog/internal/logql/syntax"
	"ringlog/internal/model"
)

// hashBucketCount is the number of values of a SeriesFilter's hash, and so the limit on the passes of one aggregation.
const hashBucketCount = 1024

// SeriesFilter selects the series whose key labels have a hash from FirstBucket up to EndBucket.
type SeriesFilter struct {
	// Names lists the key labels or, with Without, all other labels.
	Names       []string `cbor:"1,keyasint,omitempty"`
	Without     bool     `cbor:"2,keyasint,omitempty"`
	FirstBucket int      `cbor:"3,keyasint"`
	EndBucket   int      `cbor:"4,keyasint"`
}

func (f *SeriesFilter) selectsSeries(labels model.Metadata, seed uint64) bool {
	hash := seed
	for name, value := range labels.All() {
		if slices.Contains(f.Names, string(name)) != f.Without {
			hash = xxh3.HashSeed(value, hash)
		}
	}
	bucket := int(hash % hashBucketCount)
	return f.FirstBucket <= bucket && bucket < f.EndBucket
}

// SetFilters makes p ignore the entries of each series that one of filters does not select. p must be empty.
func (p *Partial) SetFilters(filters []SeriesFilter) { p.filters = filters }

// resolveSeries is getSeries for the labels of a sample.
func (p *Partial) resolveSeries(labels model.Metadata) (*paneSeries, error) {
	for index := range p.filters {
		// The seeds differ, so that a filter divides the series of an earlier one with the same key labels.
		if !p.filters[index].selectsSeries(labels, uint64(index)) {
			return &p.ignored, nil
		}
	}
	return p.getSeries(labels)
}

// findKeyLabels returns the labels that no operator of tree changes, and that are equal in all series that one combines. The
// vector of tree is therefore the union of its vectors for any division of the leaves' series by those labels.
func findKeyLabels(tree syntax.Expr) syntax.Grouping {
	allLabels := syntax.Grouping{Without: true}
	if syntax.IsScalar(tree) {
		return allLabels
	}
	switch node := tree.(type) {
	case *syntax.RangeAggregation:
		if node.Grouping != nil {
			return *node.Grouping
		}
		if node.Function != syntax.AbsentOverTime {
			return allLabels
		}
	case *syntax.VectorAggregation:
		if syntax.IsScalar(node.Operand) {
			break
		}
		if node.Function.IsSort() {
			return findKeyLabels(node.Operand)
		}
		if node.Grouping != nil {
			return intersectGroupings(findKeyLabels(node.Operand), *node.Grouping)
		}
	case *syntax.LabelReplace:
		if !syntax.IsScalar(node.Operand) {
			return intersectGroupings(findKeyLabels(node.Operand), syntax.Grouping{Without: true, Names: []string{node.Target}})
		}
	case *syntax.Binary:
		common := intersectGroupings(findKeyLabels(node.Left), findKeyLabels(node.Right))
		if node.Matching == nil {
			return common
		}
		return intersectGroupings(common, node.Matching.Labels)
	}
	return syntax.Grouping{}
}

func intersectGroupings(a, b syntax.Grouping) syntax.Grouping {
	if a.Without && b.Without {
		return syntax.Grouping{Without: true, Names: slices.Concat(a.Names, b.Names)}
	}
	if a.Without {
		a, b = b, a
	}
	isOmitted := func(name string) bool { return slices.Contains(b.Names, name) == b.Without }
	return syntax.Grouping{Names: slices.DeleteFunc(slices.Clone(a.Names), isOmitted)}
}
