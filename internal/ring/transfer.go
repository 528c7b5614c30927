package ring

import "ringlog/internal/bucket"

// Transfer is a Stored in the form in which one node sends it to another.
type Transfer struct {
	// Data is the result of Ring.Encode. It may differ from the bytes of the object, to which Hash and ETag refer.
	Data []byte      `cbor:"1,keyasint,omitempty"`
	Hash uint64      `cbor:"2,keyasint,omitempty"`
	ETag bucket.ETag `cbor:"3,keyasint,omitempty"`
}

// Export requires a result of Read or Write that has a ring, so the receiver uses only a marked version too.
func (s Stored) Export() (Transfer, error) {
	data, err := s.Ring.Encode()
	return Transfer{Data: data, Hash: s.hash, ETag: s.ETag}, err
}

// Import reverses Export.
func (t Transfer) Import() (Stored, error) {
	r, err := Decode(t.Data)
	return Stored{Ring: r, ETag: t.ETag, hash: t.Hash}, err
}
