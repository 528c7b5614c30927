package client

import (
	"bufio"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"ringlog/internal/model"
	"ringlog/internal/wait"
)

const (
	// batchBytes is the size at which reading pauses until the lines are taken for a push.
	batchBytes = 1 << 20
	// entryOverheadBytes approximates the encoded size of an empty line.
	entryOverheadBytes = 20
	// batchDelay is the longest time that a line waits for others to share its push.
	batchDelay = 100 * time.Millisecond
)

// PushLines pushes the lines of input (see newLineScanner) to the stream with labels, and returns when all are
// acknowledged or at the first error. Each line has the time at which it was read as its timestamp. Timestamps
// strictly increase, so queries return the lines in input order. onAcknowledged is called after each push.
func (c *Client) PushLines(ctx context.Context, input io.Reader, labels model.Labels,
	onAcknowledged func(lineCount, byteCount int)) error {
	queue := &lineQueue{labels: []byte(labels.String()), fullSignal: wait.NewSignal()}
	queue.spaceCondition.L = &queue.mutex
	defer queue.close()
	readResult := make(chan error, 1)
	go func() { readResult <- queue.readLines(input) }()
	ticker := time.NewTicker(batchDelay)
	defer ticker.Stop()
	var readError error
	for acknowledgedCount, isAtEnd := 0, false; !isAtEnd; {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case readError = <-readResult:
			isAtEnd = true
		case <-queue.fullSignal:
		case <-ticker.C:
		}
		body, lineCount, byteCount := queue.takeBatch()
		if lineCount == 0 {
			continue
		}
		if err := c.Push(ctx, body, rand.Text()); err != nil {
			return fmt.Errorf("push lines %d to %d: %w", acknowledgedCount+1, acknowledgedCount+lineCount, err)
		}
		acknowledgedCount += lineCount
		onAcknowledged(lineCount, byteCount)
	}
	return readError
}

// lineQueue passes lines from the goroutine that reads them to the one that pushes them.
type lineQueue struct {
	labels     []byte
	fullSignal wait.Signal

	// mutex guards the remaining fields.
	mutex                sync.Mutex
	spaceCondition       sync.Cond
	batch                Batch
	lineCount, byteCount int
	isClosed             bool
}

func (q *lineQueue) readLines(input io.Reader) error {
	scanner, err := newLineScanner(input)
	if err != nil {
		return err
	}
	var timestamp int64
	lineNumber := 1
	for ; scanner.Scan(); lineNumber++ {
		timestamp = max(timestamp+1, time.Now().UnixNano())
		if !q.addLine(timestamp, scanner.Bytes()) {
			return nil
		}
	}
	if err := scanner.Err(); errors.Is(err, bufio.ErrTooLong) {
		return fmt.Errorf("line %d is longer than %d bytes", lineNumber, MaxLineBytes)
	} else if err != nil {
		return fmt.Errorf("read line %d: %w", lineNumber, err)
	}
	return nil
}

// addLine adds line to the batch, waits while the batch is full, and reports whether the queue is still open.
func (q *lineQueue) addLine(timestamp int64, line []byte) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.lineCount == 0 {
		q.batch.StartStream(q.labels)
	}
	q.batch.AddEntry(timestamp, line)
	q.lineCount++
	q.byteCount += len(line)
	for q.byteCount+q.lineCount*entryOverheadBytes >= batchBytes && !q.isClosed {
		q.fullSignal.Notify()
		q.spaceCondition.Wait()
	}
	return !q.isClosed
}

func (q *lineQueue) takeBatch() (body []byte, lineCount, byteCount int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	body, lineCount, byteCount = q.batch.Encode(), q.lineCount, q.byteCount
	q.lineCount, q.byteCount = 0, 0
	q.spaceCondition.Signal()
	return body, lineCount, byteCount
}

func (q *lineQueue) close() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.isClosed = true
	q.spaceCondition.Signal()
}
