package cpuslot

import (
	"testing"
	"time"
)

func TestPacerLimitsSustainedScansOnlyBesideWrites(t *testing.T) {
	const period = 30 * time.Second
	for name, test := range map[string]struct {
		writesPerSecond int64
		expected        time.Duration
	}{
		"idle node": {busyWriteRate / 2, period},
		// The first sample of the write rate takes writeSampleInterval.
		"busy node": {2 * busyWriteRate, writeSampleInterval + (period-writeSampleInterval)/pacingDivisor + pacingBurst},
	} {
		t.Run(name, func(t *testing.T) {
			start := time.Unix(0, 0)
			now := start
			p := pacer{slotCount: 1, sampleTime: start, repaymentTimes: map[string]time.Time{}, getWriteCount: func() int64 {
				return int64(now.Sub(start).Seconds()) * test.writesPerSecond
			}}
			p.getLoad = func() float64 { return busyMachineLoad }
			var actual time.Duration
			for now.Sub(start) < period {
				now, actual = now.Add(timeSlice), actual+timeSlice
				now = now.Add(p.charge(now, "heavy", timeSlice))
			}
			if (actual - test.expected).Abs() > 10*timeSlice {
				t.Errorf("the tenant scanned for %s of %s; expected %s", actual, period, test.expected)
			}
			if pause := p.charge(now, "light", pacingBurst); pause != 0 {
				t.Errorf("another tenant must pause for %s after its first burst; expected 0", pause)
			}
		})
	}
}

func TestPacerChargesABacklogMoreOnABusyMachine(t *testing.T) {
	for load, expected := range map[float64]time.Duration{0.5: pacingDivisor * timeSlice, 1: busyMachineFactor * pacingDivisor * timeSlice} {
		now := time.Unix(0, 0)
		p := pacer{slotCount: 1, sampleTime: now, isBusy: true, repaymentTimes: map[string]time.Time{}, getLoad: func() float64 { return load }}
		firstPause := p.charge(now, "heavy", 2*pacingBurst)
		if actual := p.charge(now, "heavy", timeSlice) - firstPause; actual != expected {
			t.Errorf("at load %v, a second task's slice adds a pause of %s; expected %s", load, actual, expected)
		}
	}
}

func TestPacerGrantsTheWholeBurstOnABusyMachine(t *testing.T) {
	now := time.Unix(0, 0)
	p := pacer{slotCount: 1, sampleTime: now, isBusy: true, repaymentTimes: map[string]time.Time{}, getLoad: func() float64 { return 1 }}
	if pause := p.charge(now, "light", timeSlice); pause != 0 || p.isHeavyUser(now, "light") {
		t.Errorf("after one slice, the pause is %s and isHeavyUser is %v; expected 0 and false", pause, p.isHeavyUser(now, "light"))
	}
	if pause := p.charge(now, "heavy", pacingBurst); pause != 0 || !p.isHeavyUser(now, "heavy") {
		t.Errorf("after the whole burst, the pause is %s and isHeavyUser is %v; expected 0 and true", pause, p.isHeavyUser(now, "heavy"))
	}
	if actual, expected := p.charge(now, "heavy", timeSlice), pacingDivisor*timeSlice; actual != expected {
		t.Errorf("the first slice after the burst causes a pause of %s; expected %s", actual, expected)
	}
}

func TestPacerChargesNoBacklogToSearches(t *testing.T) {
	now := time.Unix(0, 0)
	p := newPacer(1, true)
	p.sampleTime, p.isBusy, p.getLoad = now, true, func() float64 { return 1 }
	firstPause := p.charge(now, "searching", 2*pacingBurst)
	if actual, expected := p.charge(now, "searching", timeSlice)-firstPause, pacingDivisor*timeSlice; actual != expected {
		t.Errorf("a second task's slice adds a pause of %s; expected %s", actual, expected)
	}
}
