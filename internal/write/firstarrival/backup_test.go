package firstarrival

import (
	"strings"
	"testing"

	"ringlog/internal/bucket"
	"ringlog/internal/bucket/buckettest"
	"ringlog/internal/require"
)

func TestCorruptListingOmitsNoNameFromAPack(t *testing.T) {
	memory, directory, name := buckettest.NewMemory(), formatTenantPrefix("acme"), strings.Repeat("0", hashDigitCount)
	require.NoError(t, memory.Put(t.Context(), directory+name, []byte("arrival")))
	faulty := &buckettest.FaultyListings{
		Bucket: memory, Prefix: directory, InjectFault: func(info *bucket.ObjectInfo) { info.Key = directory + "1" + name[1:] },
	}
	names, err := ListPackedNames(t.Context(), bucket.VerifyReads(faulty), directory+packNamePrefix)
	require.NoError(t, err)
	require.Equal(t, []string{name}, names)
}
