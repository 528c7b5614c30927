// Package keyring decides which keys belong to the nodes of a cluster.
//
// A node differs from every other process in one respect: it can write to the bucket. It proves that by putting the
// fingerprints of its keys (package nodekey) in its registration, from where they reach the ring. The bucket holds no secret,
// so neither read access nor a copy gives any authority. A peer is a node if one of these holds:
//
//  1. The ring or its registration has its process key. That key ends with its process, so it is never revoked: a removed
//     node finishes its requests until it is stopped, and the generations fence a superseded one (T1).
//  2. The ring lists it as a member, with its disk key. That needs no bucket. A disk outlives its node, so this authority
//     ends, on open connections too, when the ring removes the node or has another disk key for it.
//
// Anyone can present an unknown key, so the bucket's load must not depend on the number of such keys, and they must not use up
// a quota that a new node needs. All waiting handshakes therefore share one listing of the registrations, and only a
// registration that exists and has changed is read.
package keyring

import (
	"context"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"ringlog/internal/bucket"
	"ringlog/internal/model"
	"ringlog/internal/nodekey"
	"ringlog/internal/ring"
	"ringlog/internal/transport"
)

const (
	listingInterval = 200 * time.Millisecond
	// A registration with an unchanged modification time is read again after maxRegistrationAge: the last read may have been
	// corrupt, and a store may give two writes within a second the same time.
	maxRegistrationAge = 10 * time.Second
	// bucketTimeout exceeds that of a handshake: a slow listing still caches the key for the next attempt.
	bucketTimeout = 30 * time.Second
)

// Keyring authorizes the peers of one node. It is safe for concurrent use.
type Keyring struct {
	store           bucket.Bucket
	listingTicks    <-chan time.Time
	listings, reads singleflight.Group

	// mutex guards the fields below.
	mutex sync.Mutex
	// current is nil until the first call of SetRing.
	current *ring.Ring
	// registrations has at most one entry for each registration in the bucket.
	registrations map[model.NodeID]registration
	// diskKeyConnections holds the open connections that rest on rule 2 alone.
	diskKeyConnections map[*connection]struct{}
}

// registration is the result of a read that began at readTime, after a listing had shown modificationTime.
type registration struct {
	processKey       nodekey.Fingerprint
	modificationTime time.Time
	readTime         time.Time
}

type connection struct {
	peer       nodekey.Identity
	disconnect context.CancelCauseFunc
}

// New returns a keyring without a ring.
func New(store bucket.Bucket) *Keyring {
	return &Keyring{
		store: store, listingTicks: time.Tick(listingInterval),
		registrations: map[model.NodeID]registration{}, diskKeyConnections: map[*connection]struct{}{},
	}
}

// SetRing makes current the source of keys, and closes the connections whose disk key it revokes.
func (k *Keyring) SetRing(current *ring.Ring) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.current = current
	for open := range k.diskKeyConnections {
		if k.hasProcessKey(open.peer) {
			delete(k.diskKeyConnections, open)
		} else if !k.hasDiskKey(open.peer) {
			open.disconnect(fmt.Errorf("ring version %d revokes the disk key of node %q", current.Version, open.peer.NodeID))
		}
	}
}

// AuthorizePeer is a transport.PeerAuthorizer.
func (k *Keyring) AuthorizePeer(ctx context.Context, peer nodekey.Identity, disconnect context.CancelCauseFunc) error {
	if k.acceptKnownPeer(ctx, &connection{peer, disconnect}) {
		return nil
	}
	processKey, err := k.readProcessKey(peer.NodeID)
	if err != nil {
		return fmt.Errorf("verify the new key of node %.253q: %w", peer.NodeID, err)
	}
	if processKey != peer.ProcessKey {
		return newUnknownKeyError(peer)
	}
	return nil
}

// NewStaticAuthorizer returns an authorizer that accepts both keys of each of nodes. It serves a node that has no ring yet.
func NewStaticAuthorizer(nodes ...ring.Node) transport.PeerAuthorizer {
	return func(_ context.Context, peer nodekey.Identity, _ context.CancelCauseFunc) error {
		for _, node := range nodes {
			if node.ID == peer.NodeID && (node.ProcessKey == peer.ProcessKey || node.DiskKey == peer.DiskKey) {
				return nil
			}
		}
		return newUnknownKeyError(peer)
	}
}

func newUnknownKeyError(peer nodekey.Identity) error {
	return fmt.Errorf("node %.253q has not registered the key %s", peer.NodeID, peer.ProcessKey)
}

// acceptKnownPeer reports whether the peer of open is a node, without a request to the bucket. ctx ends with open.
func (k *Keyring) acceptKnownPeer(ctx context.Context, open *connection) bool {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if k.hasProcessKey(open.peer) {
		return true
	}
	if !k.hasDiskKey(open.peer) {
		return false
	}
	k.diskKeyConnections[open] = struct{}{}
	context.AfterFunc(ctx, func() {
		k.mutex.Lock()
		defer k.mutex.Unlock()
		delete(k.diskKeyConnections, open)
	})
	return true
}

// hasProcessKey applies rule 1. It requires mutex.
func (k *Keyring) hasProcessKey(peer nodekey.Identity) bool {
	return peer.ProcessKey == k.getEntry(peer.NodeID).ProcessKey || peer.ProcessKey == k.registrations[peer.NodeID].processKey
}

// hasDiskKey applies rule 2. A node that is down is a member until its partitions are replaced. It requires mutex.
func (k *Keyring) hasDiskKey(peer nodekey.Identity) bool {
	entry := k.getEntry(peer.NodeID)
	return peer.DiskKey == entry.DiskKey &&
		(entry.IsServing() || entry.State == ring.StateDown && len(k.current.GetNodePartitions(entry.ID)) > 0)
}

// getEntry returns the ring's entry of id, or the zero value. It requires mutex.
func (k *Keyring) getEntry(id model.NodeID) (entry ring.Node) {
	if k.current != nil {
		entry, _ = k.current.GetNode(id)
	}
	return entry
}

// readProcessKey returns the process key that the registration of id had at the call or later, or "" if there is none.
// Concurrent calls share their requests, so it takes no context of a caller.
func (k *Keyring) readProcessKey(id model.NodeID) (nodekey.Fingerprint, error) {
	modificationTimes, err := k.listRegistrations()
	modificationTime, isRegistered := modificationTimes[id]
	if err != nil || !isRegistered {
		return "", err
	}
	result, err, _ := k.reads.Do(fmt.Sprint(id, "/", modificationTime.UnixNano()), func() (any, error) {
		return k.readRegistration(id, modificationTime)
	})
	return result.(registration).processKey, err
}

// listRegistrations returns the result of a listing that began after the call.
func (k *Keyring) listRegistrations() (map[model.NodeID]time.Time, error) {
	result, err, _ := k.listings.Do("", func() (any, error) {
		<-k.listingTicks
		k.listings.Forget("") // Later calls need the next listing.
		ctx, cancel := context.WithTimeout(context.Background(), bucketTimeout)
		defer cancel()
		return ring.ListRegistrations(ctx, k.store)
	})
	return result.(map[model.NodeID]time.Time), err
}

func (k *Keyring) readRegistration(id model.NodeID, modificationTime time.Time) (registration, error) {
	k.mutex.Lock()
	cached := k.registrations[id]
	k.mutex.Unlock()
	if cached.modificationTime.Equal(modificationTime) && time.Since(cached.readTime) < maxRegistrationAge {
		return cached, nil
	}
	ctx, cancel := context.WithTimeout(context.Background(), bucketTimeout)
	defer cancel()
	readTime := time.Now()
	holder, err := ring.ReadHolder(ctx, k.store, id)
	if err != nil {
		return registration{}, err
	}
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.registrations[id] = registration{holder.Node.ProcessKey, modificationTime, readTime}
	return k.registrations[id], nil
}
