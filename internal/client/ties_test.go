package client

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"testing"
)

func TestPushBetweenPagesOfOneTimestampRepeatsNoLine(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	for range 200 {
		var mutex sync.Mutex
		var entries []Entry
		distinctCount := 1 + random.IntN(100)
		addEntry := func() {
			entry := Entry{Labels: newStreamLabels("a"), Timestamp: 5, Line: strconv.Itoa(random.IntN(distinctCount))}
			entries = slices.Insert(entries, random.IntN(len(entries)+1), entry)
		}
		for range 30 {
			addEntry()
		}
		initialLines, pageSize, isForward := listLines(entries), 1+random.IntN(8), random.IntN(2) == 0
		client := newTestClient(t, RetryPolicy{}, func(writer http.ResponseWriter, request *http.Request) {
			mutex.Lock()
			defer mutex.Unlock()
			newLogQueryHandler(entries)(writer, request)
			if len(entries) < 36 && random.IntN(3) == 0 {
				addEntry()
			}
		})

		actual := countLines(readAllLines(t, client, Query{End: 10, Forward: isForward}, pageSize))

		mutex.Lock()
		minCounts, maxCounts := countLines(initialLines), countLines(listLines(entries))
		mutex.Unlock()
		for line, maxCount := range maxCounts {
			if actual[line] < minCounts[line] || actual[line] > maxCount {
				t.Fatalf("line %q was returned %d times; expected %d to %d", line, actual[line], minCounts[line], maxCount)
			}
		}
	}
}

func TestCountingEntriesStaysWithinTheServersLimitOnSkip(t *testing.T) {
	for _, count := range []int{1, 2, 1000, 140_000, 1_000_000} {
		client := newTestClient(t, RetryPolicy{}, func(writer http.ResponseWriter, request *http.Request) {
			skip, _ := strconv.Atoi(request.FormValue("skip"))
			switch {
			case skip > count+MaxPageSize:
				writer.WriteHeader(http.StatusBadRequest)
			case skip < count:
				fmt.Fprint(writer, `{"data":{"resultType":"streams","result":[{"stream":{},"values":[["1","x"]]}]}}`)
			default:
				fmt.Fprint(writer, `{"data":{"resultType":"streams","result":[]}}`)
			}
		})
		if actual, err := client.countEntries(t.Context(), Query{}, 1); actual != count || err != nil {
			t.Errorf("counted %d entries, error %v; expected %d", actual, err, count)
		}
	}
}

func countLines(lines []string) map[string]int {
	counts := map[string]int{}
	for _, line := range lines {
		counts[line]++
	}
	return counts
}
