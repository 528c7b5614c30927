package client

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"iter"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"time"

	"ringlog/internal/client/textinput"
	"ringlog/internal/model"
	"ringlog/internal/wait"
)

const (
	// batchBytes bounds a push of several lines. With its labels, it stays below the 1 MiB that nginx accepts by default.
	batchBytes = 960 << 10
	// entryOverheadBytes approximates the encoded size of an empty line.
	entryOverheadBytes = 20
	// maxUnreadLines bounds the skipped lines of a batch.
	maxUnreadLines = 1000
	// batchDelay is the longest time that a line waits for others to share its push.
	batchDelay = 100 * time.Millisecond
)

// LineObserver receives the progress of PushLines, on the goroutine that called it.
type LineObserver interface {
	// AddStored is called after each push.
	AddStored(lineCount, byteCount int)
	// AddSkipped is called for each line that is too long to be stored, or is not text.
	AddSkipped(lineNumber int, cause string)
}

// PushLines pushes lines to the stream with labels, and returns when each is acknowledged or skipped, or at the first
// error. Each line has the time at which it was read as its timestamp. Timestamps strictly increase, so queries return
// the lines in input order.
func (c *Client) PushLines(ctx context.Context, lines iter.Seq2[textinput.Line, error], labels model.Labels, observer LineObserver) error {
	queue := &lineQueue{labels: []byte(labels.String()), fullSignal: wait.NewSignal()}
	queue.spaceCondition.L = &queue.mutex
	defer queue.close()
	readResult := make(chan error, 1)
	go func() { readResult <- queue.readLines(lines) }()
	ticker := time.NewTicker(batchDelay)
	defer ticker.Stop()
	var readError error
	for isAtEnd := false; !isAtEnd; {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case readError = <-readResult:
			isAtEnd = true
		case <-queue.fullSignal:
		case <-ticker.C:
		}
		if err := c.pushBatch(ctx, queue.takeBatch(), observer); err != nil {
			return err
		}
	}
	return readError
}

// lineBatch is the content of one push.
type lineBatch struct {
	body      []byte
	lines     []batchedLine
	byteCount int
	// unreadLines holds the lines that exceed textinput.MaxLineBytes, or are not text.
	unreadLines []unreadLine
}

type unreadLine struct {
	number int
	cause  string
}

type batchedLine struct{ number, byteCount int }

// lineLimitPattern matches the response to a push whose first invalid entry is an overlong line.
var lineLimitPattern = regexp.MustCompile(`^400 [^:]*: (\d+) entries rejected, \d+ accepted; first cause: line has .*?\(max_line_bytes\) is (\d+)`)

// pushBatch stores the lines of batch, except those that are too long.
func (c *Client) pushBatch(ctx context.Context, batch lineBatch, observer LineObserver) error {
	for _, line := range batch.unreadLines {
		observer.AddSkipped(line.number, line.cause)
	}
	if len(batch.lines) == 0 {
		return nil
	}
	err := c.Push(ctx, batch.body, rand.Text())
	rejected, maxLineBytes := batch.findOverlongLines(err)
	if err != nil && len(rejected) == 0 {
		return fmt.Errorf("push lines %d to %d: %w", batch.lines[0].number, batch.lines[len(batch.lines)-1].number, err)
	}
	for _, line := range rejected {
		observer.AddSkipped(line.number, fmt.Sprintf("it has %d bytes; the limit (max_line_bytes) is %d", line.byteCount, maxLineBytes))
		batch.byteCount -= line.byteCount
	}
	observer.AddStored(len(batch.lines)-len(rejected), batch.byteCount)
	return nil
}

// findOverlongLines returns the lines that pushError rejects for their length, if the server has stored all others.
func (b *lineBatch) findOverlongLines(pushError error) (overlong []batchedLine, maxLineBytes int) {
	if pushError == nil {
		return nil, 0
	}
	match := lineLimitPattern.FindStringSubmatch(pushError.Error())
	if match == nil {
		return nil, 0
	}
	maxLineBytes, _ = strconv.Atoi(match[2]) // A number that is out of range saturates.
	overlong = slices.DeleteFunc(slices.Clone(b.lines), func(line batchedLine) bool { return line.byteCount <= maxLineBytes })
	if strconv.Itoa(len(overlong)) != match[1] {
		return nil, 0
	}
	return overlong, maxLineBytes
}

// lineQueue passes lines from the goroutine that reads them to the one that pushes them.
type lineQueue struct {
	labels     []byte
	fullSignal wait.Signal

	// mutex guards the remaining fields.
	mutex          sync.Mutex
	spaceCondition sync.Cond
	encoder        Batch
	pending        lineBatch
	isClosed       bool
}

func (q *lineQueue) readLines(lines iter.Seq2[textinput.Line, error]) error {
	var timestamp int64
	for line, err := range lines {
		timestamp = max(timestamp+1, time.Now().UnixNano())
		var isOpen bool
		// One such line must not end the program that writes to a pipe.
		if nonText, isNonText := errors.AsType[*textinput.NonTextError](err); isNonText && nonText.LineNumber > 1 {
			isOpen = q.skipLine(nonText.LineNumber, "it is "+nonText.Describe())
		} else if err != nil {
			return err
		} else if line.IsTooLong {
			isOpen = q.skipLine(line.Number, fmt.Sprintf("it is longer than %d bytes", textinput.MaxLineBytes))
		} else {
			isOpen = q.addLine(timestamp, line)
		}
		if !isOpen {
			break
		}
	}
	return nil
}

// skipLine is addLine for a line that is only reported.
func (q *lineQueue) skipLine(number int, cause string) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.waitForSpace(func() bool { return len(q.pending.unreadLines) < maxUnreadLines })
	q.pending.unreadLines = append(q.pending.unreadLines, unreadLine{number, cause})
	return !q.isClosed
}

// waitForSpace requires q.mutex.
func (q *lineQueue) waitForSpace(hasSpace func() bool) {
	for !hasSpace() && !q.isClosed {
		q.fullSignal.Notify()
		q.spaceCondition.Wait()
	}
}

// addLine waits until line fits in the batch, adds it, and reports whether the queue is still open.
func (q *lineQueue) addLine(timestamp int64, line textinput.Line) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.waitForSpace(func() bool {
		return len(q.pending.lines) == 0 || q.pending.byteCount+len(line.Text)+(len(q.pending.lines)+1)*entryOverheadBytes <= batchBytes
	})
	if len(q.pending.lines) == 0 {
		q.encoder.StartStream(q.labels)
	}
	q.encoder.AddEntry(timestamp, line.Text)
	q.pending.lines = append(q.pending.lines, batchedLine{line.Number, len(line.Text)})
	q.pending.byteCount += len(line.Text)
	return !q.isClosed
}

func (q *lineQueue) takeBatch() lineBatch {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	batch := q.pending
	batch.body = q.encoder.Encode()
	q.pending = lineBatch{}
	q.spaceCondition.Signal()
	return batch
}

func (q *lineQueue) close() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.isClosed = true
	q.spaceCondition.Signal()
}
