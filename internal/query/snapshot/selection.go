package snapshot

import (
	"context"

	"ringlog/internal/catalog"
	"ringlog/internal/model"
)

// objectsPerReservation is the number of selected objects between two calls of Request.ReserveObjects.
const objectsPerReservation = 4096

// Resolver answers part of a query from the roll-ups of a manifest.
type Resolver interface {
	// Reset discards that part. It precedes each listing of a manifest.
	Reset()
	// ResolveRollup reports whether the part needs nothing more from the objects of rollup, after adding what it can.
	ResolveRollup(rollup *catalog.Rollup) bool
}

// objectSelection is one listing of the tenant objects that a request must read.
type objectSelection struct {
	request       *Request
	selectedCount int
	reserveError  error
}

func (s *objectSelection) listObjects(ctx context.Context, manifest *catalog.Manifest) ([]catalog.Object, model.TimeRange, error) {
	filter := catalog.ListFilter{SelectObject: s.selectObject}
	if resolver := s.request.Resolver; resolver != nil {
		resolver.Reset()
		filter.ResolvePage = resolver.ResolveRollup
	}
	return manifest.ListLeadingObjects(ctx, s.request.TimeRange, s.request.Limit, filter)
}

func (s *objectSelection) selectObject(object *catalog.Object) (bool, error) {
	// Empty keys are unknown bounds.
	if len(object.MaxKey) > 0 && !s.request.Keys.Overlaps(object.MinKey, object.MaxKey) {
		return false, nil
	}
	if s.request.Resolver != nil && len(object.Rollup) > 0 {
		if rollup, err := object.DecodeRollup(); err != nil || s.request.Resolver.ResolveRollup(rollup) {
			return false, err
		}
	}
	s.selectedCount++
	if s.request.ReserveObjects != nil && s.selectedCount%objectsPerReservation == 0 {
		s.reserveError = s.request.ReserveObjects(s.selectedCount)
	}
	return true, s.reserveError
}
