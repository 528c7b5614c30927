package wire

import (
	"testing"

	"ringlog/internal/goldentest"
	"ringlog/internal/model"
	"ringlog/internal/query/snapshot"
)

func TestSectionListEncoding(t *testing.T) {
	summary := model.Section{Tenant: "acme", Offset: 1, Length: 900, IndexLength: 40, TimeRange: model.AllTime, EntryCount: 10, RawBytes: 3700}
	sections := []*snapshot.Section{{Key: "joined", Summary: summary, IsJoined: true}, {Key: "sorted", Summary: summary}}
	goldentest.RequireCodec(t, "section-list", sections,
		func(sections []*snapshot.Section) ([]byte, error) {
			return AppendSection(AppendSection(nil, sections[0]), sections[1]), nil
		},
		func(list []byte) ([]*snapshot.Section, error) { return DecodeSections(list, summary.Tenant) })
	list := AppendSection(nil, sections[0])
	for length := 1; length < len(list); length++ {
		if _, err := DecodeSections(list[:length], summary.Tenant); err == nil {
			t.Errorf("expected an error for the first %d of %d bytes", length, len(list))
		}
	}
}
