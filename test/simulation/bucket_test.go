package simulation

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"ringlog/internal/bucket"
	"ringlog/internal/bucket/buckettest"
	"ringlog/internal/catalog"
	"ringlog/internal/ring"
)

// objectStore is the bucket with its current faults.
//
// The S3 client turns a 404 that is not the store's, and a 200 with an error in its body, into plain errors. Here they
// are therefore requests that fail, whether or not they have applied.
type objectStore struct {
	bucket simulatedBucket
	// readFaults holds the fault of each host's reads.
	readFaults [hostCount]readFault
	// bucketFailureRate is the share of the requests that are lost, lose their reply, or apply after their timeout.
	bucketFailureRate float64
	// bucketRepetitionRate is the share that a proxy sends twice, at once or long after the reply.
	bucketRepetitionRate float64
	// interceptBucket, if not nil, handles the other requests.
	interceptBucket buckettest.Hook
	// versions holds every content that a conditional PUT has stored, oldest first.
	versions map[string][][]byte
	// lateWrites holds the senders of the writes that have yet to apply.
	lateWrites []*execution
}

// simulatedBucket adds the faults of reads to a bucket in memory.
type simulatedBucket struct {
	*buckettest.Memory
	world *world
}

func (b simulatedBucket) Get(ctx context.Context, key string, cached bucket.ETag) ([]byte, bucket.ETag, error) {
	return b.world.selectReadPath().Get(ctx, key, cached)
}

func (b simulatedBucket) ReadRange(ctx context.Context, key string, offset int64, dst []byte) error {
	return b.world.selectReadPath().ReadRange(ctx, key, offset, dst)
}

func (w *world) newObjectStore() objectStore {
	memory := buckettest.NewMemory()
	memory.Now = func() time.Time { return w.getTime() }
	return objectStore{bucket: simulatedBucket{memory, w}, versions: map[string][][]byte{}}
}

// runBucketOperation is the bucket's hook.
func (w *world) runBucketOperation(ctx context.Context, operation bucket.Operation, key string, applyRequest func() error) error {
	if w.current == nil {
		return applyRequest() // The checker and the fault injector use the bucket directly.
	}
	apply := applyRequest
	sender, host := w.current.execution, w.current.owner.host
	isWrite := operation == bucket.OperationPut || operation == bucket.OperationPutIf || operation == bucket.OperationDelete
	if isWrite {
		apply = func() error { return w.applyWrite(sender, operation, key, applyRequest) }
	}
	applyLate := func() {
		if isWrite {
			w.lateWrites = append(w.lateWrites, sender)
			w.schedule(nil, w.drawDuration(0, 10*time.Second), func() {
				_ = apply()
				index := slices.Index(w.lateWrites, sender)
				w.lateWrites = slices.Delete(w.lateWrites, index, index+1)
			})
		}
	}
	w.sleep(w.drawDuration(time.Millisecond, 30*time.Millisecond))
	isFailing := w.drawChance(w.bucketFailureRate)
	isRepeated := isWrite && w.drawChance(w.bucketRepetitionRate)
	err := errTimeout
	switch {
	case w.cutCounts[host][bucketHost] > 0 || isFailing && w.drawChance(0.3):
	case isFailing && w.drawChance(0.3):
		applyLate()
	case isFailing || w.cutCounts[bucketHost][host] > 0:
		_ = apply()
	case isRepeated && w.drawChance(0.3):
		err = apply()
		applyLate()
	case isRepeated:
		// Other writers may come between the two copies. A conditional PUT that has applied is answered with 412.
		_ = apply()
		w.sleep(w.drawDuration(0, drawElement(w.random, time.Millisecond, 3*time.Second)))
		err = apply()
	case w.interceptBucket != nil:
		err = w.interceptBucket(ctx, operation, key, apply)
	default:
		err = apply()
	}
	if errors.Is(err, errTimeout) {
		w.sleep(w.drawDuration(0, 2*time.Second))
	}
	w.sleep(w.drawLatency())
	return err
}

func (w *world) applyWrite(sender *execution, operation bucket.Operation, key string, apply func() error) error {
	if err := apply(); err != nil {
		return err
	}
	if key == markerPrefix+ring.Key {
		w.readRing() // A fault may damage the ring before the next check reads it.
	}
	if tenant, isRoot := catalog.ParseManifestKey(key); isRoot && w.usesSlices {
		w.runWithoutFaults(func() { w.markCommittedEntries(tenant) })
	}
	data := w.readObject(key)
	w.addToTrace(xxh3.HashString(key) + xxh3.Hash(data))
	if *printsEvents {
		w.logEvent("host %d: %s %s", sender.owner.host, operation, describeObject(key, data))
	}
	if operation == bucket.OperationPutIf {
		w.versions[key] = append(w.versions[key], data)
	}
	return nil
}

func describeObject(key string, data []byte) string {
	if r, err := ring.Decode(data); err == nil {
		return describeRing(r)
	}
	return key
}

// runWithoutFaults calls action, whose bucket requests take no time and never fail.
func (w *world) runWithoutFaults(action func()) {
	suspended := w.current
	w.current = nil
	action()
	w.current = suspended
}

// readObject returns nil if the object is missing.
func (w *world) readObject(key string) (data []byte) {
	w.runWithoutFaults(func() { data, _, _ = w.bucket.Get(context.Background(), key, "") })
	return data
}

func (w *world) listKeys(prefix string) (keys []string) {
	w.runWithoutFaults(func() {
		w.checkError(w.bucket.List(context.Background(), prefix, func(info bucket.ObjectInfo) error {
			keys = append(keys, info.Key)
			return nil
		}))
	})
	return keys
}

// failRequests returns an interceptor that fails the requests of an operation.
func failRequests(failing bucket.Operation) buckettest.Hook {
	return func(_ context.Context, operation bucket.Operation, key string, apply func() error) error {
		if operation == failing {
			return errTimeout
		}
		return apply()
	}
}
