package block

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"ringlog/internal/model"
	"ringlog/internal/require"
	"ringlog/internal/textsearch"
)

func TestLaterScansKeepTheLinesOfASharedRecord(t *testing.T) {
	key := model.AppendStreamKey(nil, model.Labels{{Name: "app", Value: "web"}})
	newRecord := func(line []byte) []byte {
		return AppendRecord(nil, []model.Run{{Key: key, Entries: []model.Entry{{Timestamp: 1, Line: line}}}})
	}
	expected := bytes.Repeat([]byte("shared "), 100)
	shared, err := NewSharedRecord(newRecord(expected), nil)
	scanner := NewScanner(ScanOptions{TimeRange: model.AllTime})
	defer scanner.Close()
	for round := 0; round < 10 && err == nil; round++ {
		err = scanner.ScanSharedRecord(shared, func(rows *Rows) error {
			if err := rows.Load(PartLines); err != nil || !bytes.Equal(rows.GetLine(0), expected) {
				t.Fatalf("scan %d: error %v, or the line has changed", round, err)
			}
			return nil
		})
		if err == nil {
			err = scanner.ScanRecord(newRecord([]byte("another line")), func(rows *Rows) error { return rows.Load(PartLines) })
		}
	}
	if err != nil {
		t.Fatal(err)
	}
}

// newServiceRecord returns a record of several blocks, with two streams of each of services, which are sorted.
func newServiceRecord(random *rand.Rand, services []string) []byte {
	var runs []model.Run
	for _, service := range services {
		for _, pod := range []string{"a", "b"} {
			run := model.Run{Key: model.AppendStreamKey(nil, model.Labels{{Name: "pod", Value: pod}, {Name: model.ServiceNameLabel, Value: service}})}
			for index := range 1 + random.IntN(20) {
				line := strings.Repeat(fmt.Sprintf("<%d>", random.IntN(30)), random.IntN(3))
				run.Entries = append(run.Entries, model.Entry{Timestamp: int64(100*index + random.IntN(100)), Line: []byte(line)})
			}
			runs = append(runs, run)
		}
	}
	slices.SortFunc(runs, func(a, b model.Run) int { return bytes.Compare(a.Key, b.Key) })
	return appendRecord(nil, runs, WriterOptions{Codec: CodecMinLZ, BlockBytes: 200})
}

// listLines returns the selected rows of scan for which isListed holds, as text.
func listLines(t *testing.T, options ScanOptions, isListed func(timestamp int64) bool, scan func(*Scanner, func(*Rows) error) error) (lines []string, _ Stats) {
	scanner := NewScanner(options)
	defer scanner.Close()
	require.NoError(t, scan(scanner, func(rows *Rows) error {
		require.NoError(t, rows.Load(PartLines))
		for _, row := range rows.ListRows(nil) {
			if isListed(rows.Timestamps[row]) {
				lines = append(lines, fmt.Sprintf("%q %d %s", rows.GetKey(rows.FindStream(row)), rows.Timestamps[row], rows.GetLine(row)))
			}
		}
		return nil
	}))
	return lines, scanner.Stats()
}

func TestSharedRecordOpensOnlyBlocksWithTheServiceAndTheText(t *testing.T) {
	random, services := rand.New(rand.NewPCG(1, 2)), []string{"", "api", "api2", "cart", "web"}
	record := newServiceRecord(random, services)
	shared, err := NewSharedRecord(record, nil)
	require.NoError(t, err)
	for _, service := range append(services, "absent") {
		for _, matchType := range []model.MatchType{model.MatchEqual, model.MatchNotEqual} {
			for _, text := range []string{"", "<7>", "<1", "><", "absent"} {
				options := ScanOptions{TimeRange: model.AllTime, Selector: model.Selector{newMatcher(t, matchType, model.ServiceNameLabel, service)}}
				if text != "" {
					options.LineFilter = textsearch.NewBlockFilter(textsearch.NewLiteral(text).Requirement())
				}
				expected, expectedStats := listLines(t, options, model.AllTime.Contains, func(s *Scanner, visit func(*Rows) error) error { return s.ScanRecord(record, visit) })
				actual, stats := listLines(t, options, model.AllTime.Contains, func(s *Scanner, visit func(*Rows) error) error { return s.ScanSharedRecord(shared, visit) })
				name := fmt.Sprintf("%v with text %q", options.Selector, text)
				requireEqual(t, name, fmt.Sprint(expected, expectedStats.BytesProcessed), fmt.Sprint(actual, stats.BytesProcessed))
				if matchType == model.MatchEqual && (service == "absent" || text == "absent") {
					requireEqual(t, "decoded heads of "+name, 0, int(stats.HeadsDecoded))
				}
			}
		}
	}
}
