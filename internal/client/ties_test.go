package client

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"ringlog/internal/slowtest"
)

func TestPushBetweenPagesOfOneTimestampRepeatsNoLine(t *testing.T) {
	slowtest.SkipIfShort(t)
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

func countLines(lines []string) map[string]int {
	counts := map[string]int{}
	for _, line := range lines {
		counts[line]++
	}
	return counts
}

// newTiedEntries returns count entries of one stream and timestamp, whose lines repeat after distinctCount.
func newTiedEntries(prefix string, count, distinctCount int) (entries []Entry) {
	for index := range count {
		entries = append(entries, Entry{Labels: newStreamLabels("a"), Timestamp: 5, Line: prefix + strconv.Itoa(index%distinctCount)})
	}
	return entries
}

func TestFailedPushThatLeavesTheAnswerHidesNoLine(t *testing.T) {
	random := rand.New(rand.NewPCG(5, 6))
	for range 200 {
		acknowledged := newTiedEntries("acknowledged ", 30, []int{1, 30}[random.IntN(2)])
		withFailed := slices.Insert(slices.Clone(acknowledged), random.IntN(31), newTiedEntries("failed ", 1+random.IntN(5), 5)...)
		var requestCount atomic.Int64
		lastRequestWithFailed := 1 + random.Int64N(30)
		client := newTestClient(t, RetryPolicy{}, func(writer http.ResponseWriter, request *http.Request) {
			if requestCount.Add(1) <= lastRequestWithFailed {
				newLogQueryHandler(withFailed)(writer, request)
			} else {
				newLogQueryHandler(acknowledged)(writer, request)
			}
		})

		query := Query{Expression: `{stream="a"} != "retrying now"`, End: 10, Forward: random.IntN(2) == 0}
		actual := countLines(readAllLines(t, client, query, 2+random.IntN(7)))

		if err := checkLineCounts(actual, acknowledged); err != nil {
			t.Fatal(err)
		}
	}
}

// readGrowingTimestamp returns the numbers of the newest 2*firstPageSize lines of a timestamp to which the first request adds some.
func readGrowingTimestamp(t *testing.T, maxPageSize int) (numbers []int) {
	t.Helper()
	entries := newTiedEntries("", 4*firstPageSize, 4*firstPageSize)
	var requestCount atomic.Int64
	client := newTestClient(t, RetryPolicy{}, func(writer http.ResponseWriter, request *http.Request) {
		if requestCount.Add(1) == 1 {
			newLogQueryHandler(entries[:len(entries)-10])(writer, request)
		} else {
			newLogQueryHandler(entries)(writer, request)
		}
	})
	for _, line := range readAllLines(t, client, Query{End: 10, Limit: 2 * firstPageSize}, maxPageSize) {
		number, _ := strconv.Atoi(line)
		numbers = append(numbers, number)
	}
	if len(numbers) != 2*firstPageSize {
		t.Fatalf("actual %d lines, expected %d", len(numbers), 2*firstPageSize)
	}
	return numbers
}

func checkDescending(numbers []int) error {
	for index := 1; index < len(numbers); index++ {
		if numbers[index] >= numbers[index-1] {
			return fmt.Errorf("line %d follows line %d, expected a descending order", numbers[index], numbers[index-1])
		}
	}
	return nil
}

func TestGrowingTimestampThatFitsInAPageStaysInOrder(t *testing.T) {
	if err := checkDescending(readGrowingTimestamp(t, MaxPageSize)); err != nil {
		t.Error(err)
	}
}

func TestFailedPushThatIsInSomeAnswersHidesNoLine(t *testing.T) {
	slowtest.SkipIfShort(t)
	acknowledged := newTiedEntries("acknowledged ", 30, 10)
	withFailed := append(newTiedEntries("failed ", 3, 3), acknowledged...)
	// Bit i of pattern says whether request i sees the failed push.
	for pattern := range 1 << 8 {
		var requestCount atomic.Int64
		client := newTestClient(t, RetryPolicy{}, func(writer http.ResponseWriter, request *http.Request) {
			newLogQueryHandler([][]Entry{acknowledged, withFailed}[pattern>>(requestCount.Add(1)-1)&1])(writer, request)
		})
		if err := checkLineCounts(countLines(readAllLines(t, client, Query{End: 10, Forward: true}, 5)), acknowledged); err != nil {
			t.Fatalf("pattern %b: %v", pattern, err)
		}
	}
}

func TestPagesThatCannotContinueEndWithAnError(t *testing.T) {
	const fullPage = `{"data":{"resultType":"streams","result":[{"stream":{},"values":[["5","x"]]}]}}`
	for cursor, expected := range map[string]string{"": "has no cursor", "c": "pushes have changed the lines"} {
		client := newTestClient(t, RetryPolicy{}, func(writer http.ResponseWriter, request *http.Request) {
			if request.FormValue("cursor") != "" && request.FormValue("rewind") == "" {
				writer.WriteHeader(http.StatusConflict)
			}
			writer.Header().Set(cursorHeader, cursor)
			fmt.Fprint(writer, fullPage)
		})
		var lastError error
		entryCount := 0
		for page, err := range client.QueryPages(t.Context(), Query{End: 10}, 1) {
			entryCount, lastError = entryCount+len(page.Entries), err
		}
		if entryCount > 1 || lastError == nil || !strings.Contains(lastError.Error(), expected) {
			t.Errorf("actual %d entries and error %v, expected no repetition and an error with %q", entryCount, lastError, expected)
		}
	}
}

func TestRestartAfterOverAMillionTiesRepeatsNoLine(t *testing.T) {
	const pageCount = 21
	var ties yieldedTies
	page := make([]Entry, MaxPageSize)
	for range pageCount {
		ties.addEntries(page)
	}
	if err := ties.restart(); err != nil {
		t.Fatal(err)
	}
	newCount := 0
	for range pageCount + 1 {
		entries, _ := ties.removeRepeats(page)
		newCount += len(entries)
	}
	if newCount != len(page) {
		t.Errorf("actual %d new entries after the restart, expected %d", newCount, len(page))
	}
}

func TestRestartKeepsALineThatEqualsAYieldedOne(t *testing.T) {
	acknowledged := newTiedEntries("acknowledged ", 20, 20)
	acknowledged[12].Line = acknowledged[0].Line
	withFailed := append(newTiedEntries("failed ", 3, 3), acknowledged...)
	var requestCount atomic.Int64
	client := newTestClient(t, RetryPolicy{}, func(writer http.ResponseWriter, request *http.Request) {
		if requestCount.Add(1) == 1 {
			newLogQueryHandler(withFailed)(writer, request)
		} else {
			newLogQueryHandler(acknowledged)(writer, request)
		}
	})
	actual := countLines(readAllLines(t, client, Query{End: 10, Forward: true}, 10))
	if err := checkLineCounts(actual, acknowledged); err != nil {
		t.Error(err)
	}
}

// checkLineCounts requires that actual has each line of entries as often as they do.
func checkLineCounts(actual map[string]int, entries []Entry) error {
	for line, expected := range countLines(listLines(entries)) {
		if actual[line] != expected {
			return fmt.Errorf("line %q was returned %d times; expected %d", line, actual[line], expected)
		}
	}
	return nil
}
