package catalog

import (
	"context"
	"errors"

	"github.com/fxamacker/cbor/v2"

	"ringlog/internal/bucket/document"
	"ringlog/internal/envelope"
	"ringlog/internal/model"
)

var (
	// documentFormat wraps the CBOR value of a ledger, or of a page, a root or a version marker of format 1.
	documentFormat = envelope.Format{Magic: "RLC", Version: 1}
	// manifestFormat wraps a version marker, or a page or a root of format 2.
	manifestFormat = envelope.Format{Magic: "RLC", Version: 2}
	// pageFormat wraps the CBOR value of a page, and then its stored Rollup if it has one.
	pageFormat = envelope.Format{Magic: "RLC", Version: 3}
	// pageFormat4 replaces pageFormat for a page with a spare object.
	pageFormat4 = envelope.Format{Magic: "RLC", Version: 4}
	// rootFormat6 wraps a root that lists a spare object itself, rootFormat5 any other with Removals, and rootFormat the rest.
	rootFormat6 = envelope.Format{Magic: "RLC", Version: 6}
	rootFormat5 = envelope.Format{Magic: "RLC", Version: 5}
	rootFormat  = envelope.Format{Magic: "RLC", Version: 4}
	rootFormat3 = envelope.Format{Magic: "RLC", Version: 3}
)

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

// rootVersion3 is a root without Ingestion, and with another form of Expiries that nothing reads.
type rootVersion3 struct {
	_                                          struct{} `cbor:",toarray"`
	Epoch, MinEpoch                            uint64
	Tree                                       page
	Sources                                    []Source
	RemovalCount, SourceCount, DeferralVersion uint64
	Expiries                                   [][2]int64
}

// rootVersion5 is also format 6, in which Removals may be nil.
type rootVersion5 struct {
	_        struct{} `cbor:",toarray"`
	Root     root
	Removals *RemovalRecord
}

func encodeRoot(value root, version uint64) ([]byte, error) {
	format := rootFormat5
	if hasSpareObject(value.Tree.Objects) {
		format = rootFormat6
	} else if value.Removals == nil {
		return document.NewCBORCodec[root](rootFormat).Encode(value, version)
	}
	return document.NewCBORCodec[rootVersion5](format).Encode(rootVersion5{Root: value, Removals: value.Removals}, version)
}

func decodeRoot(data []byte) (root, uint64, error) {
	for _, format := range [...]envelope.Format{rootFormat6, rootFormat5} {
		stored, version, err := document.NewCBORCodec[rootVersion5](format).Decode(data)
		if !errors.Is(err, envelope.ErrUnsupportedVersion) {
			stored.Root.Removals = stored.Removals
			return stored.Root, version, err
		}
	}
	value, version, err := decodeEarlierRoot(data)
	if errors.Is(err, envelope.ErrUnsupportedVersion) {
		return document.NewCBORCodec[root](rootFormat).Decode(data)
	}
	if version > emptyRootVersion {
		value.Expiries = []model.Expiry{model.NewUnknownExpiry(model.UnboundedEnd)}
	}
	return value, version, err
}

// peekRootVersion returns the version of an encoded root of any format, or 0 if data is corrupt. It decodes no object.
func peekRootVersion(data []byte) uint64 {
	format := rootFormat
	if len(data) > len(format.Magic) {
		format.Version = data[len(format.Magic)]
	}
	_, version, err := document.NewCBORCodec[cbor.RawMessage](format).Decode(data)
	if err != nil {
		return 0
	}
	return version
}

// decodeEarlierRoot decodes formats 1 to 3, which have no usable record of expiries.
func decodeEarlierRoot(data []byte) (root, uint64, error) {
	if old, version, err := document.NewCBORCodec[rootVersion3](rootFormat3).Decode(data); !errors.Is(err, envelope.ErrUnsupportedVersion) {
		return root{
			Epoch: old.Epoch, MinEpoch: old.MinEpoch, Tree: old.Tree, Sources: old.Sources,
			RemovalCount: old.RemovalCount, SourceCount: old.SourceCount, DeferralVersion: old.DeferralVersion,
		}, version, err
	}
	if old, version, err := document.NewCBORCodec[rootVersion2](manifestFormat).Decode(data); !errors.Is(err, envelope.ErrUnsupportedVersion) {
		return root{Epoch: old.Epoch, MinEpoch: old.MinEpoch, Tree: old.Tree, Sources: old.Sources, RemovalCount: old.RemovalCount}, version, err
	}
	old, version, err := document.NewCBORCodec[rootVersion1](documentFormat).Decode(data)
	old.Tree.unsealChildren()
	return root{Epoch: old.Epoch, MinEpoch: old.MinEpoch, Tree: old.Tree, Sources: old.Sources}, version, err
}

var (
	rootCodec   = document.Codec[root]{Encode: encodeRoot, Decode: decodeRoot}
	ledgerCodec = document.NewCBORCodec[model.IDSet](documentFormat)
)

// newDocument returns a root or a ledger with its version marker.
func newDocument[Value any](s *Store, key string, codec document.Codec[Value]) document.VersionedWithPayload[Value, markerPayload] {
	environment := document.Environment{Sleep: s.environment.Sleep, Random: s.environment.Random}
	versioned := document.AddMarker(document.Document[Value]{Bucket: s.bucket, Key: key, Codec: codec, Environment: environment}, markerCodec)
	versioned.Tracker, versioned.Runner = &s.versions, s.environment.Runner
	versioned.RepairAdvice = "restore its latest version, or run 'ringlog admin rebuild " + key + "'"
	return versioned
}

func (s *Store) getRootDocument(tenant string) document.VersionedWithPayload[root, markerPayload] {
	versioned := newDocument(s, ManifestKey(tenant), rootCodec)
	versioned.ConstantVersion = emptyRootVersion
	versioned.UpdatePayload = updateRootPayload
	versioned.RecoverPayload = func(ctx context.Context) (markerPayload, error) { return s.recoverDeferrals(ctx, tenant) }
	return versioned
}

func (s *Store) getLedgerDocument(partition model.PartitionID) document.VersionedWithPayload[model.IDSet, markerPayload] {
	versioned := newDocument(s, formatLedgerKey(partition), ledgerCodec)
	versioned.UpdatePayload = updateLedgerPayload
	return versioned
}
