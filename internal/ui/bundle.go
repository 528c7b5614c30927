package ui

import (
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"regexp"
	"strings"
	"sync"
)

// A balancer may send each request to a node of another release. The response of PagePattern therefore contains the
// style sheet and all modules. The modules use only the two forms of import and export below, and have no cycle.
var (
	importPattern = regexp.MustCompile(`(?m)^import (\{[^}]*\}) from "\./(\w+)\.js";`)
	exportPattern = regexp.MustCompile(`(?m)^export ((?:async )?(?:function|const|class) (\w+))`)
)

// page is index.html with its script and style sheet.
type page struct {
	html string
	// scriptSource and styleSource permit those in a Content-Security-Policy.
	scriptSource, styleSource string
}

var getPage = sync.OnceValue(func() page {
	script, style := "const modules = {};\n"+bundleModule("main", map[string]bool{}), readFile("static/style.css")
	inliner := strings.NewReplacer(
		`<link rel="stylesheet" href="static/style.css">`, "<style>"+style+"</style>",
		`<script type="module" src="static/main.js">`, `<script type="module">`+script)
	return page{inliner.Replace(readFile("index.html")), formatHashSource(script), formatHashSource(style)}
})

// bundleModule returns the code of the module name in a block, after the imported modules that are not in isBundled.
func bundleModule(name string, isBundled map[string]bool) string {
	if isBundled[name] {
		return ""
	}
	isBundled[name] = true
	var code strings.Builder
	source := readFile("static/" + name + ".js")
	for _, match := range importPattern.FindAllStringSubmatch(source, -1) {
		code.WriteString(bundleModule(match[2], isBundled))
	}
	var exportedNames []string
	for _, match := range exportPattern.FindAllStringSubmatch(source, -1) {
		exportedNames = append(exportedNames, match[2])
	}
	source = exportPattern.ReplaceAllString(importPattern.ReplaceAllString(source, "const $1 = modules.$2;"), "$1")
	fmt.Fprintf(&code, "{\n%smodules.%s = { %s };\n}\n", source, name, strings.Join(exportedNames, ", "))
	return code.String()
}

func readFile(name string) string {
	content, err := files.ReadFile(name)
	if err != nil {
		panic(fmt.Errorf("the page refers to a file that is not embedded: %w", err))
	}
	return string(content)
}

func formatHashSource(text string) string {
	hash := sha256.Sum256([]byte(text))
	return "'sha256-" + base64.StdEncoding.EncodeToString(hash[:]) + "'"
}
