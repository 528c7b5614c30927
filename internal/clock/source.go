package clock

import (
	"context"
	"time"
)

// Source is what a service needs of a Clock.
type Source interface {
	Now() time.Time
	GetEarliestTime() time.Time
	GetLatestTime() time.Time
	GetUndisputedTime(ctx context.Context) (time.Time, error)
	WaitUntilTrusted(ctx context.Context) error
}

// System trusts the wall clock. It is the default of a service that runs outside a node.
var System Source = systemSource{}

type systemSource struct{}

func (systemSource) Now() time.Time                         { return time.Now().Round(0) }
func (s systemSource) GetEarliestTime() time.Time           { return s.Now() }
func (s systemSource) GetLatestTime() time.Time             { return s.Now() }
func (systemSource) WaitUntilTrusted(context.Context) error { return nil }

func (s systemSource) GetUndisputedTime(context.Context) (time.Time, error) { return s.Now(), nil }
