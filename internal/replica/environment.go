package replica

import (
	"time"

	"ringlog/internal/model"
)

// Environment performs the I/O of a Replica. No method blocks or calls its callback before it returns. Each callback
// is called once, serialized with all other calls on the Replica.
type Environment interface {
	// Now returns a monotonic time. Safety does not depend on it.
	Now() time.Time
	// GetTimeOfDay returns the time on which the bucket and the peers agree (I11), or an error while there is none.
	GetTimeOfDay() (time.Time, error)
	// SendSummary sends a summary, which may be lost, delayed or duplicated, to the peer with the given rank.
	SendSummary(rank int, summary Summary)
	// Fetch asks a peer for records and notices. The result may hold any subset of them.
	Fetch(rank int, ids []model.ID, done func(Fetched))

	// AppendRecord durably stores a record. It does not retain payload. If it returns an error, done is not called.
	AppendRecord(header Header, payload []byte, done func(model.WALLocation, error)) error
	// VerifyRecords reads records, and returns the error of each read. That of a wrong checksum or of a placeholder matches
	// envelope.ErrCorrupt.
	VerifyRecords(records []*Record, done func([]error))
	// ReleaseRecord frees a record. The record may still be restored after a restart.
	ReleaseRecord(record *Record)
	SaveState(state State, done func(error))
	SaveNotice(notice *Notice, done func(error))
	DeleteNotice(id model.ID)

	// Flush uploads records as the level-0 object with the given ID.
	Flush(id model.ID, records []*Record, done func(model.Level0Object, error))
	// Publish adds objects to their tenants' manifests.
	Publish(objects []model.Level0Object, done func(error))
	// PublishSlice encodes records of one tenant on this node, and adds them to its manifest. Before done, it calls onUpload
	// each time that it has uploaded their objects.
	PublishSlice(records []*Record, onUpload func(), done func(error))
	// ListUnpublished finds the partition's unpublished level-0 objects in the bucket.
	ListUnpublished(done func([]model.Level0Object, error))
	// FindLatestTimestamp finds the latest timestamp in the manifests of the tenants whose read set has the partition.
	FindLatestTimestamp(done func(int64, error))
	// ReadStopMarker reads a peer's marker from the bucket. The result is nil if there is none, or if the read failed.
	ReadStopMarker(rank int, done func(*StopMarker))
	// ReportFallback tells the operator that the records of a large tenant start to take the costlier route through level 0.
	ReportFallback(tenant, cause string)
	// ReportPossibleLoss tells the operator that acknowledged records may be gone.
	ReportPossibleLoss(cause string)
}

// joinCallbacks returns a callback that calls done, with the number of successes, when it has been called count times.
func joinCallbacks(count int, done func(successCount int)) func(isSuccess bool) {
	successCount := 0
	return func(isSuccess bool) {
		if isSuccess {
			successCount++
		}
		count--
		if count == 0 {
			done(successCount)
		}
	}
}
