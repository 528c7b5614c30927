package push

import (
	"slices"
	"testing"

	"ringlog/internal/model"
	"ringlog/internal/status"
)

func newImportRequest(entries ...inputEntry) *Request {
	request := newProtobufRequest(newAppStream(entries...))
	request.Format, request.Encoding = LokiImport, Snappy
	return request
}

func TestIdentityOfAnImportedEntryIsIndependentOfTheLevelsInItsTie(t *testing.T) {
	first := inputEntry{testTime + 1, "started", pairs{model.DetectedLevelLabel: "info"}}
	second := inputEntry{testTime + 1, "declined", pairs{model.DetectedLevelLabel: "error"}}
	leading, following := mustDecode(t, newImportRequest(second, first))[0], mustDecode(t, newImportRequest(first, second))[1]
	leading.Position = following.Position
	checkEqual(t, leading, following)
	alone := mustDecode(t, newImportRequest(second))[0]
	alone.Position = following.Position
	checkEqual(t, alone, following)
}

func TestIdentityOfAnImportedEntryIsIndependentOfTheFilterOfItsExport(t *testing.T) {
	omitted := inputEntry{testTime + 1, "started", pairs{model.DetectedLevelLabel: "info"}}
	selected := inputEntry{testTime + 1, "declined", pairs{model.DetectedLevelLabel: "error"}}
	checkEqual(t, mustDecode(t, newImportRequest(selected))[0], mustDecode(t, newImportRequest(selected, omitted))[0])
}

func TestImportedTieKeepsItsOrderAndEqualEntriesWithAnyLevelsAndExemption(t *testing.T) {
	for _, entryCount := range []int{2, 5, MaxTieOriginChanges + 1, MaxTieOriginChanges + 2, 4 * MaxTieOriginChanges} {
		var entries []inputEntry
		for index := range entryCount {
			entries = append(entries, inputEntry{testTime + 1, "line", pairs{model.DetectedLevelLabel: []string{"error", "", "info"}[index%3]}})
		}
		request := newImportRequest(entries...)
		batch, err := decodeBatch(new(Decoder), request)
		checkEqual(t, nil, err)
		tie := batch.Runs[0].Entries
		checkEqual(t, entryCount, len(tie))
		// The first exemption changes no origin, and each further one permutes them.
		for arrivalEnd := range int64(16) {
			for index := range tie {
				entry := &tie[index]
				entry.ExemptFromExpiry(arrivalEnd)
				if index > 0 && model.CompareEntries(&tie[index-1], entry) >= 0 || entry.Arrival > request.Arrival+MaxTieOriginChanges ||
					slices.ContainsFunc(tie[:index], func(earlier model.Entry) bool { return earlier.HasSameIdentity(entry) }) {
					t.Fatalf("entry %d of %d is unordered, too late or a copy: %+v", index, entryCount, entry)
				}
			}
		}
	}
}

func TestImportedEntryWithADistinctFineTimestampHasTheIdentityOfAnAgentsEntry(t *testing.T) {
	entries := []inputEntry{
		{testTime + 1, "started", pairs{model.DetectedLevelLabel: "info"}},
		{testTime + 2, "declined", pairs{model.DetectedLevelLabel: "error"}},
	}
	checkEqual(t, mustDecode(t, newProtobufRequest(newAppStream(entries...))), mustDecode(t, newImportRequest(entries...)))
}

func TestImportKeepsValidStoredIdentitiesAndRefusesOthers(t *testing.T) {
	newRequest := func(identities ...string) *Request {
		var entries []inputEntry
		for _, identity := range identities {
			entries = append(entries, inputEntry{testTime, "line", pairs{model.StoredIdentityName: identity}})
		}
		return newImportRequest(entries...)
	}
	var actual []model.StoredIdentity
	for _, entry := range mustDecode(t, newRequest("ab-4000001", "ab-0", "aa-0")) {
		checkEqual(t, 0, len(entry.Metadata))
		actual = append(actual, model.StoredIdentity{Origin: entry.Origin, Occurrence: entry.Occurrence})
	}
	checkEqual(t, []model.StoredIdentity{{Origin: 0xab, Occurrence: 0x4000001}, {Origin: 0xab}, {Origin: 0xaa}}, actual)
	var alternating []string
	for index := range MaxTieOriginChanges + 2 {
		alternating = append(alternating, model.StoredIdentity{Origin: uint64(index)}.String())
	}
	for _, identities := range [][]string{{"ab"}, {"ab-100000000"}, {"ab-0", ""}, {"", "ab-0"}, {"ab-0", "ab-1", "ab-0"}, alternating} {
		if _, _, err := decodeEntries(newRequest(identities...)); err == nil || status.GetCode(err) != status.InvalidArgument {
			t.Errorf("the identities %q give the error %v; expected status 400", identities, err)
		}
	}
}
