package merge

import (
	"math"
	"sync"
	"time"
)

const (
	// speedHalfLife is the time after which a node without parts reports twice its last speed, so that it is tried again.
	speedHalfLife = time.Minute
	// initialBytesPerSecond is the speed of a node that has built nothing. It is also the most that idleness restores.
	initialBytesPerSecond = 50 << 20
	// speedSampleBytes is the size of the recent parts from which a speed follows.
	speedSampleBytes = 64 << 20
)

// BuilderLoad says how soon a node would finish a part of a round.
type BuilderLoad struct {
	// QueuedBytes is the size of the unfinished parts, as it counts toward Budget.RoundPartBytes.
	QueuedBytes    int64 `cbor:"1,keyasint"`
	BytesPerSecond int64 `cbor:"2,keyasint"`
}

func (l BuilderLoad) estimateSeconds(partBytes int64) float64 {
	return float64(l.QueuedBytes+partBytes) / float64(max(l.BytesPerSecond, 1))
}

// loadMeter measures the BuilderLoad of this node.
type loadMeter struct {
	mutex       sync.Mutex
	queuedBytes int64
	// The node has built builtBytes in busySeconds. Both decay. changeTime is when queuedBytes last changed.
	builtBytes, busySeconds float64
	changeTime              time.Time
}

// addBytes records the start or the end of a part.
func (l *loadMeter) addBytes(queuedBytes, builtBytes int64, now time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.queuedBytes > 0 {
		l.busySeconds += now.Sub(l.changeTime).Abs().Seconds()
	}
	l.queuedBytes += queuedBytes
	l.changeTime = now
	l.builtBytes += float64(builtBytes)
	if l.builtBytes > speedSampleBytes {
		l.busySeconds *= speedSampleBytes / l.builtBytes
		l.builtBytes = speedSampleBytes
	}
}

// TrackEncoding adds the final encoding of rawBytes to the load of this node, until finish is called with its result.
func (m *Merger) TrackEncoding(rawBytes int64) (finish func(error)) {
	m.load.addBytes(rawBytes, 0, m.environment.Now())
	return func(err error) {
		builtBytes := rawBytes
		if err != nil {
			builtBytes = 0
		}
		m.load.addBytes(-rawBytes, builtBytes, m.environment.Now())
	}
}

// GetBuilderLoad returns the load of this node.
func (m *Merger) GetBuilderLoad() BuilderLoad {
	l := &m.load
	l.mutex.Lock()
	defer l.mutex.Unlock()
	// A small part mostly waits for the bucket, so missing samples count at the initial speed.
	speed := speedSampleBytes / (l.busySeconds + (speedSampleBytes+1-l.builtBytes)/initialBytesPerSecond)
	if l.queuedBytes == 0 && speed < initialBytesPerSecond {
		speed = min(speed*math.Exp2(m.environment.Now().Sub(l.changeTime).Abs().Seconds()/speedHalfLife.Seconds()), initialBytesPerSecond)
	}
	return BuilderLoad{QueuedBytes: l.queuedBytes, BytesPerSecond: int64(speed)}
}
