package ruler

import (
	"context"
	"fmt"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/semaphore"

	"ringlog/internal/bucket"
	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/status"
	"ringlog/internal/transport"
	"ringlog/internal/wait"
)

const (
	// A node that has missed an announcement uses old rules for up to the sum of listingPollInterval and maxListingAge.
	listingPollInterval = 20 * time.Second
	maxListingAge       = 30 * time.Second
	listingCallTimeout  = time.Minute
	// minReloadInterval spaces the reads that a listing causes. Thousands at once would delay pushes and searches by seconds.
	minReloadInterval = 20 * time.Millisecond
	// stampResolutionSeconds bounds the time between two writes of one object that get the same time of modification.
	stampResolutionSeconds = 5
)

// stamp changes with each write of a document, except one within stampResolutionSeconds of the previous write.
type stamp struct {
	ModifiedSeconds int64 `cbor:"1,keyasint"`
	Size            int64 `cbor:"2,keyasint"`
}

// listing describes the document of each tenant that has or had rules. It is immutable.
type listing struct {
	Digest uint64           `cbor:"1,keyasint"`
	Stamps map[string]stamp `cbor:"2,keyasint"`
}

func listStamps(ctx context.Context, store bucket.Bucket) (listing, error) {
	stamps, hasher := map[string]stamp{}, xxh3.New()
	err := store.List(ctx, DocumentPrefix, func(info bucket.ObjectInfo) error {
		if tenant, isValid := catalog.ParseTenantKey(DocumentPrefix, info.Key); isValid {
			stamps[tenant] = stamp{info.Modified.Unix(), info.Size}
			fmt.Fprintln(hasher, tenant, stamps[tenant])
		}
		return nil
	})
	return listing{hasher.Sum64(), stamps}, err
}

// sharedListing is the listing that a node serves to the others.
type sharedListing struct {
	lock      *semaphore.Weighted
	latest    listing
	expiresAt time.Time
}

// serveListing omits the stamps if the caller has them.
func (r *Ruler) serveListing(ctx context.Context, knownDigest uint64) (listing, error) {
	if !r.config.CanReadBucket() {
		return listing{}, status.Errorf(status.Unavailable, "node %s cannot read the bucket", r.config.NodeID)
	}
	if err := r.shared.lock.Acquire(ctx, 1); err != nil {
		return listing{}, err
	}
	defer r.shared.lock.Release(1)
	if time.Now().After(r.shared.expiresAt) {
		current, err := listStamps(ctx, r.config.Bucket)
		if err != nil {
			return listing{}, err
		}
		r.shared.latest, r.shared.expiresAt = current, time.Now().Add(maxListingAge)
	}
	if r.shared.latest.Digest == knownDigest {
		return listing{Digest: knownDigest}, nil
	}
	return r.shared.latest, nil
}

func (r *Ruler) requestListing(ctx context.Context, peer model.Peer, knownDigest uint64) (listing, error) {
	ctx, cancel := context.WithTimeout(ctx, listingCallTimeout)
	defer cancel()
	if peer.ID == r.config.NodeID {
		return r.serveListing(ctx, knownDigest)
	}
	return transport.CallTypedIfHealthy[listing](ctx, r.config.Client, peer, transport.MethodListRules, knownDigest)
}

// fetchListing asks the nodes that list for all, and lists by itself if they fail. So does a process that has just started, since
// a shared listing may precede announcements that only the previous process has received.
func (r *Ruler) fetchListing(ctx context.Context, known listing) (listing, error) {
	if known.Stamps == nil {
		return listStamps(ctx, r.config.Bucket)
	}
	for _, peer := range getCandidates(r.config.Rings.Current(), "") {
		current, err := r.requestListing(ctx, peer, known.Digest)
		switch {
		case err != nil:
		case current.Digest == known.Digest:
			return known, nil
		default:
			return current, nil
		}
	}
	return listStamps(ctx, r.config.Bucket)
}

// followListing calls noteChange for each document that is written or lost, until ctx ends.
//
// A second write may keep the stamp of the first, but it then precedes the write of any much later stamp. The changes near
// the latest stamp of a listing are therefore noted again at the next poll.
func (r *Ruler) followListing(ctx context.Context) {
	var known listing
	var recentTenants []string
	backoff := wait.Backoff{Min: time.Second, Max: takeoverTimeout}
	for delay := time.Duration(0); wait.Sleep(ctx, delay); {
		current, err := r.fetchListing(ctx, known)
		if err == nil {
			err = r.readDeliveryHold(ctx)
		}
		if err != nil {
			if delay = backoff.NextWithJitter(); ctx.Err() == nil {
				r.config.Logger.Warn("cannot list the rules", "error", err)
			}
			continue
		}
		r.latestListing.Store(&current)
		for _, tenant := range recentTenants {
			r.noteListedChange(ctx, tenant)
		}
		recentTenants, known = r.noteDifferences(ctx, known, current), current
		if !r.hasListing.Swap(true) {
			r.assignmentSignal.Notify()
		}
		backoff.Reset()
		delay = listingPollInterval
	}
}

func (r *Ruler) noteListedChange(ctx context.Context, tenant string) {
	r.noteChange(tenant)
	if (*r.runners.Load())[tenant] != nil {
		wait.Sleep(ctx, minReloadInterval)
	}
}

// noteDifferences returns the changed tenants whose stamp is within stampResolutionSeconds of the latest one.
func (r *Ruler) noteDifferences(ctx context.Context, previous, current listing) (recentTenants []string) {
	if previous.Digest == current.Digest {
		return nil
	}
	for tenant := range previous.Stamps {
		if _, isListed := current.Stamps[tenant]; !isListed {
			r.noteListedChange(ctx, tenant)
		}
	}
	var latestSeconds int64
	for _, listed := range current.Stamps {
		latestSeconds = max(latestSeconds, listed.ModifiedSeconds)
	}
	for tenant, listed := range current.Stamps {
		if listed != previous.Stamps[tenant] {
			r.noteListedChange(ctx, tenant)
			if latestSeconds-listed.ModifiedSeconds <= stampResolutionSeconds {
				recentTenants = append(recentTenants, tenant)
			}
		}
	}
	return recentTenants
}
