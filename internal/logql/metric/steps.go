package metric

import (
	"math"

	"ringlog/internal/model"
	"ringlog/internal/status"
)

// MaxStepCount is the limit on the steps after the first one.
const MaxStepCount = 11000

// Steps lists the evaluation times Start, Start+Step, ... up to End, in Unix nanoseconds. An instant query has
// Start == End and Step == 0.
type Steps struct {
	Start int64 `cbor:"1,keyasint"`
	End   int64 `cbor:"2,keyasint"`
	Step  int64 `cbor:"3,keyasint"`
}

func (s Steps) isInstant() bool { return s.Step == 0 && s.Start == s.End }

// Validate returns an error unless s is an instant, or an ascending range with a positive step and few enough points.
func (s Steps) Validate() error {
	switch {
	case s.isInstant():
		return nil
	case s.End < s.Start:
		return status.Errorf(status.InvalidArgument, "end %d is before start %d", s.End, s.Start)
	case s.End-s.Start < 0:
		return status.Errorf(status.InvalidArgument, "the range from start %d to end %d exceeds 292 years", s.Start, s.End)
	case s.Step <= 0:
		return status.Errorf(status.InvalidArgument, "step is %d ns; it must be positive", s.Step)
	case (s.End-s.Start)/s.Step > MaxStepCount:
		return status.Errorf(status.InvalidArgument, "the query has %d steps; the limit is %d, so increase step",
			(s.End-s.Start)/s.Step, MaxStepCount)
	}
	return nil
}

func (s Steps) getCount() int {
	if s.Step <= 0 {
		return 1
	}
	return int((s.End-s.Start)/s.Step) + 1
}

// getIndex is the inverse of getTime.
func (s Steps) getIndex(timestamp int64) int { return int((timestamp - s.Start) / max(s.Step, 1)) }

func (s Steps) getTime(index int) int64 { return s.Start + int64(index)*s.Step }

// subtractSaturating returns a-b, limited to the range of int64.
func subtractSaturating(a, b int64) int64 {
	switch difference := a - b; {
	case b > 0 && difference > a:
		return math.MinInt64
	case b < 0 && difference < a:
		return math.MaxInt64
	default:
		return difference
	}
}

// grid cuts time into panes at the start and the end of every step's window. An entry belongs to one pane, however
// many windows contain it, and the window of step i is the panes from i*stride up to i*stride+width.
type grid struct {
	timeRange model.TimeRange
	// origin is the first timestamp of the first window, modulo 2^64.
	origin int64
	// The length of a window is wholeSteps*step + remainder.
	step, wholeSteps, remainder uint64
	stepCount                   uint64
	stride, width               int32
}

func newGrid(steps Steps, length, offset int64) grid {
	g := grid{origin: steps.Start - (offset + length - 1), step: uint64(steps.Step), stepCount: uint64(steps.getCount())}
	g.timeRange = model.TimeRange{
		Min: subtractSaturating(steps.Start, offset+length-1),
		Max: subtractSaturating(steps.getTime(steps.getCount()-1), offset),
	}
	if g.stepCount == 1 {
		g.step = uint64(length)
	}
	g.wholeSteps, g.remainder = uint64(length)/g.step, uint64(length)%g.step
	g.stride, g.width = 1, int32(max(min(g.wholeSteps, g.stepCount+1), 1))
	if g.wholeSteps > 0 && g.remainder > 0 {
		g.stride, g.width = 2, 2*g.width+1
	}
	return g
}

// getPane returns the index of the pane that holds timestamp, or -1 if no window contains it. The timestamps before
// timestamp+remaining have the same result.
func (g *grid) getPane(timestamp int64) (pane int32, remaining uint64) {
	if !g.timeRange.Contains(timestamp) {
		return -1, 1
	}
	elapsed := uint64(timestamp - g.origin)
	index, phase := elapsed/g.step, elapsed%g.step
	isPastRemainder := phase >= g.remainder
	if remaining = g.remainder - phase; isPastRemainder {
		remaining = g.step - phase
	}
	switch {
	case g.wholeSteps == 0 && isPastRemainder:
		return -1, remaining
	case g.wholeSteps <= g.stepCount:
	case index >= g.wholeSteps:
		index -= g.wholeSteps - (g.stepCount + 1)
	default:
		// The time between the start of the last window and the end of the first one is in every window.
		index = min(index, g.stepCount)
	}
	if g.stride == 2 && isPastRemainder {
		return 2*int32(index) + 1, remaining
	}
	return g.stride * int32(index), remaining
}

// getFirstStep returns the first step whose window ends at or after the pane.
func (g *grid) getFirstStep(pane int32) int { return int(max(pane-g.width+g.stride, 0) / g.stride) }
