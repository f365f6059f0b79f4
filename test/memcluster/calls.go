package memcluster

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
)

// Calls lists all pending calls, as the node sees them.
func (n *Node) Calls() (all api.CallList) {
	n.cluster.t.Helper()
	for first := true; first || all.Next != ""; first = false {
		var page api.CallList
		status, body := n.Get("/v1/calls?after=" + all.Next)
		if n.cluster.Must(json.Unmarshal([]byte(body), &page)); status != http.StatusOK || len(page.Unreachable) > 0 {
			n.cluster.t.Fatalf("listing calls: %s", body)
		}
		page.Calls = append(all.Calls, page.Calls...)
		all = page
	}
	return all
}

// ReleaseCalls ends the hold that follows a restore or a recovery, if there is one, and gives the calls time to leave.
func (n *Node) ReleaseCalls() {
	c := n.cluster
	c.t.Helper()
	var cluster api.Cluster
	_, body := n.Get("/v1/cluster")
	if c.Must(json.Unmarshal([]byte(body), &cluster)); cluster.CallsHeld == "" {
		return
	}
	response, err := c.HTTP.Post(n.URL+"/v1/calls/release", "application/json", strings.NewReader(fmt.Sprintf(`{"hold": %q}`, cluster.CallsHeld)))
	c.Must(err)
	defer response.Body.Close()
	if answer, _ := io.ReadAll(response.Body); response.StatusCode != http.StatusOK {
		c.t.Fatalf("releasing calls: %s", answer)
	}
	time.Sleep(5 * time.Second)
}
