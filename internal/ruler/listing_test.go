package ruler

import (
	"context"
	"fmt"
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"ringlog/internal/bucket"
	"ringlog/internal/bucket/buckettest"
	"ringlog/internal/clock"
	"ringlog/internal/logql"
	"ringlog/internal/model"
	"ringlog/internal/require"
	"ringlog/internal/ring"
	"ringlog/internal/ring/ringtest"
	"ringlog/internal/sched"
	"ringlog/internal/tenant"
	"ringlog/internal/transport/transporttest"
)

// countingBucket counts the listings and the reads of rules.
type countingBucket struct {
	*buckettest.Memory
	listCount, readCount atomic.Int64
}

func newCountingBucket() *countingBucket {
	b := &countingBucket{Memory: buckettest.NewMemory()}
	b.SetHook(func(_ context.Context, operation bucket.Operation, key string, apply func() error) error {
		if operation == bucket.OperationList {
			b.listCount.Add(1)
		} else if operation == bucket.OperationGet && strings.Contains(key, DocumentPrefix) {
			b.readCount.Add(1)
		}
		return apply()
	})
	return b
}

func (b *countingBucket) newRuler(node model.NodeID, rings ring.Provider) *Ruler {
	return New(Config{
		NodeID: node, Rings: rings, Bucket: b, Clock: clock.System, Scheduler: sched.New(1), Logger: slog.New(slog.DiscardHandler),
		GetLifecycle: func(string) tenant.Lifecycle { return tenant.Lifecycle{} }, CheckReadiness: func() error { return nil }, CanReadBucket: func() bool { return true },
		GetLimits:    func(string) tenant.Limits { return tenant.Limits{} },
		QueryTimeout: time.Minute, Versions: newVersionGate(outboxFeature.Version), EnsureCurrent: context.Context.Err,
		Query: func(context.Context, string, string, time.Time) (logql.Result, error) { return logql.Result{}, nil },
	})
}

// newRingWithOneCandidate gives the role compactor only to node-0, which has address.
func newRingWithOneCandidate(t *testing.T, address string) ring.Provider {
	t.Helper()
	nodes := ringtest.NewNodes(3)
	nodes[0].RPCAddress, nodes[1].Roles, nodes[2].Roles = address, ring.RoleIngester, ring.RoleIngester
	return ring.NewStaticProvider(ringtest.NewRing(t, nodes))
}

// storeWithoutAnnouncement is an edit by a node that fails after its write.
func (b *countingBucket) storeWithoutAnnouncement(t *testing.T, tenant, alert string) {
	t.Helper()
	group := Group{Name: "g", Rules: []Rule{{Alert: alert, Expression: "vector(1)"}}}
	require.Equal(t, nil, b.newRuler("", emptyRingProvider{}).setGroup(t.Context(), tenant, "shop", group))
}

func TestUnannouncedChangesApplyWithinAMinuteAndUnchangedRulesAreNotRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const tenantCount = 20
		store := newCountingBucket()
		for index := range tenantCount {
			store.storeWithoutAnnouncement(t, fmt.Sprint("Tenant.", index), "A")
		}
		r := store.newRuler("node-0", newRingWithOneCandidate(t, "127.0.0.1:1"))
		defer startTask(t.Context(), func(ctx context.Context) { require.Equal(t, nil, r.Run(ctx)) })()
		getAlertName := func(tenant string) string {
			synctest.Wait()
			return (*r.runners.Load())[tenant].getGroups()[groupID{"shop", "g"}].group.Rules[0].Alert
		}
		time.Sleep(minAssignmentInterval)
		require.Equal(t, "A", getAlertName("Tenant.0"))
		require.Equal(t, tenantCount, len(*r.runners.Load()))

		// Less than a second has passed before the first of these edits, so it keeps the stamp.
		for _, tenant := range []string{"Tenant.0", "Tenant.1", "new"} {
			store.storeWithoutAnnouncement(t, tenant, "B")
			time.Sleep(time.Minute)
			require.Equal(t, "B", getAlertName(tenant))
		}

		time.Sleep(time.Minute)
		readCount := store.readCount.Load()
		time.Sleep(5 * time.Minute)
		require.Equal(t, readCount, store.readCount.Load())

		require.Equal(t, nil, store.Delete(t.Context(), DocumentPrefix+"new"))
		time.Sleep(time.Minute)
		require.Equal(t, "B", getAlertName("new"))
		require.Equal(t, true, store.readCount.Load() > readCount)
	})
}

func TestReadsAfterAListingAreSpaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newCountingBucket().newRuler("node-0", emptyRingProvider{})
		runners := map[string]*tenantRunner{"a": newTenantRunner(r, "a"), "b": newTenantRunner(r, "b")}
		r.runners.Store(&runners)
		current := listing{Digest: 1, Stamps: map[string]stamp{"a": {Size: 1}, "b": {Size: 1}, "unassigned": {Size: 1}}}
		defer startTask(t.Context(), func(ctx context.Context) { r.noteDifferences(ctx, listing{}, current) })()
		for index := range len(runners) {
			synctest.Wait()
			require.Equal(t, index+1, len(runners["a"].reloadSignal)+len(runners["b"].reloadSignal))
			time.Sleep(minReloadInterval)
		}
	})
}

func TestNodesShareOneListingUntilItsNodeFails(t *testing.T) {
	store := newCountingBucket()
	server, _ := transporttest.Start(t, "node-0")
	rings := newRingWithOneCandidate(t, server.GetAddress())
	lister, follower := store.newRuler("node-0", rings), store.newRuler("node-1", rings)
	var hasLostBucket atomic.Bool
	lister.config.CanReadBucket = func() bool { return !hasLostBucket.Load() }
	lister.RegisterMethods(server)
	_, follower.config.Client = transporttest.Start(t, "node-1")
	var known listing
	requirePoll := func(expectedTenantCount int, expectedListCount int64) {
		t.Helper()
		var err error
		known, err = follower.fetchListing(t.Context(), known)
		require.Equal(t, nil, err)
		require.Equal(t, expectedTenantCount, len(known.Stamps))
		require.Equal(t, expectedListCount, store.listCount.Swap(0))
	}
	requirePoll(0, 1)
	store.storeWithoutAnnouncement(t, "first", "A")
	requirePoll(1, 1)
	store.storeWithoutAnnouncement(t, "second", "A")
	requirePoll(1, 0)
	hasLostBucket.Store(true)
	requirePoll(2, 1)
}
