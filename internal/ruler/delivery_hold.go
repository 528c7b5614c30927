package ruler

import (
	"context"
	"errors"
	"net/http"

	"ringlog/internal/bucket"
	"ringlog/internal/wait"
)

// A restored cluster may be a drill beside its original, with the same receivers and no new lines. It evaluates its rules, but
// sends nothing while deliveryHoldKey exists. Only a restore creates that object, before any node starts.

const deliveryHoldKey = "rules/delivery-hold"

// DeliveryHoldAdvice tells an operator how to end the effect of HoldDeliveries.
const DeliveryHoldAdvice = "a restored cluster sends no alerts and no samples of rules, since its original may still run; " +
	"unless this is a drill, run 'ringlog admin rules confirm'"

var errDeliveryHold = errors.New(DeliveryHoldAdvice)

// HoldDeliveries keeps the nodes of a restored bucket from sending to receivers, unless no tenant has had rules.
func HoldDeliveries(ctx context.Context, store bucket.Bucket) (isHeld bool, _ error) {
	keys, err := ListDocuments(ctx, store)
	if err != nil || len(keys) == 0 {
		return false, err
	}
	return true, store.Put(ctx, deliveryHoldKey, []byte(DeliveryHoldAdvice+"\n"))
}

// readDeliveryHold makes no request once it has found no hold.
func (r *Ruler) readDeliveryHold(ctx context.Context) error {
	if r.isDeliveryAllowed.Load() {
		return nil
	}
	_, _, err := r.config.Bucket.Get(ctx, deliveryHoldKey, "")
	if errors.Is(err, bucket.ErrNotFound) {
		r.isDeliveryAllowed.Store(true)
		return nil
	}
	return err
}

func (r *Ruler) followDeliveryHold(ctx context.Context) {
	for wait.Sleep(ctx, assignmentInterval) && !r.isDeliveryAllowed.Load() {
		_ = r.readDeliveryHold(ctx) // The hold stays until a read succeeds.
	}
}

// serveConfirmation ends the effect of HoldDeliveries.
func (r *Ruler) serveConfirmation(writer http.ResponseWriter, request *http.Request) error {
	err := r.config.Bucket.Delete(request.Context(), deliveryHoldKey)
	if err == nil {
		writer.WriteHeader(http.StatusNoContent)
	}
	return err
}
