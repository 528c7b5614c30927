// Package receipt lets an HTTP client tell a node's response to its request from any other.
//
// A status proves nothing: sign-in pages, default backends and caches answer 200 or 204 too, and a misconfigured proxy
// may deliver a request to another endpoint. So the client sends a random ID, and the node returns it with the method
// and path that it served. This detects mistakes; it does not authenticate the node.
package receipt

import (
	"crypto/rand"
	"net/http"
	"net/url"
)

const (
	requestHeader = "X-Ringlog-Request-Id"
	// Header is the response header that holds the receipt.
	Header = "X-Ringlog-Receipt"
)

func formatReceipt(id, method, path string) string {
	return id + " " + method + " " + (&url.URL{Path: path}).EscapedPath()
}

// Request adds a new ID to the header of a request, and returns the expected value of Header. path is unescaped.
func Request(header http.Header, method, path string) (expected string) {
	id := rand.Text()
	header.Set(requestHeader, id)
	return formatReceipt(id, method, path)
}

// Issue adds the receipt to the response, if request asks for one.
func Issue(writer http.ResponseWriter, request *http.Request) {
	if id := request.Header.Get(requestHeader); id != "" {
		writer.Header().Set(Header, formatReceipt(id, request.Method, request.URL.Path))
	}
}
