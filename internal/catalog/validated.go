package catalog

import "errors"

// ErrRootChanged means that a Change with IsValidated has not applied and never will, because another commit came first.
// Its objects can be validated and added again.
var ErrRootChanged = errors.New("the manifest has changed since the validation")

// HasSameRoot reports whether m and other have the same content. Equal versions do not show that after a rollback.
func (m *Manifest) HasSameRoot(other *Manifest) bool {
	return m.snapshot.Version == other.snapshot.Version && m.snapshot.Hash == other.snapshot.Hash
}

// AcceptsObject reports whether garbage collection still permits a commit of the uploaded object id.
func (m *Manifest) AcceptsObject(id ObjectID) bool { return id.Epoch >= m.snapshot.Value.MinEpoch }

// GetCommittedManifest returns a manifest that includes the change of a successful Commit.
func (t *Transaction) GetCommittedManifest() *Manifest { return t.committed }
