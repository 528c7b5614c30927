package controller_test

import (
	"testing"
	"time"

	"ringlog/internal/require"
	"ringlog/internal/ring"
	"ringlog/internal/ring/controller"
	"ringlog/internal/ring/ringtest"
)

// After a rollback of a registration, two processes can have one generation, and the first may have exited.
func TestJoiningNodeIsPolledAtTheAddressOfItsLatestReport(t *testing.T) {
	c, now, node := controller.New(controller.Config{}), time.Now(), ringtest.NewNodes(1)[0]
	for _, node.RPCAddress = range []string{"first:1", "second:1"} {
		c.HandleReport(now, nil, node)
		require.Equal(t, []ring.Node{node}, c.SelectTargets(now, nil))
	}
}
