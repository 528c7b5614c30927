package client

import (
	"context"
	"errors"
	"math"
	"regexp"
	"time"

	"ringlog/internal/status"
)

// MaxPageSize is the largest limit that a server accepts.
const MaxPageSize = 50_000

const (
	// firstPageSize is small, since the length of the lines is not known yet.
	firstPageSize = 500
	// pageBytes is the intended size of a later page: large enough for few requests, and small enough for a node
	// with little memory.
	pageBytes = 16 << 20
	// pageTransferTime is the intended time in which a page arrives. One that exceeds maxPageTransferTime is abandoned.
	pageTransferTime, maxPageTransferTime = 10 * time.Second, 30 * time.Second
)

var errMissingCursor = errors.New("a full page has no cursor: the server is older than this client, or a proxy removes " + cursorHeader)

// pageFetcher requests the pages of one log query, and adapts their size to the lines, the server and the link.
type pageFetcher struct {
	client *Client
	// nextSize is the estimate from the last page. sizeLimit falls after a failure, and recovers slowly up to maxSize.
	nextSize, sizeLimit, maxSize int
}

// fetchPage is fetchPrefix that requires a cursor if the answer may continue.
func (f *pageFetcher) fetchPage(ctx context.Context, query Query) (Result, error) {
	page, isFull, err := f.fetchPrefix(ctx, query)
	if isFull && page.Cursor == "" && len(page.Entries) < query.Limit {
		return Result{}, errMissingCursor
	}
	return page, err
}

// fetchPrefix returns a sorted prefix of the answer to query, and whether that has reached the limit of its request.
func (f *pageFetcher) fetchPrefix(ctx context.Context, query Query) (page Result, isFull bool, err error) {
	query.Limit = min(query.Limit, f.nextSize, f.sizeLimit)
	for {
		var transfer responseTransfer
		config := f.client.config
		if query.Limit > 1 {
			transfer.maxDuration = maxPageTransferTime
			config.Retry.isFinal = func(err error) bool { return needsSmallerPage(err, query.Limit) }
		}
		page, err = (&Client{config}).sendQuery(ctx, rangePath, query.getParameters(), &transfer)
		if err != nil && ctx.Err() == nil && query.Limit > 1 && needsSmallerPage(err, query.Limit) {
			query.Limit = max(1, query.Limit/4)
			f.sizeLimit = query.Limit
			continue
		}
		sortEntries(page.Entries, query.Forward)
		if isFull = len(page.Entries) >= query.Limit; isFull {
			f.nextSize = choosePageSize(page.Entries, transfer.duration)
			f.sizeLimit = min(f.maxSize, f.sizeLimit+f.sizeLimit/4+1)
		}
		return page, isFull, err
	}
}

// needsSmallerPage reports whether the size of a page of limit entries may be the cause of err.
func needsSmallerPage(err error, limit int) bool {
	return errors.Is(err, errIncompleteResponse) || status.GetCode(err) == status.Timeout && limit > firstPageSize ||
		IsTooLarge(err) || lokiPageLimitPattern.MatchString(err.Error())
}

// lokiPageLimitPattern matches Loki's refusals of the parameter limit, and of the size of a response.
var lokiPageLimitPattern = regexp.MustCompile(`max entries limit|message larger than max`)

var sizeLimitPattern = regexp.MustCompile(`the (result|query) needs more than|the query has more than \d+ series`)

// IsTooLarge reports whether err is the refusal of a query that exceeds the server's limit of memory or of series.
func IsTooLarge(err error) bool {
	return status.GetCode(err) == status.InvalidArgument && sizeLimitPattern.MatchString(err.Error())
}

// choosePageSize returns the number of entries like those of the non-empty page that take at most pageBytes and
// pageTransferTime.
func choosePageSize(page []Entry, transferTime time.Duration) int {
	byteCount := 0
	for _, entry := range page {
		byteCount += entryOverheadBytes + len(entry.Line) + len(entry.Fields)
	}
	factor := math.Min(pageBytes/float64(byteCount), pageTransferTime.Seconds()/transferTime.Seconds())
	return max(1, int(factor*float64(len(page))))
}
