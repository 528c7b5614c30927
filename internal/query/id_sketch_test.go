package query_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/sched"
	"ringlog/internal/storage/merge"
)

// publishIDs writes objects whose IDs are in every place and notation that a query can find. It returns some of each.
func (w *sketchWorld) publishIDs(objectCount int) (ids []string) {
	newID := func() string {
		id := fmt.Sprintf("a%015x%016x", w.random.Uint64()>>4, w.random.Uint64())
		return choose(w.random, id, id, strings.ToUpper(id), id[:8]+"-"+id[8:12]+"-"+id[12:16]+"-"+id[16:20]+"-"+id[20:])
	}
	for object := range objectCount {
		ids = append(ids, newID())
		run := model.Run{Key: newKey("env", "prod", "service_name", "web", "stream_id", ids[len(ids)-1])}
		for index := range 900 {
			id := newID()
			entry := model.Entry{Timestamp: testStart + 1 + int64(object)*1e9 + int64(index), Line: fmt.Appendf(nil, `{"padding":"%d"`, w.random.Uint64())}
			for range 8 {
				entry.Line = fmt.Appendf(entry.Line, `,"n":%d`, w.random.Uint64())
			}
			switch {
			case index%4 == 0:
				entry.Metadata = model.AppendMetadataPair(nil, "id", id)
			case index%4 == 1:
				entry.Line = fmt.Appendf(entry.Line, `,"id":"ff%s0"`, id)
			case index == 2 && object%2 == 0:
				entry.Line = fmt.Appendf(entry.Line, `,"id":"\u%04x%s"`, id[0], id[1:])
			default:
				entry.Line = fmt.Appendf(entry.Line, `,"id":"%s"`, id)
			}
			if entry.Line = append(entry.Line, '}'); index < 4 {
				ids = append(ids, id)
			}
			run.Entries = append(run.Entries, entry)
		}
		w.streams[string(run.Key)] = run.Entries
		w.pushRuns(0, run)
		w.flushPartition(0, 0)
		w.publishPartition(0)
		w.rewriteObjects(merge.Job{TimeRange: model.AllTime, IsDense: true, Class: sched.Compaction}, func(manifest *catalog.Manifest) []catalog.Object {
			return slices.DeleteFunc(mustSucceed(manifest.ListObjects(w.t.Context(), model.AllTime)), func(object catalog.Object) bool { return object.IsChecked })
		})
	}
	return ids
}

func TestIDSketchesSaveRequestsAndHideNoMatch(t *testing.T) {
	t.Parallel()
	const objectCount = 4
	w := newSketchWorld(t, 1)
	ids := w.publishIDs(objectCount)
	clearCaches := func() {
		w.clearMemoryCaches()
		mustSucceed(0, w.cache.EraseObjects(func(string) bool { return true }))
	}
	checkIDs := func() {
		for _, id := range ids {
			for _, stages := range []string{`|= "$ID"`, `|~ "(?i)$ID"`, `| id="$ID"`, `| json | id="$ID"`, `| stream_id="$ID" |= "1"`, `|= "$ID" or "$OTHER"`,
				`| id="$OTHER" or id="$ID"`, `| json | id="$ID" or id="$OTHER"`, `| stream_id="$OTHER" or stream_id="$ID"`} {
				stages = strings.NewReplacer("$ID", id, "$OTHER", choose(w.random, choose(w.random, ids...), `\"padding\":\"12`)).Replace(stages)
				w.checkSearch(t, `{env="prod"} `+stages, testRange)
			}
		}
	}
	checkIDs()
	for _, stages := range []string{`|= "%s"`, `| id="%s"`, `| id=~"%[1]s|f%[1]s"`} {
		clearCaches()
		text := `{env="prod"} ` + fmt.Sprintf(stages, "0123456789abcdef0123456789abcdef")
		if statistics := w.checkSearch(t, text, testRange); statistics.BucketRequests != objectCount || statistics.BucketBytes > objectCount*4<<10 {
			t.Errorf("a cold search for %s has the statistics %+v, expected one small request for each of %d objects", text, statistics, objectCount)
		}
	}

	w.rewriteObjects(merge.Job{Operation: merge.OperationJoin, Class: sched.Compaction}, func(manifest *catalog.Manifest) []catalog.Object {
		return mustSucceed(manifest.ListCheckedObjects(t.Context(), model.AllTime, nil))
	})
	if statistics := w.checkSearch(t, `{env="prod"} |= "0123456789abcdef0123456789abcdef"`, testRange); statistics.BucketRequests != 1 {
		t.Errorf("a cold search of the joined object has the statistics %+v, expected one request", statistics)
	}
	checkIDs()
}
