package catalog

import (
	"context"
	"fmt"

	"github.com/fxamacker/cbor/v2"

	"ringlog/internal/bucket/document"
	"ringlog/internal/envelope"
	"ringlog/internal/model"
)

var (
	// documentFormat wraps the CBOR value of a ledger, or of a page, a root or a version marker of format 1.
	documentFormat = envelope.Format{Magic: "RLC", Version: 1}
	// manifestFormat wraps a page, a version marker, or a root of format 2.
	manifestFormat = envelope.Format{Magic: "RLC", Version: 2}
	// rootFormat wraps a root.
	rootFormat = envelope.Format{Magic: "RLC", Version: 3}
)

func encodeValue(format envelope.Format, value any) ([]byte, error) {
	payload, err := cbor.Marshal(value)
	if err != nil {
		return nil, err
	}
	return format.Wrap(payload), nil
}

func decodeValue(format envelope.Format, data []byte, value any) error {
	payload, err := format.Unwrap(data)
	if err == nil {
		err = envelope.UnmarshalCBOR(payload, value)
	}
	if err != nil {
		return fmt.Errorf("%w: %w", errCorruptDocument, err)
	}
	return nil
}

func encodeDocument(value any) ([]byte, error) { return encodeValue(documentFormat, value) }

// versioned is the stored form of a value that changes by conditional PUT.
type versioned[Value any] struct {
	_       struct{} `cbor:",toarray"`
	Version uint64
	Value   Value
}

func newCodec[Value any](format envelope.Format) document.Codec[Value] {
	return document.Codec[Value]{
		Encode: func(value Value, version uint64) ([]byte, error) {
			return encodeValue(format, versioned[Value]{Version: version, Value: value})
		},
		Decode: func(data []byte) (Value, uint64, error) {
			var stored versioned[Value]
			err := decodeValue(format, data, &stored)
			return stored.Value, stored.Version, err
		},
	}
}

// rootVersion1 is a root without RemovalCount.
type rootVersion1 struct {
	_               struct{} `cbor:",toarray"`
	Epoch, MinEpoch uint64
	Tree            page
	Sources         []Source
}

// rootVersion2 is a root without SourceCount.
type rootVersion2 struct {
	_               struct{} `cbor:",toarray"`
	Epoch, MinEpoch uint64
	Tree            page
	Sources         []Source
	RemovalCount    uint64
}

func decodeRoot(data []byte) (root, uint64, error) {
	if old, version, err := newCodec[rootVersion2](manifestFormat).Decode(data); err == nil {
		return root{Epoch: old.Epoch, MinEpoch: old.MinEpoch, Tree: old.Tree, Sources: old.Sources, RemovalCount: old.RemovalCount}, version, nil
	}
	if old, version, err := newCodec[rootVersion1](documentFormat).Decode(data); err == nil {
		old.Tree.unsealChildren()
		return root{Epoch: old.Epoch, MinEpoch: old.MinEpoch, Tree: old.Tree, Sources: old.Sources}, version, nil
	}
	return newCodec[root](rootFormat).Decode(data)
}

var (
	rootCodec   = document.Codec[root]{Encode: newCodec[root](rootFormat).Encode, Decode: decodeRoot}
	ledgerCodec = newCodec[model.IDSet](documentFormat)
)

func (s *Store) getRootDocument(tenant string) markedDocument[root] {
	rootDocument := newMarkedDocument(s, ManifestKey(tenant), rootCodec)
	rootDocument.newMarker = func(ctx context.Context) (versionMarker, error) { return s.recoverDeferrals(ctx, tenant) }
	return rootDocument
}

func (s *Store) getLedgerDocument(partition model.PartitionID) markedDocument[model.IDSet] {
	return newMarkedDocument(s, formatLedgerKey(partition), ledgerCodec)
}
