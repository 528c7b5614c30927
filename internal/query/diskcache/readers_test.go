package diskcache

import (
	"fmt"
	"os"
	"testing"
	"time"
)

func TestReadersAreBoundedAndEndWithTheirFiles(t *testing.T) {
	c := openCache(t, t.TempDir(), new(int64(1<<30)))
	checkReaderCount := func(expected int) {
		t.Helper()
		if len(c.opened) != expected {
			t.Fatalf("expected %d readers, actual %d", expected, len(c.opened))
		}
	}
	var key string
	for index := range maxReaders + 2 {
		key = fmt.Sprint(index)
		c.Write(key, []Range{{0, []byte("x")}}, time.Hour)
		hasObject(c, key)
	}
	checkReaderCount(maxReaders)
	if present := c.FindPresent(key, 2, func(index int) (int64, int64) { return int64(1 - index), 1 }); present != 0b10 {
		t.Errorf("expected only the second range to be present, actual bits %b", present)
	}
	if err := os.Truncate(c.files[fileKey{object: key}].path, 0); err != nil || hasObject(c, key) {
		t.Errorf("a truncated file is a hit; truncation error %v", err)
	}
	checkReaderCount(maxReaders - 1)
	c.trim()
	checkReaderCount(0)
}
