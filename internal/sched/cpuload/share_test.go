package cpuload

import (
	"testing"
	"time"
)

func TestShareGrantsCreditForTheTimeThatItWaited(t *testing.T) {
	for waitTime, expected := range map[time.Duration]time.Duration{0: minCredit, 40 * time.Millisecond: 10 * time.Millisecond, time.Minute: maxCredit} {
		share := Share{Divisor: 4}
		if share.grantCredit(waitTime, minShareLoad); time.Duration(share.credit.Load()) != minCredit {
			t.Errorf("with idle CPU, the credit is %d ns; expected %s", share.credit.Load(), minCredit)
		}
		share.grantCredit(waitTime, 1)
		share.Charge(expected - 1)
		share.YieldIfDue(1)
		if actual := share.credit.Load(); actual != 1 {
			t.Errorf("after a wait of %s, %d ns of credit remain; expected 1 ns of %s", waitTime, actual, expected)
		}
		share.Charge(time.Hour)
		share.YieldIfDue(1)
		if actual := time.Duration(share.credit.Load()); actual < minCredit {
			t.Errorf("after a yield, the credit is %s; expected at least %s", actual, minCredit)
		}
	}
}
