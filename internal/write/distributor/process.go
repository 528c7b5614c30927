package distributor

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"ringlog/internal/logql"
	"ringlog/internal/memory"
	"ringlog/internal/memory/bufferpool"
	"ringlog/internal/model"
	"ringlog/internal/push"
	"ringlog/internal/recovery"
	"ringlog/internal/sched"
	"ringlog/internal/status"
)

// process decodes, admits and stores a push on this node.
func (d *Distributor) process(ctx context.Context, j *pushJob) (_ push.Rejection, err error) {
	defer recovery.RecoverTo(&err)
	defer d.runningPushes.add()()
	if err := d.checkDailyLimit(ctx, j); err != nil {
		return push.Rejection{}, err
	}
	sizeLimit, err := push.EstimateSize(&j.request)
	var encoded encodedPush
	if err == nil {
		d.refreshStaleLimiter(ctx, j.state, int64(sizeLimit))
		encoded, err = d.encode(ctx, j, sizeLimit)
	}
	for errors.Is(err, push.ErrSizeUnderestimated) {
		sizeLimit = push.RaiseSizeLimit(sizeLimit)
		encoded, err = d.encode(ctx, j, sizeLimit)
	}
	if err != nil {
		if isPermanent(status.GetCode(err)) {
			d.countBytes(j, outcomeInvalid, j.bodyBytes)
		}
		return push.Rejection{}, err
	}
	defer encoded.release()

	d.waitToAppend(j, encoded.records)
	if err := d.appendRecords(ctx, encoded.records); err != nil {
		d.countBytes(j, outcomeFailed, j.admittedBytes)
		d.refund(j)
		return push.Rejection{}, err
	}
	d.countBytes(j, outcomeAccepted, j.admittedBytes)
	d.countLimitedPush(ctx, j)
	d.metrics.acceptedEntries.Add(float64(encoded.entryCount))
	d.countBytes(j, outcomeInvalid, encoded.rejection.RawBytes)
	d.metrics.rejectedEntries.Add(float64(encoded.rejection.EntryCount))
	return encoded.rejection, nil
}

// encodedPush is an admitted push. It does not alias the decoder or the body.
type encodedPush struct {
	records     []record
	rejection   push.Rejection
	entryCount  int
	reservation *memory.Reservation
}

func (e *encodedPush) release() {
	for _, encoded := range e.records {
		bufferpool.Put(encoded.Payload)
	}
	e.reservation.Release()
}

// encode is the part of a push that needs CPU. It waits for the tenant's turn, and holds no decoded data afterwards.
func (d *Distributor) encode(ctx context.Context, j *pushJob, sizeLimit int) (encodedPush, error) {
	reservation, endTurn, err := d.reserveDecodeMemory(ctx, j.state.id, j.estimateDecodeMemory(sizeLimit))
	if err != nil {
		return encodedPush{}, newUnavailableError(fmt.Errorf("wait for memory to decode the push: %w", err))
	}
	defer endTurn()
	var recordBytes int64
	defer func() { reservation.Shrink(recordBytes) }()
	class := sched.Push
	if j.isAboveBaseline {
		class = sched.HeavyPush
	}
	slot, err := d.config.Scheduler.Acquire(ctx, sched.Request{Class: class, Tenant: j.state.id})
	if err != nil {
		return encodedPush{}, newUnavailableError(fmt.Errorf("wait for a core to decode the push: %w", err))
	}
	defer slot.Release()
	checkpoint := func() error {
		if err := slot.Checkpoint(ctx); err != nil {
			return newUnavailableError(fmt.Errorf("decode the push: %w", err))
		}
		return nil
	}
	var deletions model.Deletions
	if d.config.GetRejectingDeletions != nil {
		deletions = d.config.GetRejectingDeletions(j.state.id, d.config.Clock.GetEarliestTime())
	}
	decodeCheckpoint := func() error { return cmp.Or(checkpoint(), d.checkDecodeTime(j.state.id, slot)) }
	decoder := push.AcquireDecoder()
	defer decoder.Release()
	batch, err := d.decodePush(j, decoder, push.Limits{
		Retention: j.limits.Retention, MaxLineBytes: j.limits.MaxLineBytes, NodeLineBytes: int(d.config.Memory.GetMaxLineBytes()),
		MaxMetadataBytes: j.limits.MaxMetadataBytes, MaxMetadataPairs: j.limits.MaxMetadataPairs,
		EarliestTime: d.config.Clock.GetEarliestTime(), LatestTime: d.config.Clock.GetLatestTime(), Checkpoint: decodeCheckpoint,
		IsDeleted: logql.NewDeletionMatcher(deletions, decodeCheckpoint),
	}, sizeLimit, slot)
	// A sample depends on the timestamps, so this also applies to a push whose entries are all dropped.
	if batch.UntimedHash != 0 && j.firstArrival == 0 && d.config.ResolveArrival != nil {
		return encodedPush{}, newUnavailableError(unresolvedArrivalError{batch.UntimedHash})
	}
	if err != nil || batch.EntryCount == 0 {
		return encodedPush{rejection: batch.Rejection}, err
	}
	if err := d.exemptFromExpiries(j.state.id, &batch, checkpoint); err != nil {
		return encodedPush{}, err
	}
	// The deletion of a previous owner's entries may be among those expiries, so this check follows their read.
	if d.config.CheckOwnerUnchanged != nil {
		if err := d.config.CheckOwnerUnchanged(j.state.id, j.settingsVersion); err != nil {
			return encodedPush{}, err
		}
	}
	isAboveBaseline, err := d.admit(j, &batch)
	if err != nil {
		return encodedPush{}, err
	}
	records, err := d.encodeRecords(j, batch, checkpoint)
	if err != nil {
		d.refund(j)
		return encodedPush{}, err
	}
	isLarge, isSheddable := j.state.classifySize(time.Now()), d.isSheddable(j)
	for index := range records {
		records[index].IsLargeTenant = isLarge
		records[index].IsTenantWaiting = &j.state.isWaiting
		records[index].IsAboveBaseline, records[index].isSheddable = isAboveBaseline, isSheddable
		recordBytes += int64(cap(records[index].Payload))
	}
	return encodedPush{records: records, rejection: batch.Rejection, entryCount: batch.EntryCount, reservation: reservation}, nil
}

// maxContendedDecodeTime is several times the CPU time for decoding the largest ordinary push.
const maxContendedDecodeTime = 3 * time.Second

// checkDecodeTime fails if the decoding in slot has exceeded maxContendedDecodeTime, and another tenant waits for its memory.
func (d *Distributor) checkDecodeTime(tenant string, slot *sched.Slot) error {
	if slot.GetComputeTime() > maxContendedDecodeTime && d.config.Memory.IsDelayingOtherPushes(tenant) {
		return newUnavailableError(fmt.Errorf("decoding the push took over %s while other tenants waited for its memory; send smaller pushes",
			maxContendedDecodeTime))
	}
	return nil
}

// exemptFromExpiries keeps the expiries under an earlier retention from hiding batch. It must follow the read of the push's limits,
// so that it has the deletions that were committed with their retention.
func (d *Distributor) exemptFromExpiries(tenant string, batch *push.Batch, checkpoint func() error) error {
	if d.config.GetExpiryDeletions == nil {
		return nil
	}
	runs, deletions := batch.Runs, d.config.GetExpiryDeletions(tenant)
	timeRange := deletions.GetTimeRange()
	if len(deletions) == 0 || !slices.ContainsFunc(runs, func(run model.Run) bool { return timeRange.Contains(run.Entries[0].Timestamp) }) {
		return nil
	}
	exclusions, err := logql.CompileDeletions(deletions)
	for index := 0; index < len(runs) && err == nil; index++ {
		if batch.HasStoredIdentities {
			exclusions.ExemptResentEntries(runs[index])
		} else {
			exclusions.ExemptEntries(runs[index])
		}
		err = checkpoint()
	}
	return err
}

// reserveDecodeMemory waits for size bytes to decode a push. The holder of a body may wait
// only for the guaranteed size, so larger pushes are decoded one at a time, until the caller calls endTurn.
func (d *Distributor) reserveDecodeMemory(
	ctx context.Context, tenant string, size int64,
) (reservation *memory.Reservation, endTurn func(), err error) {
	// Half of the guaranteed size stays for the small pushes of other tenants.
	sharedSize := d.config.Memory.GetGuaranteedBytes(memory.Push) / 2
	var turn *memory.Overflow
	if size > sharedSize {
		if turn, err = d.config.Memory.AcquireOverflow(ctx, memory.OverflowRequest{Class: memory.DecodeOverflow, Tenant: tenant}); err != nil {
			return nil, nil, err
		}
	}
	reservation, err = d.config.Memory.Reserve(ctx, memory.Request{Class: memory.Push, Tenant: tenant, Bytes: min(size, sharedSize)})
	if err != nil {
		turn.Release()
		return nil, nil, err
	}
	if !reservation.TryGrow(size) {
		turn.Resize(size - sharedSize)
	}
	return reservation, turn.Release, nil
}
