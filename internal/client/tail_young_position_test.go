package client

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"ringlog/internal/knownbug"
)

func TestAgeOfTheOpeningPositionIncludesTheTimeOfABlockedOutput(t *testing.T) {
	const blockedTime = 50 * time.Second
	var age time.Duration
	synctest.Test(t, func(*testing.T) {
		position := tailPosition{start: time.Now().UnixMicro(), receiptTime: time.Now()}
		position.advance(tailFrame{Position: position.start})
		time.Sleep(blockedTime)
		position.advance(tailFrame{Position: position.start})
		age = position.getAge()
	})
	knownbug.Expect(t, "A blocked tail omits lines after an early clock correction", func() error {
		if age < blockedTime {
			return fmt.Errorf("the age is %s, expected %s", age, blockedTime)
		}
		return nil
	})
}
