package clock

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"ringlog/internal/status"
	"ringlog/internal/wait"
)

const (
	// tolerance is the largest difference at which two clocks agree.
	tolerance = 500 * time.Millisecond
	// maxConfirmationAge lets the calls of ConfirmTime for many tenants share one response of the bucket.
	maxConfirmationAge = time.Second
)

// Config configures a Clock. ReadBucket is required, and ReadPeers if Run is called.
type Config struct {
	// ReadBucket returns a reading of the bucket's clock that is at most maxAge old.
	ReadBucket func(ctx context.Context, maxAge time.Duration) (Reading, error)
	// ReadPeers returns readings of ReadWallClock on other nodes, with the zero Reading for each that has never answered.
	ReadPeers func(ctx context.Context) []Reading
	// GetPeerTimes returns the readings of ReadCorrectedClock that the last ReadPeers took. It includes a zero Reading unless they
	// cover all other nodes. It may be nil.
	GetPeerTimes func() []Reading
	// ReadSystemClock replaces time.Now, for a simulation.
	ReadSystemClock func() time.Time
	// GetWallClockError returns an error to inject into the wall clock.
	GetWallClockError func() time.Duration
	Logger            *slog.Logger
	Registerer        prometheus.Registerer
}

// Clock is a node's corrected time. It is safe for concurrent use.
type Clock struct {
	config     Config
	decision   atomic.Pointer[decision]
	voteSignal wait.Signal
	// lastWall and forwardStepInstant are used only by Run.
	lastWall           Reading
	forwardStepInstant time.Time
	pauseDetector      pauseDetector
	disputeDetector    disputeDetector
	lagTracker         lagTracker
}

// New returns a clock that continues the current time of the wall clock until Run corrects it.
func New(config Config) *Clock {
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	if config.ReadSystemClock == nil {
		config.ReadSystemClock = time.Now
	}
	if config.GetWallClockError == nil {
		config.GetWallClockError = func() time.Duration { return 0 }
	}
	c := &Clock{config: config, voteSignal: wait.NewSignal()}
	wall := c.readWallClock()
	c.lastWall = wall
	c.lagTracker.bounds.Store(&lagBounds{hasUnknownPeer: true})
	c.decision.Store(&decision{selected: wall, wall: wall, lacksPeerReading: config.ReadPeers != nil})

	metrics := promauto.With(config.Registerer)
	metrics.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "ringlog_clock_offset_seconds", Help: "Wall clock of the machine minus the corrected time. 0 if they agree.",
	}, func() float64 { return c.getWallClockOffset().Seconds() })
	metrics.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "ringlog_bucket_clock_offset_seconds", Help: "Clock of the object store minus the corrected time. 0 if they agree.",
	}, func() float64 { return c.decision.Load().bucketOffset.Seconds() })
	return c
}

// ReadWallClock returns the uncorrected time, for the votes of other nodes.
func (c *Clock) ReadWallClock() time.Time { return c.readWallClock().earliest }

func (c *Clock) readWallClock() Reading {
	instant := c.config.ReadSystemClock()
	return Reading{instant: instant, earliest: instant.Round(0).Add(c.config.GetWallClockError())}
}

func (c *Clock) getWallClockOffset() time.Duration {
	wall := c.readWallClock()
	return wall.earliest.Sub(c.decision.Load().correctTime(wall))
}

// Now returns the corrected time, which is that of the wall clock while the two agree. It steps in either direction
// when the correction changes, and has no monotonic reading, so it must not be used for deadlines or compared with
// time.Now.
func (c *Clock) Now() time.Time { return c.decision.Load().correctTime(c.readWallClock()) }

// GetEarliestTime returns Now, or the time of an earlier clock that may be right. It decides that a line is too old.
func (c *Clock) GetEarliestTime() time.Time {
	earliest, _ := c.decision.Load().getBounds(c.readWallClock())
	return earliest
}

// GetLatestTime returns Now, or the time of a later clock that may be right. It decides that a line is too new.
func (c *Clock) GetLatestTime() time.Time {
	_, latest := c.decision.Load().getBounds(c.readWallClock())
	return latest
}

// Check returns an error with the code status.Unavailable while Now cannot be trusted, and then starts a vote.
func (c *Clock) Check() error {
	mayBePaused := c.pauseDetector.mayBePaused.Load()
	if !mayBePaused && c.decision.Load().isTrusted(c.readWallClock()) {
		return nil
	}
	c.voteSignal.Notify()
	if mayBePaused {
		return status.Errorf(status.Unavailable, "the clocks of peers have stepped forward, as after a pause of this machine, and no clock has confirmed the time since")
	}
	return status.Errorf(status.Unavailable, "no second clock confirms the time; the wall clock differs from the corrected time by %s",
		c.getWallClockOffset().Round(time.Second))
}

// WaitUntilTrusted is Check that allows the time of one vote, so that a step of the wall clock fails no request.
func (c *Clock) WaitUntilTrusted(ctx context.Context) error {
	return waitForVote(ctx, sourceTimeout, c.Check)
}

// waitForVote repeats check until it succeeds or timeout has passed.
func waitForVote(ctx context.Context, timeout time.Duration, check func() error) error {
	const pollInterval = 10 * time.Millisecond
	err := check()
	for waitTime := time.Duration(0); err != nil && waitTime < timeout && wait.Sleep(ctx, pollInterval); waitTime += pollInterval {
		err = check()
	}
	return err
}

// checkPeerReading fails, and starts a vote, while only the node's and the bucket's clocks are known. They may be one clock.
func (c *Clock) checkPeerReading() error {
	if !c.decision.Load().lacksPeerReading {
		return nil
	}
	c.voteSignal.Notify()
	return status.Errorf(status.Unavailable, "the clock of no other node has been read")
}

// ConfirmTime returns a time that is not later than GetEarliestTime or a fresh reading of the bucket's clock. Code that deletes
// or expires data uses it, and does nothing after an error.
func (c *Clock) ConfirmTime(ctx context.Context) (time.Time, error) {
	if err := waitForVote(ctx, 2*sourceTimeout, c.checkPeerReading); err != nil {
		return time.Time{}, err
	}
	reading, err := c.config.ReadBucket(ctx, maxConfirmationAge)
	if err != nil {
		return time.Time{}, fmt.Errorf("read the bucket's clock: %w", err)
	}
	wall := c.readWallClock()
	if !wall.hasMonotonicInstant() || !reading.hasMonotonicInstant() {
		return time.Time{}, status.Errorf(status.Unavailable, "the wall clock is or was beyond the year 2156")
	}
	bucketTime, _ := reading.GetBounds(wall.instant)
	return selectEarlier(c.GetEarliestTime(), bucketTime), nil
}
