// Package verify finds missing and corrupt objects in the bucket.
package verify

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"

	"ringlog/internal/catalog"
	"ringlog/internal/memory"
	"ringlog/internal/storage/layout"
)

const maxParallelTenants = 16

// Options extends a verification. The zero value is valid.
type Options struct {
	// ExpectedLevel0 holds the level-0 objects for which replicas had notices before the call. The bucket shows their
	// absence only if those replicas have stopped, or a publication has missed them. It is nil if no replica was asked.
	ExpectedLevel0 catalog.Level0Set
	// Cluster, if not nil, extends the verification to the objects that describe the cluster.
	Cluster *Cluster
	// Memory, if not nil, bounds the concurrent scans.
	Memory *memory.Manager
	// ReportProgress is called after each tenant, never concurrently.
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
}

// Run reads and decodes every live object of the bucket, and changes nothing. It reports damage in Report.Problems,
// and returns an error only if it cannot list the tenants or ctx ends.
//
// The cluster may be running. An object that is replaced and deleted meanwhile is not a problem: its day is verified
// again from the new manifest.
func Run(ctx context.Context, store *catalog.Store, options Options) (Report, error) {
	environment := store.Environment()
	total := verifier{store: store, memory: options.Memory, level0: &level0Index{ids: catalog.Level0Set{}, sectionsByTenant: map[string][]level0Section{}}}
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
	for _, partition := range partitions {
		if _, err := store.ReadLedger(ctx, partition); err != nil {
			total.report.addProblem(err)
		}
	}
	// A tenant whose data is all unpublished has no manifest yet.
	tenants = slices.AppendSeq(tenants, maps.Keys(total.level0.sectionsByTenant))
	slices.Sort(tenants)
	tenants = slices.Compact(tenants)

	var reportMutex sync.Mutex
	err = environment.RunUntilError(ctx, len(tenants), maxParallelTenants, func(ctx context.Context, index int) error {
		v := verifier{store: store, memory: total.memory, level0: total.level0}
		err := v.verifyTenant(ctx, tenants[index])
		if err == nil {
			err = v.listUnreferenced(ctx, tenants[index])
		}
		if err != nil {
			v.report.addProblem(fmt.Errorf("tenant %q: %w", tenants[index], err))
		}
		reportMutex.Lock()
		defer reportMutex.Unlock()
		total.report.addTenant(v.report)
		if options.ReportProgress != nil {
			options.ReportProgress(Progress{total.report.TenantCount, int64(len(tenants)), total.report.StoredBytes})
		}
		return nil
	})
	return total.report, err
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
