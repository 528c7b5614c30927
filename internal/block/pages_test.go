package block

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"ringlog/internal/goldentest"
	"ringlog/internal/model"
	"ringlog/internal/require"
)

func findAllLocal(string, []Extent) uint32 { return math.MaxUint32 }

func TestLocalFieldIsReadAndVerifiedByPage(t *testing.T) {
	const fieldCount, field = 40, 17
	random, run := rand.New(rand.NewPCG(1, 1)), model.Run{Key: newKey("app", "a")}
	var expected []float64
	for row := range int64(5000) {
		var line []byte
		for index := range fieldCount {
			number := random.IntN(60_000)
			if line = fmt.Appendf(line, "f%d=%d ", index, number); index == field {
				expected = append(expected, float64(number))
			}
		}
		run.Entries = append(run.Entries, model.Entry{Timestamp: row, Line: line})
	}
	object := writeTestObject(t, FinalOptions, []model.Run{run})
	readField := func() (numbers []float64, err error) {
		options := ScanOptions{TimeRange: model.AllTime, FindLocal: findAllLocal}
		_, err = object.scanBlocks(object.index.GetBlocks(), options, func(rows *Rows) error {
			column, err := rows.OpenShredded()
			if err == nil {
				numbers, _, err = column.ReadNumbers(nil, field, rows.ListRows(nil))
			}
			return err
		})
		return numbers, err
	}
	actual, err := readField()
	require.NoError(t, err)
	requireEqualSlices(t, "numbers", expected, actual)
	var readBytes int64
	for _, read := range append([]Extent(nil), object.reads...) {
		readBytes += read.Length
		for _, offset := range []int64{read.Offset, read.Offset + read.Length/2, read.getEnd() - 1} {
			object.data[offset] ^= 1
			if _, err := readField(); !errors.Is(err, ErrCorrupt) {
				t.Errorf("a flipped bit at offset %d gives the error %v; expected ErrCorrupt", offset, err)
			}
			object.data[offset] ^= 1
		}
	}
	if readBytes > object.section.Length/10 {
		t.Errorf("the scan read %d of %d bytes; expected at most a tenth", readBytes, object.section.Length)
	}
}

func TestLocalScanOfOlderVersionsWithoutTimestamps(t *testing.T) {
	for _, name := range []string{"v1-split.object", "v2-shred.object"} {
		object := openTestObject(t, goldentest.Read(t, name, nil))
		options := ScanOptions{TimeRange: model.AllTime, FindLocal: findAllLocal, SkipTimes: true, SkipIdentity: true}
		var actual []keyedEntry
		_, err := object.scanBlocks(object.index.GetBlocks(), options, func(rows *Rows) error {
			require.NoError(t, rows.Load(bodyParts))
			actual = append(actual, checkColumns(t, rows, "attempt")...)
			return nil
		})
		require.NoError(t, err)
		requireEqualSlices(t, "entries of "+name, flattenRuns(newGoldenRuns()...), actual)
	}
}
