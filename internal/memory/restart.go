package memory

import (
	"context"
	"errors"
	"fmt"
)

// Most tasks learn their size only while they run. Tasks that waited for more memory while they held some would wait for
// each other, so a running task only calls TryGrow. If that fails, the task drops its partial work, releases its reservation,
// waits for the larger size, and runs again.

// restartError asks the RunWithRestart of reservation for another attempt. It names the reservation because the calls nest: the
// restart of a query passes through the call that accounts for the labels of its current entry.
type restartError struct {
	reservation          *Reservation
	totalBytes, priority int64
}

func (e *restartError) Error() string {
	return fmt.Sprintf("the task must restart with %d bytes of memory", e.totalBytes)
}

// NewRestartError returns the error that makes RunWithRestart release r, wait for totalBytes with priority, and run its task again.
func (r *Reservation) NewRestartError(totalBytes, priority int64) error {
	return &restartError{reservation: r, totalBytes: totalBytes, priority: priority}
}

// IsRestartError reports whether err wraps a result of r.NewRestartError.
func (r *Reservation) IsRestartError(err error) bool { return r.findRestartError(err) != nil }

func (r *Reservation) findRestartError(err error) *restartError {
	if restart, isRestart := errors.AsType[*restartError](err); isRestart && restart.reservation == r {
		return restart
	}
	return nil
}

// RunWithRestart is Reserve followed by run, and repeats both while run returns a restart error of its reservation. It returns
// any other result of run, or the cause of ctx.
//
// Like Reserve, it lowers each size to GetMaxBytes, so run must finish with that much. Before run returns a restart error, it
// releases its CPU slot and its memory of later classes. Every attempt gets the same reservation. The caller releases it after
// the last one, because a result may outlive run.
func (m *Manager) RunWithRestart(ctx context.Context, request Request, run func(*Reservation) error) error {
	reservation := m.NewReservation(request.Class, request.Tenant)
	for ctx.Err() == nil {
		if err := reservation.Grow(ctx, min(request.Bytes, m.GetMaxBytes(request.Class)), request.Priority); err != nil {
			return err
		}
		err := run(reservation)
		restart := reservation.findRestartError(err)
		if restart == nil {
			return err
		}
		reservation.Release()
		request.Bytes, request.Priority = restart.totalBytes, restart.priority
	}
	return context.Cause(ctx)
}
