package tenant

import (
	"errors"
	"net/url"
	"strings"
)

// URLList holds comma-separated HTTP URLs. They may contain passwords, so String and all errors omit those.
type URLList string

var errInvalidURL = errors.New("expected http or https URLs, separated by commas, such as http://alertmanager:9093")

// ParseURLs returns the elements of l.
func (l URLList) ParseURLs() (urls []*url.URL, _ error) {
	if l == "" {
		return nil, nil
	}
	for text := range strings.SplitSeq(string(l), ",") {
		parsed, err := url.Parse(strings.TrimSpace(text))
		if err != nil || parsed.Hostname() == "" || parsed.Scheme != "http" && parsed.Scheme != "https" {
			return nil, errInvalidURL
		}
		urls = append(urls, parsed)
	}
	return urls, nil
}

func (l URLList) String() string {
	urls, _ := l.ParseURLs() // An invalid list has no safe text.
	var texts []string
	for _, parsed := range urls {
		texts = append(texts, parsed.Redacted())
	}
	return strings.Join(texts, ",")
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (l *URLList) UnmarshalText(text []byte) error {
	*l = URLList(text)
	_, err := l.ParseURLs()
	return err
}
