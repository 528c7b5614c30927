package document

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"ringlog/internal/bucket"
	"ringlog/internal/envelope"
	"ringlog/internal/parallel"
	"ringlog/internal/status"
)

// ErrUnconfirmedVersion means that the marker no longer shows whether a version was marked. Unless a rollback is the cause,
// a retry that reads the document again succeeds.
var ErrUnconfirmedVersion = errors.New("later versions have replaced it in its version marker")

// VersionedWithPayload is a document with a version marker, which detects its deletion or rollback (I10).
//
// A document that was restored from a backup looks intact, and a deleted one looks new. A second object, the marker, therefore
// holds a version that the document has had. It only grows, by conditional PUT.
//
// A restored document also has its former ETag, so a PUT that was in flight applies to it, and repeats a version number with
// other content. The marker accepts one hash for each number, and two rules make the marked versions a single sequence:
//
//   - A writer marks the version that its PUT replaces, before that PUT. A version above the marker's therefore descends
//     from the marked one.
//   - No writer acts on a version before it is marked.
//
// A rollback is therefore either detected, or undoes only a change on which nothing relies. ReadVerified, Change and
// UpdateAndMark keep these rules. The methods of the embedded Document ignore the marker.
type VersionedWithPayload[Value, Payload any] struct {
	Document[Value]
	Marker Document[Marker[Payload]]
	// UpdatePayload, unless it is nil, returns the payload of the marker that follows previous and marks value.
	UpdatePayload func(previous Marker[Payload], value Value) Payload
	// RecoverPayload, unless it is nil, returns the payload of a missing marker, which may have been deleted. A read omits that
	// call if the document is missing too.
	RecoverPayload func(context.Context) (Payload, error)
	// ConstantVersion is the last version whose content is always the same. Up to it, a PUT needs no mark of its base.
	ConstantVersion uint64
	// RepairAdvice, unless it is empty, ends the errors that report damage.
	RepairAdvice string
	// Tracker may be shared by documents that are built for each call.
	Tracker *Tracker[Payload]
	// Runner runs the two requests of ReadVerified.
	Runner parallel.Runner
}

// Versioned is a document whose marker has no payload.
type Versioned[Value any] = VersionedWithPayload[Value, struct{}]

var markerFormat = envelope.Format{Magic: "RLV", Version: 1}

// NewVersioned returns the document at key, which holds the CBOR of a value in format. Keep the result, or its Tracker.
func NewVersioned[Value any](store bucket.Bucket, key string, format envelope.Format) Versioned[Value] {
	plain := Document[Value]{Bucket: store, Key: key, Codec: NewCBORCodec[Value](format)}
	return AddMarker(plain, NewCBORCodec[Marker[struct{}]](markerFormat))
}

// AddMarker is NewVersioned for a document and a marker with codecs of their own.
func AddMarker[Value, Payload any](plain Document[Value], markerCodec Codec[Marker[Payload]]) VersionedWithPayload[Value, Payload] {
	return VersionedWithPayload[Value, Payload]{Document: plain, Tracker: &Tracker[Payload]{}, Marker: Document[Marker[Payload]]{
		Bucket: plain.Bucket, Key: MarkerPrefix + plain.Key, Codec: markerCodec, Environment: plain.Environment,
	}}
}

// ReadVerified is Read, and also returns a marker that is not newer than the result. It returns ErrDamaged if the document
// is older than known, than its marker, or than the Tracker has seen it.
func (d VersionedWithPayload[Value, Payload]) ReadVerified(ctx context.Context, known Snapshot[Value],
) (current Snapshot[Value], marker MarkerSnapshot[Payload], err error) {
	minVersion := d.Tracker.getKnown(d.Key).version
	err = d.Runner.RunTasks(2, 2, func(index int) (err error) {
		if index == 0 {
			current, err = d.Read(ctx, known)
		} else {
			marker, err = d.Marker.Read(ctx, MarkerSnapshot[Payload]{})
		}
		return err
	})
	minVersion = max(minVersion, marker.Value.Version)
	isRecovered := err == nil && d.RecoverPayload != nil && !marker.Exists() && current.Exists()
	if isRecovered {
		err = d.recoverPayload(ctx, &marker)
	}
	if err == nil && (current.Version < minVersion || isRecovered) {
		// The first read may have preceded a write that minVersion or the recovered payload reflects. This one cannot.
		current, err = d.Read(ctx, Snapshot[Value]{Version: minVersion})
	}
	if err != nil {
		return current, marker, d.addRepairAdvice(err)
	}
	if err = d.CheckSnapshot(marker.Value, current); err == nil {
		d.Tracker.observeVersion(d.Key, current.Version, marker)
	}
	return current, marker, err
}

// Change is UpdateAndMark, starting from the result of ReadVerified.
func (d VersionedWithPayload[Value, Payload]) Change(ctx context.Context, modify Modifier[Value]) (Snapshot[Value], error) {
	current, _, err := d.ReadVerified(ctx, Snapshot[Value]{})
	if err != nil {
		return current, err
	}
	return d.UpdateAndMark(ctx, current, modify)
}

// ReadAndMark returns the current snapshot once it is marked, for a reader that acts on it.
func (d VersionedWithPayload[Value, Payload]) ReadAndMark(ctx context.Context, known Snapshot[Value]) (Snapshot[Value], error) {
	current, _, err := d.ReadVerified(ctx, known)
	if err == nil {
		err = d.MarkSnapshot(ctx, current)
	}
	return current, err
}

// UpdateAndMark is Update with the rules of the marker. After a nil error, the result is marked. The marker's hashes
// show which failed PUTs have not applied, so modify gets mayHaveApplied only for the others.
func (d VersionedWithPayload[Value, Payload]) UpdateAndMark(ctx context.Context, current Snapshot[Value], modify Modifier[Value],
) (Snapshot[Value], error) {
	var attempts []Snapshot[Value]
	updated, err := d.Update(ctx, current, func(base Snapshot[Value], mayHaveApplied bool) (*Value, error) {
		if err := d.markBase(ctx, base); err != nil {
			return nil, err
		}
		next, err := modify(base, mayHaveApplied && !d.areAllRefused(attempts, base.Version))
		if next != nil {
			attempts = append(attempts, Snapshot[Value]{Value: *next, Version: base.Version + 1})
		}
		return next, err
	})
	if err == nil {
		err = d.MarkSnapshot(ctx, updated)
	}
	return updated, err
}

// markBase is MarkSnapshot for the version that a PUT is about to replace. If base is too stale to be confirmed, its
// successor cannot exceed the marker, so the MarkSnapshot after the PUT decides.
func (d VersionedWithPayload[Value, Payload]) markBase(ctx context.Context, base Snapshot[Value]) error {
	if base.Version <= d.ConstantVersion {
		return nil
	}
	if base.Version > d.Tracker.getKnown(d.Key).marker.Value.Version {
		// The writer of base has usually marked it.
		if _, err := d.ReadMarker(ctx); err != nil {
			return err
		}
	}
	if err := d.MarkSnapshot(ctx, base); !errors.Is(err, ErrUnconfirmedVersion) {
		return err
	}
	return nil
}

// areAllRefused reports whether the known marker shows that baseVersion descends from none of attempts.
func (d VersionedWithPayload[Value, Payload]) areAllRefused(attempts []Snapshot[Value], baseVersion uint64) bool {
	marker := d.Tracker.getKnown(d.Key).marker.Value
	return !slices.ContainsFunc(attempts, func(attempt Snapshot[Value]) bool {
		data, err := d.Codec.Encode(attempt.Value, attempt.Version)
		hash, isKnown := marker.getHash(attempt.Version)
		return attempt.Version <= baseVersion && (err != nil || !isKnown || hash == HashData(data))
	})
}

// ReadMarker returns the stored marker.
func (d VersionedWithPayload[Value, Payload]) ReadMarker(ctx context.Context) (MarkerSnapshot[Payload], error) {
	marker, err := d.Marker.Read(ctx, MarkerSnapshot[Payload]{})
	if err == nil {
		d.Tracker.observeVersion(d.Key, marker.Value.Version, marker)
	}
	return marker, d.addRepairAdvice(err)
}

// CheckSnapshot returns ErrDamaged unless current, which was read after marker, is the marked version or a later one.
func (d VersionedWithPayload[Value, Payload]) CheckSnapshot(marker Marker[Payload], current Snapshot[Value]) error {
	if current.Version >= marker.Version {
		return d.CheckHash(marker, current)
	}
	state := "is missing"
	if current.Version > 0 {
		state = fmt.Sprintf("is at version %d", current.Version)
	}
	return d.addRepairAdvice(NewDamageError(d.Key, "%s, but object %s shows that it reached version %d", state, d.Marker.Key, marker.Version))
}

// CheckHash returns ErrDamaged if marker has another hash for the version of snapshot.
func (d VersionedWithPayload[Value, Payload]) CheckHash(marker Marker[Payload], snapshot Snapshot[Value]) error {
	if hash, isKnown := marker.getHash(snapshot.Version); isKnown {
		return d.CheckRepetition(Snapshot[Value]{Version: snapshot.Version, Hash: hash}, snapshot)
	}
	return nil
}

// CheckRepetition returns ErrDamaged if current has the version of earlier, but other content. The hash 0 is unknown.
func (d VersionedWithPayload[Value, Payload]) CheckRepetition(earlier, current Snapshot[Value]) error {
	if earlier.Version == current.Version && earlier.Hash != 0 && earlier.Hash != current.Hash {
		return d.addRepairAdvice(NewDamageError(d.Key, "is at version %d, but another version with that number existed", current.Version))
	}
	return nil
}

// MarkSnapshot returns nil once written is marked, by this process or another. It makes no request if the last read has
// shown that, and returns ErrDamaged if its version is marked with another hash.
func (d VersionedWithPayload[Value, Payload]) MarkSnapshot(ctx context.Context, written Snapshot[Value]) error {
	if written.Version == 0 {
		return nil
	}
	marker, err := d.RaiseMarker(ctx, d.Tracker.getKnown(d.Key).marker, written)
	if err != nil {
		return err
	}
	return d.confirmSnapshot(marker.Value, written)
}

// RaiseMarker marks written unless the marker has reached its version, and returns the marker. known may be stale.
func (d VersionedWithPayload[Value, Payload]) RaiseMarker(ctx context.Context, known MarkerSnapshot[Payload], written Snapshot[Value],
) (MarkerSnapshot[Payload], error) {
	marker, err := d.updateMarker(ctx, known, func(current Marker[Payload]) *Marker[Payload] { return d.advanceMarker(current, written) })
	d.Tracker.observeVersion(d.Key, written.Version, marker)
	return marker, err
}

// ChangePayload applies modify to the marker's payload, and stores the result if modify returns true. modify may be repeated.
func (d VersionedWithPayload[Value, Payload]) ChangePayload(ctx context.Context, modify func(*Payload) bool) error {
	known, err := d.ReadMarker(ctx)
	if err != nil {
		return err
	}
	_, err = d.updateMarker(ctx, known, func(current Marker[Payload]) *Marker[Payload] {
		if !modify(&current.Payload) {
			return nil
		}
		return &current
	})
	return err
}

func (d VersionedWithPayload[Value, Payload]) updateMarker(ctx context.Context, known MarkerSnapshot[Payload],
	modify func(Marker[Payload]) *Marker[Payload],
) (MarkerSnapshot[Payload], error) {
	return d.Marker.Update(ctx, known, func(current MarkerSnapshot[Payload], _ bool) (*Marker[Payload], error) {
		if err := d.recoverPayload(ctx, &current); err != nil {
			return nil, err
		}
		return modify(current.Value), nil
	})
}

func (d VersionedWithPayload[Value, Payload]) recoverPayload(ctx context.Context, marker *MarkerSnapshot[Payload]) (err error) {
	if !marker.Exists() && d.RecoverPayload != nil {
		marker.Value.Payload, err = d.RecoverPayload(ctx)
	}
	return err
}

// advanceMarker returns marker with written as the marked version, or nil if it has reached that version.
func (d VersionedWithPayload[Value, Payload]) advanceMarker(marker Marker[Payload], written Snapshot[Value]) *Marker[Payload] {
	if marker.Version >= written.Version {
		return nil
	}
	next := marker.advanceTo(written.Version, written.Hash)
	if d.UpdatePayload != nil {
		next.Payload = d.UpdatePayload(marker, written.Value)
	}
	return &next
}

// confirmSnapshot returns nil if marker, which has reached the version of snapshot, shows that snapshot was marked.
func (d VersionedWithPayload[Value, Payload]) confirmSnapshot(marker Marker[Payload], snapshot Snapshot[Value]) error {
	if _, isKnown := marker.getHash(snapshot.Version); !isKnown {
		return status.Errorf(status.Unavailable, "cannot confirm version %d of object %s: %w", snapshot.Version, d.Key, ErrUnconfirmedVersion)
	}
	return d.CheckHash(marker, snapshot)
}

func (d VersionedWithPayload[Value, Payload]) addRepairAdvice(err error) error {
	if d.RepairAdvice != "" && IsDamage(err) {
		return fmt.Errorf("%w; %s", err, d.RepairAdvice)
	}
	return err
}
