package backup

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"ringlog/internal/require"
)

func TestLargeInventoryIsStoredInPartsThatAPruneDeletes(t *testing.T) {
	defer func(original int) { maxPartEntries = original }(maxPartEntries)
	maxPartEntries = 3
	f := newFixture(t)
	listPartKeys := func() []string {
		return slices.DeleteFunc(slices.Sorted(maps.Keys(readObjects(t, f.destination))), func(key string) bool {
			return !strings.HasPrefix(key, inventoryPrefix) || strings.Count(key, "/") != 2
		})
	}
	inventory, _ := f.requireBackup()
	require.Equal(t, 0, len(listPartKeys())) // An earlier release can restore that cluster version.

	inventory.ClusterVersion = inventoryPartFeature.Version
	partCount := (len(inventory.Objects) + maxPartEntries - 1) / maxPartEntries
	for inventory.Number = 2; inventory.Number <= 3; inventory.Number++ {
		require.NoError(t, commitInventory(t.Context(), f.destination, inventory))
		f.entryCounts[inventory.Number] = f.entryCount
		require.Equal(t, inventory.Objects, require.Value(readInventory(t.Context(), f.destination, Newest)).Objects)
	}
	require.Equal(t, 2*partCount, len(listPartKeys()))
	require.NoError(t, f.pruneBackups(1))
	require.Equal(t, partCount, len(listPartKeys()))
	require.Equal(t, 1, f.requireRestorableBackups())

	flipBit(t, f.destination, listPartKeys()[0], 20)
	_, err := readInventory(t.Context(), f.destination, Newest)
	requireErrorIs(t, err, errCorrupt)
}
