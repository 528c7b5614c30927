package snapshot

import (
	"sync/atomic"

	"ringlog/internal/block"
	"ringlog/internal/catalog"
)

// Each search of a large tenant lists about 100,000 objects, nearly all of which the previous one has listed too. The
// leaves of a manifest are immutable, so the queries of a node share the Section of each of their objects, with its
// key and its worker. A query then builds sections only for the root and for new leaves.

// sharedSectionBytes approximates the memory of a Section with its Object, its key and its bounds.
const sharedSectionBytes = 768

// leafKey names a leaf by its first object, so that a rewritten leaf usually replaces its predecessor in the cache. The
// resends of a large tenant rewrite dozens of leaves a second.
type leafKey struct {
	tenant      string
	firstObject catalog.ObjectID
}

type leafSections struct {
	id catalog.ObjectID
	// sections is parallel to the objects of the leaf. An element is nil until a query has selected its object.
	sections []atomic.Pointer[Section]
}

// newSection retains nothing of the page of listed, whose roll-ups can be large.
func newSection(listed *catalog.Object) *Section {
	built := &struct {
		section Section
		object  catalog.Object
	}{object: *listed}
	object := &built.object
	object.Rollup, object.RollupDetails = nil, nil
	sketchOffset, sketchLength := object.LocateIDSketch()
	built.section = Section{
		Key: object.Key(), Summary: object.Section, FirstKey: object.MinKey, LastKey: object.MaxKey,
		SortedRun: object.SortedRun, Object: object, IsJoined: object.IsJoined,
		IDSketch: block.Extent{Offset: sketchOffset, Length: sketchLength},
	}
	return &built.section
}

// addLeaf adds the objects of leaf, which has some, that request selects within the time range of sources.
func (r *Reader) addLeaf(request *Request, leaf catalog.Leaf, sources *Snapshot) {
	key := leafKey{request.Tenant, leaf.Objects[0].ID}
	shared, isCached := r.leaves.Get(key)
	if !isCached || shared.id != leaf.ID {
		shared = leafSections{leaf.ID, make([]atomic.Pointer[Section], len(leaf.Objects))}
		if leaf.ID != (catalog.ObjectID{}) {
			r.leaves.Set(key, shared, int64(len(leaf.Objects))*sharedSectionBytes)
		}
	}
	for index := range leaf.Objects {
		object := &leaf.Objects[index]
		if !object.Section.TimeRange.Overlaps(sources.TimeRange) || !request.selectsObject(object) {
			continue
		}
		section := shared.sections[index].Load()
		if section == nil {
			section = newSection(object)
			shared.sections[index].Store(section)
		}
		sources.Sections = append(sources.Sections, section)
	}
}
