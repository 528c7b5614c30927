package ingester

import (
	"sync"

	"ringlog/internal/memory"
	"ringlog/internal/replica"
	"ringlog/internal/status"
)

const (
	// recordIndexBytes is the heap that indexes one stored record.
	recordIndexBytes = 256
	// minFreeDiskBytes is the space that the WAL leaves for notices and for other users of the disk.
	minFreeDiskBytes = 256 << 20
)

// quota accounts for one resource by tenant.
type quota struct {
	name string
	// code is the class of a refusal.
	code         status.Code
	limit, total int64
	byTenant     map[string]int64
}

func (q *quota) add(tenant string, amount int64) {
	q.total += amount
	if q.byTenant[tenant] += amount; q.byTenant[tenant] == 0 {
		delete(q.byTenant, tenant)
	}
}

// check refuses more use by tenant. The last eighth of the limit is kept for tenants that use less than the mean.
func (q *quota) check(tenant string) error {
	isInReserve, isBelowMean := q.total >= q.limit-q.limit/8, q.byTenant[tenant]*int64(len(q.byTenant)) < q.total
	if !isInReserve || q.total < q.limit && isBelowMean {
		return nil
	}
	return status.Errorf(q.code, "the ingester's %s is full: %d of %d bytes are in use, %d by this tenant",
		q.name, q.total, q.limit, q.byTenant[tenant])
}

// nearlyFullUsage is the used fraction of a limit from which a node flushes early, and refuses the excess of bursts.
const nearlyFullUsage = 0.75

func (q *quota) getUsage() float64 {
	if q.limit <= 0 {
		return 1
	}
	return float64(q.total) / float64(q.limit)
}

// capacity bounds the records that an ingester accepts (I4), fairly by tenant (I9).
type capacity struct {
	memory *memory.Manager

	mutex              sync.Mutex
	queue, disk, index quota
	// segmentUsage is the fraction that the WAL's segments fill of the space that they may take.
	segmentUsage float64
	// unreservedBytes is the part of index.total that memory knows.
	unreservedBytes int64
	// receivedBytes holds the raw bytes of each large tenant since the last takeReceivedBytes.
	receivedBytes map[string]int64
}

func newCapacity(queueBytes, indexBytes int64, manager *memory.Manager) *capacity {
	return &capacity{
		memory: manager, receivedBytes: map[string]int64{},
		queue: quota{name: "WAL queue", code: status.Unavailable, limit: queueBytes, byTenant: map[string]int64{}},
		index: quota{name: "record index", code: status.InsufficientStorage, limit: indexBytes, byTenant: map[string]int64{}},
		disk:  quota{name: "disk", code: status.InsufficientStorage, byTenant: map[string]int64{}},
	}
}

func getQueueBytes(header *replica.Header) int64 { return int64(header.Size) + recordIndexBytes }

// enqueue accounts for a record that waits for the WAL, or refuses it.
func (c *capacity) enqueue(header *replica.Header) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, resource := range [...]*quota{&c.disk, &c.index, &c.queue} {
		if err := resource.check(header.Tenant); err != nil {
			return err
		}
	}
	c.queue.add(header.Tenant, getQueueBytes(header))
	if header.ID.IsLargeTenantObject() {
		c.receivedBytes[header.Tenant] += int64(header.RawBytes)
	}
	return nil
}

func (c *capacity) takeReceivedBytes() (receivedBytes map[string]int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	receivedBytes, c.receivedBytes = c.receivedBytes, map[string]int64{}
	return receivedBytes
}

// checkExcess refuses a record of a tenant above its baseline once the unflushed records fill three quarters of a quota.
// Otherwise a burst that outpaces flushing would make quota.check refuse large tenants within their baselines (I9).
func (c *capacity) checkExcess() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, resource := range [...]*quota{&c.disk, &c.index} {
		if resource.getUsage() >= nearlyFullUsage {
			return status.Errorf(resource.code, "the ingester's %s is full for tenants above their baselines: %d of %d bytes are in use",
				resource.name, resource.total, resource.limit)
		}
	}
	return nil
}

// addUnreservedBytes makes the node's cache yield to the present size of the index.
func (c *capacity) addUnreservedBytes() {
	c.mutex.Lock()
	addedBytes := c.index.total - c.unreservedBytes
	c.unreservedBytes = c.index.total
	c.mutex.Unlock()
	c.memory.AddUnreservedBytes(addedBytes)
}

func (c *capacity) dequeue(header *replica.Header) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.queue.add(header.Tenant, -getQueueBytes(header))
}

// addStored accounts for count, which is 1 or -1, records in the WAL.
func (c *capacity) addStored(header *replica.Header, count int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.disk.add(header.Tenant, count*int64(header.Size))
	c.index.add(header.Tenant, count*recordIndexBytes)
}

// addRestored accounts for records that a start has found in the WAL. It sums them first, so that the replicas can start
// in parallel.
func (c *capacity) addRestored(records []*replica.Record) {
	type usage struct{ diskBytes, indexBytes int64 }
	byTenant := map[string]usage{}
	for _, record := range records {
		sum := byTenant[record.Tenant]
		byTenant[record.Tenant] = usage{sum.diskBytes + int64(record.Size), sum.indexBytes + recordIndexBytes}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for tenant, sum := range byTenant {
		c.disk.add(tenant, sum.diskBytes)
		c.index.add(tenant, sum.indexBytes)
	}
}

// getUsage returns the largest fraction that records, or the WAL segments that they keep, fill of the disk limit or of
// the index limit.
func (c *capacity) getUsage() float64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.disk.total == 0 {
		return 0
	}
	return max(c.disk.getUsage(), c.index.getUsage(), c.segmentUsage)
}

// setDiskUsage lets the WAL, whose segments have walBytes, grow by freeBytes less the reserve, up to maxBytes in all.
func (c *capacity) setDiskUsage(walBytes, freeBytes, maxBytes int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.disk.limit = max(0, min(maxBytes, c.disk.total+freeBytes-minFreeDiskBytes))
	// One unflushed record keeps its whole segment. No flush frees the active segment, and the one before it is usually in use.
	segments := quota{total: walBytes - 2*segmentBytes, limit: min(maxBytes, walBytes+freeBytes-minFreeDiskBytes)}
	if c.segmentUsage = 0; segments.total > 0 {
		c.segmentUsage = segments.getUsage()
	}
}
