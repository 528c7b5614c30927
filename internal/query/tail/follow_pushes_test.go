package tail

import "testing"

func TestPushLogNeverTakesAnEvictedPushForANewOne(t *testing.T) {
	var log pushLog
	for arrival := range int64(2 * maxLoggedPushes) {
		log.addDigests(0, pushDigests{arrival: 1})
	}
	if len(log.pushes) > maxLoggedPushes || !log.mayContain(0) || log.hasRead(0, 0, 1) || log.mayContain(2*maxLoggedPushes) {
		t.Errorf("the log has %d pushes, complete from arrival %d", len(log.pushes), log.firstCompleteArrival)
	}
}
