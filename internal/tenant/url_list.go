package tenant

import (
	"errors"
	"fmt"
	"net/url"
	"strings"

	"go.yaml.in/yaml/v3"

	"ringlog/internal/redact"
)

// URLList holds comma-separated HTTP URLs. Their user information and queries may be secrets, so String and all errors omit those.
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
		texts = append(texts, redact.URL(parsed.String()))
	}
	return strings.Join(texts, ",")
}

// UnmarshalYAML is UnmarshalText for an operator's input. It refuses a result of String that has lost a secret, as in a copied response.
func (l *URLList) UnmarshalYAML(node *yaml.Node) error {
	if node.Kind != yaml.ScalarNode {
		return errInvalidURL
	}
	urls, err := URLList(node.Value).ParseURLs()
	for _, parsed := range urls {
		if text := parsed.String(); (parsed.User != nil || parsed.RawQuery != "") && redact.URL(text) == text {
			return fmt.Errorf("the URL %s has a placeholder instead of its credentials", text)
		}
	}
	*l = URLList(node.Value)
	return err
}

// RedactURLs returns o without the secrets of its receivers.
func (o Overrides) RedactURLs() Overrides {
	o.AlertmanagerURLs, o.RemoteWriteURLs = URLList(o.AlertmanagerURLs.String()), URLList(o.RemoteWriteURLs.String())
	return o
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (l *URLList) UnmarshalText(text []byte) error {
	*l = URLList(text)
	_, err := l.ParseURLs()
	return err
}
