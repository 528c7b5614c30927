// Package ui serves the built-in web page. The page is static: it calls the HTTP API like any other client.
package ui

import (
	"embed"
	"fmt"
	"net/http"
	"net/url"
	"path"
	"strings"
	"time"
)

// The routes of ServeFile.
const (
	PagePattern  = "GET /{$}"
	AssetPattern = "GET /static/{name}"
)

// contentSecurityPolicy permits only the page's own code, and the node's files and API. With Trusted Types
// required, the browser also refuses every DOM call that would parse a string as HTML.
const contentSecurityPolicy = "default-src 'none'; script-src %s; style-src %s; worker-src 'self'; img-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; " +
	"trusted-types worker; connect-src 'self'"

//go:embed index.html static
var files embed.FS

// ServeFile answers a request that matched PagePattern or AssetPattern. Unless tokenURL is empty, the page may also
// call its origin, to sign in.
func ServeFile(writer http.ResponseWriter, request *http.Request, tokenURL string) {
	header, bundled := writer.Header(), getPage()
	policy := fmt.Sprintf(contentSecurityPolicy, bundled.scriptSource, bundled.styleSource)
	if parsed, err := url.Parse(tokenURL); err == nil && parsed.Host != "" {
		policy += " " + parsed.Scheme + "://" + parsed.Host
	}
	header.Set("Content-Security-Policy", policy)
	header.Set("X-Content-Type-Options", "nosniff")
	header.Set("Referrer-Policy", "no-referrer")
	header.Set("Cache-Control", "no-cache")
	if name := request.PathValue("name"); name != "" {
		http.ServeFileFS(writer, request, files, path.Join("static", name))
		return
	}
	http.ServeContent(writer, request, "index.html", time.Time{}, strings.NewReader(bundled.html))
}
