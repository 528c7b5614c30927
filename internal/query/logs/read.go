package logs

import (
	"context"
	"math"

	"ringlog/internal/query/plan"
	"ringlog/internal/query/wire"
	"ringlog/internal/query/worker"
)

const (
	readProcedure wire.Procedure[readParameters, readResult] = 423
	// PageBytes is about the size of the entries that ReadSources passes to its visitor at once.
	PageBytes = 2 << 20
)

// readParameters asks for all entries of Scan in the task's records and blocks from the index FirstUnit on.
type readParameters struct {
	Scan      scanParameters `cbor:"1,keyasint"`
	FirstUnit int            `cbor:"2,keyasint"`
}

// readResult has the entries before the index NextUnit, which is 0 at the end.
type readResult struct {
	Candidates []*candidate `cbor:"1,keyasint"`
	NextUnit   int          `cbor:"2,keyasint"`
}

// ReadSources passes every entry of request's query and time range in sources to visit, a page at a time. sources is one
// section, or records of about PageBytes, which make one page. If a source is gone, the error is a *snapshot.StaleError.
func (s *Service) ReadSources(ctx context.Context, request Request, sources []plan.Source, visit func([]StoredEntry) error) error {
	parameters := readParameters{Scan: scanParameters{Query: request.Query.String(), Cell: s.getScope(&request), Direction: Forward, Limit: math.MaxInt32}}
	for {
		var page readResult
		var staleError error
		_, err := s.coordinator.Run(ctx, request.describe(tailKind), func(ctx context.Context, query *plan.Query) error {
			err := plan.Scatter(ctx, query, plan.Job[readParameters, readResult]{
				Procedure: readProcedure, Sources: sources,
				Prepare: func([]int, int) *readParameters { return &parameters },
				Collect: func(_ []int, _ *readParameters, result *readResult) error {
					page = readResult{append(page.Candidates, result.Candidates...), result.NextUnit}
					return nil
				},
			})
			if plan.IsStale(err) {
				// A flush is not a failure that the query metrics should count.
				staleError = err
				return nil
			}
			return err
		})
		if err == nil && staleError != nil {
			return staleError
		}
		if err == nil {
			err = visit(convertCandidates(page.Candidates))
		}
		if err != nil || page.NextUnit == 0 {
			return err
		}
		parameters.FirstUnit = page.NextUnit
	}
}

func readPage(ctx context.Context, task *worker.Task, parameters *readParameters) (readResult, error) {
	s, err := newEntryScan(ctx, task, &parameters.Scan)
	if err != nil {
		return readResult{}, err
	}
	units, err := s.listUnits(ctx)
	for next := parameters.FirstUnit; err == nil && next < len(units); {
		if s.collector.size >= PageBytes/2 && len(task.Records) == 0 {
			return readResult{s.collector.Candidates, next}, nil
		}
		count := countUnits(units[next:], PageBytes)
		err = s.scanUnits(ctx, units[next:][:count])
		next += count
	}
	return readResult{Candidates: s.collector.Candidates}, err
}
