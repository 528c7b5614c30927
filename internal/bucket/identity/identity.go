// Package identity keeps a cluster's ID in its bucket, and binds it to the bucket's location (I10).
// docs/formats/identity.md describes the object.
//
// A copy of a bucket holds the ID and the ring of the original, so a node that started on it with its usual disk would join
// the original's nodes and mix the data of both. The identity therefore lists the locations at which it is valid. A URL
// alone cannot tell a copy from another name of the same bucket, so an unlisted location is tested: only in the same
// bucket does a new object also appear at a listed location.
package identity

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"

	"ringlog/internal/bucket"
	"ringlog/internal/bucket/document"
)

const repairAdvice = "restore the object, or stop all nodes and run `ringlog admin rebind`"

// dataPrefixes hold the objects that are written only after an identity, by a node or by a backup.
var dataPrefixes = []string{"ring/", "ledgers/", "level0/", "manifests/", "tenants/", "versions/", "inventories/"}

// Identity is what the nodes of one cluster share.
type Identity struct {
	// ID is recorded in the ring and in each data directory.
	ID string
	// Binding is random, and differs between two buckets that were bound separately, even if they have the same ID.
	Binding string
	// FirstID is the ID that the cluster had before its moves. It is empty unless RecordFirstID was called.
	FirstID string
}

// GetRPCName returns the name by which nodes recognize each other. It is no secret, and guards only against mistakes.
func (i Identity) GetRPCName() string { return i.ID + "/" + i.Binding }

func (s storedID) getIdentity() Identity {
	return Identity{ID: s.ID, Binding: s.Binding, FirstID: s.FirstID}
}

// Load returns the identity of the cluster at the location of store. It creates one in an unused bucket, and binds
// one that has no location yet. diskClusterID is the ID that the node's data directory records, or empty. Load returns
// bucket.ErrUnsafe for a copy, and document.ErrDamaged for a missing or replaced object.
func Load(ctx context.Context, store *bucket.Client, diskClusterID string) (Identity, error) {
	stored, err := readOrProveAbsence(ctx, store, diskClusterID)
	if err != nil {
		return Identity{}, err
	}
	if !stored.Value.isBound() {
		if stored, err = bindFirstLocation(ctx, store, stored); err != nil {
			return Identity{}, err
		}
	}
	location, err := checkLocation(ctx, store, stored)
	if err != nil {
		return Identity{}, err
	}
	return stored.Value.getIdentity(), recordLocation(ctx, store, stored, location)
}

// Read is Load that changes nothing. If the bucket is not bound yet, no node has the identity that it returns.
func Read(ctx context.Context, store *bucket.Client) (Identity, error) {
	stored, err := readOrProveAbsence(ctx, store, "")
	if err != nil {
		return Identity{}, err
	}
	if stored.Value.isBound() {
		_, err = checkLocation(ctx, store, stored)
	}
	return stored.Value.getIdentity(), err
}

// Verify returns document.ErrDamaged unless the bucket holds the objects of i, and bucket.ErrUnsafe if it is marked as moved.
func (i Identity) Verify(ctx context.Context, store bucket.Bucket) error {
	stored, err := newIDDocument(store).Read(ctx, idSnapshot{})
	if err != nil {
		return err
	}
	if stored.Value.getIdentity() != i {
		return document.NewDamageError(idKey, "is missing, or is not that of the running cluster %s; %s", i.GetRPCName(), repairAdvice)
	}
	return checkNotMoved(ctx, store, stored.Value)
}

// ReadID returns the cluster ID, or "" if its object is missing.
func ReadID(ctx context.Context, store bucket.Bucket) (string, error) {
	stored, err := newIDDocument(store).Read(ctx, idSnapshot{})
	return stored.Value.ID, err
}

// Rebind gives the bucket the cluster ID id and a new binding, to the location of store alone. Nodes
// that start afterwards cannot talk to nodes that started before, or to those of another copy. It returns ErrMoveCommitted
// after CommitMove.
func Rebind(ctx context.Context, store *bucket.Client, id string) error {
	if err := validateID(id); err != nil {
		return err
	}
	return bindIdentity(ctx, store, id, func(current storedID) error {
		if err := current.checkUsable(); err != nil {
			return err
		}
		return abandonMove(ctx, store, current)
	})
}

// bindIdentity replaces the identity, unless checkCurrent refuses it.
func bindIdentity(ctx context.Context, store *bucket.Client, id string, checkCurrent func(storedID) error) error {
	binding, err := prepareBinding(ctx, store, id)
	if err != nil {
		return err
	}
	_, err = newIDDocument(store).ReadAndUpdate(ctx, idSnapshot{}, func(current idSnapshot, _ bool) (*storedID, error) {
		if err := checkCurrent(current.Value); err != nil {
			return nil, err
		}
		if current.Value.isRestoring() {
			binding.RestoreSource = current.Value.RestoreSource
		}
		if current.Value.ID == id {
			binding.FirstID = current.Value.FirstID
			return &binding, nil
		}
		var err error
		binding.FirstID, err = readFirstIDCopy(ctx, store, id)
		return &binding, err
	})
	return err
}

// CheckRingClusterID returns document.ErrDamaged if the ring names another cluster than clusterID, which the identity
// records. A data directory would take the ring's ID, and its next start would be refused.
func CheckRingClusterID(clusterID, ringClusterID string) error {
	if clusterID == ringClusterID {
		return nil
	}
	return document.NewDamageError(idKey, "names cluster %s, but the ring names cluster %s; %s", clusterID, ringClusterID, repairAdvice)
}

// readOrProveAbsence returns the zero snapshot only if nothing shows that the bucket had an identity.
func readOrProveAbsence(ctx context.Context, store bucket.Bucket, diskClusterID string) (idSnapshot, error) {
	stored, err := newIDDocument(store).Read(ctx, idSnapshot{})
	if err != nil || stored.Exists() {
		return stored, cmp.Or(err, stored.Value.checkUsable())
	}
	if diskClusterID != "" {
		return stored, document.NewDamageError(idKey, "is missing, but the data directory belongs to cluster %s; check --bucket, %s",
			diskClusterID, repairAdvice)
	}
	dataKey, err := findDataKey(ctx, store)
	if err != nil || dataKey == "" {
		return stored, err
	}
	// A concurrent first start writes the identity before any of the evidence.
	stored, err = newIDDocument(store).Read(ctx, idSnapshot{})
	if err == nil && !stored.Exists() {
		err = document.NewDamageError(idKey, "is missing, but object %s exists; %s", dataKey, repairAdvice)
	}
	return stored, cmp.Or(err, stored.Value.checkUsable())
}

// findDataKey returns a key under dataPrefixes, or "".
func findDataKey(ctx context.Context, store bucket.Bucket) (key string, err error) {
	errFound := errors.New("found")
	for _, prefix := range dataPrefixes {
		err := store.List(ctx, prefix, func(info bucket.ObjectInfo) error {
			key = info.Key
			return errFound
		})
		if errors.Is(err, errFound) {
			return key, nil
		}
		if err != nil {
			return "", err
		}
	}
	return "", nil
}

// bindFirstLocation gives concurrent starts the same result: the first write decides.
func bindFirstLocation(ctx context.Context, store *bucket.Client, unbound idSnapshot) (idSnapshot, error) {
	id := unbound.Value.ID
	if !unbound.Exists() {
		id = rand.Text()
	} else if err := checkNotMoved(ctx, store, unbound.Value); err != nil {
		return unbound, err
	}
	binding, err := prepareBinding(ctx, store, id)
	if err != nil {
		return unbound, err
	}
	return newIDDocument(store).Update(ctx, unbound, func(current idSnapshot, _ bool) (*storedID, error) {
		if current.Value.isBound() || current.Value.checkUsable() != nil {
			return nil, current.Value.checkUsable()
		}
		return &binding, nil
	})
}

// prepareBinding returns an identity with the cluster ID id and a new binding to the location of store.
func prepareBinding(ctx context.Context, store *bucket.Client, id string) (storedID, error) {
	location, err := store.ReadLocation(ctx)
	return storedID{ID: id, Binding: rand.Text(), Locations: []bucket.Location{location}}, err
}
