package distributor

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync/atomic"
	"testing"
	"time"

	"ringlog/internal/bucket/buckettest"
	"ringlog/internal/model"
	"ringlog/internal/tenant"
)

// fakeSettings has a longer retention in version 1 than in version 0. Its catch-up returns err.
type fakeSettings struct {
	version      atomic.Uint64
	err          error
	catchUpCount *atomic.Int64
}

func (s *fakeSettings) GetVersion() uint64 { return s.version.Load() }

func (s *fakeSettings) EnsureCurrent(context.Context) error {
	s.catchUpCount.Add(1)
	if s.err == nil {
		s.version.Store(1)
	}
	return s.err
}

func TestOutdatedRetentionOfADistributorRejectsNoLine(t *testing.T) {
	for _, catchUpErr := range []error{nil, errors.New("outage")} {
		c := startCluster(t, 12)
		sender := c.getNonMember()
		sender.forwardHedgeDelay = time.Minute
		var catchUpCount atomic.Int64
		for _, node := range c.nodes {
			settings := &fakeSettings{err: catchUpErr, catchUpCount: &catchUpCount}
			if node == sender {
				settings.version.Store(1)
			}
			node.config.Settings = settings
			node.config.GetLimits = func(string) tenant.Limits {
				limits := c.limits
				limits.Retention *= time.Duration(1 + settings.GetVersion())
				return limits
			}
		}
		sender.mustPush(t, fmt.Appendf(nil, `{"streams":[{"stream":{"app":"a"},"values":[["%d","old"]]}]}`,
			time.Now().Add(-c.limits.Retention-time.Hour).UnixNano()))
		checkEqual(t, []string{"old"}, c.readLines())
		checkEqual(t, int64(1), catchUpCount.Load())
	}
}

// hookedReader calls beforeRead before each read.
type hookedReader struct {
	io.Reader
	beforeRead func()
}

func (r hookedReader) Read(buffer []byte) (int, error) {
	r.beforeRead()
	return r.Reader.Read(buffer)
}

func TestRetentionThatIsShortenedDuringAnUploadApplies(t *testing.T) {
	c := startCluster(t, 3)
	var isShortened atomic.Bool
	for _, node := range c.nodes {
		node.config.GetLimits = func(string) tenant.Limits {
			limits := c.limits
			if isShortened.Load() {
				limits.Retention = time.Second
			}
			return limits
		}
	}
	for _, node := range c.nodes {
		isShortened.Store(false)
		request := newRequest(fmt.Appendf(nil, `{"streams":[{"stream":{"app":"a"},"values":[["%d","old"]]}]}`, time.Now().Add(-time.Minute).UnixNano()))
		request.Body = hookedReader{request.Body, func() { isShortened.Store(true) }}
		rejection, err := node.Push(t.Context(), request)
		checkNoError(t, err)
		checkEqual(t, 1, rejection.EntryCount)
	}
}

func TestPushAfterTheCancelPeriodIsRejectedBeforeTheRemovalBegins(t *testing.T) {
	store, err := tenant.NewStore(tenant.Config{Bucket: buckettest.NewMemory()})
	checkNoError(t, err)
	for app, age := range map[string]time.Duration{"cancelable": 23 * time.Hour, "due": 25 * time.Hour} {
		deletion := model.Deletion{Query: fmt.Sprintf("{app=%q}", app), TimeRange: model.AllTime}
		_, err := store.AddDeleteRequest(t.Context(), testTenant, deletion, time.Now().Add(-age))
		checkNoError(t, err)
	}
	c := startCluster(t, 3)
	for _, node := range c.nodes {
		node.config.GetRejectingDeletions = store.GetRejectingDeletions
	}
	for app, expectedCount := range map[string]int{"cancelable": 0, "due": 1} {
		rejection, err := c.getMembers()[0].Push(t.Context(), newRequest(encodeBody([]string{"line"}, app)))
		checkNoError(t, err)
		checkEqual(t, expectedCount, rejection.EntryCount)
	}
}
