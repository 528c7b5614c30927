package tail

import "testing"

func TestPushLogNeverTakesAnEvictedPushForANewOne(t *testing.T) {
	log := pushLog{maxCount: maxLoggedPushes}
	for arrival := range int64(2 * maxLoggedPushes) {
		log.addPush(loggedPush{arrival: arrival, digest: 1})
	}
	if len(log.pushes) > maxLoggedPushes || log.isComplete(0) || log.hasRead(0, 0, 1) || !log.isComplete(2*maxLoggedPushes) {
		t.Errorf("the log has %d pushes, complete from arrival %d", len(log.pushes), log.firstCompleteArrival)
	}
}
