// Package machine records how one machine of a benchmark and its server spend their time, and evaluates such records.
//
// Each machine writes its own file, so a record outlives the failure of a generator or of the network.
package machine

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/klauspost/compress/zstd"
)

// FileSuffix follows the name of the machine, such as node-3, in the name of its file.
const FileSuffix = ".machine.zst"

// Sample holds values that were read together. Their keys have the form of those of FetchMetrics.
type Sample struct {
	Time   time.Time          `json:"time"`
	Values map[string]float64 `json:"values"`
}

type point struct {
	time  time.Time
	value float64
}

// Record holds the samples of one machine by their key, each in the order of time.
type Record struct {
	Name   string
	series map[string][]point
}

// Interval is the time from Start until End.
type Interval struct{ Start, End time.Time }

// GetSeconds returns the length of i.
func (i Interval) GetSeconds() float64 { return i.End.Sub(i.Start).Seconds() }

func (i Interval) contains(instant time.Time) bool {
	return !instant.Before(i.Start) && instant.Before(i.End)
}

// NewRecord returns the record of samples, which may have any order.
func NewRecord(name string, samples []Sample) *Record {
	record := &Record{name, map[string][]point{}}
	for _, sample := range slices.SortedFunc(slices.Values(samples), func(a, b Sample) int { return a.Time.Compare(b.Time) }) {
		for key, value := range sample.Values {
			record.series[key] = append(record.series[key], point{sample.Time, value})
		}
	}
	return record
}

// ReadRecord reads a file that Watch has written, or is still writing.
func ReadRecord(path string) (*Record, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	reader, err := zstd.NewReader(file, zstd.WithDecoderConcurrency(1))
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	var samples []Sample
	for decoder := json.NewDecoder(reader); ; {
		var sample Sample
		if err := decoder.Decode(&sample); errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return NewRecord(strings.TrimSuffix(filepath.Base(path), FileSuffix), samples), nil
		} else if err != nil {
			return nil, fmt.Errorf("decode the machine record %s: %w", path, err)
		}
		samples = append(samples, sample)
	}
}

// GetRole returns the name without its index.
func (r *Record) GetRole() string {
	role, _, _ := strings.Cut(r.Name, "-")
	return role
}

// ListKeys returns the sorted keys that begin with prefix.
func (r *Record) ListKeys(prefix string) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(r.series)), func(key string) bool { return !strings.HasPrefix(key, prefix) })
}

// GetRate returns the increase of the counter key per second of interval. The counter increases evenly between two
// samples, and from 0 if it has fallen, since its process has then restarted.
func (r *Record) GetRate(key string, interval Interval) float64 {
	var increase float64
	points := r.series[key]
	for index := 1; index < len(points); index++ {
		previous, current := points[index-1], points[index]
		overlap := min(current.time.Sub(interval.Start), interval.End.Sub(previous.time),
			current.time.Sub(previous.time), interval.End.Sub(interval.Start))
		if overlap <= 0 {
			continue
		}
		if current.value < previous.value {
			previous.value = 0
		}
		increase += (current.value - previous.value) * overlap.Seconds() / current.time.Sub(previous.time).Seconds()
	}
	return increase / interval.GetSeconds()
}

// GetValues returns the samples of key in interval.
func (r *Record) GetValues(key string, interval Interval) (values []float64) {
	for _, sample := range r.series[key] {
		if interval.contains(sample.time) {
			values = append(values, sample.value)
		}
	}
	return values
}

// GetValue returns the last sample of the gauge key before instant, or 0.
func (r *Record) GetValue(key string, instant time.Time) float64 {
	values := r.GetValues(key, Interval{End: instant})
	if len(values) == 0 {
		return 0
	}
	return values[len(values)-1]
}

// FindFirstZero returns the time of the first sample of key from start on that is 0.
func (r *Record) FindFirstZero(key string, start time.Time) (_ time.Time, isFound bool) {
	for _, sample := range r.series[key] {
		if sample.value == 0 && !sample.time.Before(start) {
			return sample.time, true
		}
	}
	return time.Time{}, false
}

// ListStarts returns the time from the start of each server process until it was first ready.
func (r *Record) ListStarts() (starts []Interval) {
	for _, sample := range r.series[readyProcessKey] {
		// The start time of one process varies by up to a second between its reports.
		startTime := time.UnixMilli(int64(sample.value * 1000))
		if len(starts) == 0 || startTime.After(starts[len(starts)-1].End) {
			starts = append(starts, Interval{startTime, sample.time})
		}
	}
	return starts
}
