// Package identity keeps a cluster's ID and certificate authority in its bucket, and binds them to the bucket's
// location (I10). docs/formats/identity.md describes the objects.
//
// A copy of a bucket holds the ID, the authority and the ring of the original, so a node that started on it would join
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

// evidencePrefixes hold the objects that are written only after an identity, by a node or by a backup.
var evidencePrefixes = []string{"ring/", "ledgers/", "level0/", "manifests/", "tenants/", "versions/", "inventories/"}

// Identity is what the nodes of one cluster share.
type Identity struct {
	// ID is recorded in the ring and in each data directory.
	ID        string
	Authority Authority
}

// GetRPCName returns the name by which nodes recognize each other, also without TLS. It includes the authority, which
// differs between two buckets that were bound separately, even if they have the same ID.
func (i Identity) GetRPCName() string { return i.ID + "/" + i.Authority.getFingerprint() }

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
	authority, err := readAuthority(ctx, store, stored.Value)
	if err != nil {
		return Identity{}, err
	}
	return Identity{ID: stored.Value.ID, Authority: authority}, recordLocation(ctx, store, stored, location)
}

// Read is Load that changes neither object. If the bucket is not bound yet, no node has the identity that it returns.
func Read(ctx context.Context, store *bucket.Client) (Identity, error) {
	stored, err := readOrProveAbsence(ctx, store, "")
	if err != nil {
		return Identity{}, err
	}
	if !stored.Value.isBound() {
		authority, err := GenerateAuthority()
		return Identity{ID: stored.Value.ID, Authority: authority}, err
	}
	if _, err := checkLocation(ctx, store, stored); err != nil {
		return Identity{}, err
	}
	authority, err := readAuthority(ctx, store, stored.Value)
	return Identity{ID: stored.Value.ID, Authority: authority}, err
}

// Verify returns document.ErrDamaged unless the bucket holds the objects of i, and bucket.ErrUnsafe if it is marked as moved.
func (i Identity) Verify(ctx context.Context, store bucket.Bucket) error {
	stored, err := newIDDocument(store).Read(ctx, idSnapshot{})
	if err != nil {
		return err
	}
	if stored.Value.ID != i.ID || stored.Value.AuthorityFingerprint != i.Authority.getFingerprint() {
		return document.NewDamageError(idKey, "is missing, or is not that of the running cluster %s; %s", i.GetRPCName(), repairAdvice)
	}
	if _, err = readAuthority(ctx, store, stored.Value); err != nil {
		return err
	}
	return checkNotMoved(ctx, store, stored.Value)
}

// ReadID returns the cluster ID, or "" if its object is missing.
func ReadID(ctx context.Context, store bucket.Bucket) (string, error) {
	stored, err := newIDDocument(store).Read(ctx, idSnapshot{})
	return stored.Value.ID, err
}

// Rebind gives the bucket the cluster ID id and a new authority, and binds them to the location of store alone. Nodes
// that start afterwards cannot talk to nodes that started before, or to those of another copy.
func Rebind(ctx context.Context, store *bucket.Client, id string) error {
	if err := validateID(id); err != nil {
		return err
	}
	replaced, err := newAuthorityDocument(store).Read(ctx, authoritySnapshot{})
	if err != nil {
		return err
	}
	return bindIdentity(ctx, store, id, replaced.Version+1, storedID.checkUsable)
}

// bindIdentity replaces the identity, unless checkCurrent refuses it. Each attempt reads the authority after the
// identity, so the last of several concurrent calls names the last authority.
func bindIdentity(ctx context.Context, store *bucket.Client, id string, minAuthorityVersion uint64, checkCurrent func(storedID) error) error {
	_, err := newIDDocument(store).ReadAndUpdate(ctx, idSnapshot{}, func(current idSnapshot, _ bool) (*storedID, error) {
		if err := checkCurrent(current.Value); err != nil {
			return nil, err
		}
		binding, err := prepareBinding(ctx, store, id, minAuthorityVersion)
		if current.Value.isRestoring() {
			binding.RestoreSource = current.Value.RestoreSource
		}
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
	evidenceKey, err := findEvidence(ctx, store)
	if err != nil || evidenceKey == "" {
		return stored, err
	}
	// A concurrent first start writes the identity before any of the evidence.
	stored, err = newIDDocument(store).Read(ctx, idSnapshot{})
	if err == nil && !stored.Exists() {
		err = document.NewDamageError(idKey, "is missing, but object %s exists; %s", evidenceKey, repairAdvice)
	}
	return stored, cmp.Or(err, stored.Value.checkUsable())
}

// findEvidence returns a key under evidencePrefixes, or "".
func findEvidence(ctx context.Context, store bucket.Bucket) (key string, err error) {
	errFound := errors.New("found")
	for _, prefix := range evidencePrefixes {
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

// bindFirstLocation gives concurrent starts the same result: the first write of each object decides.
func bindFirstLocation(ctx context.Context, store *bucket.Client, unbound idSnapshot) (idSnapshot, error) {
	id := unbound.Value.ID
	if !unbound.Exists() {
		id = rand.Text()
	} else if err := checkNotMoved(ctx, store, unbound.Value); err != nil {
		return unbound, err
	}
	binding, err := prepareBinding(ctx, store, id, 1)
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

// prepareBinding stores a new authority unless its object has minAuthorityVersion, and returns the identity that
// refers to it.
func prepareBinding(ctx context.Context, store *bucket.Client, id string, minAuthorityVersion uint64) (storedID, error) {
	location, err := store.ReadLocation(ctx)
	if err != nil {
		return storedID{}, err
	}
	authority, err := newAuthorityDocument(store).ReadAndUpdate(ctx, authoritySnapshot{}, func(current authoritySnapshot, _ bool) (*Authority, error) {
		if current.Version >= minAuthorityVersion {
			return nil, nil
		}
		generated, err := GenerateAuthority()
		return &generated, err
	})
	return storedID{ID: id, AuthorityFingerprint: authority.Value.getFingerprint(), Locations: []bucket.Location{location}}, err
}

func readAuthority(ctx context.Context, store bucket.Bucket, owner storedID) (Authority, error) {
	authority, err := newAuthorityDocument(store).Read(ctx, authoritySnapshot{})
	if err == nil && authority.Value.getFingerprint() != owner.AuthorityFingerprint {
		err = document.NewDamageError(authorityKey, "is missing, or is not the authority that %s names; %s", idKey, repairAdvice)
	}
	return authority.Value, err
}
