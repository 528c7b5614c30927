package bucket

import (
	"context"
	"maps"
	"slices"
)

// List implements Bucket. A listing has no checksum, so with WithRepeatedReads it lists prefix twice, and holds both results in
// memory. A listing of a single key decides where they differ, since concurrent writers may never let two be equal.
func (v verifiedReads) List(ctx context.Context, prefix string, visit func(ObjectInfo) error) error {
	if ctx.Value(repeatedReadsKey{}) == nil {
		return v.Bucket.List(ctx, prefix, visit)
	}
	responses := map[string]*[2]ObjectInfo{}
	for index := range 2 {
		if err := v.Bucket.List(ctx, prefix, func(info ObjectInfo) error {
			if responses[info.Key] == nil {
				responses[info.Key] = new([2]ObjectInfo)
			}
			if versions := responses[info.Key]; versions[index].Key == "" {
				versions[index] = info
			} else {
				versions[0] = ObjectInfo{} // A corrupt key has become this one, so neither size can be trusted.
			}
			return nil
		}); err != nil {
			return err
		}
	}
	for _, key := range slices.Sorted(maps.Keys(responses)) {
		first, info, isListed := responses[key][0], responses[key][1], true
		var err error
		// Another size with another time is a new version of the object.
		if first.Key == "" || info.Key == "" || first.Size != info.Size && first.Modified.Equal(info.Modified) {
			info, isListed, err = FindObject(ctx, v.Bucket, key)
		}
		if err == nil && isListed {
			err = visit(info)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
