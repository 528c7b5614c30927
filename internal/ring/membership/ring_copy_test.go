package membership_test

import (
	"context"
	"errors"
	"testing"

	"ringlog/internal/ring/controller"
)

func TestNodeWithoutTheBucketCopiesTheRingFromAPeer(t *testing.T) {
	for name, beforeRead := range map[string]func(context.Context) error{
		"failing reads": func(context.Context) error { return errors.New("injected read failure") },
		"stalled reads": func(ctx context.Context) error {
			<-ctx.Done()
			return ctx.Err()
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, nodes := startCluster(t, 3, controller.Config{})
			_, others := c.splitByController(nodes)
			isolated := others[0]
			isolated.beforeRead.Store(&beforeRead)
			waitUntilSettled(t, append(nodes, c.startNode(3)), 4)
			isolated.beforeRead.Store(nil)
			if err := isolated.Refresh(t.Context()); err != nil {
				t.Errorf("the read of the bucket after a copy returned %v, expected no error", err)
			}
		})
	}
}
