package document

import "sync"

// MarkerPrefix precedes the key of a document in the key of its version marker. The marker therefore outlasts the deletion
// or the restoration of the document's whole prefix.
const MarkerPrefix = "versions/"

// maxMarkedHashes bounds the commits of other writers between a PUT and the read of the marker that confirms it.
const maxMarkedHashes = 32

// Marker is the content of a version marker. It shows that its document has had Version, which is 0 for a missing marker.
type Marker[Payload any] struct {
	_       struct{} `cbor:",toarray"`
	Version uint64
	// Hashes holds the hash of Version, and then those of the versions immediately before it. A codec may store fewer.
	Hashes []uint64
	// Payload is what must outlast the loss of the document.
	Payload Payload
}

// MarkerSnapshot is one version of a marker object. The version that it marks is Value.Version.
type MarkerSnapshot[Payload any] = Snapshot[Marker[Payload]]

// getHash returns the hash with which version was marked, if m still has it.
func (m Marker[Payload]) getHash(version uint64) (hash uint64, isKnown bool) {
	if version > m.Version || m.Version-version >= uint64(len(m.Hashes)) {
		return 0, false
	}
	return m.Hashes[m.Version-version], true
}

// advanceTo returns m with version as the marked one.
func (m Marker[Payload]) advanceTo(version, hash uint64) Marker[Payload] {
	if version <= m.Version {
		panic("a version marker must grow")
	}
	next := Marker[Payload]{Version: version, Hashes: []uint64{hash}, Payload: m.Payload}
	if m.Version == version-1 {
		next.Hashes = append(next.Hashes, m.Hashes[:min(len(m.Hashes), maxMarkedHashes-1)]...)
	}
	return next
}

// knownVersion is the highest version of a document that a Tracker has seen, and the last marker.
type knownVersion[Payload any] struct {
	version uint64
	marker  MarkerSnapshot[Payload]
}

// Tracker remembers what the reads of documents have shown, by key. That detects a rollback of a document together with its
// marker, and saves reads of the marker. The zero value is ready, and is safe for concurrent use.
type Tracker[Payload any] struct {
	mutex    sync.Mutex
	versions map[string]knownVersion[Payload]
}

func (t *Tracker[Payload]) getKnown(key string) knownVersion[Payload] {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.versions[key]
}

// HasSeen reports whether a read or a write has shown that the document key exists.
func (t *Tracker[Payload]) HasSeen(key string) bool { return t.getKnown(key).version > 0 }

// observeVersion ignores version 0, so that reads of absent keys take no memory.
func (t *Tracker[Payload]) observeVersion(key string, version uint64, marker MarkerSnapshot[Payload]) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.versions == nil {
		t.versions = map[string]knownVersion[Payload]{}
	}
	if version > 0 {
		t.versions[key] = knownVersion[Payload]{max(version, t.versions[key].version), marker}
	}
}
