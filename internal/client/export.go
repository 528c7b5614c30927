package client

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/url"
	"os"
	"time"
)

// partialSuffix marks the file of an export that has not ended.
const partialSuffix = ".partial"

// exportSource identifies what an export reads.
type exportSource struct {
	Host   string `json:"host"`
	Tenant string `json:"tenant"`
	Query  string `json:"query"`
}

type exportHeader struct {
	exportSource
	Start time.Time `json:"start"`
	End   time.Time `json:"end"`
}

// exportRow is the first row of an export, which has only Header, or a row of OutputJSON.
type exportRow struct {
	Header    *exportHeader     `json:"export,omitzero"`
	Timestamp time.Time         `json:"timestamp,omitzero"`
	Labels    map[string]string `json:"labels,omitzero"`
	Line      *string           `json:"line,omitzero"`
	Metadata  map[string]string `json:"structuredMetadata,omitzero"`
}

// Export writes the entries of a log query to a new file, oldest first. It continues an interrupted export of the same
// query, with the time range of that one. reportProgress gets the number of entries in the file.
func (c *Client) Export(ctx context.Context, query Query, path string, maxPageSize int, reportProgress func(entryCount int)) error {
	if _, err := os.Lstat(path); !errors.Is(err, fs.ErrNotExist) {
		return errors.Join(fmt.Errorf("%s must not exist", path), err)
	}
	file, err := os.OpenFile(path+partialSuffix, os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer file.Close()
	entryCount, err := c.prepareExport(file, &query)
	if err != nil {
		return fmt.Errorf("%s: %w", file.Name(), err)
	}
	printer, err := NewPrinter(file, OutputJSON, false)
	if err != nil {
		return err
	}
	for page, err := range c.QueryPages(ctx, Query{Expression: query.Expression, Start: query.Start, End: query.End, Forward: true}, maxPageSize) {
		if page.IsMetric {
			err = errors.New("an export needs a log query, not a metric query")
		}
		if err == nil {
			err = printer.PrintResult(page)
		}
		if err != nil && entryCount == 0 {
			return errors.Join(err, os.Remove(file.Name()))
		}
		if err != nil {
			return fmt.Errorf("%w; repeat the command to continue %s", err, file.Name())
		}
		entryCount += len(page.Entries)
		reportProgress(entryCount)
	}
	if err := errors.Join(file.Sync(), file.Close()); err != nil {
		return err
	}
	return os.Rename(file.Name(), path)
}

// prepareExport writes the header of an empty file. Of any other, it removes the rows with the last timestamp, which may
// be incomplete, returns the number of the others, and makes query select the rest.
func (c *Client) prepareExport(file *os.File, query *Query) (keptCount int, _ error) {
	server, err := url.Parse(c.config.URL)
	if err != nil {
		return 0, err
	}
	source := exportSource{server.Host, c.config.Tenant, query.Expression}
	reader := bufio.NewReader(file)
	var offset, keptBytes int64
	for rowIndex := 0; ; rowIndex++ {
		text, err := reader.ReadBytes('\n')
		if errors.Is(err, io.EOF) {
			break
		}
		var row exportRow
		if err := errors.Join(err, json.Unmarshal(text, &row)); err != nil {
			return 0, fmt.Errorf("row %d: %w", rowIndex+1, err)
		}
		switch {
		case rowIndex == 0 && (row.Header == nil || row.Header.exportSource != source):
			return 0, errors.New("it is not an export of this query, tenant and server; delete it or choose another name")
		case rowIndex == 0:
			query.Start = row.Header.Start.UnixNano()
			query.End = row.Header.End.UnixNano()
			keptBytes = int64(len(text))
		case row.Timestamp.UnixNano() != query.Start:
			query.Start = row.Timestamp.UnixNano()
			keptBytes = offset
			keptCount = rowIndex - 1
		}
		offset += int64(len(text))
	}
	if err := file.Truncate(keptBytes); err != nil || keptBytes > 0 {
		return keptCount, err
	}
	return 0, json.NewEncoder(file).Encode(exportRow{Header: &exportHeader{source, time.Unix(0, query.Start).UTC(), time.Unix(0, query.End).UTC()}})
}
