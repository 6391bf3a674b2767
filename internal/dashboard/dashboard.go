// Package dashboard serves the web page for operators, approvers and tenants.
//
// The page is static and public. It calls the JSON API with the token that its
// user enters, so it shows only what that token may read. The one addition to
// the API is a compact summary of every cell, for the fleet map.
package dashboard

import (
	"embed"
	"io/fs"
	"net/http"
)

// Prefix is the path below which the page's files are served.
const Prefix = "/dashboard/"

//go:embed static
var files embed.FS

// NewPageHandler returns the handler of the paths below Prefix.
func NewPageHandler() http.Handler {
	root, _ := fs.Sub(files, "static") // It fails only for an invalid path.
	fileServer := http.StripPrefix(Prefix, http.FileServerFS(root))
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		header := writer.Header()
		header.Set("Content-Security-Policy", "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'")
		header.Set("X-Content-Type-Options", "nosniff")
		header.Set("Referrer-Policy", "no-referrer")
		header.Set("Cache-Control", "no-cache")
		fileServer.ServeHTTP(writer, request)
	})
}
