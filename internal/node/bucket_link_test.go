package node

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"ringlog/internal/ring"
	"ringlog/internal/ring/ringtest"
	"ringlog/internal/wait"
)

func TestOnlyAMinorityWithoutTheBucketIsUnready(t *testing.T) {
	nodes := ringtest.NewNodes(9)
	current := ringtest.NewRing(t, nodes)
	for name, test := range map[string]struct {
		// isStalled selects the nodes whose reads take stallDuration, if they begin within outageDuration.
		isStalled                     func(ring.Node) bool
		stallDuration, outageDuration time.Duration
		expectsUnready                bool
	}{
		"one node":         {func(node ring.Node) bool { return node.ID == nodes[0].ID }, time.Hour, time.Hour, true},
		"one zone":         {func(node ring.Node) bool { return node.Zone == nodes[0].Zone }, time.Hour, time.Hour, true},
		"two zones":        {func(node ring.Node) bool { return node.Zone != nodes[0].Zone }, time.Hour, time.Hour, false},
		"outage":           {func(ring.Node) bool { return true }, time.Hour, time.Hour, false},
		"end of an outage": {func(ring.Node) bool { return true }, time.Hour, time.Second, false},
		"slow link":        {func(node ring.Node) bool { return node.ID == nodes[0].ID }, 3 * time.Second, time.Hour, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			for _, self := range nodes {
				startTime := time.Now()
				isCut := isBucketLinkCut(t.Context(), current, self, func(ctx context.Context, node ring.Node) error {
					if test.isStalled(node) && time.Since(startTime) < test.outageDuration {
						wait.Sleep(ctx, test.stallDuration)
					}
					return ctx.Err()
				})
				if expected := test.expectsUnready && test.isStalled(self); isCut != expected {
					t.Errorf("%s: isBucketLinkCut of %s is %t, expected %t", name, self.ID, isCut, expected)
				}
			}
		})
	}
}
