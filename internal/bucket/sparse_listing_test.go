package bucket

import "testing"

func TestSparseListingSkipsOnlyTheDirectoriesOfItsParent(t *testing.T) {
	ctx := WithSparseListing(t.Context(), "tenants")
	for lastKey, expected := range map[string]string{"tenants/a/1": "tenants/a0", "tenants/a": "tenants/a", "versions/manifests/a": "versions/manifests/a"} {
		if sparse, complete := getNextPageStart(ctx, lastKey), getNextPageStart(t.Context(), lastKey); sparse != expected || complete != lastKey {
			t.Errorf("after %q, listings continue from %q and %q; expected %q and that key", lastKey, sparse, complete, expected)
		}
	}
}
