package identity

import (
	"errors"
	"slices"
	"testing"

	"ringlog/internal/bucket"
	"ringlog/internal/require"
	"ringlog/internal/slowtest"
)

func (s testStores) openEndpoints(endpoints []string) *bucket.Client {
	client, err := bucket.Open(bucket.Config{URL: bucket.FormatURL("logs", endpoints...), CredentialsFile: s.credentialsFile})
	require.NoError(s.T, err)
	return client
}

func TestCopyOfAnyOneEndpointIsRefused(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, hidesStoreID := range []bool{false, true} {
		stores := newTestStores(t)
		stores.hidesStoreID = hidesStoreID
		var endpoints, aliases, copies []string
		for range 2 {
			store := stores.startStore()
			_, endpoint := stores.openOnNewPort(store, "logs")
			_, alias := stores.openOnNewPort(store, "logs")
			_, copied := stores.openOnNewPort(stores.startStore(), "logs")
			endpoints, aliases, copies = append(endpoints, endpoint.URL), append(aliases, alias.URL), append(copies, copied.URL)
		}
		original := stores.openEndpoints(endpoints)
		requireLoad(t, original)
		copyIdentity(t, original, stores.openEndpoints(copies))

		for index := range endpoints {
			mixed := stores.openEndpoints(slices.Replace(slices.Clone(endpoints), index, index+1, copies[index]))
			_, err := Load(t.Context(), mixed, "")
			require.ErrorIs(t, err, bucket.ErrUnsafe)

			// A restore would rewrite the original's objects on the other endpoint.
			errRefused := errors.New("refused")
			_, err = Restore(t.Context(), mixed, SalvageSource, func(isCopy bool) error {
				if isCopy {
					t.Errorf("a bucket with a copy of only endpoint %d counts as a copy", index)
				}
				return errRefused
			}, prepareNothing)
			require.ErrorIs(t, err, errRefused)

			// A starting node asks its peers for such a probe.
			require.ErrorIs(t, mixed.WithProbe(t.Context(), func(probeName string) {
				if hasProbe, err := original.HasProbe(t.Context(), probeName); hasProbe || err != nil {
					t.Errorf("with a copy of endpoint %d, HasProbe on the original returned %t, %v", index, hasProbe, err)
				}
			}), nil)

			requireLoad(t, stores.openEndpoints(slices.Replace(slices.Clone(endpoints), index, index+1, aliases[index])))
		}
		requireLoad(t, stores.openEndpoints(aliases))
		_, err := Restore(t.Context(), stores.openEndpoints(copies), SalvageSource, requireCopy, prepareNothing)
		require.NoError(t, err)
	}
}
