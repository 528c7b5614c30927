package bucket

import (
	"context"
	"path"
)

type sparseListingKey struct{}

// WithSparseListing returns a context in which List may omit all keys but the first of each directory in parent, which has no
// trailing slash. A listing of parent then takes at most one request for each directory.
func WithSparseListing(ctx context.Context, parent string) context.Context {
	return context.WithValue(ctx, sparseListingKey{}, parent)
}

// getNextPageStart returns the key after which a listing continues whose page ends with lastKey.
func getNextPageStart(ctx context.Context, lastKey string) string {
	if directory := path.Dir(lastKey); ctx.Value(sparseListingKey{}) == path.Dir(directory) {
		return directory + string('/'+1)
	}
	return lastKey
}
