package usage

import (
	"fmt"
	"testing"

	"ringlog/internal/catalog"
	"ringlog/internal/knownbug"
	"ringlog/internal/model"
)

// removeAllObjects commits what an expiry or a deletion of all lines does.
func (c *fakeCluster) removeAllObjects() {
	c.t.Helper()
	transaction, err := c.store.Begin(c.t.Context(), "acme")
	requireEqual(c.t, nil, err)
	objects, err := transaction.ListObjects(c.t.Context(), model.AllTime)
	requireEqual(c.t, nil, err)
	_, err = transaction.Commit(c.t.Context(), catalog.Change{Remove: objects})
	requireEqual(c.t, nil, err)
}

func (c *fakeCluster) checkBilledLines(expectedCount int64) error {
	if actual := c.measureTotals(nil).TotalBytes; actual > expectedCount*lineBytes {
		return fmt.Errorf("%d bytes are counted, expected at most %d", actual, expectedCount*lineBytes)
	}
	return nil
}

func TestResendThatIsRemovedBeforeAMergeCountsOnce(t *testing.T) {
	c := newFakeCluster(t)
	c.publishLines(0, 50, markChecked)
	c.publishLines(0, 50)
	requireEqual(t, nil, c.checkBilledLines(50))
	c.removeAllObjects()
	knownbug.Expect(t, "A resend that is removed before a merge is billed twice", func() error { return c.checkBilledLines(50) })
}

// The second publication is that of a replaced node that returns.
func TestLateCopyOfRemovedLinesCountsOnce(t *testing.T) {
	c := newFakeCluster(t)
	c.publishLines(0, 50, markChecked)
	c.removeAllObjects()
	c.publishLines(0, 50)
	knownbug.Expect(t, "A node that returns after a deletion bills the deleted lines again", func() error { return c.checkBilledLines(50) })
}

func TestMergeThatAlsoExpiresLinesBillsNoResend(t *testing.T) {
	c := newFakeCluster(t)
	// The lines that expire have one byte each.
	c.publishLines(0, 100, func(object *catalog.Object) { object.Section.RawBytes = 100 })
	c.publishLines(100, 110)
	c.publishLines(100, 110)
	transaction, err := c.store.Begin(t.Context(), "acme")
	requireEqual(t, nil, err)
	objects, err := transaction.ListObjects(t.Context(), model.AllTime)
	requireEqual(t, nil, err)
	requireEqual(t, 3, len(objects))
	_, err = transaction.Commit(t.Context(), catalog.Change{Remove: objects[:2], DuplicateCount: 10})
	requireEqual(t, nil, err)
	knownbug.Expect(t, "A merge that also expires lines can bill a resend", func() error { return c.checkBilledLines(20) })
}
