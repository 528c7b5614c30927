package bucket

import (
	"bytes"
	"encoding/xml"
	"fmt"
	"io"
	"net/http"
	"strings"
)

// maxErrorBodyBytes bounds what is read of a response that should be an error document or empty.
const maxErrorBodyBytes = 64 << 10

// checkResponse returns an error unless response is the one that S3 gives when request succeeds.
func checkResponse(request *http.Request, response *http.Response) error {
	isListing := request.URL.RawQuery != ""
	isOK := response.StatusCode == http.StatusOK
	if request.Method == http.MethodGet && !isListing && isObjectResponse(request, response) {
		return nil
	}
	bodyReader := io.LimitReader(response.Body, maxErrorBodyBytes)
	if isListing && isOK {
		bodyReader = io.LimitReader(response.Body, maxListPageBytes)
	}
	body, err := io.ReadAll(bodyReader)
	if err != nil {
		return err
	}
	switch {
	case isListing && isOK && isListingPage(body),
		request.Method == http.MethodPut && isOK && response.Header.Get("ETag") != "" && len(bytes.TrimSpace(body)) == 0,
		request.Method == http.MethodDelete && response.StatusCode == http.StatusNoContent:
		response.Body.Close()
		response.Body = io.NopCloser(bytes.NewReader(body))
		return nil
	}
	var document struct {
		XMLName       xml.Name `xml:"Error"`
		Code, Message string
	}
	if xml.Unmarshal(body, &document) != nil {
		document.Code = ""
	}
	return &ResponseError{response.StatusCode, document.Code, document.Message, response.Header.Get("Content-Type")}
}

// isObjectResponse reports whether the header of response announces the object or range that request asked for.
func isObjectResponse(request *http.Request, response *http.Response) bool {
	byteRange, isRangeRead := strings.CutPrefix(request.Header.Get("Range"), "bytes=")
	switch response.StatusCode {
	case http.StatusNotModified:
		return request.Header.Get("If-None-Match") != ""
	case http.StatusPartialContent:
		firstByte, _, _ := strings.Cut(byteRange, "-")
		return isRangeRead && strings.HasPrefix(response.Header.Get("Content-Range"), "bytes "+firstByte+"-")
	case http.StatusOK:
		isWholeObjectRead := !isRangeRead || byteRange == fmt.Sprint("0-", response.ContentLength-1)
		// The static page of a web server has an ETag too.
		return isWholeObjectRead && response.Header.Get("ETag") != "" && !strings.HasPrefix(response.Header.Get("Content-Type"), "text/html")
	}
	return false
}

// isListingPage is needed because any XML document decodes as an empty listing.
func isListingPage(body []byte) bool {
	decoder := xml.NewDecoder(bytes.NewReader(body))
	for {
		token, err := decoder.Token()
		if err != nil {
			return false
		}
		if root, isElement := token.(xml.StartElement); isElement {
			return root.Name.Local == "ListBucketResult"
		}
	}
}
