package api

import "net/http"

func (s *server) serveQueryList(writer http.ResponseWriter, request *http.Request) error {
	list, err := s.Node.ListQueries(request.Context())
	if err != nil {
		return err
	}
	return writeJSON(writer, request, list)
}

func (s *server) serveQueryCancellation(writer http.ResponseWriter, request *http.Request) error {
	if err := s.Node.CancelQuery(request.Context(), request.PathValue("id")); err != nil {
		return err
	}
	writer.WriteHeader(http.StatusNoContent)
	return nil
}
