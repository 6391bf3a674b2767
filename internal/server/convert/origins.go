package convert

import (
	"net/url"
	"slices"
	"strings"
)

const (
	maxOrigins  = 1000
	maxURLBytes = 2048
)

// ParseOrigin returns the scheme, the host and the port of an HTTP URL, in lower case and without a default port. It also returns the rest.
func (c *Checker) ParseOrigin(field, text string) (origin, rest string) {
	c.CheckLength(field, text, maxURLBytes)
	parsed, err := url.Parse(text)
	if err != nil || parsed.Scheme != "http" && parsed.Scheme != "https" || parsed.Hostname() == "" || parsed.User != nil {
		c.Fail(field, "must be an http or https URL with a host, and without a user")
		return "", ""
	}
	defaultPort := map[string]string{"http": ":80", "https": ":443"}[parsed.Scheme]
	return parsed.Scheme + "://" + strings.TrimSuffix(strings.ToLower(parsed.Host), defaultPort), parsed.RequestURI()
}

func (c *Checker) convertOrigins(field string, texts []string) (origins []string) {
	c.CheckCount(field, len(texts), maxOrigins)
	for _, text := range texts {
		origin, rest := c.ParseOrigin(field, text)
		if rest != "/" || strings.Contains(origin, "*") {
			c.Fail(field, "has %.100q, expected an origin without a path or a wildcard, such as https://hooks.example.com", text)
		}
		origins = append(origins, origin)
	}
	return slices.Compact(slices.Sorted(slices.Values(origins)))
}
