package ruler

import (
	"context"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"ringlog/internal/bucket"
	"ringlog/internal/bucket/buckettest"
	"ringlog/internal/model"
	"ringlog/internal/require"
	"ringlog/internal/status"
	"ringlog/internal/tenant"
)

// setState gives a new deletion's ID to the tenant if state is tenant.StateDeleted.
func (e *testEvaluator) setState(state tenant.State) {
	next := tenant.Lifecycle{State: state, DeleteRequests: e.lifecycle.Load().DeleteRequests}
	if state == tenant.StateDeleted {
		request := tenant.DeleteRequest{ID: e.lifecycle.Load().GetTenantDeletionID() + "1"}
		request.Query = model.AllStreamsQuery
		next.DeleteRequests = []tenant.DeleteRequest{request}
	}
	e.lifecycle.Store(&next)
}

func (e *testEvaluator) deleteTenant() {
	e.setState(tenant.StateDeleted)
	require.NoError(e.t, e.ruler.DeleteTenant(e.t.Context(), "acme"))
}

// forEachPause calls runCase once for each bucket request of its writer. runPaused calls write, and calls interrupt just before the
// bucket applies that request.
func forEachPause(t *testing.T, runCase func(e *testEvaluator, runPaused func(write, interrupt func()))) {
	for pausedIndex, hasPaused := 0, true; hasPaused; pausedIndex++ {
		hasPaused = false
		t.Run(strconv.Itoa(pausedIndex), func(t *testing.T) {
			e := newTestEvaluator(t)
			store := e.ruler.config.Bucket.(*buckettest.Memory)
			runCase(e, func(write, interrupt func()) {
				var mutex sync.Mutex
				requestCount := 0
				store.SetHook(func(_ context.Context, operation bucket.Operation, _ string, apply func() error) error {
					mutex.Lock()
					defer mutex.Unlock()
					// A DELETE has no condition. A late one removes alerts that their evaluator still has in memory.
					if operation == bucket.OperationDelete {
						return apply()
					}
					if requestCount++; requestCount == pausedIndex+1 {
						store.SetHook(nil)
						hasPaused = true
						interrupt()
					}
					return apply()
				})
				write()
				store.SetHook(nil)
				if !hasPaused {
					interrupt()
				}
			})
		})
	}
}

func (e *testEvaluator) countObjectsWithText(text string) (count int) {
	store := e.ruler.config.Bucket
	require.NoError(e.t, store.List(e.t.Context(), "", func(info bucket.ObjectInfo) error {
		data, _, err := store.Get(e.t.Context(), info.Key, "")
		if strings.Contains(string(data), text) {
			count++
		}
		return err
	}))
	return count
}

func TestPausedUploadDoesNotOutlastTheTenant(t *testing.T) {
	forEachPause(t, func(e *testEvaluator, runPaused func(write, interrupt func())) {
		ctx := tenant.WithReauthorization(e.t.Context(), func(context.Context) error {
			if e.lifecycle.Load().GetTenantDeletionID() != "" {
				return status.Errorf(status.PermissionDenied, "the tenant was deleted")
			}
			return nil
		})
		runPaused(func() { _ = e.ruler.setGroup(ctx, "acme", "previous-owner", smallGroup) }, e.deleteTenant)
		require.Equal(e.t, 0, e.countObjectsWithText("previous-owner"))
	})
}

func TestPausedErasureKeepsTheRulesAndAlertsOfTheNextOwner(t *testing.T) {
	forEachPause(t, func(e *testEvaluator, runPaused func(write, interrupt func())) {
		e.storeExampleGroup()
		runPaused(e.deleteTenant, func() {
			e.deleteTenant()
			e.setState(tenant.StateActive)
			e.storeExampleGroup()
			e.evaluate(e.newRunner(), 0, "next-owner")
		})
		require.Equal(e.t, 1, len(require.Value(e.ruler.readRules(e.t.Context(), "acme"))))
		require.Equal(e.t, 1, e.countObjectsWithText("next-owner"))
	})
}

func TestPausedSaveOfAlertsDoesNotOutlastTheTenant(t *testing.T) {
	for name, hasNextOwner := range map[string]bool{"deleted": false, "resumed": true} {
		t.Run(name, func(t *testing.T) {
			forEachPause(t, func(e *testEvaluator, runPaused func(write, interrupt func())) {
				e.storeExampleGroup()
				runner := e.newRunner()
				runPaused(func() { e.evaluate(runner, 0, "previous-owner") }, func() {
					if e.deleteTenant(); hasNextOwner {
						e.setState(tenant.StateActive)
						e.storeExampleGroup()
					}
				})
				require.Equal(e.t, 0, e.countObjectsWithText("previous-owner"))
			})
		})
	}
}

func TestNewGroupInheritsNoAlerts(t *testing.T) {
	e := newTestEvaluator(t)
	e.storeExampleGroup()
	runner := e.newRunner()
	e.evaluate(runner, 0, "a")
	require.NoError(t, e.ruler.deleteGroups(t.Context(), "acme", "shop", ""))
	require.Equal(t, 0, e.countObjectsWithText("ManyErrors"))
	// The evaluator has missed the deletion.
	e.evaluate(runner, 1, "a", "b")
	e.storeExampleGroup()
	require.Equal(t, "ok pending", e.evaluate(e.newRunner(), 2, "a"))
}

func TestEvaluatorThatHasMissedADeletionDropsTheAlertsOfTheGroup(t *testing.T) {
	e := newTestEvaluator(t)
	e.storeExampleGroup()
	runner := e.newRunner()
	e.evaluateUntilFiring(runner)
	require.NoError(t, e.ruler.deleteGroups(t.Context(), "acme", "shop", ""))
	e.storeExampleGroup()
	require.Equal(t, "ok pending", e.evaluate(runner, 4, "a"))
}

// Labels can hold the text of a line, which a delete request may have removed since.
func TestEndedAlertsAndSeriesLeaveTheBucket(t *testing.T) {
	var endTime atomic.Pointer[time.Time]
	runCluster(t, listPodUntil(&endTime), func(c *testCluster) {
		c.hungReceivers["second.invalid"].set(true)
		c.storeGroup(newModelGroup())
		time.Sleep(time.Minute)
		endTime.Store(new(time.Now()))
		readState := func() groupDocument {
			data, _, err := c.store.Get(c.t.Context(), formatAlertsKey("acme", groupID{"shop", "g"}), "")
			require.NoError(c.t, err)
			state, _, err := decodeGroupDocument(data)
			require.NoError(c.t, err)
			return state
		}
		time.Sleep(maxUndeliveredAge - time.Minute)
		require.Equal(c.t, 1, len(readState().Undelivered))
		time.Sleep(2*time.Minute + maxCleanupDelay)
		state := readState()
		require.Equal(c.t, 0, len(state.Rules)+len(state.Undelivered)+len(state.Resolutions)+len(state.Recordings)+len(state.Samples))
	})
}
