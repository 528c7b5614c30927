package catalog

import (
	"context"
	"fmt"
	"math"
	"slices"

	"ringlog/internal/model"
)

const (
	contendedRootLeafCount = 8
	// maxPendingUploads bounds the pages that an editor uploads at once. A backlog of slices changes many leaves in
	// each commit.
	maxPendingUploads = 16
)

// treeEditor derives a new tree from a manifest. It uploads the changed pages and shares all others.
type treeEditor struct {
	base *Manifest
	// isContended lets the root list as many objects as contendedRootLeafCount leaves.
	isContended bool
	// replacedPages holds the keys of the pages that the new tree no longer refers to.
	replacedPages []string
	// uploaded may be nil.
	uploaded uploadedPages
	// pendingUploads store the pages that storePage has returned since the last call of runUploads.
	pendingUploads []func() error
}

// uploadedPages holds, by their first keys, the pages that refused attempts of one commit have uploaded. The next
// attempt reuses those that it needs again. It then takes only as long as a small commit, so those cannot starve it.
type uploadedPages map[sortKey][]uploadedPage

type uploadedPage struct {
	content   *page
	reference pageReference
}

// storePage returns a reference to a page with content, which is stored after the next call of runUploads.
func (e *treeEditor) storePage(ctx context.Context, content *page) (pageReference, error) {
	current, first := &e.base.snapshot.Value, content.summarize().First
	for _, other := range e.uploaded[first] {
		if other.reference.ID.Epoch >= current.MinEpoch && slices.Equal(other.content.Children, content.Children) &&
			slices.EqualFunc(other.content.Objects, content.Objects, func(a, b Object) bool { return a.hasSameFields(&b) }) {
			return other.reference, nil
		}
	}
	// The roll-up of an interior page is built from those that its children have in the bucket.
	if len(content.Children) > 0 || len(e.pendingUploads) == maxPendingUploads {
		if err := e.runUploads(); err != nil {
			return pageReference{}, err
		}
	}
	reference, upload, err := e.base.store.preparePage(ctx, e.base.tenant, current.Epoch, content)
	if err == nil && e.uploaded != nil {
		e.uploaded[first] = append(e.uploaded[first], uploadedPage{content, reference})
	}
	e.pendingUploads = append(e.pendingUploads, upload)
	return reference, err
}

func (e *treeEditor) runUploads() error {
	uploads := e.pendingUploads
	e.pendingUploads = nil
	return e.base.store.environment.RunTasks(len(uploads), maxPendingUploads,
		func(index int) error { return uploads[index]() })
}

// editRoot returns the root page with added and without removed, which are both sorted.
func (e *treeEditor) editRoot(ctx context.Context, added, removed []Object) (page, error) {
	tree, limits := e.base.snapshot.Value.Tree, e.base.store.limits
	if len(tree.Children) > 0 && tree.summarize().ObjectCount <= int64(limits.RootObjects/2) {
		var err error
		if tree, err = e.flattenTree(ctx); err != nil {
			return page{}, err
		}
	}
	recent, removedFromLeaves := applyEdits(tree.Objects, added, removed)
	var addedToLeaves []Object
	if len(recent) > limits.getRootCapacity(len(added)-len(removed)) && (!e.isContended || len(recent) > contendedRootLeafCount*limits.LeafObjects) {
		recent, addedToLeaves = nil, recent
	}
	edited, err := e.editPage(ctx, &page{Children: tree.Children}, addedToLeaves, removedFromLeaves)
	for err == nil && (len(edited.Objects) > 0 || len(edited.Children) > limits.Children) {
		var children []pageReference
		children, err = e.storePages(ctx, nil, edited)
		edited = page{Children: children}
	}
	if err == nil {
		err = e.runUploads()
	}
	return page{Objects: recent, Children: edited.Children}, err
}

// getRootCapacity returns the number of objects that the root keeps after a commit that grows the manifest by addedCount.
//
// Each commit writes the root, and each overflow a leaf. A series of such commits therefore writes the fewest objects with a
// capacity near the geometric mean of 2*addedCount and a leaf. At the default limits, that exceeds RootObjects from 5 objects on.
func (l PageLimits) getRootCapacity(addedCount int) int {
	return max(l.RootObjects, min(int(math.Sqrt(float64(2*max(addedCount, 0)*l.LeafObjects))), l.LeafObjects))
}

// flattenTree returns a root page that lists all objects itself.
func (e *treeEditor) flattenTree(ctx context.Context) (page, error) {
	var flat page
	_, err := e.base.walkPages(ctx, &e.base.snapshot.Value.Tree, Filter{TimeRange: model.AllTime}, func(visited *page) bool {
		flat.Objects = append(flat.Objects, visited.Objects...)
		for _, child := range visited.Children {
			e.replacedPages = append(e.replacedPages, child.ID.formatKey(e.base.tenant, pageSuffix))
		}
		return true
	})
	slices.SortFunc(flat.Objects, compareObjects)
	return flat, err
}

// editPage returns the new content of a leaf or interior page, which may be empty or exceed the page limits.
func (e *treeEditor) editPage(ctx context.Context, original *page, added, removed []Object) (page, error) {
	if len(original.Children) == 0 {
		objects, missing := applyEdits(original.Objects, added, removed)
		if len(missing) > 0 {
			return page{}, fmt.Errorf("%w: %s", ErrSuperseded, missing[0].Key())
		}
		return page{Objects: objects}, nil
	}
	var children []pageReference
	// pending joins consecutive edited children, so that pages that shrank are combined.
	var pending page
	for index, reference := range original.Children {
		addedCount, removedCount := len(added), len(removed)
		if index+1 < len(original.Children) {
			addedCount, _ = slices.BinarySearchFunc(added, original.Children[index+1].First, compareObjectToKey)
			removedCount, _ = slices.BinarySearchFunc(removed, original.Children[index+1].First, compareObjectToKey)
		}
		if addedCount+removedCount == 0 {
			var err error
			if children, err = e.storePages(ctx, children, pending); err != nil {
				return page{}, err
			}
			children, pending = append(children, reference), page{}
			continue
		}
		child, err := e.base.store.getPage(ctx, e.base.tenant, reference.ID)
		if err != nil {
			return page{}, err
		}
		edited, err := e.editPage(ctx, child, added[:addedCount], removed[:removedCount])
		if err != nil {
			return page{}, err
		}
		added, removed = added[addedCount:], removed[removedCount:]
		pending.Objects = append(pending.Objects, edited.Objects...)
		pending.Children = append(pending.Children, edited.Children...)
		e.replacedPages = append(e.replacedPages, reference.ID.formatKey(e.base.tenant, pageSuffix))
	}
	children, err := e.storePages(ctx, children, pending)
	return page{Children: children}, err
}

// storePages uploads content as pages within the limits, and appends their references to dst.
func (e *treeEditor) storePages(ctx context.Context, dst []pageReference, content page) ([]pageReference, error) {
	store := e.base.store
	var parts []page
	for _, objects := range splitEvenly(content.Objects, store.limits.LeafObjects) {
		parts = append(parts, page{Objects: objects})
	}
	for _, children := range splitEvenly(content.Children, store.limits.Children) {
		parts = append(parts, page{Children: children})
	}
	for index := range parts {
		reference, err := e.storePage(ctx, &parts[index])
		if err != nil {
			return nil, err
		}
		dst = append(dst, reference)
	}
	return dst, nil
}

// splitEvenly cuts items into the fewest parts of at most limit items, with nearly equal lengths.
func splitEvenly[Item any](items []Item, limit int) [][]Item {
	parts := make([][]Item, (len(items)+limit-1)/limit)
	for index := range parts {
		parts[index] = items[len(items)*index/len(parts) : len(items)*(index+1)/len(parts)]
	}
	return parts
}

// applyEdits returns objects with added and without removed, and the elements of removed that objects does not have.
// An object whose IsChecked or IsSpare has changed is missing too (T32).
// All slices are sorted, and the arguments are not modified.
func applyEdits(objects, added, removed []Object) (edited, missing []Object) {
	edited = make([]Object, 0, len(objects)+len(added))
	for _, object := range removed {
		index, isFound := slices.BinarySearchFunc(objects, object.getSortKey(), compareObjectToKey)
		if !isFound || objects[index].IsChecked != object.IsChecked || objects[index].IsSpare != object.IsSpare {
			missing = append(missing, object)
			continue
		}
		edited, objects = append(edited, objects[:index]...), objects[index+1:]
	}
	edited = append(append(edited, objects...), added...)
	slices.SortFunc(edited, compareObjects)
	return edited, missing
}
