package node

import (
	"cmp"
	"net/http"
	"runtime/pprof"
	"strconv"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/transport/keys"
)

// profiler serves "go tool pprof", and with keys only to admins. It does without
// net/http/pprof, whose mere import would open the profiler on the default mux
// of every program that embeds a node.
func profiler(ring *keys.Ring) http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /debug/pprof/profile", profileCPU)
	for _, profile := range pprof.Profiles() {
		mux.HandleFunc("GET /debug/pprof/"+profile.Name(), func(w http.ResponseWriter, r *http.Request) {
			debug, _ := strconv.Atoi(r.FormValue("debug"))
			_ = profile.WriteTo(w, debug) // fails only if the client has left
		})
	}
	if ring == nil {
		return mux
	}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch grant := ring.Grant(api.Bearer(r)); {
		case grant == nil:
			w.Header().Set("WWW-Authenticate", "Bearer")
			http.Error(w, "the profiler needs an admin's token", http.StatusUnauthorized)
		case !grant.Has(api.RoleAdmin):
			http.Error(w, "the profiler needs an admin's token", http.StatusForbidden)
		default:
			mux.ServeHTTP(w, r)
		}
	})
}

func profileCPU(w http.ResponseWriter, r *http.Request) {
	if err := pprof.StartCPUProfile(w); err != nil {
		http.Error(w, err.Error(), http.StatusConflict)
		return
	}
	defer pprof.StopCPUProfile()
	seconds, _ := strconv.Atoi(r.FormValue("seconds"))
	select {
	case <-time.After(time.Duration(cmp.Or(seconds, 30)) * time.Second):
	case <-r.Context().Done():
	}
}
