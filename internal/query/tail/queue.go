package tail

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"ringlog/internal/logql"
	"ringlog/internal/model"
	"ringlog/internal/query/logs"
	"ringlog/internal/status"
	"ringlog/internal/wait"
)

const (
	// maxDroppedBytes bounds the unsent reports of drops.
	maxDroppedBytes = 2 << 20
	// maxDroppedPerMessage bounds the entries that one message reports as dropped.
	maxDroppedPerMessage = 1000
	// entryOverheadBytes approximates the memory of an entry beyond its line and labels.
	entryOverheadBytes = 128
	timestampBytes     = 8
	identityBytes      = 8
	// positionInterval is the progress after which a message is sent only for its position.
	positionInterval = 10 * time.Second
	// heartbeatInterval is the time after which a resumable tail repeats its position, since a browser cannot see pings.
	heartbeatInterval = 10 * time.Second
)

var errTooManyDropped = status.Errorf(status.RateLimited,
	"the client reads too slowly even for the reports of dropped entries; narrow the query")

// Message is one unit of a tail's output.
type Message struct {
	// Entries is in timestamp order.
	Entries []logql.Entry
	// Copies has an element for each of Entries.
	Copies  []Copy
	Dropped []DroppedStream
	// Position, unless it is 0, is an Arrival before which every entry is in this message or an earlier one.
	Position int64
	// Cursor is the Request.ResumeFrom that continues after this message.
	Cursor string
	// reservation is that of an oversized entry, or nil.
	reservation *entryMemory
}

// Copy tells a client that resumes whether it has received an entry before.
type Copy struct {
	// Arrival is the last arrival. A resume from a later position sends the entry only if it is pushed again.
	Arrival int64
	// Identity is equal for all copies of the entry.
	Identity uint64
	// appliedDeletions were known before the entry was read.
	appliedDeletions model.Deletions
}

// DroppedStream reports entries of one stream that were not sent.
type DroppedStream struct {
	Labels     model.Labels
	Timestamps []int64
	// Identities has the Copy.Identity for each of Timestamps if the tail is resumable.
	Identities []uint64
}

type queuedEntry struct {
	logql.Entry
	dueTime time.Time
	// position is that of the queue when the entry was added.
	position int64
	copy     Copy
}

// queue holds what waits for the client. It is safe for concurrent use.
type queue struct {
	// delay is how long an entry waits for others with earlier timestamps, while the queue is not full.
	delay             time.Duration
	reportsIdentities bool
	// The queue is full at maxEntryBytes. maxUnreservedBytes bounds its entries and those of the message that is being sent, apart from
	// oversized ones. Small entries reach it too, since the last one of each may exceed maxEntryBytes.
	maxEntryBytes, maxUnreservedBytes int
	// readSignal wakes the sender of messages, and writeSignal the goroutine that waits for space.
	readSignal, writeSignal wait.Signal

	// mutex guards the remaining fields.
	mutex      sync.Mutex
	entries    []queuedEntry
	entryBytes int
	// sendingBytes is at least the size of the unreserved entries of the last message, until finishSend.
	sendingBytes int
	// reservation is that of the last entry, if it is oversized. The queue is then full, and the next message takes all.
	reservation *entryMemory
	// dropped holds reports without Labels, by stream key.
	dropped      map[string]*DroppedStream
	droppedBytes int
	// Every entry with an Arrival before position has been added.
	position, sentPosition int64
	heartbeatTime          time.Time
}

func newQueue(delay time.Duration, reportsIdentities bool, maxUnreservedBytes int) *queue {
	return &queue{
		delay: delay, reportsIdentities: reportsIdentities, readSignal: wait.NewSignal(), writeSignal: wait.NewSignal(),
		dropped: map[string]*DroppedStream{}, maxEntryBytes: maxUnreservedBytes / 4, maxUnreservedBytes: maxUnreservedBytes,
	}
}

func estimateEntryBytes(entry *logql.Entry) int {
	return entryOverheadBytes + entry.EstimateBytes() + logql.EstimateLabelBytes(entry.Stream)
}

// hasSpace reports whether an entry may be added of which unreservedBytes have no reservation.
func (q *queue) hasSpace(unreservedBytes int) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.entryBytes < q.maxEntryBytes && q.sendingBytes+q.entryBytes+unreservedBytes <= q.maxUnreservedBytes
}

// finishSend frees the space and the reservation of message.
func (q *queue) finishSend(message Message) {
	message.reservation.Release()
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.sendingBytes = 0
	q.writeSignal.Notify()
}

func (q *queue) hasSpaceForDropped() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.droppedBytes < maxDroppedBytes
}

// waitUntil reports whether isReady, which only takeMessage and finishSend make true, held before ctx ended.
func (q *queue) waitUntil(ctx context.Context, isReady func() bool) bool {
	for !isReady() {
		q.readSignal.Notify()
		select {
		case <-q.writeSignal:
		case <-ctx.Done():
			return false
		}
	}
	return true
}

func (q *queue) advancePosition(position int64) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.position = max(q.position, position)
}

// postponeHeartbeat keeps a tail whose reads fail from looking healthy.
func (q *queue) postponeHeartbeat() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.heartbeatTime = time.Now().Add(heartbeatInterval)
}

func (q *queue) addEntry(entry logql.Entry, stored Copy, reservation *entryMemory) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.entries = append(q.entries, queuedEntry{entry, time.Now().Add(q.delay), q.position, stored})
	q.entryBytes += estimateEntryBytes(&entry)
	q.reservation = reservation
}

// releaseMemory ends the reservation of an entry that will not be sent.
func (q *queue) releaseMemory() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.reservation.Release()
}

func (q *queue) addDropped(entry logs.StoredEntry) error {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.droppedBytes >= maxDroppedBytes {
		return errTooManyDropped
	}
	stream := q.dropped[string(entry.Key)]
	if stream == nil {
		stream = &DroppedStream{}
		q.dropped[string(entry.Key)] = stream
		q.droppedBytes += entryOverheadBytes + len(entry.Key)
	}
	stream.Timestamps = append(stream.Timestamps, entry.Timestamp)
	q.droppedBytes += timestampBytes
	if q.reportsIdentities {
		stream.Identities = append(stream.Identities, entry.HashIdentity())
		q.droppedBytes += identityBytes
	}
	return nil
}

// takeMessage removes the entries that are due, those with earlier timestamps, and some reports of drops. With
// isFinal, every entry is due.
func (q *queue) takeMessage(isFinal bool) (message Message, isEmpty bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	queuedBytes := q.entryBytes
	message.Entries, message.Copies = q.takeDueEntries(isFinal)
	q.sendingBytes = queuedBytes - q.entryBytes
	if q.reservation != nil {
		q.sendingBytes = q.maxEntryBytes
	}
	message.reservation, q.reservation = q.reservation, nil
	message.Dropped = q.takeDropped()
	q.writeSignal.Notify()
	if len(q.dropped) == 0 {
		message.Position = q.position
	}
	for index := range q.entries {
		message.Position = min(message.Position, q.entries[index].position)
	}
	message.Position = max(message.Position, q.sentPosition)
	isEmpty = len(message.Entries) == 0 && len(message.Dropped) == 0 && message.Position < q.sentPosition+positionInterval.Microseconds()
	isEmpty = isEmpty && (q.sentPosition == 0 || time.Now().Before(q.heartbeatTime))
	if !isEmpty {
		q.sentPosition, q.heartbeatTime = message.Position, time.Now().Add(heartbeatInterval)
	}
	return message, isEmpty
}

// takeDueEntries requires q.mutex. In a full queue, every entry is due.
func (q *queue) takeDueEntries(isFinal bool) (entries []logql.Entry, copies []Copy) {
	slices.SortStableFunc(q.entries, func(a, b queuedEntry) int { return cmp.Compare(a.Timestamp, b.Timestamp) })
	dueCount, now := len(q.entries), time.Now()
	for !isFinal && q.entryBytes < q.maxEntryBytes && dueCount > 0 && q.entries[dueCount-1].dueTime.After(now) {
		dueCount--
	}
	for _, due := range q.entries[:dueCount] {
		entries = append(entries, due.Entry)
		copies = append(copies, due.copy)
		q.entryBytes -= estimateEntryBytes(&due.Entry)
	}
	q.entries = slices.Clone(q.entries[dueCount:])
	return entries, copies
}

// takeDropped requires q.mutex. It removes the reports of up to maxDroppedPerMessage entries.
func (q *queue) takeDropped() (streams []DroppedStream) {
	remainingCount := maxDroppedPerMessage
	for key, rest := range q.dropped {
		count, identityCount := min(len(rest.Timestamps), remainingCount), min(len(rest.Identities), remainingCount)
		streams = append(streams, DroppedStream{model.StreamKey(key).Labels(), rest.Timestamps[:count], rest.Identities[:identityCount]})
		rest.Timestamps, rest.Identities = rest.Timestamps[count:], rest.Identities[identityCount:]
		q.droppedBytes -= count*timestampBytes + identityCount*identityBytes
		if len(rest.Timestamps) == 0 {
			delete(q.dropped, key)
			q.droppedBytes -= entryOverheadBytes + len(key)
		}
		remainingCount -= count
		if remainingCount == 0 {
			break
		}
	}
	return streams
}
