package buckettest

import (
	"context"
	"strings"

	"ringlog/internal/bucket"
)

// ShortListings is a bucket whose listings end early and without an error, like those of SeaweedFS before 4.39 after many empty
// directories. Only the listing of one directory is complete.
type ShortListings struct {
	bucket.Bucket
	// DirectoryCount is the number of the directories below the prefix after which a listing omits all further ones.
	DirectoryCount int
}

// List implements bucket.Bucket.
func (s ShortListings) List(ctx context.Context, prefix string, visit func(bucket.ObjectInfo) error) error {
	directories := map[string]bool{}
	return s.Bucket.List(ctx, prefix, func(info bucket.ObjectInfo) error {
		if end := strings.LastIndexByte(info.Key, '/'); end >= len(prefix) {
			if directories[info.Key[:end]] = true; len(directories) > s.DirectoryCount {
				return nil
			}
		}
		return visit(info)
	})
}
