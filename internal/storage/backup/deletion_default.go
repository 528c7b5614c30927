package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"ringlog/internal/bucket"
	"ringlog/internal/bucket/identity"
	"ringlog/internal/ring"
	"ringlog/internal/tenant"
	"ringlog/internal/version"
)

// originalTimeout bounds how long a lost bucket delays the restore of its backup.
const originalTimeout = 15 * time.Second

var sourceLocationFeature = version.Feature{Name: "the location of the cluster in an inventory", Version: 3}

// findLaterDeletions returns the latest deletions that follow restored: those of the original cluster while its bucket
// answers, or else those of the newest intact backup. It returns nil if neither is later. target lends its credentials.
func findLaterDeletions(ctx context.Context, restored inventoryReader, target *bucket.Client, isTrusted bool, reporter *Reporter,
) (*laterDeletions, error) {
	numbers, err := listInventories(ctx, restored.Bucket)
	if err != nil {
		return nil, err
	}
	slices.Reverse(numbers)
	// An older inventory may name a bucket that has been rebound since, or none.
	location := restored.inventory.Source
	if newest, err := readInventory(ctx, restored.Bucket, Newest); err == nil && newest.Source != nil {
		location = newest.Source
	}
	later, originalError := readOriginalDeletions(ctx, location, restored, target, isTrusted)
	if originalError == nil {
		reporter.Printf("The restore applies the later deletions of the original cluster, at %s.", location)
		return later, nil
	}
	// The fallback would drop the deletions and revocations of all tenants, although they are available.
	if _, isUntrusted := errors.AsType[untrustedSourceError](originalError); isUntrusted {
		return nil, fmt.Errorf("read the later deletions of the original cluster, at %s: %w", location, originalError)
	}
	number := restored.inventory.Number
	for _, candidate := range numbers[:max(slices.Index(numbers, number), 0)] {
		if later, err = readLaterDeletions(ctx, restored.Bucket, candidate, restored, isTrusted); err == nil {
			number = candidate
			break
		} else if !isDamage(err) {
			return nil, fmt.Errorf("read the deletions of backup %d: %w", candidate, err)
		}
		reporter.Printf("Warning: %v.", err)
	}
	reporter.Printf("Warning: lines that were deleted after backup %d come back, since the deletions of the original cluster "+
		"are not available: %v. If it has another bucket, repeat the command with --deletions-from.", number, originalError)
	return later, ctx.Err()
}

func readOriginalDeletions(
	ctx context.Context, location *bucket.Location, restored inventoryReader, target *bucket.Client, isTrusted bool,
) (*laterDeletions, error) {
	if location == nil {
		return nil, errors.New("the backup does not name its bucket")
	}
	ctx, cancel := context.WithTimeout(ctx, originalTimeout)
	defer cancel()
	original, err := target.OpenLocation(*location)
	if errors.Is(err, bucket.ErrNoCredentials) && !isTrusted {
		// No request was sent, so nothing indicates that the original is lost.
		return nil, newUntrustedSourceError("it is on another store than --bucket; pass its URL as --deletions-from, with " +
			"--deletions-from-credentials-file, or the URL of --from if it is lost")
	} else if err != nil {
		return nil, err
	}
	cluster, err := identity.ReadStatus(ctx, original)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", location, err)
	} else if cluster.ID != restored.inventory.ClusterID {
		return nil, fmt.Errorf("%s no longer belongs to cluster %s", location, restored.inventory.ClusterID)
	}
	return readLaterDeletions(ctx, original, Newest, restored, isTrusted)
}

// recordDestination makes the cluster in source keep the queries of the delete requests that a restore from target
// needs. startTime is that of the backup in progress.
func recordDestination(ctx context.Context, source, target *bucket.Client, startTime time.Time) error {
	active, err := ring.ReadClusterVersion(ctx, source)
	if err != nil || active < tenant.QueryErasureFeature.Version {
		return err
	}
	location, locationError := target.ReadLocation(ctx)
	numbers, err := listInventories(ctx, target)
	if err = errors.Join(locationError, err); err != nil {
		return err
	}
	for _, number := range numbers {
		if oldest, err := readInventory(ctx, target, number); err == nil {
			startTime = oldest.StartTime
			break
		} else if !isDamage(err) {
			return err
		}
	}
	return tenant.NewRegistry(source).RecordBackups(ctx, hashLocation(location), startTime)
}

func hashLocation(location bucket.Location) string {
	return computeChecksum([]byte(location.String()))[:16]
}
