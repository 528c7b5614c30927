package simulation

import (
	"testing"
	"time"

	"ringlog/internal/knownbug"
)

// B cannot know whether it has granted a request of C (T23), and only a new partition would end that requirement.
func TestTwoReplicasWriteInAnOutageAfterARestartBesideACrashedPeer(t *testing.T) {
	s := newTrap(t, 3)
	s.stopController()
	s.killNodes(s.c)
	s.restartOn(s.b, s.getDisk(s.b))
	s.waitUntilReady(s.b)
	s.stopBucket()
	s.runFor(30 * time.Second)
	knownbug.Expect(t, "A restart beside a crashed peer needs the bucket for pushes", "no write quorum", func() error {
		return s.runTask(s.client.process, time.Minute, func() error { return s.client.writeEntry(s.addEntry("a"), s.partition) })
	})
}
