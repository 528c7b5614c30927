package api

import (
	"net/http"

	"ringlog/internal/status"
)

// classifyCancellation keeps status.Canceled only if the client has left. Any other cancellation is the cluster's, and
// agents do not retry a 499.
func classifyCancellation(request *http.Request, err error) error {
	if status.GetCode(err) == status.Canceled && request.Context().Err() == nil {
		return &status.Error{Code: status.Unavailable, Cause: err}
	}
	return err
}
