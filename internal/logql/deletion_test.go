package logql_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"ringlog/internal/block"
	"ringlog/internal/logql"
	"ringlog/internal/logql/internal/blocktest"
	"ringlog/internal/model"
	"ringlog/internal/status"
)

func TestScanOmitsExactlyTheDeletedEntries(t *testing.T) {
	const entryCount = 300
	formatLine := func(app string, index int64) string {
		return fmt.Sprintf(`{"app":%q,"user":"u%d","index":%d}`, app, index%7, index)
	}
	apps := []string{"a", "b", "c"}
	var runs []model.Run
	for _, app := range apps {
		run := model.Run{Key: model.AppendStreamKey(nil, model.Labels{{Name: "app", Value: app}})}
		for index := range int64(entryCount) {
			run.Entries = append(run.Entries, model.Entry{Timestamp: index, Line: []byte(formatLine(app, index))})
		}
		runs = append(runs, run)
	}
	cases := []struct {
		query     string
		timeRange model.TimeRange
		isDeleted func(app string, index int64) bool
	}{
		{`{app="a"}`, model.TimeRange{Min: 10, Max: 20}, func(app string, _ int64) bool { return app == "a" }},
		{`{app=~"a|c"} |= "u3"`, model.AllTime, func(app string, index int64) bool { return app != "b" && index%7 == 3 }},
		{`{app="b"} != "u1"`, model.TimeRange{Min: 100, Max: 200}, func(app string, index int64) bool { return app == "b" && index%7 != 1 }},
		{`{app=~".+"} |~ "index.:\\d*5}" != "u0"`, model.AllTime, func(_ string, index int64) bool { return index%10 == 5 && index%7 != 0 }},
		{model.AllStreamsQuery, model.TimeRange{Min: 290, Max: 298}, func(string, int64) bool { return true }},
	}
	for _, codec := range []block.Codec{block.CodecMinLZ, block.CodecShred} {
		scan := blocktest.StoreRuns(t, codec, runs...)
		for mask := range 1 << len(cases) {
			var deletions []model.Deletion
			var expected, actual []string
			isDeleted := map[string]bool{}
			for caseIndex, testCase := range cases {
				if mask&(1<<caseIndex) == 0 {
					continue
				}
				deletions = append(deletions, model.Deletion{Query: testCase.query, TimeRange: testCase.timeRange})
				for _, app := range apps {
					for index := range int64(entryCount) {
						if testCase.timeRange.Contains(index) && testCase.isDeleted(app, index) {
							isDeleted[formatLine(app, index)] = true
						}
					}
				}
			}
			exclusions, err := logql.CompileDeletions(deletions)
			if err != nil {
				t.Fatal(err)
			}
			matchEntry := logql.NewDeletionMatcher(deletions, func() error { return nil })
			for _, run := range runs {
				for _, entry := range run.Entries {
					if mask > 0 {
						if isSelected, err := matchEntry(run.Key, entry.Timestamp, entry.Line); err != nil || isSelected != isDeleted[string(entry.Line)] {
							t.Fatalf("deletions %v: the matcher is wrong for %s; error %v", deletions, entry.Line, err)
						}
					}
					if exclusions.Contains(run.Key, &entry) != isDeleted[string(entry.Line)] {
						t.Fatalf("deletions %v: Contains is wrong for %s", deletions, entry.Line)
					} else if !isDeleted[string(entry.Line)] {
						expected = append(expected, string(entry.Line))
					}
				}
			}
			err = scan(block.ScanOptions{TimeRange: model.AllTime, Exclusions: exclusions}, func(rows *block.Rows) error {
				err := rows.Load(block.PartLines)
				for _, row := range rows.ListRows(nil) {
					actual = append(actual, string(rows.GetLine(row)))
				}
				return err
			})
			if err != nil || !slices.Equal(expected, actual) {
				t.Fatalf("codec %d, deletions %v: %d lines, expected %d; error %v", codec, deletions, len(actual), len(expected), err)
			}
		}
	}
}

func TestInvalidDeletionQueriesAreRefused(t *testing.T) {
	for query, expected := range map[string]string{
		`{app="a"} | json`: "only line filters", `count_over_time({app="a"}[1m])`: "metric query", `{app="a"} |~ "("`: "",
	} {
		_, err := logql.CompileDeletions([]model.Deletion{{Query: query}})
		if err == nil || status.GetCode(err) != status.InvalidArgument || !strings.Contains(err.Error(), expected) {
			t.Errorf("%s: error %v, expected InvalidArgument with %q", query, err, expected)
		}
	}
}

func FuzzCompileDeletions(f *testing.F) {
	for _, query := range []string{`{}`, `{app="a"} |= "x" or "y" !~ "z+"`, `{app=~".+"} |> "<_> x" != ip("10.0.0.0/8")`, `{app="a"} | json`} {
		f.Add(query, "x y")
	}
	f.Fuzz(func(t *testing.T, query, line string) {
		exclusions, err := logql.CompileDeletions(model.Deletions{{Query: query, TimeRange: model.AllTime}})
		if err != nil {
			if status.GetCode(err) != status.InvalidArgument {
				t.Fatalf("error %v, expected InvalidArgument", err)
			}
			return
		}
		run := model.Run{Key: model.AppendStreamKey(nil, model.Labels{{Name: "app", Value: "a"}}), Entries: []model.Entry{{Line: []byte(line)}}}
		isKept := false
		err = blocktest.StoreRuns(t, block.CodecMinLZ, run)(block.ScanOptions{TimeRange: model.AllTime, Exclusions: exclusions}, func(*block.Rows) error {
			isKept = true
			return nil
		})
		if err != nil || isKept == exclusions.Contains(run.Key, &run.Entries[0]) {
			t.Fatalf("the scan (kept %t, error %v) disagrees with Contains", isKept, err)
		}
	})
}
