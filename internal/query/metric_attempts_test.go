package query_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"ringlog/internal/model"
	"ringlog/internal/slowtest"
)

// generateTiedPush returns a push of lineCount lines with one stream and timestamp.
func (w *metricWorld) generateTiedPush(lineCount int) model.Run {
	run, origin := model.Run{Key: newKey("service_name", "s0", "pod", "0", "env", "prod")}, w.random.Uint64()
	if lineCount == 1 {
		origin = choose(w.random, 0, origin)
	}
	// The gaps are those of rejected entries.
	occurrences, stride := map[string]uint32{}, choose(w.random, 1, 100, 100, 2000)
	for position := range lineCount {
		number := w.random.IntN(10)
		line := fmt.Sprintf("word=%s n=%d.1", choose(w.random, "red", "green"), number)
		run.Entries = append(run.Entries, model.Entry{
			Timestamp: testStart + int64(25*time.Second), Origin: origin, Position: uint32(position * stride), Occurrence: occurrences[line],
			Line: []byte(line), Level: model.Level(number % 3),
		})
		occurrences[line]++
	}
	return run
}

// sendAttempt stores push in records of recordLength entries with one arrival. It may omit a record, or store it twice.
func (w *metricWorld) sendAttempt(push model.Run, recordLength int) {
	arrival, isComplete := w.arrival, w.random.IntN(4) > 0
	for entries := range slices.Chunk(push.Entries, recordLength) {
		if isComplete || w.random.IntN(2) == 0 {
			w.arrival = arrival
			w.sendPush([]model.Run{{Key: push.Key, Entries: entries}}, w.random.Perm(partitionCount)[:choose(w.random, 1, 1, 1, 1, 1, 2)]...)
		}
	}
	w.arrival = arrival + 1
}

func TestMetricsCountEachTieOfDividedAndPartialAttemptsOnce(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for seed := range uint64(6) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			w := newMetricWorld(t, seed, nil)
			cellBytes, checkedPercent := choose[int64](w.random, 8<<10, 16<<10), choose(w.random, 0, 70, 100)
			for _, node := range w.queriers {
				node.Metrics.CellBytes = cellBytes
			}
			var pushes []model.Run
			for index := range 36 {
				if index == 0 || w.random.IntN(2) == 0 {
					pushes = append(pushes, w.generateTiedPush(choose(w.random, 1, 5, 30, 90)))
				}
				w.sendAttempt(pushes[max(len(pushes)-1-choose(w.random, 0, 0, 1, 8), 0)], choose(w.random, 20, 20, 35, 100))
				if move := w.chooseMove(checkedPercent); index >= 16 && index%2 == 1 {
					w.checkRandomQuery(t, choose(w.random, nil, move))
					w.checkQuery(t, histogramQuery, histogramSteps)
				} else if w.random.IntN(2) == 0 {
					move()
				}
			}
		})
	}
}
