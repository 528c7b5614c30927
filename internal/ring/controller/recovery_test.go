package controller_test

import (
	"strings"
	"testing"
	"time"

	"ringlog/internal/ring"
)

func TestRecoveryNamesARunningNodeWithAnUnflushedWAL(t *testing.T) {
	c := startSettledCluster(t, 4)
	querier := c.nodes[3]
	querier.Roles, querier.HasUnflushedWAL = ring.RoleQuerier, true
	c.restartNode(3)
	c.runUntilSettled(3, 5*time.Minute)
	c.editRing(func(state *ring.State) error {
		state.Recovering = true
		return nil
	})
	c.runFor(time.Minute)
	if err := c.ring.CheckReadable(); err == nil || !strings.Contains(err.Error(), string(querier.ID)) {
		t.Fatalf("CheckReadable returned %v, expected an error that names %s", err, querier.ID)
	}
	querier.HasUnflushedWAL = false
	c.restartNode(3)
	c.runUntil("the recovery ends", time.Minute, func() bool { return !c.ring.Recovering })
}
