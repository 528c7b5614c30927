package publish

import (
	"context"
	"errors"
	"slices"

	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/recovery"
	"ringlog/internal/replica"
	"ringlog/internal/storage/merge"
)

// A partition may offer a large tenant's records instead of a level-0 copy of them. The commit adds their IDs to the sources of
// the root, which makes a repeated offer free and needs no ledger. Nothing here recovers from a failure: the replicas still hold
// the records, and flush them.

// maxRootRecordRanges bounds the ID ranges of one partition in a root. Each restart of a distributor adds one.
const maxRootRecordRanges = 64

// PublishRecords succeeds once a round has committed records, which are of one tenant.
func (p *Publisher) PublishRecords(ctx context.Context, partition model.PartitionID, records []*replica.Record, isUrgent bool) (err error) {
	offer := Offer{Tenant: records[0].Tenant, IsUrgent: isUrgent}
	if offer.Records, err = p.config.Merger.DescribeRecords(ctx, offer.Tenant, merge.NewRecords(partition, records)); err != nil {
		return err
	}
	owner := p.config.ListOwners(offer.Tenant, 1)[0]
	result, err := p.config.SendOffer(ctx, owner, offer)
	if next := p.config.ListOwners(offer.Tenant, 1)[0]; err != nil && next != owner {
		result, err = p.config.SendOffer(ctx, next, offer)
	}
	if err == nil && result.IsRefused {
		return replica.ErrRoundsLag
	}
	if err == nil && result.RecordFailure != "" {
		return errors.New(result.RecordFailure)
	}
	return err
}

// commitRecordOffers returns a result for each of offers. A record that has left its replicas fails only its own offer.
func (p *Publisher) commitRecordOffers(ctx context.Context, offers []*queuedOffer) []OfferResult {
	pass := publication{Publisher: p, isRound: true, failed: catalog.Level0Set{}}
	records := listOfferedRecords(offers)
	err := catalog.RetryConflicts(func() (err error) {
		defer recovery.RecoverTo(&err)
		return pass.commitRecords(ctx, offers[0].Tenant, records)
	})
	isMissing := func(record merge.OfferedRecord) bool { return pass.failed[record.Partition].Contains(record.GetID()) }
	results := make([]OfferResult, len(offers))
	for index, offer := range offers {
		if err != nil {
			results[index].RecordFailure = err.Error()
		} else if missingIndex := slices.IndexFunc(offer.Records, isMissing); missingIndex >= 0 {
			results[index].RecordFailure = offer.Records[missingIndex].NewMissingError().Error()
		}
	}
	return results
}

// listOfferedRecords returns each record of offers once.
func listOfferedRecords(offers []*queuedOffer) (records []merge.OfferedRecord) {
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

// commitRecords commits those of records that the tenant's root does not list.
// It adds those that a part could not read to p.failed. Their entries in other parts are ordinary copies.
func (p *publication) commitRecords(ctx context.Context, tenant string, records []merge.OfferedRecord) error {
	transaction, err := p.store.Begin(ctx, tenant)
	if err != nil {
		return err
	}
	records = slices.DeleteFunc(slices.Clone(records), func(record merge.OfferedRecord) bool {
		return transaction.GetSourceIDs(record.Partition).Contains(record.GetID())
	})
	if len(records) == 0 {
		return nil
	}
	resends, others := p.resends.separateResends(transaction, tenant, records)
	var outputs [2]merge.Output
	err = p.environment.RunUntilError(ctx, 2, 2, func(ctx context.Context, index int) (err error) {
		job := newRoundJob(transaction, p.budget.DivideRecords(tenant, [...][]merge.OfferedRecord{others, resends}[index]))
		if job.IsSpare = index == 1; len(job.Inputs) > 0 {
			outputs[index], err = p.config.Merger.Run(ctx, job)
		}
		return err
	})
	if err != nil {
		return err
	}
	output := outputs[0]
	output.Objects = append(output.Objects, outputs[1].Objects...)
	output.DuplicateCount += outputs[1].DuplicateCount
	for _, record := range slices.Concat(output.MissingRecords, outputs[1].MissingRecords) {
		p.failed.AddID(record.Partition, record.GetID())
	}
	records = slices.DeleteFunc(records, func(record merge.OfferedRecord) bool { return p.failed[record.Partition].Contains(record.GetID()) })
	sources := catalog.Level0Set{}
	for _, record := range records {
		sources.AddID(record.Partition, record.GetID())
	}
	change := catalog.Change{Add: output.Objects, Sources: sources.ListSources(), HasOnlyNewSources: true}
	change.MeasureCredit = p.config.Merger.NewPublicationCredit()
	change.Published = selectForgottenIDs(transaction, change.Sources)
	countOutput := func() { p.config.Metrics.AddOutput(output) }
	if err := p.config.Collector.CommitChange(ctx, transaction, change, p.config.DeletionDelay, countOutput); err != nil {
		return err
	}
	p.resends.addRound(tenant, records, transaction.GetLossMark(), p.environment.Now(), p.budget.MergeBytes/mergeBytesPerRememberedRecord)
	p.recheckRound(ctx, transaction, slices.DeleteFunc(output.Objects, func(object catalog.Object) bool {
		return !slices.Contains(output.RepeatingIDs, object.ID)
	}))
	return nil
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
