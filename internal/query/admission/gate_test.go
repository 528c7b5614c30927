package admission

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"ringlog/internal/require"
	"ringlog/internal/status"
)

const defaultLimit = 64

func runWithGate(t *testing.T, limit int, test func(*testing.T, *Gate)) {
	synctest.Test(t, func(t *testing.T) { test(t, NewGate(func(string) int { return limit }, nil)) })
}

func enqueueMany(gate *Gate, tenant string, class Class, count int) (tickets []*Ticket) {
	for range count {
		tickets = append(tickets, gate.Enqueue(tenant, class, ""))
	}
	return tickets
}

func isAdmitted(ticket *Ticket) bool {
	select {
	case <-ticket.admitted:
		return true
	default:
		return false
	}
}

func countAdmitted(tickets []*Ticket) int {
	return len(slices.DeleteFunc(slices.Clone(tickets), func(ticket *Ticket) bool { return !isAdmitted(ticket) }))
}

// listAdmissionOrder releases running, and then each of waiters as soon as it is admitted.
func listAdmissionOrder(running *Ticket, waiters []*Ticket) (order []int) {
	for range waiters {
		running.Release()
		index := slices.IndexFunc(waiters, func(ticket *Ticket) bool { return isAdmitted(ticket) && !ticket.isReleased })
		order, running = append(order, index), waiters[index]
	}
	return order
}

func TestNarrowQueriesGetHalfOfTheLimitBesideSearches(t *testing.T) {
	runWithGate(t, defaultLimit, func(t *testing.T, gate *Gate) {
		require.Equal(t, minPermitCount, countAdmitted(enqueueMany(gate, "acme", ClassSearch, defaultLimit)))
		require.Equal(t, defaultLimit/2, countAdmitted(enqueueMany(gate, "acme", ClassNarrow, defaultLimit)))
	})
}

func TestOrderOfAdmission(t *testing.T) {
	for name, test := range map[string]struct {
		class         Class
		deferredCount int
		expected      []int
	}{
		"the newest query is next":     {ClassSearch, 0, []int{4, 3, 2, 1, 0}},
		"deferred queries take turns":  {ClassSearch, 2, []int{0, 4, 1, 3, 2}},
		"rules start in arrival order": {ClassRule, 0, []int{0, 1, 2, 3, 4}},
	} {
		runWithGate(t, defaultLimit, func(t *testing.T, gate *Gate) {
			tickets := enqueueMany(gate, "acme", test.class, minPermitCount+5)
			waiters := tickets[minPermitCount:]
			for _, ticket := range waiters[:test.deferredCount] {
				require.NoError(t, ticket.deferOrRefuse())
			}
			if actual := listAdmissionOrder(tickets[0], waiters); !slices.Equal(actual, test.expected) {
				t.Errorf("%s: expected %v, actual %v", name, test.expected, actual)
			}
		})
	}
}

// outcomes holds the waits of the queries of runQueries.
type outcomes struct{ admissionWaits, refusalWaits []time.Duration }

// runQueries starts count searches, one in each interval, of which each runs for runTime.
func runQueries(t *testing.T, gate *Gate, count int, interval, runTime time.Duration) (result outcomes) {
	var mutex sync.Mutex
	var queries sync.WaitGroup
	for range count {
		ticket := gate.Enqueue("acme", ClassSearch, "")
		queries.Go(func() {
			defer ticket.Release()
			err, waits := ticket.Wait(t.Context()), &result.admissionWaits
			mutex.Lock()
			if err != nil {
				waits = &result.refusalWaits
			}
			*waits = append(*waits, time.Since(ticket.arrivalTime))
			mutex.Unlock()
			if err == nil {
				time.Sleep(runTime)
			}
		})
		time.Sleep(interval)
	}
	queries.Wait()
	return result
}

func TestLastingOverloadHasQuickAnswersAndRefusalsAndLeavesNoTrace(t *testing.T) {
	runWithGate(t, defaultLimit, func(t *testing.T, gate *Gate) {
		// The capacity is 40 queries a second, and 100 arrive.
		flood := runQueries(t, gate, 6000, 10*time.Millisecond, 200*time.Millisecond)
		lateCount := len(slices.DeleteFunc(slices.Clone(flood.admissionWaits), func(wait time.Duration) bool { return wait <= maxWait }))
		if len(flood.admissionWaits) < 60*40 || lateCount > 2*maxDeferredCount || slices.Max(flood.refusalWaits) > maxWait {
			t.Errorf("%d queries were admitted, %d of them late; a refusal took %s",
				len(flood.admissionWaits), lateCount, slices.Max(flood.refusalWaits))
		}
		dashboard := runQueries(t, gate, 60, 0, 2*time.Second)
		require.Equal(t, 0, len(dashboard.refusalWaits))
	})
}

func TestSlowKindsOfQueryLeavePermitsForAnother(t *testing.T) {
	runWithGate(t, defaultLimit, func(t *testing.T, gate *Gate) {
		var slowTickets []*Ticket
		for index := range 400 {
			slowTickets = append(slowTickets, gate.Enqueue("acme", ClassSearch, strconv.Itoa(index/100)))
		}
		require.Equal(t, minPermitCount+3*maxReservedPerKind, countAdmitted(slowTickets))
		quick := runQueries(t, gate, 100, 100*time.Millisecond, 150*time.Millisecond)
		require.Equal(t, 100, len(quick.admissionWaits))
		require.Equal(t, 0, slices.Max(quick.admissionWaits))
	})
}

func TestRefusalsAreQuickWhileNoQueryFinishes(t *testing.T) {
	runWithGate(t, defaultLimit, func(t *testing.T, gate *Gate) {
		stalled := runQueries(t, gate, 180, time.Second/6, time.Minute)
		// Those that arrive within maxDeferredAge of the first waiter are deferred.
		if len(stalled.admissionWaits) > minPermitCount+int(6*maxDeferredAge/time.Second) || slices.Max(stalled.refusalWaits) != maxWait {
			t.Errorf("%d queries were admitted, and a refusal took %s", len(stalled.admissionWaits), slices.Max(stalled.refusalWaits))
		}
	})
}

func TestRuleIsNeverRefused(t *testing.T) {
	runWithGate(t, 1, func(t *testing.T, gate *Gate) {
		rules := enqueueMany(gate, "acme", ClassRule, 100)
		time.AfterFunc(time.Hour, func() {
			for _, ticket := range rules[:99] {
				ticket.Release()
			}
		})
		require.NoError(t, rules[99].Wait(t.Context()))
	})
}

func TestFloodsLockOutNeitherAnotherClassNorAnotherTenant(t *testing.T) {
	for spared := range classCount {
		runWithGate(t, defaultLimit, func(t *testing.T, gate *Gate) {
			for class := range classCount {
				enqueueMany(gate, "other", class, 200)
				if class != spared {
					enqueueMany(gate, "acme", class, 200)
				}
			}
			time.Sleep(time.Minute)
			require.Equal(t, minPermitCount, countAdmitted(enqueueMany(gate, "acme", spared, minPermitCount)))
		})
	}
}

func TestRandomTrafficStaysWithinTheLimitAndLeavesNoState(t *testing.T) {
	for _, limit := range []int{1, 2, 5, 20, defaultLimit, 300} {
		runWithGate(t, limit, func(t *testing.T, gate *Gate) {
			random := rand.New(rand.NewPCG(uint64(limit), 0))
			var tickets []*Ticket
			peakCount := 0
			for range 2000 {
				if random.IntN(3) > 0 || len(tickets) == 0 {
					tickets = append(tickets, gate.Enqueue("acme", Class(random.IntN(int(ClassRule))), strconv.Itoa(random.IntN(100))))
				} else {
					index := random.IntN(len(tickets))
					tickets[index].Release()
					tickets[index].Release()
					tickets = slices.Delete(tickets, index, index+1)
				}
				time.Sleep(time.Duration(random.IntN(20)) * time.Millisecond)
				peakCount = max(peakCount, countAdmitted(tickets))
			}
			require.Equal(t, limit, peakCount)
			for _, ticket := range tickets {
				ticket.Release()
			}
			require.Equal(t, 0, len(gate.tenants))
		})
	}
}

func TestQueryBeyondTheTenantsLimitIsNotDeferred(t *testing.T) {
	runWithGate(t, 1, func(t *testing.T, gate *Gate) {
		gate.Enqueue("acme", ClassLong, "")
		startTime := time.Now()
		err := gate.Enqueue("acme", ClassSearch, "").Wait(t.Context())
		require.ErrorCode(t, err, status.RateLimited)
		require.ErrorContains(t, err, "max_concurrent_queries")
		require.Equal(t, maxWait, time.Since(startTime))
	})
}
