package block

import (
	"bytes"
	"testing"

	"ringlog/internal/model"
)

func TestLaterScansKeepTheLinesOfASharedRecord(t *testing.T) {
	key := model.AppendStreamKey(nil, model.Labels{{Name: "app", Value: "web"}})
	newRecord := func(line []byte) []byte {
		return AppendRecord(nil, []model.Run{{Key: key, Entries: []model.Entry{{Timestamp: 1, Line: line}}}})
	}
	expected := bytes.Repeat([]byte("shared "), 100)
	shared, err := NewSharedRecord(newRecord(expected))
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
