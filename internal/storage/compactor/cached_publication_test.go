package compactor

import (
	"testing"

	"ringlog/internal/block"
	"ringlog/internal/bucket"
	"ringlog/internal/catalog"
	"ringlog/internal/require"
)

func TestPublicationReadsTheBucketOnlyIfTheDiskCacheIsCorrupt(t *testing.T) {
	for _, isCorrupt := range []bool{false, true} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			objects, cached := f.flushTenants(3, 4), map[string][]byte{}
			for _, object := range objects {
				key := catalog.Level0Key(object.Partition, object.ID)
				if cached[key] = f.readObject(key); isCorrupt {
					cached[key] = make([]byte, len(cached[key]))
				}
			}
			node := f.newCompactorWithConfig(Config{ReadCached: func(read block.Read) bool {
				return block.NewBytesReader(cached[read.Object], 0)(read.Offset, read.Data) == nil
			}})
			counter := f.countRequests(0)
			requireNoError(t, node.Publish(t.Context(), objects))
			require.Equal(t, isCorrupt, counter.counts[bucket.OperationReadRange] > 0)
			f.requireEntries(1)
		})
	}
}
