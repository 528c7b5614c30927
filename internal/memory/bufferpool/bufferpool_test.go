package bufferpool

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestBufferIsReusedOnceAndOnlyUntilItExpires(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var pool Pool
		buffer := make([]byte, 10, 1000)
		pool.Put(buffer)
		pool.Put(make([]byte, 500))
		if actual := pool.Get(100); len(actual) != 0 || cap(actual) != 1000 {
			t.Errorf("Get returned length %d and capacity %d, expected 0 and 1000", len(actual), cap(actual))
		}
		if actual := cap(pool.Get(80)); actual != 90 {
			t.Errorf("a second Get returned capacity %d, expected a new buffer of 90", actual)
		}
		pool.Put(buffer)
		time.Sleep(2 * idleTimeout)
		if actual := cap(pool.Get(80)); actual != 90 {
			t.Errorf("Get after the timeout returned capacity %d, expected a new buffer of 90", actual)
		}
	})
}
