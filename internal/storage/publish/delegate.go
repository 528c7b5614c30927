package publish

import (
	"context"
	"errors"
	"slices"

	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/storage/merge"
)

// Cluster lets other nodes share the work of PublishAll.
type Cluster interface {
	// DelegatePublishing calls RunTask on each node of tasks, and returns the nodes on which that failed.
	DelegatePublishing(ctx context.Context, tasks map[model.NodeID]Task) []model.NodeID
}

// Task is one node's part of a PublishAll.
type Task struct {
	// Groups holds level-0 objects to publish. The objects of one group have only the sections of a range of tenants.
	Groups [][]model.Level0Object `cbor:"1,keyasint"`
	// PartialGroups is like Groups, but each has only some of the sections of one tenant. IsFinal does not apply to them.
	PartialGroups [][]model.Level0Object `cbor:"2,keyasint"`
	// Published holds subsets of the ledgers of the objects' partitions.
	Published catalog.Level0Set `cbor:"3,keyasint"`
	// IsFinal asks for the final form, for each tenant that has no other objects in the same days.
	IsFinal bool `cbor:"4,keyasint"`
}

// RunTask returns nil only if every section of task is committed. It changes no ledger.
func (p *Publisher) RunTask(ctx context.Context, task Task) error {
	return errors.Join(p.publishTaskGroups(ctx, task.PartialGroups, task.Published, false),
		p.publishTaskGroups(ctx, task.Groups, task.Published, task.IsFinal))
}

func (p *Publisher) publishTaskGroups(ctx context.Context, taskGroups [][]model.Level0Object, published catalog.Level0Set, isFinal bool) error {
	pass := publication{Publisher: p, isForced: true, isFinal: isFinal, published: published, failed: catalog.Level0Set{}}
	var groups []tenantGroup
	for _, objects := range taskGroups {
		groups = append(groups, groupTenants(objects, p.budget.GroupBytes)...)
	}
	pass.failures.Add(pass.publishGroups(ctx, groups))
	return pass.failures.Err()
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
	groupsByOwner := map[model.NodeID][]assignedGroup{}
	for _, group := range groups {
		for _, assigned := range p.assignGroup(group) {
			groupsByOwner[assigned.owner] = append(groupsByOwner[assigned.owner], assigned)
		}
	}
	tasks := map[model.NodeID]Task{}
	for owner, owned := range groupsByOwner {
		tasks[owner] = p.newTask(owned)
	}
	for _, failedOwner := range p.config.Cluster.DelegatePublishing(ctx, tasks) {
		for _, group := range groupsByOwner[failedOwner] {
			remaining = append(remaining, group.tenantGroup)
		}
	}
	return remaining
}

// assignGroup gives group to the owner of its first tenant. If it is a large tenant whose entries a later merge will
// rewrite anyway, it divides the sections among nodes instead, which unlike key ranges reads no byte twice.
func (p *publication) assignGroup(group tenantGroup) (assigned []assignedGroup) {
	sections := group.tenants[0]
	tenant := sections[0].Summary.Tenant
	inputs := make([]merge.Input, len(sections))
	for index, source := range sections {
		inputs[index] = merge.Input{source.Section}
	}
	fanIn := p.budget.GetMaxFanIn(inputs)
	if len(group.tenants) > 1 || group.size < 2*p.budget.ForcedPartBytes || p.isFinal && fanIn >= len(sections) {
		return []assignedGroup{{tenantGroup: group, owner: p.config.ListOwners(tenant, 1)[0]}}
	}
	// At the largest fan-in, reads are so small that a merge mostly waits for the bucket.
	const fanInDivisor = 4
	partCount := (len(sections)*fanInDivisor + fanIn - 1) / fanIn
	partCount = min(partCount, (len(sections)+1)/2, int(group.size/p.budget.ForcedPartBytes))
	owners := p.config.ListOwners(tenant, partCount)
	for index := range partCount {
		start, end := index*len(sections)/partCount, (index+1)*len(sections)/partCount
		part := tenantGroup{tenants: [][]*level0Section{sections[start:end]}, size: merge.SumInputBytes(inputs[start:end])}
		assigned = append(assigned, assignedGroup{tenantGroup: part, owner: owners[index%len(owners)], isPartial: true})
	}
	return assigned
}

func (p *publication) newTask(groups []assignedGroup) Task {
	task := Task{Published: p.published, IsFinal: p.isFinal}
	for _, group := range groups {
		objects := listObjects(slices.Concat(group.tenants...))
		if group.isPartial {
			task.PartialGroups = append(task.PartialGroups, objects)
		} else {
			task.Groups = append(task.Groups, objects)
		}
	}
	return task
}
