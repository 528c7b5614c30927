package compactor

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"ringlog/internal/bucket/document"
	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/parallel"
	"ringlog/internal/query/placement"
	"ringlog/internal/storage/compact"
	"ringlog/internal/storage/merge"
	"ringlog/internal/storage/publish"
)

// maxParallelTasks bounds the nodes that one CompactAll calls at once.
const maxParallelTasks = 256

// maxParallelTenants bounds the tenants that one task compacts at once.
const maxParallelTenants = 32

// noticeTimeout bounds a call to replicas that may never answer.
const noticeTimeout = 3 * time.Second

// Task is one node's part of a CompactAll.
type Task struct {
	Publication publish.Task `cbor:"1,keyasint"`
	// Tenants holds the tenants to rewrite to their final form.
	Tenants       []string      `cbor:"2,keyasint"`
	DeletionDelay time.Duration `cbor:"3,keyasint"`
	// IsProbe makes the task only check that the node can read the bucket.
	IsProbe bool `cbor:"4,keyasint,omitempty"`
	// RequestTime, unless it is 0, is the start of the CompactAll in Unix nanoseconds. Every entry that had expired then is removed.
	RequestTime int64 `cbor:"5,keyasint,omitempty"`
}

// CompactAll publishes every level-0 object in the bucket, applies retention, and rewrites every tenant to its final
// form. Obsolete objects are deleted after deletionDelay; with 0, the bucket holds only live data when it returns.
// Calls may run concurrently, on any nodes.
//
// The tenants' owners do the work. This node repeats the part of an owner that fails.
func (c *Compactor) CompactAll(ctx context.Context, deletionDelay time.Duration) error {
	task := Task{DeletionDelay: deletionDelay}
	if c.config.GetEarliestTime != nil {
		task.RequestTime = c.config.GetEarliestTime().UnixNano()
	}
	var failures parallel.ErrorSummary
	failures.Add(c.publishAndCheckNotices(ctx))
	if c.config.Cluster != nil {
		c.dropNotices(ctx, failures.Err() != nil)
	}
	failures.Add(c.PublishDeferred(ctx))
	failures.Add(c.DeletePublishedLevel0(ctx, deletionDelay))
	tenants, err := c.store.ListTenants(ctx)
	failures.Add(err)
	task.Tenants = tenants
	failures.Add(c.compactOnOwners(ctx, task))
	return failures.Err()
}

// compactOnOwners rewrites the tenants of task to their final form. An owner runs one pass over a tenant at a time, so concurrent
// calls do not supersede each other's merges.
func (c *Compactor) compactOnOwners(ctx context.Context, task Task) error {
	if c.config.Cluster != nil {
		task.Tenants = c.delegateTenants(ctx, task)
	}
	return c.RunTask(ctx, task)
}

// publishAndCheckNotices is PublishAllWithPacks, which finds only stored objects, and then fails if a replica has the notice of a missing one.
func (c *Compactor) publishAndCheckNotices(ctx context.Context) error {
	if c.config.ListNotices == nil {
		return c.PublishAllWithPacks(ctx)
	}
	listContext, cancel := context.WithTimeout(ctx, noticeTimeout)
	defer cancel()
	notices, err := c.config.ListNotices(listContext)
	if err := errors.Join(err, c.PublishAllWithPacks(ctx)); err != nil {
		return err
	}
	sources := catalog.Level0Set(notices).ListSources()
	return c.environment.RunUntilError(ctx, len(sources), merge.MaxParallelReads, func(ctx context.Context, index int) error {
		published, err := c.store.ReadLedger(ctx, sources[index].Partition)
		if err != nil {
			return err
		}
		for id := range sources[index].IDs.Subtract(published).All() {
			return document.NewDamageError(catalog.Level0Key(sources[index].Partition, id), "is missing, but a replica has flushed it")
		}
		return nil
	})
}

// dropNotices has a timeout after a failed publication, because replicas keep the notices of damaged objects.
func (c *Compactor) dropNotices(ctx context.Context, hasUnpublishedObjects bool) {
	if hasUnpublishedObjects {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, noticeTimeout)
		defer cancel()
	}
	c.config.Cluster.DropNotices(ctx)
}

// delegateTenants has the owners compact the tenants of task, and returns the tenants that remain.
func (c *Compactor) delegateTenants(ctx context.Context, task Task) (remaining []string) {
	tasks := map[model.NodeID]Task{}
	for _, tenant := range task.Tenants {
		owner := c.getReachableOwner(placement.FormatTenantJob(tenant))
		tasks[owner] = Task{Tenants: append(tasks[owner].Tenants, tenant), DeletionDelay: task.DeletionDelay, RequestTime: task.RequestTime}
	}
	for _, failedOwner := range c.delegateTasks(ctx, tasks) {
		remaining = append(remaining, tasks[failedOwner].Tenants...)
	}
	return remaining
}

// DelegatePublishing implements publish.Cluster.
func (c *Compactor) DelegatePublishing(ctx context.Context, publications map[model.NodeID]publish.Task) []model.NodeID {
	tasks := map[model.NodeID]Task{}
	for node, publication := range publications {
		tasks[node] = Task{Publication: publication}
	}
	return c.delegateTasks(ctx, tasks)
}

// delegateTasks runs each task on its node, and returns the nodes on which that failed.
func (c *Compactor) delegateTasks(ctx context.Context, tasks map[model.NodeID]Task) (failedNodes []model.NodeID) {
	nodes := slices.Sorted(maps.Keys(tasks))
	var failedMutex sync.Mutex
	err := c.environment.RunTasks(len(nodes), maxParallelTasks, func(index int) error {
		err := c.config.Cluster.RunTask(ctx, nodes[index], tasks[nodes[index]])
		if err != nil {
			failedMutex.Lock()
			defer failedMutex.Unlock()
			failedNodes = append(failedNodes, nodes[index])
		}
		return err
	})
	if err != nil && ctx.Err() == nil {
		c.config.Logger.Warn("this node repeats the compaction tasks that failed on their owners", "error", err)
	}
	return failedNodes
}

// RunTask does a part of a CompactAll. It returns nil only if all of the task is committed.
func (c *Compactor) RunTask(ctx context.Context, task Task) error {
	if task.IsProbe {
		return c.probeBucket(ctx)
	}
	publishError := c.Publisher.RunTask(ctx, task.Publication)
	return errors.Join(publishError, c.environment.RunTasks(len(task.Tenants), maxParallelTenants, func(index int) error {
		err := c.tenants.CompactTenantAsOf(ctx, task.Tenants[index], compact.Forced, task.DeletionDelay, time.Unix(0, task.RequestTime))
		if task.DeletionDelay > 0 {
			// This pass's obsolete objects are queued, and older garbage can wait for background collection.
			return err
		}
		return errors.Join(err, c.collector.CollectTenant(ctx, task.Tenants[index], catalog.CollectAllEpochs, 0))
	}))
}
