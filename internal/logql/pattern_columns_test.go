package logql_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"ringlog/internal/block"
	"ringlog/internal/logql/internal/blocktest"
	"ringlog/internal/model"
)

// A byte-compressed block is parsed line by line, so it is the reference.
func TestPatternOnPiecesEqualsPatternOnLines(t *testing.T) {
	matchCount := 0
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 2))
		chooseText := func(texts ...string) string { return texts[random.IntN(len(texts))] }
		chooseMostlyFirst := func(texts ...string) string { return texts[random.IntN(len(texts))*(random.IntN(4)/3)] }
		run := model.Run{Key: makeKey(map[string]string{"app": "web"})}
		start := chooseText("10.0.0.# - - [#/Jan:# +0000]", "host#", "#", "# ")
		for index := range 300 {
			line := chooseMostlyFirst("", "\x00", model.ByteOrderMark, "\r\n", `"`) + start + chooseMostlyFirst(` "`, `"`, `  "`, " ") +
				chooseText("GET", "PUT", "GET", "") + chooseMostlyFirst(` /a/# HTTP/1.1" `, ` /\"#" `, `" `, "") + chooseText("200", "500") +
				chooseMostlyFirst(` # "curl/#" id=#`, " #", " ", "\r\n", "", " - \n")
			for strings.Contains(line, "#") {
				line = strings.Replace(line, "#", fmt.Sprint(random.IntN(900)), 1)
			}
			run.Entries = append(run.Entries, model.Entry{Timestamp: int64(index), Line: []byte(line)})
		}
		scanPieces, scanLines := blocktest.StoreRuns(t, block.CodecShred, run), blocktest.StoreRuns(t, block.CodecMinLZ, run)
		for range 40 {
			pattern := chooseMostlyFirst("", "10.", "host") + chooseText("<_>", "<_>", "<a>") + chooseText(` "`, `"`, " ", `] "`, `0 "`, `  "`)
			for range 1 + random.IntN(3) {
				pattern += chooseText("<_>", "<a>", "<b>") + chooseText(" ", " ", `" `, ` HTTP/1.1" `, "\n", "0")
			}
			text := fmt.Sprintf(`{app="web"} | pattern %q | %s`, pattern+"<b>",
				chooseText(`a="GET"`, `a=""`, `a=~".*[0-4]"`, `b > 300`, `a!="PUT" or b < 300`, `b=~".{3}"`, `c=""`))
			listMatches := func(scan blocktest.ScanFunc) (matches []uint32) {
				pipeline := parseQuery(t, text).Log
				if err := scan(pipeline.NewScanOptions(block.KeyRange{}, model.AllTime), func(rows *block.Rows) error {
					err := pipeline.NewProcessor().FilterRows(rows)
					matches = rows.ListRows(nil)
					return err
				}); err != nil {
					t.Fatalf("seed %d: %s: %v", seed, text, err)
				}
				return matches
			}
			expected := listMatches(scanLines)
			if actual := listMatches(scanPieces); !slices.Equal(actual, expected) {
				t.Fatalf("seed %d: %s matched the rows %v, expected %v", seed, text, actual, expected)
			}
			matchCount += len(expected)
		}
	}
	if matchCount == 0 {
		t.Error("no query matched a row")
	}
}
