package compactor

import (
	"time"

	"ringlog/internal/model"
	"ringlog/internal/replica"
)

// agingPartition is the replica.Environment of a replica without peers, whose I/O runs when runEvents is called.
type agingPartition struct {
	*replica.Replica
	fixture     *fixture
	storage     *Compactor
	id          model.PartitionID
	payloads    map[model.ID][]byte
	events      []func()
	recordCount uint64
}

func (f *fixture) newAgingPartition(id model.PartitionID, storage *Compactor, flushAge time.Duration) *agingPartition {
	p := &agingPartition{fixture: f, storage: storage, id: id, payloads: map[model.ID][]byte{}}
	p.Replica = replica.New(replica.Config{
		Generation: 1, CreationGenerations: [...]uint64{1, 1, 1}, Writer: model.Incarnation{1},
		Policy: replica.Policy{FlushAge: flushAge, FlushBytes: 1 << 30, PublishAge: DefaultCompactionInterval, PublishBytes: 1 << 30},
	}, p, replica.State{}, nil)
	return p
}

func (p *agingPartition) schedule(event func()) { p.events = append(p.events, event) }

func (p *agingPartition) runEvents() {
	for len(p.events) > 0 {
		event := p.events[0]
		p.events = p.events[1:]
		event()
	}
}

func (p *agingPartition) AppendRecord(header replica.Header, payload []byte, done func(model.WALLocation, error)) error {
	p.payloads[header.ID] = payload
	p.schedule(func() { done(model.WALLocation{}, nil) })
	return nil
}

func (p *agingPartition) Flush(id model.ID, held []*replica.Record, done func(model.Level0Object, error)) {
	var records []record
	for _, stored := range held {
		records = append(records, record{stored.Tenant, p.payloads[stored.ID]})
	}
	p.schedule(func() { done(p.storage.Flush(p.fixture.t.Context(), p.id, id, groupRecords(records))) })
}

func (p *agingPartition) Publish(objects []model.Level0Object, done func(error)) {
	p.schedule(func() { done(p.storage.Publish(p.fixture.t.Context(), objects)) })
}

func (p *agingPartition) Pack(request replica.PackRequest, done func([]model.Level0Object, error)) {
	p.schedule(func() { done(p.storage.Pack(p.fixture.t.Context(), request)) })
}

func (p *agingPartition) SaveState(_ replica.State, done func(error)) {
	p.schedule(func() { done(nil) })
}
func (p *agingPartition) SaveNotice(_ *replica.Notice, done func(error)) {
	p.schedule(func() { done(nil) })
}
func (p *agingPartition) ReleaseRecord(stored *replica.Record)            { delete(p.payloads, stored.ID) }
func (*agingPartition) Now() time.Time                                    { return time.Now() }
func (*agingPartition) GetTimeOfDay() (time.Time, error)                  { return time.Now(), nil }
func (*agingPartition) DeleteNotice(model.ID)                             {}
func (*agingPartition) SendSummary(int, replica.Summary)                  {}
func (*agingPartition) Fetch(int, []model.ID, func(replica.Fetched))      {}
func (*agingPartition) ListUnpublished(func([]model.Level0Object, error)) {}
func (*agingPartition) ReadStopMarker(int, func(*replica.StopMarker))     {}
func (*agingPartition) ReportPossibleLoss()                               {}
