package wire_test

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"testing"

	"ringlog/internal/block"
	"ringlog/internal/model"
	"ringlog/internal/query/snapshot"
	"ringlog/internal/query/wire"
)

func TestSectionListKeepsEveryFieldAndRefusesTruncation(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	drawField := func() int64 { return int64(random.Uint64()) >> random.IntN(64) }
	var expected []*snapshot.Section
	for range 100 {
		expected = append(expected, &snapshot.Section{
			Key: fmt.Sprint("objects/", random.IntN(200)), IsJoined: random.IntN(2) == 0,
			IDSketch: block.Extent{Offset: drawField(), Length: drawField()},
			Summary: model.Section{
				Tenant: "tenant", Offset: drawField(), Length: drawField(), IndexLength: drawField(), EntryCount: drawField(),
				RawBytes: drawField(), TimeRange: model.TimeRange{Min: drawField(), Max: drawField()},
			},
		})
	}
	encoded := wire.EncodeSections(expected)
	actual, err := (&wire.Sources{SectionList: encoded}).DecodeSections("tenant")
	if err != nil || !reflect.DeepEqual(expected, actual) {
		t.Fatalf("the decoded sections differ from the encoded ones; error %v", err)
	}
	for length := 1; length < len(encoded); length++ {
		if _, err := (&wire.Sources{SectionList: encoded[:length]}).DecodeSections("tenant"); err == nil {
			t.Fatalf("the first %d of %d bytes were accepted", length, len(encoded))
		}
	}
}
