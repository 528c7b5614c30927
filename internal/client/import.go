package client

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"regexp"
	"strconv"
	"time"

	"ringlog/internal/client/textinput"
	"ringlog/internal/model"
)

// rejectionPattern matches the response to a push of which the server has stored all but the invalid entries.
var rejectionPattern = regexp.MustCompile(`^400 [^:]*: (\d+) entries rejected, \d+ accepted; first cause: (.*)`)

// Import pushes the rows of an export or of OutputJSON. It omits the pushes that end before the row firstRowNumber.
//
// The pushes and their idempotency keys depend only on the rows, so a repeated import stores nothing twice. Entries that
// the server rejects do not stop it, and give an error at the end.
func (c *Client) Import(ctx context.Context, rows iter.Seq2[textinput.Line, error], firstRowNumber int, reportProgress func(entryCount int)) (err error) {
	var batch importBatch
	var storedCount, rejectedCount int
	var firstCause string
	defer func() {
		if rejectedCount > 0 {
			err = errors.Join(fmt.Errorf("the server rejected %d of the lines; first cause: %s", rejectedCount, firstCause), err)
		}
	}()
	pushBatch := func() error {
		body := batch.Encode()
		if batch.entryCount > 0 && batch.lastRowNumber >= firstRowNumber {
			if err := c.Push(ctx, body, fmt.Sprint("import-", batch.firstRowNumber)); err != nil {
				match := rejectionPattern.FindStringSubmatch(err.Error())
				if match == nil {
					return fmt.Errorf("rows %d to %d: %w; --from-row %d continues with them", batch.firstRowNumber, batch.lastRowNumber, err, batch.firstRowNumber)
				}
				count, _ := strconv.Atoi(match[1]) // The pattern matches only digits.
				rejectedCount += count
				storedCount -= count
				firstCause = cmp.Or(firstCause, match[2])
			}
			storedCount += batch.entryCount
			reportProgress(storedCount)
		}
		batch = importBatch{Batch: batch.Batch}
		return ctx.Err()
	}
	for row, err := range rows {
		if err != nil {
			return err
		}
		if err := batch.addRow(row); err != nil {
			return fmt.Errorf("row %d: %w", row.Number, err)
		}
		if batch.byteCount >= batchBytes {
			if err := pushBatch(); err != nil {
				return err
			}
		}
	}
	return pushBatch()
}

type importBatch struct {
	Batch
	streamLabels                  string
	firstRowNumber, lastRowNumber int
	entryCount, byteCount         int
}

func (b *importBatch) addRow(line textinput.Line) error {
	if line.IsTooLong {
		return fmt.Errorf("it is longer than %d bytes", textinput.MaxLineBytes)
	}
	if len(line.Text) == 0 {
		return nil
	}
	var row exportRow
	if err := json.Unmarshal(line.Text, &row); err != nil || row.Header != nil {
		return err
	}
	if row.Line == nil || len(row.Labels) == 0 || row.Timestamp.Unix() < 0 {
		return errors.New(`expected "timestamp", "labels" and "line", as 'ringlog export' writes them; 'ringlog push' stores other files`)
	}
	if !time.Unix(0, row.Timestamp.UnixNano()).Equal(row.Timestamp) {
		return fmt.Errorf("the timestamp %s is outside the range of Unix nanoseconds", row.Timestamp.Format(time.RFC3339))
	}
	if labels := model.LabelsFromMap(row.Labels).String(); labels != b.streamLabels {
		b.StartStream([]byte(labels))
		b.streamLabels = labels
	}
	b.AddEntry(row.Timestamp.UnixNano(), []byte(*row.Line), model.LabelsFromMap(row.Metadata)...)
	if b.entryCount == 0 {
		b.firstRowNumber = line.Number
	}
	b.lastRowNumber = line.Number
	b.entryCount++
	b.byteCount += len(line.Text)
	return nil
}
