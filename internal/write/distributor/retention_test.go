package distributor

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"ringlog/internal/status"
)

func TestPushWithAnUnconfirmedRetentionUsesNoAllowance(t *testing.T) {
	c := startCluster(t, 3)
	c.limits.BaselineBytesPerSecond = 1
	node := c.getMembers()[0]
	node.config.EnsureCurrentLimits = func(context.Context) error { return errors.New("outage") }
	body := fmt.Appendf(nil, `{"streams":[{"stream":{"app":"a"},"values":[["1000000000000000000","old"],["%d","%s"]]}]}`,
		time.Now().UnixNano(), strings.Repeat("x", 500_000))
	for range 20 {
		_, err := node.Push(t.Context(), newRequest(body))
		checkCode(t, status.Unavailable, err)
	}
	// The copies still take disk space, so they count against the baseline.
	stored := c.getStored()
	checkEqual(t, true, stored[len(stored)-1].IsAboveBaseline)
}

func TestOutdatedRetentionRejectsNoLinePermanently(t *testing.T) {
	c := startCluster(t, 3)
	node := c.getMembers()[0]
	oldBody := fmt.Appendf(nil, `{"streams":[{"stream":{"app":"a"},"values":[["%d","old"],["%d","valid"]]}]}`,
		time.Now().Add(-c.limits.Retention-time.Hour).UnixNano(), time.Now().UnixNano())
	pushOldLine := func(ensureCurrentLimits func(context.Context) error) (rejectedCount int, code status.Code) {
		node.config.EnsureCurrentLimits = ensureCurrentLimits
		rejection, err := node.Push(t.Context(), newRequest(oldBody))
		return rejection.EntryCount, status.GetCode(err)
	}

	_, code := pushOldLine(func(context.Context) error { return errors.New("outage") })
	checkEqual(t, status.Unavailable, code)
	checkEqual(t, []string{"valid"}, c.readLines())
	node.mustPush(t, encodeBody([]string{"new"}, "a"))

	rejectedCount, _ := pushOldLine(func(context.Context) error { return nil })
	checkEqual(t, 1, rejectedCount)
	_, code = pushOldLine(func(context.Context) error {
		c.isRetentionDoubled.Store(true)
		return nil
	})
	checkEqual(t, status.Unavailable, code)
	node.mustPush(t, oldBody)
	checkEqual(t, []string{"new", "old", "valid"}, slices.Sorted(slices.Values(c.readLines())))
}
