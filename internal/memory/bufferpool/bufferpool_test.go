package bufferpool

import (
	"testing"
	"testing/synctest"
	"time"
	"unsafe"
)

func TestCapacityCoversRequestAfterPutOfAnySize(t *testing.T) {
	for _, capacity := range []int{1023, 1024, 1025, 3000, 1 << 22, 1<<22 + 1, 9 << 20} {
		Put(make([]byte, 7, capacity-1))
		actual := Grow([]byte("text"), capacity)
		if string(actual) != "text" || cap(actual) < capacity || cap(actual) >= 2*capacity {
			t.Errorf("capacity %d: actual content %q and capacity %d", capacity, actual, cap(actual))
		}
	}
}

func TestLargeBufferIsReusedUntilIdleTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const capacity = 40 << 20
		first := Get(capacity)
		Put(first)
		if unsafe.SliceData(Get(capacity+1)) != unsafe.SliceData(first) {
			t.Error("expected the returned buffer")
		}
		Put(first)
		time.Sleep(idleTimeout + time.Second)
		if unsafe.SliceData(Get(capacity)) == unsafe.SliceData(first) {
			t.Error("expected a new buffer after idleTimeout")
		}
	})
}
