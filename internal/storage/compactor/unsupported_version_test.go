package compactor

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"
	"testing"
	"time"

	"ringlog/internal/block"
	"ringlog/internal/catalog"
	"ringlog/internal/envelope"
	"ringlog/internal/model"
	"ringlog/internal/replica"
	"ringlog/internal/status"
	"ringlog/internal/storage/repair"
)

const newerFormatVersion = 100

func requireUnsupportedVersion(t *testing.T, err error) {
	t.Helper()
	if !errors.Is(err, envelope.ErrUnsupportedVersion) || errors.Is(err, block.ErrCorrupt) || catalog.IsDamage(err) ||
		status.GetCode(err) != status.Unavailable {
		t.Fatalf("expected ErrUnsupportedVersion with status 503, actual %v", err)
	}
}

// setNewerVersion changes the version of frame, and keeps its checksum valid for any seed.
func setNewerVersion(frame []byte) {
	content, checksum := frame[:len(frame)-4], frame[len(frame)-4:]
	seed := binary.LittleEndian.Uint32(checksum) ^ envelope.Checksum(content)
	content[0] = newerFormatVersion
	binary.LittleEndian.PutUint32(checksum, envelope.Checksum(content)^seed)
}

// frameLocators find a frame of each kind in an object with one section.
var frameLocators = map[string]func(data []byte, section model.Section) []byte{
	"block": func(data []byte, section model.Section) []byte {
		blocks, _ := block.ReadBlockList(section, block.NewBytesReader(data, 0))
		return data[blocks[0].Frames[0].Offset:][:blocks[0].Frames[0].Length]
	},
	"index": func(data []byte, section model.Section) []byte {
		return data[section.Offset:][section.Length-section.IndexLength : section.Length]
	},
	"footer": func(data []byte, section model.Section) []byte {
		return data[section.Offset+section.Length : bytes.LastIndex(data, []byte("RLOG"))-4]
	},
}

// upgradeObject gives a frame of the object key a newer version, and returns a function that checks and undoes that.
func (f *fixture) upgradeObject(key string, section model.Section, frameKind string) (restore func()) {
	original := f.readObject(key)
	upgraded := bytes.Clone(original)
	setNewerVersion(frameLocators[frameKind](upgraded, section))
	requireNoError(f.t, f.bucket.Put(f.t.Context(), key, upgraded))
	return func() {
		if !bytes.Equal(f.readObject(key), upgraded) || len(f.listKeys("level0/deferred/")) > 0 {
			f.t.Fatalf("object %s was rewritten or deferred", key)
		}
		requireNoError(f.t, f.bucket.Put(f.t.Context(), key, original))
	}
}

func TestObjectOfANewerReleaseIsNeitherDeferredNorAbandoned(t *testing.T) {
	for frameKind := range frameLocators {
		for stage, isPublished := range map[string]bool{"level 0": false, "published": true} {
			t.Run(frameKind+"/"+stage, func(t *testing.T) {
				runWithFixture(t, func(t *testing.T, f *fixture) {
					flushed := f.flushRecords(1, f.newRecord(push{"acme", 5, 5, time.Minute}))
					key, section := catalog.Level0Key(1, flushed.ID), flushed.Sections[0]
					if isPublished {
						requireNoError(t, f.flusher.Publish(t.Context(), []model.Level0Object{flushed}))
						published := f.listObjects("acme")[0]
						key, section = published.Key(), published.Section
						f.publishRecords(f.newRecord(push{"acme", 5, 5, time.Minute}))
					}
					restore := f.upgradeObject(key, section, frameKind)
					if !isPublished || frameKind != "footer" { // A manifest has the content of the footer.
						requireUnsupportedVersion(t, f.newCompactor().CompactAll(t.Context(), 0))
					}
					_, err := repair.FindDamagedObject(t.Context(), f.flusher.store, key, nil)
					requireUnsupportedVersion(t, err)
					restore()
					requireNoError(t, f.newCompactor().CompactAll(t.Context(), 0))
					f.requireFinalForm()
				})
			})
		}
	}
}

func TestRebuildOmitsNoObjectOfANewerRelease(t *testing.T) {
	for frameKind := range frameLocators {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			const manifestKey = "manifests/acme"
			f.publishRecords(f.newRecord(push{"acme", 5, 5, time.Minute}))
			published := f.listObjects("acme")[0]
			f.upgradeObject(published.Key(), published.Section, frameKind)
			upgraded := f.readObject(published.Key())
			requireNoError(t, f.bucket.Delete(t.Context(), manifestKey))
			requireUnsupportedVersion(t, f.newCompactor().Rebuild(t.Context(), manifestKey))
			// The rebuild either leaves the manifest damaged, or lists a copy of the object and fails to compact it.
			key := published.Key()
			if _, err := f.newCompactor().store.ReadManifest(t.Context(), "acme"); !catalog.IsDamage(err) {
				key = f.listObjects("acme")[0].Key()
			}
			if !bytes.Equal(f.readObject(key), upgraded) {
				t.Errorf("with a newer %s, object %s has changed", frameKind, key)
			}
		})
	}
}

func TestRecordOfANewerReleaseStaysInTheWALWithoutTheOthers(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		intact := f.newRecord(push{"acme", 1, 1, time.Minute})
		newer, corrupt := record{"acme", bytes.Clone(intact.data)}, record{"acme", intact.data[:len(intact.data)/2]}
		newer.data[0] = newerFormatVersion
		requireUnsupportedVersion(t, f.flusher.CheckRecord(newer.data))
		for _, records := range [][]record{{newer}, {newer, intact}, {newer, corrupt}} {
			tenants := groupRecords(records)
			for index := range records {
				tenants[0].Records = append(tenants[0].Records, &replica.Record{Header: replica.Header{ID: model.ID{Sequence: uint64(index)}}})
			}
			_, err := f.flusher.Flush(t.Context(), 1, model.ID{}, tenants)
			requireUnsupportedVersion(t, err)
			separated, isSeparated := errors.AsType[*replica.UndecodableRecordsError](err)
			if isSeparated != (len(records) > 1) || isSeparated && !slices.Equal(separated.IDs, model.NewIDSet(model.ID{})) {
				t.Errorf("a flush of %d records returned %#v, expected it to separate only the first from any others", len(records), err)
			}
		}
		if keys := f.listKeys("level0/"); len(keys) > 0 {
			t.Errorf("expected no upload, actual %v", keys)
		}
	})
}
