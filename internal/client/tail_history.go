package client

import (
	"encoding/binary"
	"slices"
)

const (
	identityBytes = 8
	// identityGenerationSize is the least number of entries before the position that a tailHistory remembers.
	identityGenerationSize = 500_000
)

// tailHistory recognizes the entries that earlier connections of a tail have delivered. A new connection sends every entry
// that arrived since the position, so the history remembers those, which are those of about the last minute. It also remembers
// earlier ones, because an entry arrives again if its push is resent.
type tailHistory struct {
	// generations is oldest first.
	generations []*identityGeneration
}

type identityGeneration struct {
	identities  map[uint64]bool
	lastArrival int64
}

// selectNew returns the part of frame that was not delivered before.
func (h *tailHistory) selectNew(frame tailFrame) (message TailMessage) {
	for index, entry := range frame.entries {
		identity := binary.BigEndian.Uint64(frame.Identities[identityBytes*index:])
		if !h.hasIdentity(identity) {
			message.Entries = append(message.Entries, entry)
		}
		h.addIdentity(identity, frame.Arrivals[index], frame.Position)
	}
	sortEntries(message.Entries, true)
	for _, dropped := range frame.Dropped {
		if len(dropped.Identity) != identityBytes || !h.hasIdentity(binary.BigEndian.Uint64(dropped.Identity)) {
			message.DroppedCount++
		}
	}
	return message
}

func (h *tailHistory) hasIdentity(identity uint64) bool {
	return slices.ContainsFunc(h.generations, func(generation *identityGeneration) bool { return generation.identities[identity] })
}

func (h *tailHistory) addIdentity(identity uint64, arrival, position int64) {
	newest := h.getWritableGeneration(position)
	newest.identities[identity], newest.lastArrival = true, max(newest.lastArrival, arrival)
}

func (h *tailHistory) getWritableGeneration(position int64) *identityGeneration {
	if count := len(h.generations); count > 0 {
		newest := h.generations[count-1]
		if len(newest.identities) < identityGenerationSize {
			return newest
		}
		h.generations = slices.DeleteFunc(h.generations, func(generation *identityGeneration) bool {
			return generation != newest && generation.lastArrival < position
		})
	}
	h.generations = append(h.generations, &identityGeneration{identities: map[uint64]bool{}})
	return h.generations[len(h.generations)-1]
}
