package api

import (
	"net/http"

	"ringlog/internal/ui"
)

// signInPattern is public, since the web page needs it to get a token.
const signInPattern = "GET /sign-in"

func (s *server) serveSignIn(writer http.ResponseWriter, request *http.Request) error {
	signIn, err := s.OIDC.GetSignIn(request.Context())
	if err != nil {
		return err
	}
	return writeJSON(writer, request, signIn)
}

func (s *server) serveWebFile(writer http.ResponseWriter, request *http.Request) error {
	ui.ServeFile(writer, request, s.OIDC.GetTokenURL())
	return nil
}
