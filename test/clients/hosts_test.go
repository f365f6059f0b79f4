package clients_test

import (
	"context"
	"io"
	"net"
	"net/http"
	"os/exec"
	"regexp"
	"strconv"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/ops/chaos/cluster"
	"github.com/keelhaul/keelhaul/internal/transport/keys"
	"github.com/keelhaul/keelhaul/test/cluster/clustertest"
	"github.com/keelhaul/keelhaul/test/must"
)

// manyActors is enough for every node to host several, so that their sends share batches.
const manyActors = 48

// failHostsUnder has a program send to many actors by one address, with the narrowest
// of tokens, while one of their hosts is killed and then another is paused.
func failHostsUnder(t *testing.T, newProgram func() *exec.Cmd) {
	parcelwise := clustertest.Build(t, "examples/parcelwise")
	t.Run("given one node", func(t *testing.T) { // which is the one that is killed
		c := clustertest.Start(t, cluster.Config{Program: parcelwise, Secure: true})
		failHosts(t, c, newProgram(), c.Nodes[0].URL)
	})
	t.Run("behind a load balancer", func(t *testing.T) {
		silent := listen(t) // it never accepts, so the nodes' own address hangs as behind a firewall
		args := []string{"--advertise-url", "https://" + silent.Addr().String(), "--api-hosts", "127.0.0.1"}
		c := clustertest.Start(t, cluster.Config{Program: parcelwise, Secure: true, Args: args})
		balancer := listen(t)
		go balance(balancer, c.Nodes)
		failHosts(t, c, newProgram(), "https://"+balancer.Addr().String())
	})
}

func failHosts(t *testing.T, c *cluster.Cluster, program *exec.Cmd, url string) {
	sender, reader := shipmentToken(t, c, api.RoleSend), shipmentToken(t, c, api.RoleRead)
	program.Args = append(program.Args, c.Keys.Path(keys.CAFile), sender, reader, strconv.Itoa(manyActors), url)
	during(t, program, manyActors, func(ctx context.Context, turns *tally) {
		for _, n := range c.Nodes {
			for !hasHadBatch(t, c, n) {
				turns.await(ctx, t, "before "+n.Name+" had a batch")
			}
		}
		turns.await(ctx, t, "before any fault")
		killed, paused := c.Nodes[0], c.Nodes[1]
		killed.Kill()
		turns.await(ctx, t, "while a host was dead")
		must.Do(t, killed.Start())
		must.Do(t, c.AwaitWhole(ctx))
		turns.await(ctx, t, "after it was back")

		paused.Pause()
		turns.await(ctx, t, "while a host was paused")
		paused.Resume()
		must.Do(t, c.AwaitWhole(ctx))
		turns.await(ctx, t, "after it woke")
	})
}

// shipmentToken returns a token with one role for one type, once every node knows it.
func shipmentToken(t *testing.T, c *cluster.Cluster, role api.Role) string {
	token, err := c.Keys.AddToken(api.Grant{Name: string(role), Roles: []api.Role{role}, Types: []string{"shipment"}}, time.Time{})
	must.Do(t, err)
	awaitKeys(t, c)
	return token
}

func awaitKeys(t *testing.T, c *cluster.Cluster) {
	want, err := c.Keys.Fingerprint()
	must.Do(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	for _, n := range c.Nodes {
		for has := (api.Keys{}); has.Fingerprint != want; time.Sleep(20 * time.Millisecond) {
			must.Do(t, n.Get(ctx, "/v1/keys", &has))
		}
	}
}

var someBatch = regexp.MustCompile(`keelhaul_http_request_duration_seconds_count\{route="batch"\} [1-9]`)

func hasHadBatch(t *testing.T, c *cluster.Cluster, n *cluster.Node) bool {
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, n.URL+"/metrics", nil)
	must.Do(t, err)
	c.Credentials.Authorize(request)
	response, err := (&http.Transport{TLSClientConfig: c.Credentials.TLS, DisableKeepAlives: true}).RoundTrip(request)
	must.Do(t, err)
	defer response.Body.Close()
	metrics, err := io.ReadAll(response.Body)
	must.Do(t, err)
	return someBatch.Match(metrics)
}

func listen(t *testing.T) net.Listener {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	must.Do(t, err)
	t.Cleanup(func() { l.Close() })
	return l
}

// balance gives each connection to the next node, whatever its health, until the listener is closed.
func balance(l net.Listener, nodes []*cluster.Node) {
	for i := 0; ; i++ {
		client, err := l.Accept()
		if err != nil {
			return
		}
		go func() {
			defer client.Close()
			node, err := net.Dial("tcp", nodes[i%len(nodes)].HTTP)
			if err != nil {
				return
			}
			go func() {
				defer node.Close()
				_, _ = io.Copy(node, client)
			}()
			_, _ = io.Copy(client, node)
		}()
	}
}
