package distributor

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"ringlog/internal/bucket"
	"ringlog/internal/bucket/buckettest"
	"ringlog/internal/knownbug"
	"ringlog/internal/push"
	"ringlog/internal/status"
	"ringlog/internal/write/firstarrival"
)

func TestKeyedPushWithoutTimestampsIsAcceptedWithoutTheBucket(t *testing.T) {
	c, store := startCluster(t, 3), buckettest.NewMemory()
	for _, node := range c.nodes {
		node.config.ResolveArrival = firstarrival.New(firstarrival.Config{Bucket: store}).ResolveArrival
	}
	pushWithKey := func(body string) error {
		_, err := c.getMembers()[0].Push(t.Context(), newKeyedRequest(push.JSONLines, body))
		return err
	}
	checkNoError(t, pushWithKey(`{"message":"before the outage"}`))
	store.SetHook(func(context.Context, bucket.Operation, string, func() error) error {
		return errors.New("injected outage")
	})
	checkNoError(t, pushWithKey(fmt.Sprintf(`{"message":"with a timestamp","timestamp":%q}`, time.Now().Format(time.RFC3339))))
	knownbug.Expect(t, "Keyed pushes without timestamps need the bucket", "arrivals/.*injected outage", func() error {
		err := pushWithKey(`{"message":"without a timestamp"}`)
		if err != nil {
			checkCode(t, status.Unavailable, err)
		}
		return err
	})
}
