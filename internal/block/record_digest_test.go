package block

import (
	"testing"

	"ringlog/internal/model"
)

func TestRecordDigestCoversEverythingButTheArrival(t *testing.T) {
	digest := func(edit func(*model.Run, *model.Entry)) RecordDigest {
		run := model.Run{
			Key:     model.AppendStreamKey(nil, model.Labels{{Name: "app", Value: "a"}}),
			Entries: []model.Entry{{Timestamp: 5e9, Line: []byte("line"), Arrival: 6e6}},
		}
		edit(&run, &run.Entries[0])
		result, err := DigestRecord(AppendRecord(nil, []model.Run{run}), func(*Rows) {})
		if err != nil {
			t.Fatal(err)
		}
		return result
	}
	for name, edit := range map[string]func(*model.Run, *model.Entry){
		"arrival": func(_ *model.Run, e *model.Entry) { e.Arrival += 1e9 },
		"key": func(r *model.Run, _ *model.Entry) {
			r.Key = model.AppendStreamKey(nil, model.Labels{{Name: "app", Value: "b"}})
		},
		"timestamp":  func(_ *model.Run, e *model.Entry) { e.Timestamp++ },
		"line":       func(_ *model.Run, e *model.Entry) { e.Line[0]++ },
		"metadata":   func(_ *model.Run, e *model.Entry) { e.Metadata = model.AppendMetadataPair(nil, "a", "b") },
		"origin":     func(_ *model.Run, e *model.Entry) { e.Origin++ },
		"position":   func(_ *model.Run, e *model.Entry) { e.Position++ },
		"occurrence": func(_ *model.Run, e *model.Entry) { e.Occurrence++ },
	} {
		if isEqual := digest(edit) == digest(func(*model.Run, *model.Entry) {}); isEqual != (name == "arrival") {
			t.Errorf("with another %s, the digests are equal: %t", name, isEqual)
		}
	}
}
