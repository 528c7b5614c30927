package publish

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/sched"
	"ringlog/internal/status"
	"ringlog/internal/storage/merge"
)

// A large tenant is published by group commit. Its partitions offer records or level-0 sections to one node, the owner, which
// merges all that have arrived into checked objects in the final encoding, and commits them with one conditional PUT.
// Such a round takes whole sections, whatever their timestamps, and waits for no partition (T9).
//
// The owner has no state besides the offers whose calls are waiting, and no goroutine besides theirs: one of the calls
// runs the round for all. If that call is canceled, another one takes over. If the owner fails, the partitions repeat
// their offers elsewhere. Two owners at once only waste work, because the commit enforces I13.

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

// queuedOffer is an offer whose call is waiting. roundQueues.mutex guards result and wake.
type queuedOffer struct {
	Offer
	result *OfferResult
	// wake, if not nil, ends the current wait of the call.
	wake func()
	// urgency is the share of an early round that the offer fills.
	urgency float64
}

// roundQueue holds the offers of one tenant that have no result, oldest first.
type roundQueue struct {
	offers    []*queuedOffer
	isRunning bool
	// lastStart is when the last round started or, before the first one, when the first offer arrived.
	lastStart time.Time
}

func (q *roundQueue) isUrgent() bool {
	var urgency float64
	for _, offer := range q.offers {
		urgency += offer.urgency
	}
	return urgency >= 1 || slices.ContainsFunc(q.offers, func(offer *queuedOffer) bool { return offer.IsUrgent })
}

// selectOffers returns the offers of the next round, oldest first: all with records, and those of about maxSections. The newest
// sections go first, because searches need them most. The oldest offer is always taken, or a backlog would stop a ring change.
func (q *roundQueue) selectOffers(maxSections int) (selected []*queuedOffer) {
	maxSections -= len(q.offers[0].Objects)
	for _, offer := range slices.Backward(q.offers[1:]) {
		if len(offer.Objects) <= max(maxSections, 0) {
			selected, maxSections = append(selected, offer), maxSections-len(offer.Objects)
		}
	}
	selected = append(selected, q.offers[0])
	slices.Reverse(selected)
	return selected
}

// roundQueues holds the queue of each tenant that has had an offer within the last round interval.
type roundQueues struct {
	mutex  sync.Mutex
	queues map[string]*roundQueue
}

// HandleOffer returns when a round has committed the sections of offer, or has failed to.
func (p *Publisher) HandleOffer(ctx context.Context, offer Offer) (OfferResult, error) {
	if len(offer.Records) == 0 {
		groups := groupTenants(offer.Objects, 0)
		if len(groups) != 1 {
			return OfferResult{}, status.Errorf(status.InvalidArgument, "the offer has sections of %d tenants, expected 1", len(groups))
		}
		offer.Tenant = groups[0].tenants[0][0].Summary.Tenant
	}
	own := &queuedOffer{Offer: offer, urgency: p.budget.MeasureUrgency(offer.Records)}
	for _, object := range offer.Objects {
		own.urgency += float64(object.Sections[0].RawBytes) / urgentSectionBytes
	}
	queue := p.enqueueOffer(offer.Tenant, own)
	defer p.dequeueOffer(queue, own)
	for ctx.Err() == nil {
		result, offers := p.pollOffer(queue, own)
		switch {
		case result != nil:
			return *result, nil
		case offers != nil:
			p.finishRound(queue, offers, p.runRound(ctx, queue, offers))
		default:
			p.waitForRound(ctx, queue, own)
		}
	}
	return OfferResult{}, ctx.Err()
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

func (p *Publisher) enqueueOffer(tenant string, offer *queuedOffer) *roundQueue {
	p.rounds.mutex.Lock()
	defer p.rounds.mutex.Unlock()
	queue := p.rounds.queues[tenant]
	if queue == nil {
		now := p.environment.Now()
		maps.DeleteFunc(p.rounds.queues, func(_ string, other *roundQueue) bool {
			return len(other.offers) == 0 && now.Sub(other.lastStart) > 2*p.config.RoundInterval
		})
		queue = &roundQueue{lastStart: now}
		p.rounds.queues[tenant] = queue
	}
	queue.offers = append(queue.offers, offer)
	return queue
}

func (p *Publisher) dequeueOffer(queue *roundQueue, offer *queuedOffer) {
	p.rounds.mutex.Lock()
	defer p.rounds.mutex.Unlock()
	queue.offers = slices.DeleteFunc(queue.offers, func(other *queuedOffer) bool { return other == offer })
}

// pollOffer returns the result of own, or the offers of a round that the caller must run and finish, or neither.
func (p *Publisher) pollOffer(queue *roundQueue, own *queuedOffer) (*OfferResult, []*queuedOffer) {
	p.rounds.mutex.Lock()
	defer p.rounds.mutex.Unlock()
	now := p.environment.Now()
	elapsed := now.Sub(queue.lastStart).Abs() // The clock may step back.
	if own.result != nil || queue.isRunning || elapsed < p.config.RoundInterval/backlogSpeedup {
		return own.result, nil
	}
	offers := queue.selectOffers(p.budget.GetRoundFanIn())
	if len(offers) == len(queue.offers) && !queue.isUrgent() && elapsed < p.config.RoundInterval {
		return nil, nil
	}
	queue.isRunning = true
	queue.lastStart = now
	return nil, offers
}

// finishRound gives offers their result. With nil, they stay in the queue, and the next round is due at once.
func (p *Publisher) finishRound(queue *roundQueue, offers []*queuedOffer, result *OfferResult) {
	p.rounds.mutex.Lock()
	defer p.rounds.mutex.Unlock()
	queue.isRunning = false
	if result == nil {
		queue.lastStart = queue.lastStart.Add(-p.config.RoundInterval)
	}
	for _, offer := range offers {
		offer.result = result
	}
	for _, offer := range queue.offers {
		if offer.wake != nil {
			offer.wake()
		}
	}
	queue.offers = slices.DeleteFunc(queue.offers, func(offer *queuedOffer) bool { return offer.result != nil })
}

// runRound commits the records and the sections of offers. It returns nil if ctx ends.
func (p *Publisher) runRound(ctx context.Context, queue *roundQueue, offers []*queuedOffer) *OfferResult {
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
	start := p.environment.Now()
	var result OfferResult
	if records := listOfferedRecords(offers); len(records) > 0 {
		if err := catalog.RetryConflicts(func() error { return pass.commitRecords(ctx, offers[0].Tenant, records, true) }); err != nil {
			result.RecordFailure = err.Error()
		}
	}
	if len(objects) > 0 {
		pass.publishTenant(ctx, groupTenants(objects, 0)[0].tenants[0], func() {})
	}
	if ctx.Err() != nil {
		return nil
	}
	p.config.RoundDurations.Observe(p.environment.Now().Sub(start).Seconds())
	if err := pass.failures.Err(); err != nil {
		result.Failed, result.Message = pass.failed, err.Error()
	}
	return &result
}

func newRoundJob(transaction *catalog.Transaction, inputs []merge.Input) merge.Job {
	return merge.Job{Transaction: transaction, Inputs: inputs, TimeRange: model.AllTime, Class: sched.Round, IsDense: true}
}
