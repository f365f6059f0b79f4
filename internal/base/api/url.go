package api

import (
	"fmt"
	"net/url"
	"strings"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// BaseURL puts a node's address in the form that paths are appended to. A bare
// host:port means plain HTTP.
func BaseURL(address string) (string, error) {
	full := strings.TrimSpace(address)
	if !strings.Contains(full, "://") {
		full = "http://" + full
	}
	u, err := url.Parse(full)
	if err != nil || u.Host == "" || u.RawQuery != "" || (u.Scheme != "http" && u.Scheme != "https") {
		return "", fmt.Errorf("%q is not a node's address; write it like http://10.0.0.1:7700", address)
	}
	return strings.TrimRight(full, "/"), nil
}

// ActorPath is the path of an actor's state, and the stem of its other routes.
func ActorPath(a ident.Actor) string {
	key := url.PathEscape(a.Key)
	if key == "." || key == ".." { // left bare, these would be resolved as directories
		key = strings.ReplaceAll(key, ".", "%2E")
	}
	return "/v1/actors/" + url.PathEscape(a.Type) + "/" + key
}
