// Package verify finds missing and corrupt objects in the bucket.
package verify

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"ringlog/internal/catalog"
	"ringlog/internal/memory"
	"ringlog/internal/storage/layout"
)

const (
	// maxParallelReads bounds the tenants, ledgers or footers in progress. It leaves a node connections for its flushes and queries.
	maxParallelReads = 64
	// maxLargeTenants bounds those with over maxSmallTenantObjects or maxPrefetchedBytes, which need memory and CPU time.
	maxLargeTenants       = 16
	maxSmallTenantObjects = 128
)

// Options extends a verification. The zero value is valid.
type Options struct {
	// ExpectedLevel0 holds the level-0 objects for which replicas had notices before the call. The bucket shows their
	// absence only if those replicas have stopped, or a publication has missed them. It is nil if no replica was asked.
	ExpectedLevel0 catalog.Level0Set
	// Cluster, if not nil, extends the verification to the objects that describe the cluster.
	Cluster *Cluster
	// Memory, if not nil, bounds the concurrent scans.
	Memory *memory.Manager
	// ReportProgress is called after each day of a tenant and after each tenant, never concurrently.
	ReportProgress func(Progress)
}

// Progress describes a running verification.
type Progress struct {
	VerifiedTenantCount int64 `json:"verified_tenant_count"`
	TenantCount         int64 `json:"tenant_count"`
	VerifiedBytes       int64 `json:"verified_bytes"`
}

// verifier fills one report. Each tenant has its own.
type verifier struct {
	store  *catalog.Store
	memory *memory.Manager
	report Report
	level0 *level0Index
	// dataStore reads the data objects.
	dataStore *catalog.Store
	// indexCapacity is identityIndex.totalCapacity.
	indexCapacity *atomic.Int64
	// acquireLargeSlot waits until the tenant is one of maxLargeTenants. Further calls return at once.
	acquireLargeSlot func()
	// reportBytes adds the size of verified objects to the progress.
	reportBytes func(int64)
}

// Run reads and decodes every live object of the bucket, and changes nothing. It reports damage in Report.Problems,
// and returns an error only if it cannot list the tenants or ctx ends.
//
// The cluster may be running. An object that is replaced and deleted meanwhile is not a problem: its day is verified
// again from the new manifest.
func Run(ctx context.Context, store *catalog.Store, options Options) (Report, error) {
	environment := store.Environment()
	total := verifier{store: store, memory: options.Memory, level0: &level0Index{ids: catalog.Level0Set{}, sectionsByTenant: map[string][]level0Section{}}}
	total.indexCapacity = new(atomic.Int64)
	total.dataStore = catalog.NewStore(catalog.Config{Bucket: prefetchedBucket{store.Bucket()}, Environment: &environment})
	if options.ExpectedLevel0 == nil {
		total.report.Limitations = limitationsWithoutReplicas
	}
	expectedLevel0 := catalog.Level0Set{}
	maps.Copy(expectedLevel0, options.ExpectedLevel0)
	if options.Cluster != nil {
		addStoppedNotices(ctx, store, expectedLevel0)
		for _, err := range options.Cluster.findProblems(ctx, store.Bucket()) {
			total.report.addProblem(err)
		}
	}
	total.verifyOtherAreas(ctx)
	missingLevel0, err := store.ListMissingLevel0(ctx)
	if err != nil {
		total.report.addProblem(err)
	}
	for partition, ids := range missingLevel0 {
		expectedLevel0[partition] = expectedLevel0[partition].Union(ids)
	}
	if err := total.verifyLevel0(ctx, expectedLevel0); err != nil {
		total.report.addProblem(err)
	}
	if err := total.verifyDeferred(ctx); err != nil {
		total.report.addProblem(err)
	}
	tenants, partitions, err := store.ListDocuments(ctx)
	if err != nil {
		return Report{}, err
	}
	total.verifyConcurrently(len(partitions), func(v *verifier, index int) {
		if _, err := store.ReadLedger(ctx, partitions[index]); err != nil {
			v.report.addProblem(err)
		}
	})
	// A tenant whose data is all unpublished has no manifest yet.
	tenants = slices.AppendSeq(tenants, maps.Keys(total.level0.sectionsByTenant))
	slices.Sort(tenants)
	total.verifyTenants(ctx, slices.Compact(tenants), options.ReportProgress)
	return total.report, context.Cause(ctx)
}

// verifyConcurrently calls verifyItem with a new verifier for each index below count, and adds their reports to that of v.
func (v *verifier) verifyConcurrently(count int, verifyItem func(item *verifier, index int)) {
	var reportMutex sync.Mutex
	_ = v.store.Environment().RunTasks(count, maxParallelReads, func(index int) error {
		item := verifier{store: v.store, dataStore: v.dataStore, memory: v.memory, level0: v.level0, indexCapacity: v.indexCapacity}
		verifyItem(&item, index)
		reportMutex.Lock()
		defer reportMutex.Unlock()
		v.report.addReport(item.report)
		return nil
	})
}

// verifyTenants stops early if ctx ends. reportProgress may be nil.
func (v *verifier) verifyTenants(ctx context.Context, tenants []string, reportProgress func(Progress)) {
	var progressMutex sync.Mutex
	progress := Progress{TenantCount: int64(len(tenants))}
	addProgress := func(tenantCount, byteCount int64) {
		progressMutex.Lock()
		defer progressMutex.Unlock()
		progress.VerifiedTenantCount += tenantCount
		if progress.VerifiedBytes += byteCount; reportProgress != nil {
			reportProgress(progress)
		}
	}
	addProgress(0, v.report.StoredBytes)
	largeSlots := v.store.Environment().NewSemaphore(maxLargeTenants)
	v.verifyConcurrently(len(tenants), func(item *verifier, index int) {
		if ctx.Err() != nil {
			return
		}
		var slotCount int64
		defer func() { largeSlots.Release(slotCount) }()
		item.acquireLargeSlot = func() {
			// After the end of ctx, the tenant's next read fails.
			if slotCount == 0 && largeSlots.Acquire(ctx, 1) == nil {
				slotCount = 1
			}
		}
		item.reportBytes = func(byteCount int64) { addProgress(0, byteCount) }
		err := item.verifyTenant(ctx, tenants[index])
		if err == nil {
			err = item.listUnreferenced(ctx, tenants[index])
		}
		if err != nil {
			item.report.addProblem(fmt.Errorf("tenant %q: %w", tenants[index], err))
		}
		item.report.TenantCount = 1
		addProgress(1, 0)
	})
}

// verifyOtherAreas loads the roots of the areas for which this package has no check of its own.
func (v *verifier) verifyOtherAreas(ctx context.Context) {
	for _, area := range layout.Areas {
		if area.ListRoots == nil || area.HasOwnVerification {
			continue
		}
		rootKeys, err := area.ListRoots(ctx, v.store.Bucket())
		if err != nil {
			v.report.addProblem(err)
		}
		for _, key := range rootKeys {
			if _, err := area.LoadSnapshot(ctx, v.store.Bucket(), key); err != nil {
				v.report.addProblem(err)
			}
		}
	}
}
