package ingester

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"golang.org/x/sys/unix"

	"ringlog/internal/model"
	"ringlog/internal/quorum"
	"ringlog/internal/replica"
	"ringlog/internal/ring"
	"ringlog/internal/ring/ringtest"
	"ringlog/internal/slowtest"
	"ringlog/internal/transport/transporttest"
	"ringlog/internal/vfs"
	"ringlog/internal/wal"
)

// recordsPerSegment is the number of records of 14 KB in a segment.
const recordsPerSegment = 570

// writeSyntheticWAL writes recordCount records of 300 tenants and 6 writers. The segments have as many records as real
// ones, but each payload is one byte, since a start reads none.
func writeSyntheticWAL(t testing.TB, directory string, partitions []ring.Partition, recordCount int) {
	disk := &Disk{directory: directory}
	if err := disk.writeFile(disk.getIdentityPath(), diskIdentity{}); err != nil {
		t.Fatal(err)
	}
	log, _, err := wal.Open(wal.Config{FS: vfs.OS{}, Directory: filepath.Join(directory, "wal"), SegmentBytes: 32 << 10, Logger: slog.Default()}, nil)
	if err != nil {
		t.Fatal(err)
	}
	var pending sync.WaitGroup
	for index := range recordCount {
		const writerCount = 6
		sequence := index / len(partitions)
		header := replica.Header{
			ID:     model.ID{Writer: model.Incarnation{byte(sequence % writerCount)}, Sequence: uint64(1 + sequence/writerCount)},
			Tenant: fmt.Sprint("tenant-", sequence%300), Placement: 1, EntryCount: 1, Size: 1,
		}
		pending.Add(1)
		key := quorum.AppendRecordKey(nil, partitions[index%len(partitions)].ID, &header)
		if err := log.Append(key, []byte{0}, func(wal.Location, error) { pending.Done() }); err != nil {
			t.Fatal(err)
		}
		if index%recordsPerSegment == recordsPerSegment-1 {
			pending.Wait()
		}
	}
	if err := log.Close(); err != nil {
		t.Fatal(err)
	}
}

// startOnDisk starts an ingester without peers, and fails unless it has restored recordCount records.
func startOnDisk(t testing.TB, directory string, current *ring.Ring, recordCount int) {
	id := current.Nodes[0].ID
	server, client := transporttest.Start(t, id)
	disk, err := OpenDisk(directory)
	if err != nil {
		t.Fatal(err)
	}
	ingester, err := New(Config{
		NodeID: id, Disk: disk, Registration: ring.Registration{Generation: 2}, Server: server, Client: client,
		Rings: ring.NewStaticProvider(current), Storage: &fakeStorage{isDown: true}, Logger: slog.New(slog.DiscardHandler),
	})
	if err != nil {
		t.Fatal(err)
	}
	actual := 0
	for _, p := range ingester.getPartitions() {
		actual += p.getStatus().RecordCount
	}
	if accounted := ingester.capacity.disk.total; actual != recordCount || accounted != int64(recordCount) {
		t.Errorf("expected %d records of one byte, actual %d records and %d bytes", recordCount, actual, accounted)
	}
	ingester.stop(nil)
	if err := errors.Join(ingester.Run(t.Context()), disk.Close()); err != nil {
		t.Fatal(err)
	}
}

func TestStartRestoresEveryRecordOfManySegments(t *testing.T) {
	slowtest.SkipIfShort(t)
	const recordCount = 50 * recordsPerSegment
	directory, current := t.TempDir(), ringtest.NewRing(t, ringtest.NewNodes(model.ReplicaCount))
	writeSyntheticWAL(t, directory, current.Partitions, recordCount)
	startOnDisk(t, directory, current, recordCount)
}

// Only a wrong checksum shows corruption. The read of a directory stands in for any other failed read, such as one with EIO.
func TestUnreadableFileEndsTheStartAndIsKept(t *testing.T) {
	t.Parallel()
	for _, pattern := range []string{"identity", "wal/owner", "wal/inventory", "replicas/*.state", "replicas/*.notice"} {
		t.Run(pattern, func(t *testing.T) {
			c := newClusterWithAllFiles(t)
			node := c.nodes[0]
			isSame := c.restartFirstRank(func(previous *Disk) {
				paths, _ := filepath.Glob(filepath.Join(previous.directory, pattern))
				savedPath := filepath.Join(t.TempDir(), "saved")
				c.check(errors.Join(os.Rename(paths[0], savedPath), os.Mkdir(paths[0], 0o700)))
				disk, err := OpenDisk(previous.directory)
				if err == nil {
					config := node.ingester.config
					config.Disk, config.Registration = disk, node.registration
					err = errors.Join((&Ingester{config: config, stored: map[model.PartitionID]*storedReplica{}}).loadDisk(), disk.Close())
				}
				if !errors.Is(err, unix.EISDIR) {
					t.Fatalf("the start returned %v, expected the error of the read", err)
				}
				c.check(errors.Join(os.Remove(paths[0]), os.Rename(savedPath, paths[0])))
			})
			if !isSame {
				t.Error("once the file is readable, the disk does not count as the same")
			}
		})
	}
}

func evictFromPageCache(b *testing.B, pattern string) {
	paths, _ := filepath.Glob(pattern)
	for _, path := range paths {
		file, err := os.Open(path)
		if err == nil {
			err = errors.Join(unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED), file.Close())
		}
		if err != nil {
			b.Fatal(err)
		}
	}
}

// BenchmarkStart starts and stops an ingester with a cold page cache, on the indexes of 2 GB and of 20 GB of WAL.
func BenchmarkStart(b *testing.B) {
	for _, recordCount := range []int{140_000, 1_400_000} {
		b.Run(fmt.Sprint(recordCount), func(b *testing.B) {
			directory, current := b.TempDir(), ringtest.NewRing(b, ringtest.NewNodes(model.ReplicaCount))
			writeSyntheticWAL(b, directory, current.Partitions, recordCount)
			for b.Loop() {
				b.StopTimer()
				evictFromPageCache(b, filepath.Join(directory, "wal", "*"))
				b.StartTimer()
				startOnDisk(b, directory, current, recordCount)
			}
		})
	}
}
