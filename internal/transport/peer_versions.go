package transport

import (
	"errors"
	"fmt"

	"ringlog/internal/envelope"
	"ringlog/internal/model"
)

// CheckPeerVersions returns envelope.ErrUnsupportedVersion unless more of the nodes in recent use have a compatible
// release than an incompatible one. It counts this node, and no peer that does not answer.
func (c *Client) CheckPeerVersions() error {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	var cause error
	compatible, incompatible := map[model.NodeID]bool{}, map[model.NodeID]bool{}
	for l := range c.iterateLinks {
		if l.isEstablished.Load() {
			compatible[l.peer.ID] = true
		} else if err := l.getLastError(); errors.Is(err, envelope.ErrUnsupportedVersion) {
			incompatible[l.peer.ID], cause = true, err
		}
	}
	if len(incompatible) <= len(compatible) {
		return nil
	}
	return fmt.Errorf("%d of %d peers have an incompatible release: %w", len(incompatible), len(incompatible)+len(compatible), cause)
}

func (l *link) getLastError() error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.lastErr
}
