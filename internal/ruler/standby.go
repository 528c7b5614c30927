package ruler

import (
	"cmp"
	"context"
	"encoding/json"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/zeebo/xxh3"

	"ringlog/internal/bucket"
	"ringlog/internal/bucket/document"
	"ringlog/internal/model"
	"ringlog/internal/parallel"
	"ringlog/internal/wait"
)

// Each candidate that does not evaluate a tenant holds a copy of the evaluator's rules and alerts. A takeover uses the rules if
// it cannot read the bucket, and the alerts if they are later than the stored ones. An evaluator fetches copies too, if another one may
// have replaced it for a while without storing its alerts, and uses their rules if those are later than its own. A candidate
// reads each announced edit itself, so an evaluator that cannot read the edit gets it from that candidate.

const (
	// copyInterval spaces the polls of a node without the bucket. The others poll once in assignmentInterval.
	copyInterval = time.Second
	// copyConfirmationTimeout bounds the wait of a delivery for the other candidates.
	copyConfirmationTimeout = 500 * time.Millisecond
	// handbackDelay is how long a node that may have unsaved alerts keeps a tenant, so that an earlier candidate that is back can fetch them.
	handbackDelay = 3 * assignmentInterval
	// maxHandbackDelay replaces it while the node has yet to send an alert as firing, which the earlier candidate leaves to it.
	maxHandbackDelay = 2 * handbackDelay
	// maxCopyAge is how long a copy is kept after an evaluator has last confirmed it. It exceeds the duration of a takeover.
	maxCopyAge = time.Minute
	// maxCopyResponseBytes is the size from which a response takes no further copy.
	maxCopyResponseBytes = 2 << 20
	// maxDeliveredSampleCount is the number of hashes from which a response takes no further DeliveredSamples.
	maxDeliveredSampleCount = 1 << 16
	copyQuotaDivisor        = 32
)

type copyRequest struct {
	// KnownDigests has the digest of the caller's copy of each tenant, or 0.
	KnownDigests map[string]uint64 `cbor:"1,keyasint"`
	// IncludesHeld also asks for the copies that the node holds. The caller may have been their evaluator before a restart.
	IncludesHeld bool `cbor:"2,keyasint,omitempty"`
	// RunningVersions has the version of the rules of each tenant that the caller evaluates. It asks for the held copies with later ones.
	RunningVersions map[string]uint64 `cbor:"3,keyasint,omitempty" since:"2"`
}

// encodedCopy is the state of one tenant on its evaluator.
type encodedCopy struct {
	Digest uint64 `cbor:"1,keyasint"`
	// Data is a tenantCopy as JSON in snappy's block format. It is nil if the caller has Digest.
	Data []byte `cbor:"2,keyasint,omitempty"`
	// RulesVersion is that of the tenantCopy.
	RulesVersion uint64 `cbor:"3,keyasint,omitempty" since:"2"`
	// IsRulesOnly marks a held copy that answers RunningVersions. Its alerts may be an earlier state of the caller.
	IsRulesOnly bool `cbor:"4,keyasint,omitempty" since:"2"`
	// DeliveredSamples has, in ascending order, hashSamples of the latest evaluation of each rule whose samples all receivers have
	// accepted. It changes in every interval, so Digest does not cover it.
	DeliveredSamples []uint64 `cbor:"5,keyasint,omitempty" since:"2"`
}

func (e encodedCopy) measureBytes() int { return len(e.Data) + 8*len(e.DeliveredSamples) }

type tenantCopy struct {
	DeletionID string `json:"deletion_id"`
	// RulesVersion is a version of the document that is not later than Groups.
	RulesVersion uint64      `json:"rules_version"`
	Groups       []groupCopy `json:"groups"`
	// isRulesOnly is encodedCopy.IsRulesOnly. Only a group that the receiver does not run takes in the alerts of such a copy.
	isRulesOnly bool
}

type groupCopy struct {
	Namespace string       `json:"namespace"`
	Group     Group        `json:"group"`
	Alerts    storedAlerts `json:"alerts"`
	// SentTime is alertStore.sentTime.
	SentTime time.Time `json:"sent_time"`
	// InitialETag is groupState.initialETag.
	InitialETag bucket.ETag `json:"initial_etag"`
	// Resolutions is groupState.resolutions, which the stored alerts lack.
	Resolutions map[string]resolution `json:"resolutions"`
	// MarkedStartTimes holds the start time of each alert in alertMarks, by the text of its labels.
	MarkedStartTimes map[string]time.Time `json:"marked_start_times,omitempty"`
}

// evaluatedAlerts is the latest result of a group that rests on a successful query of any node. It is immutable.
type evaluatedAlerts struct {
	storedAlerts
	initialETag     bucket.ETag
	resolutions     map[string]resolution
	predecessorTime time.Time
	// digest changes when needsSave would hold.
	digest uint64
}

// shareState sets what serveCopies returns for the group.
func (g *groupRunner) shareState(state *groupState) {
	if g.store.evaluated.Load() != nil && state.time.After(state.evaluatedTime) {
		return
	}
	digest := state.summary.stateDigest + state.getNotificationDigest() + xxh3.HashString(string(state.initialETag))
	if state.summary.hasPending {
		digest += uint64(state.time.Truncate(pendingSaveInterval).Unix())
	}
	g.store.evaluated.Store(&evaluatedAlerts{storedAlerts{state.time, state.alerts}, state.initialETag, state.resolutions, state.predecessorTime, digest})
}

// getLatestSentTime returns the time of the last state that any Alertmanager has received.
func (g *groupRunner) getLatestSentTime() (latestSentTime time.Time) {
	for _, value := range g.sentTimes.Range {
		if sentTime, _ := value.(time.Time); sentTime.After(latestSentTime) {
			latestSentTime = sentTime
		}
	}
	return latestSentTime
}

// hasUnsentAlerts reports whether a group has published an alert, firing or resolved, that no Alertmanager has received as firing.
func (t *tenantRunner) hasUnsentAlerts() bool {
	for _, g := range t.getGroups() {
		state, sentTime := g.published.Load(), g.getLatestSentTime()
		if state == nil {
			continue
		}
		for _, item := range state.resolutions {
			if item.isUnsent(state.time, state.predecessorTime, sentTime, false) {
				return true
			}
		}
		for index, key := range g.ruleKeys {
			for _, alert := range state.alerts[key] {
				if alert.State == stateFiring && g.getFiringTime(g.group.Rules[index], alert, state.time).After(sentTime) {
					return true
				}
			}
		}
	}
	return false
}

// markUnsentResolutions returns the resolutions of evaluated, with NeedsReplay and WasSent set. digest counts both.
func (g *groupRunner) markUnsentResolutions(evaluated *evaluatedAlerts) (resolutions map[string]resolution, digest uint64) {
	latestSentTime := g.getLatestSentTime()
	resolutions = maps.Clone(evaluated.resolutions)
	for labels, item := range resolutions {
		if item.NeedsReplay = item.isUnsent(evaluated.Time, evaluated.predecessorTime, latestSentTime, false); item.NeedsReplay {
			digest++
		}
		value, _ := g.sentStartTimes.Load(labels)
		startTime, _ := value.(time.Time)
		if item.WasSent = startTime.Equal(item.StartsAt); item.WasSent {
			digest += 1 << 16
		}
		resolutions[labels] = item
	}
	return resolutions, digest
}

// serveCopies returns a copy of the tenants of request that this node evaluates.
func (r *Ruler) serveCopies(ctx context.Context, request copyRequest) (map[string]encodedCopy, error) {
	copies, size, sampleCount := map[string]encodedCopy{}, 0, 0
	for tenant, knownDigest := range request.KnownDigests {
		runner := (*r.runners.Load())[tenant]
		if runner == nil || runner.getGroups() == nil || runner.hasOtherOwner() || r.hasHandedOver() {
			held, runningVersion := r.getHeldCopy(tenant), request.RunningVersions[tenant]
			held.IsRulesOnly = runningVersion > 0 && held.RulesVersion > runningVersion && size < maxCopyResponseBytes
			if held.Data != nil && (request.IncludesHeld || held.IsRulesOnly) {
				copies[tenant], size = held, size+len(held.Data)
			}
			continue
		}
		if encoded, isComplete := runner.encodeCopy(ctx, knownDigest, size < maxCopyResponseBytes); isComplete {
			if sampleCount < maxDeliveredSampleCount {
				encoded.DeliveredSamples = runner.listDeliveredSamples()
				sampleCount += len(encoded.DeliveredSamples)
			}
			copies[tenant], size = encoded, size+len(encoded.Data)
		}
	}
	return copies, nil
}

func (t *tenantRunner) encodeCopy(ctx context.Context, knownDigest uint64, mayAddData bool) (encoded encodedCopy, isComplete bool) {
	groups, rulesVersion := map[*groupRunner]groupCopy{}, t.runningVersion.Load()
	encoded.Digest, encoded.RulesVersion = rulesVersion, rulesVersion
	for _, runner := range t.getGroups() {
		evaluated := runner.store.evaluated.Load()
		if evaluated == nil {
			return encoded, false
		}
		sentTime := *runner.store.sentTime.Load()
		resolutions, markDigest := runner.markUnsentResolutions(evaluated)
		groups[runner] = groupCopy{
			Namespace: runner.id.namespace, Alerts: evaluated.storedAlerts, SentTime: sentTime, InitialETag: evaluated.initialETag,
			Resolutions: resolutions, MarkedStartTimes: runner.markUndeliveredAlerts(evaluated),
		}
		markDigest += uint64(len(groups[runner].MarkedStartTimes)) << 24
		encoded.Digest += xxh3.HashStringSeed(runner.store.key, runner.store.writerID^runner.text.digest.Lo^evaluated.digest^uint64(sentTime.Unix())<<32^markDigest)
	}
	if encoded.Digest == knownDigest || !mayAddData {
		return encoded, encoded.Digest == knownDigest
	}
	result := tenantCopy{DeletionID: t.deletionID, RulesVersion: rulesVersion}
	loadDocument := sync.OnceValues(func() (Namespaces, error) { return t.loadDocument(ctx) })
	for runner, item := range groups {
		// The successor could send these before the other group has published.
		for _, other := range groups {
			omitFiringAlerts(item.Resolutions, other.Alerts.Rules)
		}
		var err error
		if item.Group, err = runner.getCompleteGroup(loadDocument); err != nil {
			return encoded, false
		}
		result.Groups = append(result.Groups, item)
	}
	encoded.Data = result.encode()
	return encoded, encoded.Data != nil
}

// encode returns encodedCopy.Data, or nil after an error.
func (c tenantCopy) encode() []byte {
	text, err := json.Marshal(c)
	if err != nil {
		return nil
	}
	// The result of Encode has the capacity of the worst case.
	return slices.Clone(snappy.Encode(nil, text))
}

// decodeCopy reports false if data is absent, or from another owner of the tenant's ID.
func decodeCopy(data []byte, deletionID string) (decoded tenantCopy, isValid bool) {
	text, err := snappy.Decode(nil, data)
	return decoded, err == nil && json.Unmarshal(text, &decoded) == nil && decoded.DeletionID == deletionID
}

func (c tenantCopy) getRules() Namespaces {
	rules := Namespaces{}
	for _, item := range c.Groups {
		rules[item.Namespace] = append(rules[item.Namespace], item.Group)
	}
	return rules
}

// findGroup returns nil if c lacks the group.
func (c tenantCopy) findGroup(id groupID) *groupCopy {
	for _, item := range c.Groups {
		if id == (groupID{item.Namespace, item.Group.Name}) {
			return &item
		}
	}
	return nil
}

// heldCopies holds the latest copy of each tenant. It is safe for concurrent use.
type heldCopies struct {
	mutex    sync.Mutex
	byTenant map[string]heldCopy
	size     int64
}

// heldCopy has no Data if that has not fit.
type heldCopy struct {
	encodedCopy
	confirmationTime time.Time
}

func (r *Ruler) getHeldCopy(tenant string) encodedCopy {
	r.copies.mutex.Lock()
	defer r.copies.mutex.Unlock()
	if held := r.copies.byTenant[tenant]; time.Since(held.confirmationTime) <= maxCopyAge {
		return held.encodedCopy
	}
	return encodedCopy{}
}

// isCopyConfirmedSince reports whether another evaluator of tenant has sent or confirmed its copy at or after instant.
func (r *Ruler) isCopyConfirmedSince(tenant string, instant time.Time) bool {
	r.copies.mutex.Lock()
	defer r.copies.mutex.Unlock()
	return !r.copies.byTenant[tenant].confirmationTime.Before(instant)
}

// updateHeldCopies adds received, and removes the old copies. Beyond the quota it drops the largest ones, so that no tenant displaces the others.
func (r *Ruler) updateHeldCopies(received map[string]encodedCopy) {
	h := &r.copies
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for tenant, encoded := range received {
		switch held := h.byTenant[tenant]; {
		case encoded.IsRulesOnly:
		case held.Data != nil && held.RulesVersion > encoded.RulesVersion:
			// The sender has missed an edit. The digest keeps it from sending the same copy again.
			held.Digest = encoded.Digest
			h.byTenant[tenant] = held
		case encoded.Data != nil:
			h.byTenant[tenant] = heldCopy{encoded, time.Now()}
		case held.Digest == encoded.Digest:
			if encoded.DeliveredSamples != nil {
				held.DeliveredSamples = encoded.DeliveredSamples
			}
			h.byTenant[tenant] = heldCopy{held.encodedCopy, time.Now()}
		}
	}
	var size int64
	for tenant, held := range h.byTenant {
		if time.Since(held.confirmationTime) > maxCopyAge || !r.isActive(tenant) {
			delete(h.byTenant, tenant)
		} else {
			size += int64(held.measureBytes())
		}
	}
	if capacity := r.config.Memory.GetBudgetBytes() / copyQuotaDivisor; size > capacity {
		compareSizes := func(a, b string) int { return h.byTenant[b].measureBytes() - h.byTenant[a].measureBytes() }
		for tenants := slices.SortedFunc(maps.Keys(h.byTenant), compareSizes); size > capacity; tenants = tenants[1:] {
			held := h.byTenant[tenants[0]]
			size, held.Data, held.DeliveredSamples = size-int64(held.measureBytes()), nil, nil
			h.byTenant[tenants[0]] = held
		}
	}
	if size != h.size {
		r.config.Memory.AddUnreservedBytes(size - h.size)
		h.size = size
	}
}

// updateHeldRules puts the stored rules of tenant into its held copy, since the evaluator may have failed before an edit. The copy keeps
// its digest, so that it is replaced only once the evaluator has another one.
func (r *Ruler) updateHeldRules(ctx context.Context, tenant string) {
	if r.getHeldCopy(tenant).Data == nil || !r.config.CanReadBucket() {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, changeDetectionTimeout)
	defer cancel()
	deletionID := r.config.GetLifecycle(tenant).GetTenantDeletionID()
	current, err := r.readDocument(ctx, tenant, document.Snapshot[Namespaces]{})
	held := r.getHeldCopy(tenant)
	previous, isValid := decodeCopy(held.Data, deletionID)
	if err != nil || !isValid || current.Version <= previous.RulesVersion {
		return
	}
	updated := tenantCopy{DeletionID: deletionID, RulesVersion: current.Version}
	for namespace, groups := range current.Value {
		for _, group := range groups {
			id := groupID{namespace, group.Name}
			item := previous.findGroup(id)
			if item == nil {
				item = &groupCopy{Namespace: namespace, InitialETag: r.readInitialETag(ctx, formatAlertsKey(tenant, id))}
			}
			item.Group = group
			updated.Groups = append(updated.Groups, *item)
		}
	}
	r.updateHeldCopies(map[string]encodedCopy{tenant: {
		Digest: held.Digest, Data: updated.encode(), RulesVersion: current.Version, DeliveredSamples: held.DeliveredSamples,
	}})
}

// readInitialETag returns "" unless the object at key is that of resetAlerts, and can be read.
func (r *Ruler) readInitialETag(ctx context.Context, key string) bucket.ETag {
	if data, etag, err := r.config.Bucket.Get(ctx, key, ""); err == nil {
		if object, _, err := alertsCodec.Decode(data); err == nil && object.Time.IsZero() {
			return etag
		}
	}
	return ""
}

// followCopies polls the other candidates until ctx ends.
func (r *Ruler) followCopies(ctx context.Context) {
	var position candidacy
	var pollTime time.Time
	for wait.Sleep(ctx, copyInterval) {
		canReadBucket := r.config.CanReadBucket()
		if canReadBucket && time.Since(pollTime) < assignmentInterval {
			continue
		}
		pollTime = time.Now()
		r.updateCandidacy(&position)
		r.updateHeldCopies(nil)
		tenantsByPeer := map[model.Peer][]string{}
		for tenant, peers := range position.others {
			if runner := (*r.runners.Load())[tenant]; r.isActive(tenant) && (!canReadBucket || runner == nil || runner.isAwaitingRules.Load()) {
				for _, peer := range peers {
					tenantsByPeer[peer] = append(tenantsByPeer[peer], tenant)
				}
			}
		}
		r.fetchCopies(ctx, tenantsByPeer, false, callTimeout)
	}
}

// fetchOwnCopy makes the groups take in what another evaluator of the tenant knows. Before they exist, it fetches any copy.
func (t *tenantRunner) fetchOwnCopy(ctx context.Context) {
	tenantsByPeer := map[model.Peer][]string{}
	for _, peer := range getCandidates(t.config.Rings.Current(), t.tenant) {
		if peer.ID != t.config.NodeID {
			tenantsByPeer[peer] = []string{t.tenant}
		}
	}
	t.fetchCopies(ctx, tenantsByPeer, t.getGroups() == nil, copyConfirmationTimeout)
}

func (r *Ruler) fetchCopies(ctx context.Context, tenantsByPeer map[model.Peer][]string, includesHeld bool, timeout time.Duration) {
	peers := slices.Collect(maps.Keys(tenantsByPeer))
	// The copies of a peer that fails stay as they are.
	_ = parallel.Runner{}.RunTasks(len(peers), maxParallelRequests, func(index int) error {
		request := copyRequest{KnownDigests: map[string]uint64{}, IncludesHeld: includesHeld, RunningVersions: map[string]uint64{}}
		for _, tenant := range tenantsByPeer[peers[index]] {
			request.KnownDigests[tenant] = r.getHeldCopy(tenant).Digest
			if runner := (*r.runners.Load())[tenant]; runner != nil && !includesHeld {
				request.RunningVersions[tenant] = runner.runningVersion.Load()
			}
		}
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		received, err := r.requestCopies(ctx, peers[index], request)
		// A concurrent call that finds the digest held relies on the groups having the copy.
		for tenant, encoded := range received {
			if runner := (*r.runners.Load())[tenant]; runner != nil && encoded.Data != nil {
				runner.offerCopy(encoded)
			}
		}
		if len(received) > 0 {
			r.updateHeldCopies(received)
		}
		return err
	})
}

// offerCopy passes encoded to the groups or, if it has later rules, to run.
func (t *tenantRunner) offerCopy(encoded encodedCopy) {
	decoded, isValid := decodeCopy(encoded.Data, t.deletionID)
	switch decoded.isRulesOnly = encoded.IsRulesOnly; {
	case !isValid || t.getGroups() == nil:
	case decoded.RulesVersion <= t.runningVersion.Load():
		t.offerAlerts(decoded)
	case t.laterCopy.CompareAndSwap(nil, &decoded):
		// The read in progress may hang.
		(*t.cancelRead.Load())()
		t.reloadSignal.Notify()
	case !decoded.isRulesOnly:
		// A copy with only rules is fetched again if it is still later.
		t.laterCopy.Store(&decoded)
		t.reloadSignal.Notify()
	}
}

// offerAlerts makes each group in decoded load its alerts again.
func (t *tenantRunner) offerAlerts(decoded tenantCopy) {
	for id, runner := range t.getGroups() {
		if copied := decoded.findGroup(id); copied != nil && !decoded.isRulesOnly {
			runner.store.copied.Store(copied)
			runner.store.changeCount.Add(1)
			runner.changeSignal.Notify()
		}
	}
}

// isFromEarlierGroup reports whether the stored object is that of a new group, and copied does not derive from it.
func (g *groupRunner) isFromEarlierGroup(copied *groupCopy) bool {
	known := g.store.known.Load()
	return known != nil && known.etag == g.state.initialETag && known.etag != "" && known.etag != copied.InitialETag
}

// isReplacedBy reports whether copied, which has later rules and may be nil, is of a group that was created again with the name of g.
func (g *groupRunner) isReplacedBy(copied *groupCopy) bool {
	evaluated := g.store.evaluated.Load()
	return copied != nil && copied.InitialETag != "" && evaluated != nil && evaluated.initialETag != copied.InitialETag
}

// adoptCopy ignores an object that is older than one which the state has taken in, or than the alerts that a failed query has kept.
func (g *groupRunner) adoptCopy(copied *groupCopy) {
	object := copied.Alerts
	g.state.initialETag = cmp.Or(g.state.initialETag, copied.InitialETag)
	if copied.SentTime.After(g.state.predecessorTime) {
		g.state.predecessorTime = copied.SentTime
	}
	isLater := object.Time.After(g.state.adoptedTime) && (object.Time.After(g.state.evaluatedTime) || !g.state.hasFailedQuery)
	if isLater && (g.state.mayLackUnsavedAlerts() || object.Time.After(g.getFollowingTime(g.state.time))) {
		g.adoptAlerts(object)
		g.state.copyTime, g.state.initialETag = object.Time, cmp.Or(copied.InitialETag, g.state.initialETag)
	}
	g.adoptResolutions(copied)
}

// adoptResolutions adds the resolutions of copied, and of its alerts that have ended since. The other node may have stored the end of
// an alert without sending it.
func (g *groupRunner) adoptResolutions(copied *groupCopy) {
	resolutions, now := map[string]resolution{}, g.config.Clock.Now()
	g.state.copiedStartTimes = map[string]time.Time{}
	for labels, item := range copied.Resolutions {
		if item.WasSent {
			g.state.copiedStartTimes[labels] = item.StartsAt
		}
		if !item.EndsAt.After(g.state.time) {
			item.isCopied, item.size = true, Alert{Labels: item.Labels, Annotations: item.Annotations}.measureBytes()
			item.expiresAt = time.Now().Add(item.EndsAt.Sub(now) + g.getAlertLifetime() + resendInterval)
			resolutions[labels] = item
		}
	}
	for labels, own := range g.state.resolutions {
		// The alert may have fired and ended again on the other node.
		if !resolutions[labels].StartsAt.After(own.EndsAt) {
			resolutions[labels] = own
		}
	}
	// Whichever of two evaluators sends first replays the alert. Otherwise the replay of the other one would follow its resolution.
	for labels, item := range resolutions {
		other := copied.Resolutions[labels]
		item.NeedsReplay = other.NeedsReplay && other.StartsAt.Equal(item.StartsAt)
		resolutions[labels] = item
	}
	var earlier groupAlerts
	if copied.Alerts.Time.Before(g.state.time) && g.published.Load() == nil {
		earlier = copied.Alerts.Rules
	}
	g.state.resolutions = resolutions
	g.state.resolutions = g.advanceResolutions(earlier, g.state.alerts, g.state.time)
}
