package tail

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"ringlog/internal/status"
)

// idleSource has no entries and a constant position. Its reads of records return err.
type idleSource struct{ err error }

func (idleSource) GetPosition() int64                           { return time.Hour.Microseconds() }
func (idleSource) GetCursor(position int64) Cursor              { return Cursor{Position: position} }
func (idleSource) ReadObjects(context.Context, Visitor) error   { return nil }
func (s idleSource) ReadRecords(context.Context, Visitor) error { return s.err }

func TestIdleTailSendsHeartbeatsWhileItsReadsSucceed(t *testing.T) {
	for readError, expected := range map[error]int{nil: 4, status.Errorf(status.Unavailable, "no quorum"): 1} {
		synctest.Test(t, func(t *testing.T) {
			messageCount := 0
			_ = runTail(t, 35*time.Second, idleSource{readError}, func(Message) error { messageCount++; return nil })
			if messageCount != expected {
				t.Errorf("with the read error %v, %d messages were sent in 35 s; expected %d", readError, messageCount, expected)
			}
		})
	}
}
