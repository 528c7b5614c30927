package catalog

import (
	"context"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync/atomic"
	"testing"

	"ringlog/internal/bucket"
	"ringlog/internal/bucket/buckettest"
	"ringlog/internal/model"
	"ringlog/internal/require"
)

// commitRandomChanges returns the manifest after each of commitCount commits that add, remove and check random objects.
func commitRandomChanges(t *testing.T, store *Store, random *rand.Rand, commitCount int) (manifests []*Manifest) {
	for range commitCount {
		transaction := beginTransaction(t, store)
		listed, err := transaction.ListObjects(t.Context(), model.AllTime)
		require.NoError(t, err)
		random.Shuffle(len(listed), func(a, b int) { listed[a], listed[b] = listed[b], listed[a] })
		change := Change{Remove: listed[:random.IntN(min(len(listed), 8)+1)]}
		for range 1 + random.IntN(10) {
			end := random.Int64N(1000)
			change.Add = append(change.Add,
				uploadObject(t, transaction, model.TimeRange{Min: end - random.Int64N(50), Max: end}))
		}
		if len(change.Remove) > 0 {
			sealed := change.Remove[0]
			sealed.IsSealed = true
			change.Add = append(change.Add, sealed)
		}
		_, err = transaction.Commit(t.Context(), change)
		require.NoError(t, err)
		manifests = append(manifests, transaction.GetCommittedManifest())
	}
	return manifests
}

func listObjectsByID(t *testing.T, manifest *Manifest) map[ObjectID]Object {
	objectsByID := map[ObjectID]Object{}
	if manifest != nil {
		for object, err := range manifest.ScanObjects(t.Context(), Filter{TimeRange: model.AllTime}) {
			require.NoError(t, err)
			objectsByID[object.ID] = object
		}
	}
	return objectsByID
}

func TestChangesTurnAnyManifestIntoAnyOther(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	manifests := commitRandomChanges(t, newTestStore(buckettest.NewMemory(), smallPageLimits), random, 60)
	for range 200 {
		current, previous := manifests[random.IntN(len(manifests))], append(manifests, nil)[random.IntN(len(manifests)+1)]
		delta, err := current.ListChanges(t.Context(), previous)
		require.NoError(t, err)
		actual, expected := listObjectsByID(t, previous), listObjectsByID(t, current)
		for _, removed := range delta.Removed {
			if !reflect.DeepEqual(*removed, actual[removed.ID]) || reflect.DeepEqual(*removed, expected[removed.ID]) {
				t.Fatalf("the delta removes %v, which is unchanged or was not listed", removed)
			}
			delete(actual, removed.ID)
		}
		for _, added := range delta.Added {
			if _, isListed := actual[added.ID]; isListed {
				t.Fatalf("the delta adds %v, which is listed", added)
			}
			actual[added.ID] = *added
		}
		if !reflect.DeepEqual(actual, expected) {
			t.Fatalf("the delta gives the objects %v, expected %v", slices.Collect(maps.Keys(actual)),
				slices.Collect(maps.Keys(expected)))
		}
	}
}

func TestChangesOfHugeManifestNeedOnlyTheRewrittenPages(t *testing.T) {
	synthetic := newSyntheticBucket(t)
	store := newTestStore(synthetic, PageLimits{})
	previous := beginTransaction(t, store).Manifest
	for index := range defaultPageLimits.RootObjects + 1 {
		commitToHugeManifest(t, store, index)
	}
	current, err := newTestStore(synthetic, PageLimits{}).ReadManifest(t.Context(), testTenant)
	require.NoError(t, err)
	previous.store = current.store
	var requestCount atomic.Int64
	synthetic.SetHook(func(_ context.Context, _ bucket.Operation, _ string, apply func() error) error {
		requestCount.Add(1)
		return apply()
	})
	delta, err := current.ListChanges(t.Context(), previous)
	require.NoError(t, err)
	if len(delta.Added) != defaultPageLimits.RootObjects+1 || len(delta.Removed) != 0 || requestCount.Load() != 4 {
		t.Errorf("%d added and %d removed objects in %d requests, expected %d and 0 in 4", len(delta.Added),
			len(delta.Removed),
			requestCount.Load(), defaultPageLimits.RootObjects+1)
	}
}

func TestComparisonOfObjectsCoversEveryField(t *testing.T) {
	for index := range reflect.TypeFor[Object]().NumField() {
		var changed Object
		field := reflect.ValueOf(&changed).Elem().Field(index)
		for field.Kind() == reflect.Struct {
			field = field.Field(field.NumField() - 1)
		}
		switch field.Kind() {
		case reflect.Bool:
			field.SetBool(true)
		case reflect.Slice:
			field.SetBytes([]byte{1})
		default:
			field.Set(reflect.ValueOf(1).Convert(field.Type()))
		}
		if changed.hasSameFields(&Object{}) {
			t.Errorf("hasSameFields ignores %s", reflect.TypeFor[Object]().Field(index).Name)
		}
	}
}

func TestLeavesWithEqualIDsHaveEqualObjects(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	objectsByLeaf := map[ObjectID][]Object{}
	for _, manifest := range commitRandomChanges(t, newTestStore(buckettest.NewMemory(), smallPageLimits), random, 60) {
		timeRange := model.TimeRange{Min: random.Int64N(500), Max: 500 + random.Int64N(500)}
		var actual []Object
		require.NoError(t, manifest.VisitLeaves(t.Context(), timeRange, func(leaf Leaf) bool {
			if known := objectsByLeaf[leaf.ID]; leaf.ID != (ObjectID{}) && known != nil &&
				!reflect.DeepEqual(known, leaf.Objects) {
				t.Fatalf("leaf %v has the objects %v, and had %v", leaf.ID, leaf.Objects, known)
			}
			if leaf.TimeRange != GetTimeRange(leaf.Objects) || !leaf.TimeRange.Overlaps(timeRange) {
				t.Fatalf("a visit of %v has a leaf of %v with objects of %v", timeRange, leaf.TimeRange, GetTimeRange(leaf.Objects))
			}
			objectsByLeaf[leaf.ID], actual = leaf.Objects, append(actual, leaf.Objects...)
			return true
		}))
		actual = slices.DeleteFunc(actual, func(object Object) bool { return !object.Section.TimeRange.Overlaps(timeRange) })
		expected, err := manifest.ListObjects(t.Context(), timeRange)
		require.NoError(t, err)
		if !slices.Equal(getSortedKeys(actual), getSortedKeys(expected)) {
			t.Fatalf("the leaves of %v have %d objects, expected %d", timeRange, len(actual), len(expected))
		}
	}
}
