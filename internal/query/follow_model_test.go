package query_test

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"ringlog/internal/model"
	"ringlog/internal/query/plan"
	"ringlog/internal/query/tail"
	"ringlog/internal/slowtest"
)

var followSeedCount = flag.Uint64("follow-seeds", 12, "the number of seeds of each model test of tail.Follower")

// followModel checks a Follower against the set of acknowledged lines.
type followModel struct {
	*followTest
	random *rand.Rand
	// hasRetries adds failed attempts, resends, hedged records and pushes in several records.
	hasRetries bool
	// hasSlices publishes most records without a flush.
	hasSlices bool

	nextNumber   int64
	acknowledged [][]int64
	// hiddenRecords holds the records that only an unreachable replica has.
	hiddenRecords []func()
	// passed has the lines of the current connection. sent and undecided have those of all connections.
	passed, sent, undecided map[string]bool
	// isActive prevents faults within a fault.
	isActive bool
}

// generateNumbers returns the ascending numbers of a new push. A number is the timestamp, and a third of the pushes are late.
func (m *followModel) generateNumbers() (numbers []int64) {
	isLate := m.random.IntN(3) == 0
	for range 1 + m.random.IntN(12) {
		m.nextNumber++
		number := m.nextNumber * 10_000
		if isLate {
			number = m.random.Int64N(m.nextNumber)*10_000 + m.nextNumber
		}
		numbers = append(numbers, number)
	}
	slices.Sort(numbers)
	return numbers
}

// storeAttempt stores one attempt in one or two records. Each record of a failed attempt is stored now, later or never.
func (m *followModel) storeAttempt(numbers []int64, isAcknowledged bool) {
	arrivalOffset, records := m.getArrivalOffset(), make([][]int64, 2)
	isDivided := m.hasRetries && m.random.IntN(3) == 0
	for _, number := range numbers {
		index := 0
		if isDivided {
			index = m.random.IntN(2)
		}
		records[index] = append(records[index], number)
	}
	for _, record := range slices.DeleteFunc(records, func(record []int64) bool { return len(record) == 0 }) {
		storeRecord := func() { m.pushLine(m.random.IntN(partitionCount), arrivalOffset, record...) }
		if isAcknowledged || m.random.IntN(4) == 0 {
			storeRecord()
		}
		if !isAcknowledged || m.hasRetries && m.random.IntN(8) == 0 {
			m.hiddenRecords = append(m.hiddenRecords, storeRecord)
		}
	}
}

// changeCluster takes one random step of the writers or of the storage.
func (m *followModel) changeCluster() {
	switch choice := m.random.IntN(20); {
	case choice < 7:
		numbers := m.generateNumbers()
		if m.hasRetries && m.random.IntN(4) == 0 {
			m.storeAttempt(numbers, false)
			if m.clock.advance(time.Duration(m.random.IntN(100)) * time.Second); !m.isActive && m.random.IntN(2) == 0 {
				m.readFollower()
			}
		}
		m.storeAttempt(numbers, true)
		m.acknowledged = append(m.acknowledged, numbers)
	case choice < 8 && m.hasRetries && len(m.acknowledged) > 0:
		m.storeAttempt(m.acknowledged[m.random.IntN(len(m.acknowledged))], true)
	case choice < 10 && len(m.hiddenRecords) > 0:
		index := m.random.IntN(len(m.hiddenRecords))
		m.hiddenRecords[index]()
		m.hiddenRecords = slices.Delete(m.hiddenRecords, index, index+1)
	case choice < 11 && m.hasSlices:
		m.commitRecords(model.PartitionID(m.random.IntN(partitionCount)), false)
	case choice < 13 && m.hasSlices:
		m.publishRecords(model.PartitionID(m.random.IntN(partitionCount)))
	case choice < 14:
		m.flushPartition(m.random.IntN(partitionCount), 300)
	case choice < 15 && len(m.level0Objects) > 0:
		m.publishNewest()
	case choice < 17:
		m.publishPartition(m.random.IntN(partitionCount))
	case choice < 18:
		m.compactAll()
	default:
		m.clock.advance(time.Duration(m.random.IntN(50)) * time.Second)
	}
}

// readFollower polls once. The cluster also changes between the batches.
func (m *followModel) readFollower() {
	remainingChangeCount := 3
	visit := func(batch tail.Batch) error {
		for index, entry := range slices.Concat(batch.Entries, batch.Undecided) {
			line := string(entry.Line)
			if index >= len(batch.Entries) {
				m.undecided[line] = true
			} else if m.sent[line] = true; m.passed[line] {
				m.t.Errorf("line %s was sent after it had been sent or reported", line)
			}
			m.passed[line] = true
		}
		if !m.isActive && remainingChangeCount > 0 && m.random.IntN(3) == 0 {
			remainingChangeCount--
			m.isActive = true
			m.changeCluster()
			m.isActive = false
		}
		return nil
	}
	for _, err := range []error{m.follower.ReadRecords(m.t.Context(), visit), m.follower.ReadObjects(m.t.Context(), visit)} {
		if err != nil && !plan.IsStale(err) {
			m.t.Fatal(err)
		}
	}
}

func runFollowModel(t *testing.T, seed uint64, hasRetries, hasSingleHolders bool) *followModel {
	m := newFollowModel(t, seed, hasRetries)
	m.runSteps(hasSingleHolders)
	return m
}

func newFollowModel(t *testing.T, seed uint64, hasRetries bool) *followModel {
	random := rand.New(rand.NewPCG(seed, 1))
	pageBytes := []int64{500, 3000, 8 << 20}[random.IntN(3)]
	limits := tail.Limits{GenerationSize: 1, GetPageBytes: func() int64 { return pageBytes }}
	if hasRetries && seed%3 == 0 {
		limits.LoggedPushCount = 32
	}
	m := &followModel{
		followTest: newFollowTestWithLimits(t, limits), random: random, hasRetries: hasRetries,
		passed: map[string]bool{}, sent: map[string]bool{}, undecided: map[string]bool{},
	}
	if pageBytes > 1<<20 && seed%2 == 0 {
		m.setPhaseDivisor(20_000)
	}
	return m
}

func (m *followModel) runSteps(hasSingleHolders bool) {
	t, random := m.t, m.random
	for range 30 {
		// Many steps between two polls are a pause.
		for range []int{1, 1, 3, 12}[random.IntN(4)] {
			m.changeCluster()
			if hasSingleHolders && random.IntN(2) == 0 {
				m.keepOneHolder(random.IntN(3) == 0)
			}
		}
		if random.IntN(8) == 0 {
			m.resumeFollower()
			m.passed = map[string]bool{}
		}
		m.readFollower()
	}
	if hasSingleHolders {
		m.listOneHolder()
	}
	m.isActive = true
	for range 3 {
		m.readFollower()
	}
	for _, number := range slices.Concat(m.acknowledged...) {
		if line := fmt.Sprint(number); !m.sent[line] && !m.undecided[line] {
			t.Errorf("line %s was neither sent nor reported", line)
		}
	}
}

func TestFollowerModelSendsOrReportsEachEntryOnce(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	sentCount, undecidedCount := 0, 0
	for seed := range *followSeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			m := runFollowModel(t, seed, true, false)
			sentCount += len(m.sent)
			undecidedCount += len(m.undecided)
		})
	}
	if t.Logf("%d lines were sent, and %d reported", sentCount, undecidedCount); undecidedCount > sentCount/5 {
		t.Error("expected at most a fifth as many reports as sent lines")
	}
}

func TestFollowerModelReportsNothingWithoutRetries(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for seed := range *followSeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			if m := runFollowModel(t, seed, false, false); len(m.undecided) > 0 {
				t.Errorf("the lines %q were reported", slices.Sorted(maps.Keys(m.undecided)))
			}
		})
	}
}

func TestFollowerModelSendsOrReportsEachWithheldEntryOnce(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for seed := range *followSeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			hasRetries := seed%4 < 2
			if m := runFollowModel(t, seed, hasRetries, true); !hasRetries && len(m.undecided) > 0 {
				t.Errorf("the lines %q were reported", slices.Sorted(maps.Keys(m.undecided)))
			}
		})
	}
}
