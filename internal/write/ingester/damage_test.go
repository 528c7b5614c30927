package ingester

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"ringlog/internal/block"
	"ringlog/internal/envelope"
	"ringlog/internal/quorum"
	"ringlog/internal/slowtest"
	"ringlog/internal/status"
)

const damagedPayload, panickingPayload = "damaged in transit", "makes its check panic"

func (*fakeStorage) CheckRecord(payload []byte) error {
	if string(payload) == damagedPayload {
		return block.ErrCorrupt
	}
	if string(payload) == panickingPayload {
		panic("injected")
	}
	return nil
}

func TestRecordWithAWrongChecksumIsNotStored(t *testing.T) {
	c := newTestCluster(t, 0)
	c.waitUntilReady(0, 1, 2)
	if err := c.appendRecord("acme", []byte(damagedPayload)); err == nil || status.GetCode(err) != status.Unavailable {
		t.Errorf("the append returned %v, expected status.Unavailable", err)
	}
	for rank := range c.nodes {
		if count := c.getRecordCount(rank); count != 0 {
			t.Errorf("rank %d holds %d records, expected 0", rank, count)
		}
	}
}

func (c *testCluster) corruptPayloads(rank int) {
	paths, _ := filepath.Glob(filepath.Join(c.nodes[rank].directory, "wal", "*.segment"))
	content, err := os.ReadFile(paths[0])
	c.check(err)
	file, err := os.OpenFile(paths[0], os.O_WRONLY, 0)
	c.check(err)
	_, err = file.WriteAt(bytes.ReplaceAll(content, []byte("payload"), []byte("garbage")), 0)
	c.check(errors.Join(err, file.Close()))
}

// appendRecordWithoutRank2 returns a record that ranks 0 and 1 hold, in a sealed segment of rank 0.
func (c *testCluster) appendRecordWithoutRank2() quorum.ListedRecord {
	c.nodes[2].stop()
	c.appendRecords(1)
	record := c.checkContent().Records[0]
	c.nodes[0].stop()
	c.start(0)
	return record
}

func TestRestartKeepsTheRepairedCopyOfARecord(t *testing.T) {
	c := newTestCluster(t, 0)
	record := c.appendRecordWithoutRank2()
	c.corruptPayloads(0)
	paths, _ := filepath.Glob(filepath.Join(c.nodes[0].directory, "wal", "*1.[si]*"))
	saved := map[string][]byte{}
	for _, path := range paths {
		saved[path], _ = os.ReadFile(path)
	}
	readRecord := func() error {
		_, err := c.nodes[0].ingester.ReadRecord(record.Partition, record.ID, nil)
		return err
	}
	c.waitUntil("the record is repaired", func() bool { return readRecord() == nil })
	c.nodes[0].stop()
	c.nodes[1].stop()
	// A segment with other live records would have stayed.
	for path, content := range saved {
		c.check(os.WriteFile(path, content, 0o600))
	}
	c.start(0)
	c.check(readRecord())
}

func TestCorruptLastCopyFailsReadsOnTwoReplicasUntilItIsAbandoned(t *testing.T) {
	slowtest.SkipIfShort(t)
	c := newTestCluster(t, 0)
	record := c.appendRecordWithoutRank2()
	c.corruptPayloads(0)
	c.nodes[1].stop()
	c.check(os.RemoveAll(c.nodes[1].directory))
	c.start(1)
	c.start(2)
	c.waitUntilReady(1)
	if _, err := c.nodes[1].ingester.ReadRecord(record.Partition, record.ID, nil); !errors.Is(err, envelope.ErrCorrupt) {
		t.Fatalf("ReadRecord returned %v, expected envelope.ErrCorrupt", err)
	}
	if err := c.nodes[1].ingester.Flush(t.Context()); err == nil || status.GetCode(err) != status.Unavailable {
		t.Errorf("Flush returned %v, expected status.Unavailable", err)
	}
	c.waitUntil("the record is abandoned", func() bool { return c.nodes[1].ingester.AbandonDamagedRecords(record.Partition) == 1 })
	c.waitUntil("both replicas drop it", func() bool { return c.getRecordCount(0)+c.getRecordCount(1) == 0 })
}
