package wait

import (
	"fmt"
	"testing"
	"testing/synctest"
)

func TestCallersDuringARunShareTheNextOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		runCount, release := 0, make(chan struct{})
		coalescer := Coalescer{Run: func() error {
			<-release
			runCount++
			return fmt.Errorf("run %d", runCount)
		}}
		for _, expected := range []string{"run 1", "run 2", "run 2"} {
			go func() {
				if err := coalescer.WaitForRun(t.Context()); err.Error() != expected {
					t.Errorf("expected the result of %s, actual %v", expected, err)
				}
			}()
			synctest.Wait()
		}
		close(release)
		synctest.Wait()
	})
}
