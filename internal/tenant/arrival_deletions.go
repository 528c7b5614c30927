package tenant

import (
	"encoding/json"
	"math"
	"slices"
	"time"

	"ringlog/internal/model"
)

// expiryState.Deletions, in ascending order of ArrivalEnd, select entries by their arrival. ResumeTenant adds one for
// the previous owner's entries, and earlier releases have added one for each expiry that a longer retention followed.
//
// Unlike a floor, such a deletion rejects no push. A distributor gives each new entry in its range a last arrival that
// it spares, and another identity (block.Exclusions.ExemptEntries), so no clock decides which entries it selects.
//
// expiryState.Unchecked follow in that order. A repair of an earlier release has stored them. They hide nothing, but
// the identities of pushed entries depend on them.

// uncheckedRangeMin is the TimeRange.Min that marks an unchecked deletion in the stored list of deletions.
const uncheckedRangeMin = math.MaxInt64

// noStreamsQuery is the query of a placeholder that earlier releases stored before unchecked deletions. It matches no
// stream, and the decoder drops it.
const noStreamsQuery = `{unchecked="a", unchecked="b"}`

// storedExpiryState is expiryState without its methods.
type storedExpiryState expiryState

// MarshalJSON implements json.Marshaler.
func (s expiryState) MarshalJSON() ([]byte, error) {
	s.Deletions = slices.Clip(s.Deletions)
	for _, deletion := range s.Unchecked {
		deletion.TimeRange.Min = uncheckedRangeMin
		s.Deletions = append(s.Deletions, deletion)
	}
	return json.Marshal(storedExpiryState(s))
}

// UnmarshalJSON implements json.Unmarshaler. It drops the unchecked deletions that precede a checked one.
func (s *expiryState) UnmarshalJSON(data []byte) error {
	var stored storedExpiryState
	if err := json.Unmarshal(data, &stored); err != nil {
		return err
	}
	*s = expiryState(stored)
	s.Deletions = nil
	for _, deletion := range stored.Deletions {
		switch {
		case deletion.Query == noStreamsQuery:
		case deletion.TimeRange.Min == uncheckedRangeMin:
			deletion.TimeRange.Min = model.AllTime.Min
			s.Unchecked = append(s.Unchecked, deletion)
		default:
			s.Deletions, s.Unchecked = append(s.Deletions, deletion), nil
		}
	}
	return nil
}

// GetExpiryDeletions returns, as last read, the deletions from which a push must exempt its entries. The caller gets
// the retention first.
func (r *Registry) GetExpiryDeletions(tenant string) model.Deletions {
	state := r.content.Load().getExpiryState(tenant)
	return append(slices.Clip(state.Deletions), state.Unchecked...)
}

// hideEarlierArrivals replaces the deletions and floors of tenant by one deletion of every entry that was pushed until
// now, whatever its timestamp.
func (t *transaction) hideEarlierArrivals(tenant string, now time.Time) {
	t.resetCutoffs(tenant)
	t.editExpiryState(tenant, func(state *expiryState) {
		lastArrivalEnd := max(state.Deletions.GetLastArrivalEnd(), state.Unchecked.GetLastArrivalEnd())
		state.Unchecked, state.Deletions = nil, model.Deletions{{
			Query:      model.AllStreamsQuery,
			TimeRange:  model.TimeRange{Min: model.AllTime.Min, Max: now.Add(futureTimestampBound).UnixNano()},
			ArrivalEnd: max(now.Add(model.ExpiryArrivalMargin).UnixMicro(), lastArrivalEnd+1),
		}}
	})
}
