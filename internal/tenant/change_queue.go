package tenant

import (
	"cmp"
	"context"
	"sync"

	"ringlog/internal/wait"
)

// changeQueue commits the changes that arrive during one commit together in the next one.
type changeQueue struct {
	registry *Registry
	// cleanups deletes replaced pages while the next group commits.
	groups, cleanups wait.Coalescer

	mutex   sync.Mutex
	waiting []*queuedChange
}

type queuedChange struct {
	*change
	ctx context.Context
	// refusal is the outcome of the last attempt to apply the change.
	refusal error
	// result has room for one element.
	result chan error
}

func newChangeQueue(registry *Registry) *changeQueue {
	q := &changeQueue{registry: registry}
	q.groups.Run = q.commitGroup
	q.cleanups.Run = func() error {
		ctx, cancel := context.WithTimeout(context.Background(), refreshTimeout)
		defer cancel()
		registry.deleteReplacedPages(ctx)
		return nil
	}
	return q
}

// commitChange is Registry.update for c.
func (q *changeQueue) commitChange(ctx context.Context, c *change) error {
	queued := &queuedChange{change: c, ctx: ctx, result: make(chan error, 1)}
	q.mutex.Lock()
	q.waiting = append(q.waiting, queued)
	q.mutex.Unlock()
	q.groups.RequestRun()
	select {
	case err := <-queued.result:
		return err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// changeGroup holds the changes of one commit.
type changeGroup struct {
	// ctx ends when those of all members have.
	ctx     context.Context
	cancel  context.CancelFunc
	members []*queuedChange
	// canceledCount is guarded by changeQueue.mutex, and so are the writes of members.
	canceledCount int
}

// takeWaitingChanges moves the waiting changes to group, unless that has ended.
func (q *changeQueue) takeWaitingChanges(group *changeGroup) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if group.ctx.Err() != nil {
		return
	}
	for _, member := range q.waiting {
		stop := context.AfterFunc(member.ctx, func() {
			q.mutex.Lock()
			defer q.mutex.Unlock()
			if group.canceledCount++; group.canceledCount == len(group.members) {
				group.cancel()
			}
		})
		context.AfterFunc(group.ctx, func() { stop() })
	}
	group.members, q.waiting = append(group.members, q.waiting...), nil
}

// commitGroup sends each waiting change its own result, and returns nil.
func (q *changeQueue) commitGroup() error {
	var group changeGroup
	group.ctx, group.cancel = context.WithCancel(context.Background())
	defer group.cancel()
	if q.takeWaitingChanges(&group); len(group.members) == 0 {
		return nil
	}
	// The changes that arrive while the update reads the bucket join too.
	completeGroup := sync.OnceFunc(func() { q.takeWaitingChanges(&group) })
	err := q.registry.update(group.ctx, func(t *transaction) error {
		completeGroup()
		for _, member := range group.members {
			if member.refusal = context.Cause(member.ctx); member.refusal == nil {
				member.refusal = t.applyChange(member.change, q.registry.getCurrentTime())
			}
		}
		t.keepsReplacedPages = len(group.members) > 1
		return nil
	})
	if len(group.members) > 1 {
		q.cleanups.RequestRun()
	}
	for _, member := range group.members {
		member.result <- cmp.Or(err, member.refusal)
	}
	return nil
}
