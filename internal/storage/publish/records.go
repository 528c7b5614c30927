package publish

import (
	"context"
	"errors"
	"slices"

	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/replica"
	"ringlog/internal/storage/merge"
)

// A partition may offer a large tenant's records instead of a level-0 copy of them. The commit adds their IDs to the sources of
// the root, which makes a repeated offer free and needs no ledger. Nothing here recovers from a failure: the replicas still hold
// the records, and flush them.

// maxRootRecordRanges bounds the ID ranges of one partition in a root. Each restart of a distributor adds one.
const maxRootRecordRanges = 64

// PublishRecords succeeds once a round has committed records, which are of one tenant, or has declined them with prefersLevel0.
func (p *Publisher) PublishRecords(ctx context.Context, partition model.PartitionID, records []*replica.Record, isUrgent bool,
) (prefersLevel0 bool, _ error) {
	offer := Offer{Tenant: records[0].Tenant, Records: make([]merge.Record, len(records)), IsUrgent: isUrgent}
	for index, record := range records {
		offer.Records[index] = merge.Record{
			Partition: partition, Writer: record.ID.Writer, Sequence: record.ID.Sequence, MinTime: record.TimeRange.Min,
			MaxTime: record.TimeRange.Max, EntryCount: record.EntryCount, RawBytes: record.RawBytes, Size: record.Size,
		}
	}
	result, err := p.config.SendOffer(ctx, p.config.ListOwners(offer.Tenant, 1)[0], offer)
	if err == nil && result.RecordFailure != "" {
		return false, errors.New(result.RecordFailure)
	}
	return result.PrefersLevel0, err
}

// listOfferedRecords returns each record of offers once.
func listOfferedRecords(offers []*queuedOffer) (records []merge.Record) {
	listed := catalog.Level0Set{}
	for _, offer := range offers {
		for _, record := range offer.Records {
			if !listed[record.Partition].Contains(record.GetID()) {
				listed.AddID(record.Partition, record.GetID())
				records = append(records, record)
			}
		}
	}
	return records
}

// publishRecords commits the records of a round. Unless the tenant is known to be dense, it first tries one part.
func (p *publication) publishRecords(ctx context.Context, queue *roundQueue, tenant string, records []merge.Record) (prefersLevel0 bool, err error) {
	commit := func(isTrial bool) error {
		return catalog.RetryConflicts(func() (err error) {
			prefersLevel0, err = p.commitRecords(ctx, tenant, slices.Clone(records), isTrial)
			return err
		})
	}
	isDivided := p.budget.CountRecordParts(records) >= 1
	if isDivided && !queue.isDense {
		if err := commit(true); err != nil || prefersLevel0 {
			return prefersLevel0, err
		}
	}
	err = commit(false)
	queue.isDense = isDivided && !prefersLevel0
	return prefersLevel0, err
}

// commitRecords commits those of records that the tenant's root does not list. It modifies records.
// With isTrial, it takes only their first part. It commits nothing if they need several parts, and the output is sparse.
func (p *publication) commitRecords(ctx context.Context, tenant string, records []merge.Record, isTrial bool) (prefersLevel0 bool, _ error) {
	transaction, err := p.store.Begin(ctx, tenant)
	if err != nil {
		return false, err
	}
	records = slices.DeleteFunc(records, func(record merge.Record) bool {
		return transaction.GetSourceIDs(record.Partition).Contains(record.GetID())
	})
	if len(records) == 0 {
		return false, nil
	}
	inputs := p.budget.DivideRecords(tenant, records)
	isDivided := len(inputs) > 1
	if isTrial {
		inputs, records = inputs[:1], inputs[0][0].Records
	}
	sources := catalog.Level0Set{}
	for _, record := range records {
		sources.AddID(record.Partition, record.GetID())
	}
	change := catalog.Change{Sources: sources.ListSources(), HasOnlyNewSources: true}
	change.Published = selectForgottenIDs(transaction, change.Sources)
	output, err := p.config.Merger.Run(ctx, newRoundJob(transaction, inputs))
	if err != nil {
		return false, err
	}
	if isDivided && output.IsSparse() {
		var keys []string
		for _, object := range output.Objects {
			keys = append(keys, object.Key())
		}
		return true, p.config.Collector.DeleteAfter(ctx, keys, 0)
	}
	change.Add = output.Objects
	countOutput := func() { p.config.Metrics.AddOutput(output) }
	if err := p.config.Collector.CommitChange(ctx, transaction, change, p.config.DeletionDelay, countOutput); err != nil {
		return false, err
	}
	p.recheckRound(ctx, transaction, slices.DeleteFunc(output.Objects, func(object catalog.Object) bool {
		return !slices.Contains(output.RepeatingIDs, object.ID)
	}))
	return false, nil
}

// selectForgottenIDs returns the IDs that the root should forget. That only permits a second copy of their records.
func selectForgottenIDs(transaction *catalog.Transaction, sources []catalog.Source) catalog.Level0Set {
	forgotten := catalog.Level0Set{}
	for _, source := range sources {
		if ids := transaction.GetSourceIDs(source.Partition); len(ids) > maxRootRecordRanges {
			forgotten[source.Partition] = ids
		}
	}
	return forgotten
}
