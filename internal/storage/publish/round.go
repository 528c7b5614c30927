package publish

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/recovery"
	"ringlog/internal/replica"
	"ringlog/internal/sched"
	"ringlog/internal/status"
	"ringlog/internal/storage/merge"
)

// A large tenant is published by group commit. Its partitions offer records or level-0 sections to one node, the owner, which
// merges all that have arrived into checked objects in the final encoding, and commits them with one conditional PUT.
// Such a round takes whole sections, whatever their timestamps, and waits for no partition (T9).
//
// The owner has no state besides the offers whose calls are waiting. One of the calls starts a round, which is canceled only when
// all of its calls are. If the owner fails, the partitions repeat their offers elsewhere. Two owners at once only waste work,
// because the commit enforces I13.

const (
	// DefaultRoundInterval is the time between the starts of a tenant's rounds.
	DefaultRoundInterval = 10 * time.Second
	// A round starts early once its offers are large enough, but at most backlogSpeedup times as often.
	backlogSpeedup = 5
	// urgentSectionBytes is that size for sections, of which every search decodes its part.
	urgentSectionBytes = 128 << 20
	// offerPollInterval is how often a waiting call checks its offer. Polling lets a simulation schedule the wait.
	offerPollInterval = 100 * time.Millisecond
)

// runningRound is a round that has started.
type runningRound struct {
	queue  *roundQueue
	offers []*queuedOffer
	cancel func()
	// ended is closed after the last action of the round.
	ended chan struct{}
}

// roundQueues holds the queue of each tenant that has had an offer within the last round interval.
type roundQueues struct {
	mutex  sync.Mutex
	queues map[string]*roundQueue
}

// HandleOffer returns when a round has committed the records or the sections of offer, or has failed to.
func (p *Publisher) HandleOffer(ctx context.Context, offer Offer) (OfferResult, error) {
	if len(offer.Expedited) > 0 {
		p.expediteOffers(offer.Tenant, offer.Expedited)
		return OfferResult{}, nil
	}
	if len(offer.Records) == 0 {
		groups := groupTenants(offer.Objects, 0)
		if len(groups) != 1 {
			return OfferResult{}, status.Errorf(status.InvalidArgument, "the offer has sections of %d tenants, expected 1", len(groups))
		}
		offer.Tenant = groups[0].tenants[0][0].Summary.Tenant
	}
	own := &queuedOffer{Offer: offer, urgency: p.budget.MeasureUrgency(offer.Records), arrivalTime: p.environment.MonotonicNow()}
	for _, object := range offer.Objects {
		own.rawBytes += object.Sections[0].RawBytes
	}
	own.urgency += float64(own.rawBytes) / urgentSectionBytes
	for index := range offer.Records {
		own.rawBytes += int64(offer.Records[index].RawBytes)
	}
	queue := p.enqueueOffer(own)
	if queue == nil {
		p.config.RefusalCounter.Inc()
		return OfferResult{RecordFailure: replica.ErrRoundsLag.Error(), IsRefused: true}, nil
	}
	defer p.dequeueOffer(queue, own)
	for ctx.Err() == nil {
		result, runRound := p.pollOffer(ctx, queue, own)
		switch {
		case result != nil:
			return *result, nil
		case runRound == nil:
			p.waitForRound(ctx, queue, own)
		case p.environment.IsSequential:
			runRound()
		default:
			go runRound()
		}
	}
	return OfferResult{}, ctx.Err()
}

func (p *Publisher) expediteOffers(tenant string, objects catalog.Level0Set) {
	p.rounds.mutex.Lock()
	defer p.rounds.mutex.Unlock()
	if queue := p.rounds.queues[tenant]; queue != nil {
		queue.markUrgentOffers(objects)
	}
}

// waitForRound returns when a round of queue has ended or may be due, or when ctx ends.
func (p *Publisher) waitForRound(ctx context.Context, queue *roundQueue, own *queuedOffer) {
	delay := min(offerPollInterval, p.config.RoundInterval)
	ctx, wake := context.WithCancel(ctx)
	defer wake()
	p.rounds.mutex.Lock()
	own.wake = wake
	// Only the newest offer polls. It also starts the round of the others.
	if !p.environment.IsSequential && own.result == nil && (queue.isRunning || own != queue.offers[len(queue.offers)-1]) {
		delay = p.config.RoundInterval / backlogSpeedup
	}
	p.rounds.mutex.Unlock()
	_ = p.environment.Sleep(ctx, delay) // The caller checks its ctx.
}

// enqueueOffer returns nil if the queue of the tenant refuses offer.
func (p *Publisher) enqueueOffer(offer *queuedOffer) *roundQueue {
	p.rounds.mutex.Lock()
	defer p.rounds.mutex.Unlock()
	queue, now := p.rounds.queues[offer.Tenant], offer.arrivalTime
	if queue == nil {
		maps.DeleteFunc(p.rounds.queues, func(_ string, other *roundQueue) bool {
			return len(other.offers) == 0 && now.Sub(other.lastStart) > 2*p.config.RoundInterval
		})
		queue = &roundQueue{lastStart: now, capacityBytes: urgentSectionBytes}
		p.rounds.queues[offer.Tenant] = queue
	}
	if len(offer.Records) > 0 && !offer.IsUrgent && queue.isLagging(now) {
		return nil
	}
	queue.offers = append(queue.offers, offer)
	return queue
}

// dequeueOffer removes offer. If it was the last one that waited for its round, it cancels that round and waits for its end.
func (p *Publisher) dequeueOffer(queue *roundQueue, offer *queuedOffer) {
	p.rounds.mutex.Lock()
	queue.offers = slices.DeleteFunc(queue.offers, func(other *queuedOffer) bool { return other == offer })
	round := offer.round
	isLast := round != nil && offer.result == nil && !slices.ContainsFunc(queue.offers, func(other *queuedOffer) bool { return other.round == round })
	p.rounds.mutex.Unlock()
	if isLast && !p.environment.IsSequential {
		round.cancel()
		<-round.ended
	}
}

// pollOffer returns the result of own, or a round that the caller must run, or neither.
func (p *Publisher) pollOffer(ctx context.Context, queue *roundQueue, own *queuedOffer) (_ *OfferResult, runRound func()) {
	p.rounds.mutex.Lock()
	defer p.rounds.mutex.Unlock()
	now := p.environment.MonotonicNow()
	elapsed := now.Sub(queue.lastStart).Abs() // The clock of a simulation may step back.
	if own.result != nil || queue.isRunning || elapsed < p.config.RoundInterval/backlogSpeedup {
		return own.result, nil
	}
	offers := queue.selectOffers(p.budget.GetRoundFanIn(), now)
	if len(offers) == len(queue.offers) && !queue.isUrgent() && elapsed < p.config.RoundInterval {
		return nil, nil
	}
	queue.isRunning, queue.lastStart = true, now
	ctx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	round := &runningRound{queue: queue, offers: offers, cancel: cancel, ended: make(chan struct{})}
	for _, offer := range offers {
		offer.round = round
	}
	return nil, func() { p.runRound(ctx, round) }
}

// runRound commits the records of round and then its sections, and gives each offer a result.
func (p *Publisher) runRound(ctx context.Context, round *runningRound) {
	defer close(round.ended)
	defer round.cancel()
	var recordOffers, sectionOffers []*queuedOffer
	for _, offer := range round.offers {
		if len(offer.Records) > 0 {
			recordOffers = append(recordOffers, offer)
		} else {
			sectionOffers = append(sectionOffers, offer)
		}
	}
	if len(recordOffers) > 0 {
		p.finishOffers(round, recordOffers, p.commitRecordOffers(ctx, recordOffers), len(sectionOffers) == 0)
	}
	if len(sectionOffers) > 0 {
		p.finishOffers(round, sectionOffers, slices.Repeat([]OfferResult{p.commitSectionOffers(ctx, sectionOffers)}, len(sectionOffers)), true)
	}
}

// finishOffers gives each of offers its element of results. isLast ends round.
func (p *Publisher) finishOffers(round *runningRound, offers []*queuedOffer, results []OfferResult, isLast bool) {
	p.rounds.mutex.Lock()
	defer p.rounds.mutex.Unlock()
	queue := round.queue
	if isLast {
		duration := p.environment.MonotonicNow().Sub(queue.lastStart)
		p.config.RoundDurations.Observe(duration.Seconds())
		var rawBytes int64
		for _, offer := range round.offers {
			rawBytes += offer.rawBytes
		}
		bytesPerSecond := float64(max(rawBytes, p.budget.RoundPartBytes)) / max(duration, offerPollInterval).Seconds()
		queue.isRunning, queue.capacityBytes = false, int64(bytesPerSecond*targetRoundDuration.Seconds())
	}
	for index, offer := range offers {
		offer.result = &results[index]
	}
	for _, offer := range queue.offers {
		if offer.wake != nil {
			offer.wake()
		}
	}
	queue.offers = slices.DeleteFunc(queue.offers, func(offer *queuedOffer) bool { return offer.result != nil })
}

// commitSectionOffers returns the result of all of offers.
func (p *Publisher) commitSectionOffers(ctx context.Context, offers []*queuedOffer) OfferResult {
	pass := publication{Publisher: p, isRound: true, published: catalog.Level0Set{}, failed: catalog.Level0Set{}}
	offered := catalog.Level0Set{}
	var objects []model.Level0Object
	for _, offer := range offers {
		for partition, ids := range offer.Published {
			pass.published[partition] = pass.published[partition].Union(ids)
		}
		for _, object := range offer.Objects {
			if !offered[object.Partition].Contains(object.ID) {
				offered.AddID(object.Partition, object.ID)
				objects = append(objects, object)
			}
		}
	}
	publishSections := func() (err error) {
		defer recovery.RecoverTo(&err)
		pass.publishTenant(ctx, groupTenants(objects, 0)[0].tenants[0], func() {})
		return ctx.Err()
	}
	if err := publishSections(); err != nil {
		return OfferResult{Failed: offered, Message: err.Error()}
	}
	if err := pass.failures.Err(); err != nil {
		return OfferResult{Failed: pass.failed, Message: err.Error()}
	}
	return OfferResult{}
}

func newRoundJob(transaction *catalog.Transaction, inputs []merge.Input) merge.Job {
	return merge.Job{Transaction: transaction, Inputs: inputs, TimeRange: model.AllTime, Class: sched.Round, IsDense: true}
}
