package replica

import (
	"math"
	"math/rand/v2"
	"reflect"
	"testing"
	"time"

	"ringlog/internal/model"
)

// mutateValue replaces each part of value with the probability 1/period.
func mutateValue(random *rand.Rand, value reflect.Value, period int, ids []model.ID) {
	numbers := []uint64{0, 1, 2, 3, 7, math.MaxInt64, math.MaxInt64 + 1, math.MaxUint64 - 1, math.MaxUint64}
	number := numbers[random.IntN(len(numbers))]
	switch kind := value.Kind(); {
	case !value.CanSet():
	case kind == reflect.Struct:
		for index := range value.NumField() {
			mutateValue(random, value.Field(index), period, ids)
		}
	case kind == reflect.Array:
		for index := range value.Len() {
			mutateValue(random, value.Index(index), period, ids)
		}
	case random.IntN(period) != 0:
	case value.Type() == reflect.TypeFor[model.IDSet]():
		value.Set(reflect.ValueOf(model.NewIDSet(ids[random.IntN(len(ids))], model.ID{Writer: ids[0].Writer, Sequence: number >> 1})))
	case kind == reflect.Bool:
		value.SetBool(!value.Bool())
	case value.CanInt():
		value.SetInt(int64(number))
	case value.CanUint():
		value.SetUint(number)
	case kind == reflect.String:
		value.SetString([]string{"", testTenant, "\x00"}[random.IntN(3)])
	default:
		value.SetZero()
	}
}

// A record reaches every replica, and a summary two of them. A panic in their handlers ends the node, so no content may cause one.
func TestArbitraryRecordsAndSummariesCauseNoPanic(t *testing.T) {
	for seed := range uint64(200) {
		random, p := rand.New(rand.NewPCG(seed, 0)), newTestPartition(t)
		ids := []model.ID{p.appendRecord(allRanks...).ID}
		for range 40 {
			node := p.nodes[random.IntN(len(p.nodes))]
			switch random.IntN(6) {
			case 0:
				node.isStopped = !node.isStopped
			case 1:
				header := p.newHeader()
				id := header.ID
				mutateValue(random, reflect.ValueOf(&header).Elem(), 3, ids)
				header.ID, ids = id, append(ids, id)
				_ = node.Append(header, nil, func(Vote, error) {}) // A refusal is fine.
			default:
				summary := *node.peers[random.IntN(2)].summary
				summary.Sequence++
				mutateValue(random, reflect.ValueOf(&summary).Elem(), 8, ids)
				node.Receive(summary)
			}
			p.runEvents()
			p.runFor([]time.Duration{0, TickInterval, time.Second, 4 * time.Second}[random.IntN(4)])
			node.GetStatus()
		}
	}
}
