package ingester

import (
	"errors"
	"testing"
)

func TestOneStalledReadIsAFaultWhileOtherReadsFinish(t *testing.T) {
	disk := &Disk{}
	// A read is in progress at each check, but none lasts for three.
	checkBesideReads := func(checkCount int) {
		previous := disk.readProgress.startRead()
		for range checkCount {
			next := disk.readProgress.startRead()
			disk.checkStalls()
			previous.Add(-1)
			previous = next
		}
		previous.Add(-1)
	}
	checkBesideReads(3 * maxStalledChecks)
	if fault := disk.GetFault(); fault != nil {
		t.Fatalf("the fault is %v, expected none", fault)
	}
	stalled := disk.readProgress.startRead()
	checkBesideReads(maxStalledChecks + 2)
	if fault := disk.GetFault(); !errors.Is(fault, errStalledRead) {
		t.Fatalf("the fault is %v, expected %v", fault, errStalledRead)
	}
	stalled.Add(-1)
	disk.checkStalls()
	if disk.isStalled.Load() {
		t.Error("the disk counts as stalled after the read has returned")
	}
}
