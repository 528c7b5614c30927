package bench

import (
	"context"
	"encoding/json"
	"fmt"
	"math"
	"time"

	"ringlog/internal/bench/checker"
	"ringlog/internal/client"
	"ringlog/internal/wait"
)

const (
	// totalsTenant is the tenant through which generators exchange their totals.
	totalsTenant = "bench-totals"
	// totalsTimeout bounds the wait for the generator whose load ends last.
	totalsTimeout      = 5 * time.Minute
	totalsPollInterval = time.Second
)

// generatorTotals is what one generator has sent to the tenants that another one checks.
type generatorTotals struct {
	Cluster string `json:"cluster"`
	// Start and End enclose the timestamps of the generator's lines.
	Start    int64                 `json:"start"`
	End      int64                 `json:"end"`
	ByTenant map[int]checker.Total `json:"by_tenant"`
}

// listCheckedTenants returns the tenants whose totals the generator with generatorIndex checks.
func (r *run) listCheckedTenants(generatorIndex int) (tenants []int) {
	for tenant := generatorIndex; tenant < r.load.TenantCount; tenant += r.load.GeneratorCount {
		tenants = append(tenants, tenant)
	}
	return tenants
}

// getTotalsSelector returns the stream of the totals that are addressed to the generator with generatorIndex.
func (r *run) getTotalsSelector(generatorIndex int) string {
	return fmt.Sprintf(`{recipient="%d", run="%d"}`, generatorIndex, r.Load.StartTime.Unix())
}

// exchangeTotals sends this generator's totals, and returns those of all generators for the tenants that it checks.
// It returns only after every generator's load has ended.
func (r *run) exchangeTotals(ctx context.Context) ([]generatorTotals, error) {
	ctx, cancel := context.WithTimeout(ctx, totalsTimeout)
	defer cancel()
	if err := r.sendTotals(ctx); err != nil {
		return nil, fmt.Errorf("send the totals: %w", err)
	}
	for {
		received, err := r.readTotals(ctx)
		if err != nil || len(received) == r.load.GeneratorCount {
			return received, err
		}
		if !wait.Sleep(ctx, totalsPollInterval) {
			return nil, fmt.Errorf("received the totals of %d of %d generators: %w", len(received), r.load.GeneratorCount, ctx.Err())
		}
	}
}

func (r *run) sendTotals(ctx context.Context) error {
	var batch client.Batch
	now := time.Now()
	for recipient := range r.load.GeneratorCount {
		totals := generatorTotals{r.load.GetClusterName(), r.firstTimestamp, now.UnixNano(), map[int]checker.Total{}}
		for _, tenant := range r.listCheckedTenants(recipient) {
			totals.ByTenant[tenant] = r.history.GetTotal(tenant)
		}
		line, err := json.Marshal(totals)
		if err != nil {
			return err
		}
		batch.StartStream([]byte(r.getTotalsSelector(recipient)))
		batch.AddEntry(now.UnixNano(), line)
	}
	body := batch.Encode()
	return r.executeOperation(ctx, r.newOperation("totals push", 0, now), func(ctx context.Context, node *client.Client) error {
		return node.WithTenant(totalsTenant).Push(ctx, body, "")
	})
}

func (r *run) readTotals(ctx context.Context) ([]generatorTotals, error) {
	var result client.Result
	// The margin allows for the clocks of the other generators.
	query := client.Query{Expression: r.getTotalsSelector(r.load.GeneratorIndex), Limit: r.load.GeneratorCount,
		Start: r.Load.StartTime.UnixNano(), End: time.Now().Add(totalsTimeout).UnixNano()}
	err := r.executeOperation(ctx, r.newOperation("totals search", 0, time.Now()), func(ctx context.Context, node *client.Client) (err error) {
		result, err = node.WithTenant(totalsTenant).QueryRange(ctx, query)
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("read the totals: %w", err)
	}
	received := make([]generatorTotals, len(result.Entries))
	for index, entry := range result.Entries {
		if err := json.Unmarshal([]byte(entry.Line), &received[index]); err != nil {
			return nil, fmt.Errorf("decode the totals: %w", err)
		}
	}
	return received, nil
}

// checkTotals counts the lines of all generators in tenant, and compares them with r.totals.
func (r *run) checkTotals(ctx context.Context, kind string, tenant int) error {
	search := checker.Search{Tenant: tenant, Start: math.MaxInt64}
	totalsByCluster := map[string]checker.Total{}
	for _, totals := range r.totals {
		search.Start, search.End = min(search.Start, totals.Start), max(search.End, totals.End)
		totalsByCluster[totals.Cluster] = totals.ByTenant[tenant]
	}
	_, err := r.executeCheckedSearch(ctx, r.newOperation(kind, tenant, time.Now()), search.WithStep(0),
		func(_ checker.Search, _ checker.Mark, result client.Result) *checker.Violation {
			return checker.CheckTotals(totalsByCluster, result.Series)
		})
	return err
}
