package snapshot

import (
	"context"

	"ringlog/internal/catalog"
	"ringlog/internal/status"
)

// ObjectBudget accounts for the memory of a list of objects.
type ObjectBudget struct {
	// Reserve is called before a listing of over UnaccountedCount objects, with an upper bound of their number. Its error is that
	// of the snapshot.
	Reserve          func(ctx context.Context, count int64) error
	UnaccountedCount int64
	// An estimate above MaxEstimatedCount is replaced by the number of selected objects, unless that exceeds MaxCount. For a
	// request with bounded Keys or Resolve, which the estimate ignores, so is one above UnaccountedCount.
	MaxEstimatedCount, MaxCount int64
}

func (r *Request) selectsObject(object *catalog.Object) bool {
	// Empty keys are unknown bounds.
	return (len(object.MaxKey) == 0 || r.Keys.Overlaps(object.MinKey, object.MaxKey)) && (r.IsNeeded == nil || r.IsNeeded(object))
}

func (r *Request) newManifestError(cause error) error {
	return status.Errorf(status.Unavailable, "reading the manifest of tenant %s: %w", r.Tenant, cause)
}

// listManifest adds the objects of manifest that r selects to sources. Its error wraps bucket.ErrNotFound if a page is deleted.
func (r *Request) listManifest(ctx context.Context, reader *Reader, manifest *catalog.Manifest, sources *Snapshot) (err error) {
	isListed := false
	if r.ListObjects != nil {
		isListed, err = r.ListObjects(ctx, manifest, r.newObjectAdder(sources))
	}
	if err == nil && !isListed && r.Budget != nil {
		var count int64
		if count, err = r.countObjects(ctx, manifest); err == nil && count > r.Budget.UnaccountedCount {
			if err := r.Budget.Reserve(ctx, count); err != nil {
				return err
			}
		}
	}
	if err == nil && !isListed {
		err = reader.addObjects(ctx, r, manifest, sources)
	}
	if err != nil {
		return r.newManifestError(err)
	}
	return nil
}

// countObjects returns an upper bound of the number of objects that r selects. It requires r.Budget.
func (r *Request) countObjects(ctx context.Context, manifest *catalog.Manifest) (int64, error) {
	estimate, err := manifest.EstimateObjectCount(ctx, r.TimeRange, r.Budget.UnaccountedCount)
	isSelective := len(r.Keys.From) > 0 || len(r.Keys.To) > 0 || r.Resolve != nil
	if err != nil || estimate <= r.Budget.UnaccountedCount || estimate <= r.Budget.MaxEstimatedCount && !isSelective {
		return estimate, err
	}
	var count int64
	err = manifest.VisitUnresolvedObjects(ctx, r.TimeRange, r.Resolve, func(object *catalog.Object) bool {
		if r.selectsObject(object) {
			count++
		}
		return count <= r.Budget.MaxCount
	})
	if count > r.Budget.MaxCount {
		return estimate, err
	}
	return count, err
}

// newObjectAdder returns a visitor that adds the objects that r selects to sources.
func (r *Request) newObjectAdder(sources *Snapshot) func(*catalog.Object) bool {
	return func(listed *catalog.Object) bool {
		if r.selectsObject(listed) {
			sources.Sections = append(sources.Sections, newSection(listed))
		}
		return true
	}
}

// addObjects adds the objects that request selects to sources, and shortens its time range to the part that they cover.
func (r *Reader) addObjects(ctx context.Context, request *Request, manifest *catalog.Manifest, sources *Snapshot) error {
	switch sources.TimeRange = request.TimeRange; {
	case request.Limit.ObjectCount > 0:
		leaves, listedRange, err := manifest.ListLeadingLeaves(ctx, request.TimeRange, request.Limit)
		sources.TimeRange = listedRange
		for _, leaf := range leaves {
			r.addLeaf(request, leaf, sources)
		}
		return err
	case request.Resolve != nil:
		return manifest.VisitUnresolvedObjects(ctx, request.TimeRange, request.Resolve, request.newObjectAdder(sources))
	}
	return manifest.VisitLeaves(ctx, request.TimeRange, func(leaf catalog.Leaf) bool {
		r.addLeaf(request, leaf, sources)
		return true
	})
}
