package publish

import (
	"context"
	"sync"
	"time"

	"ringlog/internal/catalog"
	"ringlog/internal/model"
)

// ledgerBatchDelay exceeds offerPollInterval, so that all objects of a partition that one round has committed share a
// write of the ledger.
const ledgerBatchDelay = 150 * time.Millisecond

// ledgerBatch is one write of a ledger. ledgerBatches.mutex guards its fields.
type ledgerBatch struct {
	ids        model.IDSet
	isFinished bool
	err        error
}

// ledgerBatches holds the batch of each partition that still accepts IDs.
type ledgerBatches struct {
	mutex sync.Mutex
	open  map[model.PartitionID]*ledgerBatch
}

func (b *ledgerBatches) withLock(action func()) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	action()
}

// markPublishedInBatch is catalog.Store.MarkPublished, with one write for the calls that start within ledgerBatchDelay.
func (p *Publisher) markPublishedInBatch(ctx context.Context, partition model.PartitionID, ids model.IDSet) (err error) {
	var batch *ledgerBatch
	own := &ledgerBatch{}
	p.ledgers.withLock(func() {
		if p.ledgers.open[partition] == nil {
			p.ledgers.open[partition] = own
		}
		batch = p.ledgers.open[partition]
		batch.ids = batch.ids.Union(ids)
	})
	if batch == own {
		_ = p.environment.Sleep(ctx, ledgerBatchDelay) // MarkPublished returns the error of ctx.
		p.ledgers.withLock(func() { delete(p.ledgers.open, partition) })
		err = p.store.MarkPublished(ctx, partition, batch.ids)
		p.ledgers.withLock(func() { *batch = ledgerBatch{isFinished: true, err: err} })
		return err
	}
	for isFinished := false; !isFinished; {
		if err := p.environment.Sleep(ctx, offerPollInterval); err != nil {
			return err
		}
		p.ledgers.withLock(func() {
			isFinished = batch.isFinished
			err = batch.err
		})
	}
	return err
}

// finishSource records level-0 objects whose sections are all committed, and schedules their deletion.
func (p *publication) finishSource(ctx context.Context, source catalog.Source) error {
	markPublished := p.store.MarkPublished
	var keys []string
	for id := range source.IDs.All() {
		keys = append(keys, catalog.Level0Key(source.Partition, id))
		if id.IsLargeTenantObject() && !p.isForced {
			markPublished = p.markPublishedInBatch
		}
	}
	if err := markPublished(ctx, source.Partition, source.IDs); err != nil {
		return err
	}
	return p.config.Collector.DeleteAfter(ctx, keys, p.config.DeletionDelay)
}
