package compactor

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"ringlog/internal/catalog"
	"ringlog/internal/model"
)

// maxParallelTasks bounds the nodes that one CompactAll calls at once.
const maxParallelTasks = 256

// Task is one node's part of a CompactAll.
type Task struct {
	// Groups holds level-0 objects to publish. The objects of one group have only the sections of a range of tenants.
	Groups [][]model.Level0Object
	// PartialGroups is like Groups, but each has only some of the sections of one tenant. IsFinal does not apply to them.
	PartialGroups [][]model.Level0Object
	// Published holds subsets of the ledgers of the objects' partitions.
	Published map[model.PartitionID]model.IDSet
	// IsFinal asks for the final form, for each tenant that has no other objects in the same days.
	IsFinal bool

	// Tenants holds the tenants to rewrite to their final form.
	Tenants       []string
	DeletionDelay time.Duration
}

// CompactAll publishes every level-0 object in the bucket, applies retention, and rewrites every tenant to its final
// form. Obsolete objects are deleted after deletionDelay; with 0, the bucket holds only live data when it returns.
// Calls may run concurrently, on any nodes.
//
// The tenants' owners do the work. This node repeats the part of an owner that fails.
func (c *Compactor) CompactAll(ctx context.Context, deletionDelay time.Duration) error {
	var failures errorSummary
	failures.add(c.PublishAll(ctx))
	if c.config.Cluster != nil {
		c.config.Cluster.DropNotices(ctx)
	}
	failures.add(c.deletePublishedLevel0(ctx, deletionDelay))
	tenants, err := c.store.ListTenants(ctx)
	failures.add(err)
	newTask := func(tenants []string) Task { return Task{Tenants: tenants, DeletionDelay: deletionDelay} }
	if c.config.Cluster != nil {
		getOwner := func(tenant string) model.NodeID { return c.getReachableOwner(formatTenantJob(tenant)) }
		tenants = delegateItems(ctx, c, tenants, getOwner, newTask)
	}
	failures.add(c.RunTask(ctx, newTask(tenants)))
	return failures.get()
}

// delegateItems runs a task on each node that owns an item, and returns the items that remain to be done.
func delegateItems[Item any](ctx context.Context, c *Compactor, items []Item, getOwner func(Item) model.NodeID,
	newTask func([]Item) Task,
) (remaining []Item) {
	itemsByOwner := map[model.NodeID][]Item{}
	for _, item := range items {
		owner := getOwner(item)
		itemsByOwner[owner] = append(itemsByOwner[owner], item)
	}
	owners := slices.Sorted(maps.Keys(itemsByOwner))
	var failures errorSummary
	var remainingMutex sync.Mutex
	failures.runTasks(len(owners), maxParallelTasks, func(index int) error {
		owned := itemsByOwner[owners[index]]
		err := c.config.Cluster.RunTask(ctx, owners[index], newTask(owned))
		if err != nil {
			remainingMutex.Lock()
			defer remainingMutex.Unlock()
			remaining = append(remaining, owned...)
		}
		return err
	})
	if err := failures.get(); err != nil && ctx.Err() == nil {
		c.config.Logger.Warn("this node repeats the compaction tasks that failed on their owners", "error", err)
	}
	return remaining
}

// RunTask does a part of a CompactAll, at full speed. It returns nil only if all of the task is committed.
func (c *Compactor) RunTask(ctx context.Context, task Task) error {
	c.forcedPassCount.Add(1)
	defer c.forcedPassCount.Add(-1)
	var failures errorSummary
	failures.add(c.publishTaskGroups(ctx, task.PartialGroups, task.Published, false))
	failures.add(c.publishTaskGroups(ctx, task.Groups, task.Published, task.IsFinal))
	failures.runTasks(len(task.Tenants), maxParallelTenants, func(index int) error {
		err := c.compactTenant(ctx, task.Tenants[index], forcedPass, task.DeletionDelay)
		if task.DeletionDelay > 0 {
			// This pass's obsolete objects are queued, and older garbage can wait for background collection.
			return err
		}
		return errors.Join(err, c.collectGarbage(ctx, task.Tenants[index], catalog.CollectAllEpochs, 0))
	})
	return failures.get()
}

func (c *Compactor) publishTaskGroups(ctx context.Context, taskGroups [][]model.Level0Object, published idsByPartition, isFinal bool) error {
	pass := publication{Compactor: c, isForced: true, isFinal: isFinal, published: published, failed: idsByPartition{}}
	var groups []tenantGroup
	for _, objects := range taskGroups {
		groups = append(groups, groupTenants(objects, c.budget.groupBytes)...)
	}
	pass.failures.add(pass.publishGroups(ctx, groups))
	return pass.failures.get()
}

// assignedGroup is a group and the node that publishes it.
type assignedGroup struct {
	tenantGroup
	owner     model.NodeID
	isPartial bool
}

// delegateGroups has other nodes publish groups, and returns the groups that remain.
func (p *publication) delegateGroups(ctx context.Context, groups []tenantGroup) (remaining []tenantGroup) {
	if p.config.Cluster == nil {
		return groups
	}
	var assigned []assignedGroup
	for _, group := range groups {
		assigned = append(assigned, p.assignGroup(group)...)
	}
	for _, group := range delegateItems(ctx, p.Compactor, assigned, func(group assignedGroup) model.NodeID { return group.owner }, p.newTask) {
		remaining = append(remaining, group.tenantGroup)
	}
	return remaining
}

// assignGroup gives group to the owner of its first tenant. If it is a large tenant whose entries a later merge will
// rewrite anyway, it divides the sections among nodes instead, which unlike key ranges reads no byte twice.
func (p *publication) assignGroup(group tenantGroup) (assigned []assignedGroup) {
	sections := group.tenants[0]
	job := formatTenantJob(sections[0].section.Tenant)
	inputs := make([]mergeInput, len(sections))
	for index, source := range sections {
		inputs[index] = mergeInput{source.storedSection}
	}
	fanIn := p.budget.getMaxFanIn(inputs)
	if len(group.tenants) > 1 || group.size < 2*p.budget.forcedPartBytes || p.isFinal && fanIn >= len(sections) {
		return []assignedGroup{{tenantGroup: group, owner: p.getReachableOwner(job)}}
	}
	// At the largest fan-in, reads are so small that a merge mostly waits for the bucket.
	const fanInDivisor = 4
	partCount := (len(sections)*fanInDivisor + fanIn - 1) / fanIn
	partCount = min(partCount, (len(sections)+1)/2, int(group.size/p.budget.forcedPartBytes))
	owners := p.listReachableOwners(job, partCount)
	for index := range partCount {
		start, end := index*len(sections)/partCount, (index+1)*len(sections)/partCount
		part := tenantGroup{tenants: [][]*level0Section{sections[start:end]}, size: sumInputBytes(inputs[start:end])}
		assigned = append(assigned, assignedGroup{tenantGroup: part, owner: owners[index%len(owners)], isPartial: true})
	}
	return assigned
}

func (p *publication) newTask(groups []assignedGroup) Task {
	task := Task{Published: p.published, IsFinal: p.isFinal}
	for _, group := range groups {
		var objects []model.Level0Object
		for _, source := range slices.Concat(group.tenants...) {
			objects = append(objects, model.Level0Object{Partition: source.partition, ID: source.id, Sections: []model.Section{source.section}})
		}
		if group.isPartial {
			task.PartialGroups = append(task.PartialGroups, objects)
		} else {
			task.Groups = append(task.Groups, objects)
		}
	}
	return task
}
