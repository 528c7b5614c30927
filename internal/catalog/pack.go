package catalog

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"ringlog/internal/bucket"
	"ringlog/internal/model"
)

// PutPackDescriptor uploads object, whose packs must be stored already.
func (s *Store) PutPackDescriptor(ctx context.Context, object model.Level0Object) error {
	data, err := encodeValue(documentFormat, object.Descriptor)
	if err != nil {
		return err
	}
	return s.bucket.Put(ctx, Level0Key(object.Partition, object.ID), data)
}

// ResolvePacks returns the unpublished level-0 objects of one partition without those that packs replace, and with the content
// of the descriptors. A descriptor that is corrupt, or that names a missing pack, replaces nothing. The packs of a series are
// adjacent in the result, and the descriptors are last.
func (s *Store) ResolvePacks(ctx context.Context, unpublished []Level0Info) (live []Level0Info, err error) {
	var descriptors []Level0Info
	var storedIDs model.IDSet
	for _, info := range unpublished {
		storedIDs.Add(info.ID)
		if info.ID.GetSeries() == model.DescriptorSeries {
			descriptors = append(descriptors, info)
		}
	}
	if len(descriptors) == 0 {
		return unpublished, nil
	}
	err = s.environment.RunUntilError(ctx, len(descriptors), maxParallelPageReads, func(ctx context.Context, index int) (err error) {
		descriptors[index].Descriptor, err = s.readPackDescriptor(ctx, descriptors[index].Key)
		return err
	})
	if err != nil {
		return nil, err
	}
	published, err := s.ReadLedger(ctx, unpublished[0].Partition)
	if err != nil {
		return nil, err
	}
	var replaced model.IDSet
	for _, info := range descriptors {
		if len(info.Descriptor.Packs.Subtract(storedIDs).Subtract(published)) > 0 {
			info.Descriptor.Replaced = nil
		}
		replaced = replaced.Union(info.Descriptor.Replaced)
	}
	for _, info := range unpublished {
		if info.ID.GetSeries() != model.DescriptorSeries && !replaced.Contains(info.ID) {
			live = append(live, info)
		}
	}
	slices.SortStableFunc(live, func(a, b Level0Info) int { return cmp.Compare(a.ID.GetSeries(), b.ID.GetSeries()) })
	return append(live, descriptors...), nil
}

// readPackDescriptor returns an empty descriptor if key is deleted or corrupt.
func (s *Store) readPackDescriptor(ctx context.Context, key string) (*model.PackDescriptor, error) {
	data, _, err := s.bucket.Get(ctx, key, "")
	if err != nil && !errors.Is(err, bucket.ErrNotFound) {
		return nil, err
	}
	var descriptor model.PackDescriptor
	if decodeValue(documentFormat, data, &descriptor) != nil {
		descriptor = model.PackDescriptor{}
	}
	return &descriptor, nil
}
