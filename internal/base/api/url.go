package api

import (
	"cmp"
	"fmt"
	"net/url"
	"strconv"
	"strings"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/base/setting"
)

// BaseURL puts a node's address in the form that paths are appended to. A bare
// host:port means plain HTTP.
func BaseURL(address string) (string, error) {
	full := setting.Trim(address)
	if !strings.Contains(full, "://") {
		full = "http://" + full
	}
	u, err := url.Parse(full)
	if err != nil || !isHost(u) || strings.ContainsAny(full, "?#") || (u.Scheme != "http" && u.Scheme != "https") {
		return "", fmt.Errorf("%q is not a node's address; write it like http://10.0.0.1:7700", address)
	}
	return u.Scheme + strings.TrimRight(full[len(u.Scheme):], "/"), nil
}

// isHost is stricter than package url, to which a list of addresses is one host.
func isHost(u *url.URL) bool {
	_, err := strconv.ParseUint(cmp.Or(u.Port(), "80"), 10, 16)
	return err == nil && u.Host != "" && !strings.ContainsAny(u.Host, `,;"'$()<>=`) && !strings.HasSuffix(u.Host, ":")
}

// ActorPath is the path of an actor's state, and the stem of its other routes.
func ActorPath(a ident.Actor) string {
	key := url.PathEscape(a.Key)
	if key == "." || key == ".." { // left bare, these would be resolved as directories
		key = strings.ReplaceAll(key, ".", "%2E")
	}
	return "/v1/actors/" + url.PathEscape(a.Type) + "/" + key
}
