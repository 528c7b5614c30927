package catalog

import (
	"reflect"
	"testing"

	"ringlog/internal/bucket/buckettest"
	"ringlog/internal/goldentest"
	"ringlog/internal/model"
	"ringlog/internal/require"
)

var goldenWriter = model.Incarnation([]byte("0123456789abcdef"))

func newGoldenPage() page {
	timeRange := model.TimeRange{Min: 1_800_000_000e9, Max: 1_800_000_001e9}
	id := ObjectID{Epoch: 2, Writer: goldenWriter, Sequence: 7}
	return page{
		Objects: []Object{{
			ID: id, Size: 1000, MinKey: []byte("a\xff"), MaxKey: []byte("b\xff"), SortedRun: 9, CreatedAt: 1_800_000_002, IsDense: true,
			Section: model.Section{Tenant: testTenant, Offset: 1, Length: 900, IndexLength: 40, TimeRange: timeRange, EntryCount: 10, RawBytes: 3700},
		}},
		Children: []pageReference{{ID: id, First: sortKey{MaxTime: timeRange.Max, ID: id}, TimeRange: timeRange, ObjectCount: 5, UnsealedCount: 5}},
	}
}

// The documents are CBOR arrays in the order of Go fields, so moving or adding one of those changes the format.
func TestVersion1Documents(t *testing.T) {
	ids := model.IDSet{{Writer: goldenWriter, From: 1, To: 3}}
	if actual, err := decodePage("v1.page", goldentest.Read(t, "v1.page", nil)); err != nil || !reflect.DeepEqual(*actual, newGoldenPage()) {
		t.Errorf("v1.page is %+v, with the error %v; expected %+v", actual, err, newGoldenPage())
	}
	goldentest.RequireCodec(t, "v1.ledger", ledgerSnapshot{Version: 6, Value: ids},
		func(ledger ledgerSnapshot) ([]byte, error) { return ledgerCodec.Encode(ledger.Value, ledger.Version) },
		func(data []byte) (ledger ledgerSnapshot, err error) {
			ledger.Value, ledger.Version, err = ledgerCodec.Decode(data)
			return ledger, err
		})
}

func TestPageFormats(t *testing.T) {
	content, rollup := newGoldenPage(), Rollup{LabelNames: []string{"service_name"}, Services: []string{"web"}}
	require.NoError(t, content.Objects[0].SetRollup(rollup))
	content.Children[0].RollupOffset, content.Children[0].RollupLength = 300, 40
	goldentest.RequireCodec(t, "v3.page", &content,
		func(value *page) ([]byte, error) {
			return encodePage(value, rollupFormat.Wrap(value.Objects[0].Rollup), new(pageReference))
		},
		func(data []byte) (*page, error) { return decodePage("v3.page", data) })
	content.Objects[0].IsSpare, content.Objects[0].HasOnlyLaterCopies = true, true
	goldentest.RequireCodec(t, "v4.page", &content,
		func(value *page) ([]byte, error) { return encodePage(value, nil, new(pageReference)) },
		func(data []byte) (*page, error) { return decodePage("v4.page", data) })
}

func TestMarkerFormats(t *testing.T) {
	expected := versionMarker{Version: 6, Hashes: []uint64{7}}
	if actual, version, err := markerCodec.Decode(goldentest.Read(t, "v1.marker", nil)); err != nil || version != 6 || !reflect.DeepEqual(actual, expected) {
		t.Errorf("v1.marker is %+v at version %d, with the error %v; expected %+v at version 6", actual, version, err, expected)
	}
	current := versionMarker{Version: 6, Hashes: []uint64{7, 8}, Payload: markerPayload{
		Published: model.IDSet{{Writer: goldenWriter, From: 1, To: 3}}, DeferralCount: 5, CoveredDeferralCount: 4,
		Deferred: []Source{{Partition: 3, IDs: model.IDSet{{Writer: goldenWriter, From: 4, To: 5}}}},
		Covered:  []Source{{Partition: 2, IDs: model.IDSet{{Writer: goldenWriter, From: 6, To: 7}}}}, SectionUpdateCount: 9,
		Missing: model.IDSet{{Writer: goldenWriter, From: 8, To: 9}},
	}}
	goldentest.RequireCodec(t, "v2.marker", current, func(value versionMarker) ([]byte, error) { return markerCodec.Encode(value, 0) },
		func(data []byte) (versionMarker, error) {
			value, _, err := markerCodec.Decode(data)
			return value, err
		})
}

func TestRootFormats(t *testing.T) {
	ids := model.IDSet{{Writer: goldenWriter, From: 1, To: 3}}
	expected := root{Epoch: 2, MinEpoch: 1, Tree: newGoldenPage(), Sources: []Source{{Partition: 3, IDs: ids}}}
	expected.Expiries = []model.Expiry{model.NewUnknownExpiry(model.UnboundedEnd)}
	actual, version, err := rootCodec.Decode(goldentest.Read(t, "v1.root", nil))
	if err != nil || version != 6 || !reflect.DeepEqual(actual, expected) {
		t.Errorf("v1.root is %+v at version %d, with the error %v; expected %+v at version 6", actual, version, err, expected)
	}
	expected.RemovalCount = 4
	object := &expected.Tree.Objects[0]
	object.IsChecked = true
	object.SummaryOffset = 950
	object.SummaryLength = 42
	object.PlacementKey = 77
	if actual, version, err = rootCodec.Decode(goldentest.Read(t, "v2.root", nil)); err != nil || version != 6 || !reflect.DeepEqual(actual, expected) {
		t.Errorf("v2.root is %+v at version %d, with the error %v; expected %+v at version 6", actual, version, err, expected)
	}
	expected.SourceCount = 8
	expected.DeferralVersion = 5
	if actual, version, err = rootCodec.Decode(goldentest.Read(t, "v3.root", nil)); err != nil || version != 6 || !reflect.DeepEqual(actual, expected) {
		t.Errorf("v3.root is %+v at version %d, with the error %v; expected %+v at version 6", actual, version, err, expected)
	}
	expected.Ingestion = IngestionCounter{RawBytes: 3700, ResetVersion: 9}
	expected.Expiries = []model.Expiry{{
		Deletion: model.Deletion{Query: "{}", TimeRange: model.TimeRange{Min: -1, Max: 70}, ExemptSelectors: []string{`{a="b"}`}, ArrivalEnd: 90}, SettingsVersion: 3,
	}}
	removals := RemovalRecord{
		PurgedRange: model.TimeRange{Min: 1, Max: 2}, PurgeTime: 3, UnknownExpiryRange: model.TimeRange{Min: 4, Max: 5},
		Deletions: model.Deletions{{Query: "{}", TimeRange: model.TimeRange{Min: 6, Max: 7}}}, OmissionCount: 8, AbandonedBytes: 9,
	}
	for name, removals := range map[string]*RemovalRecord{"v4.root": nil, "v5.root": &removals, "v6.root": &removals, "v6-without-removals.root": nil} {
		expected.Removals, object.IsSpare, object.IsChecked = removals, name[1] == '6', name[1] != '6'
		goldentest.RequireCodec(t, name, expected, func(value root) ([]byte, error) { return rootCodec.Encode(value, 6) },
			func(data []byte) (root, error) {
				value, _, err := rootCodec.Decode(data)
				return value, err
			})
	}
}

func TestVersion1Keys(t *testing.T) {
	object := newGoldenPage().Objects[0]
	for actual, expected := range map[string]string{
		Level0Key(3, model.ID{Writer: goldenWriter, Sequence: 7}):           "level0/3/30313233343536373839616263646566-7",
		DeferredKey("acme", 3, model.ID{Writer: goldenWriter, Sequence: 7}): "level0/deferred/acme/3/30313233343536373839616263646566-7",
		formatLedgerKey(3):  "ledgers/3",
		ManifestKey("acme"): "manifests/acme",
		ManifestKey("Acme"): "manifests/b32.ifrw2zi",
		object.Key():        "tenants/acme/2-30313233343536373839616263646566-7.data",
		object.ID.formatKey(testTenant, pageSuffix): "tenants/acme/2-30313233343536373839616263646566-7.page",
	} {
		if actual != expected {
			t.Errorf("key is %s, expected %s", actual, expected)
		}
	}
}

// Each failed flush leaves a gap in its partition's ledger, which never shrinks.
func TestLedgerWithManyRangesStaysReadable(t *testing.T) {
	const rangeCount = 200_000
	var ids model.IDSet
	for index := range uint64(rangeCount) {
		ids.Add(model.ID{Writer: goldenWriter, Sequence: 2 * index})
	}
	store := newTestStore(buckettest.NewMemory(), PageLimits{})
	require.NoError(t, store.MarkPublished(t.Context(), 3, ids))
	ledger, err := store.ReadLedger(t.Context(), 3)
	require.NoError(t, err)
	if len(ledger) != rangeCount {
		t.Fatalf("the ledger has %d ranges, expected %d", len(ledger), rangeCount)
	}
}
