package test

import (
	"crypto/tls"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/files"
	"github.com/keelhaul/keelhaul/internal/ops/chaos/cluster"
	"github.com/keelhaul/keelhaul/internal/transport/keys"
	"github.com/keelhaul/keelhaul/test/must"
)

func TestEveryConnectionTakesTLSAndAPassword(t *testing.T) {
	t.Parallel()
	w := worldOf(t, sharedBroker(), cluster.Config{Nodes: 1, Shards: 2, Secure: true})
	must.Get(w.kafka.admin.AlterUserSCRAMs(t.Context(), nil, []kadm.UpsertSCRAM{{User: "connect", Mechanism: kadm.ScramSha512, Iterations: 4096, Password: password}}))
	newToken := func(name string) {
		token := must.Get(w.Keys.AddToken(api.Grant{Name: name, Roles: []api.Role{api.RoleSend, api.RoleRead}}, time.Time{}))
		must.Do(t, files.Replace(w.dir+"/token", []byte(token), 0o600))
	}
	newToken("first")
	must.Do(t, os.Symlink(w.Keys.Path(keys.CAFile), w.dir+"/ca.crt"))
	hook := new(receiver)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(rw http.ResponseWriter, r *http.Request) {
		if api.Bearer(r) != password {
			t.Errorf("the webhook got the token %q", api.Bearer(r))
		}
		hook.ServeHTTP(rw, r)
	}))
	server.TLS = &tls.Config{Certificates: []tls.Certificate{must.Get(tls.LoadX509KeyPair(inScratch("both.pem"), inScratch("both.pem")))}}
	server.StartTLS()
	defer server.Close()
	right := fmt.Sprintf(`
keelhaul: {urls: [$URLS], ca: ca.crt, token: {file: token}}
kafka:
  brokers: [%s]
  tls: {ca: $PEM, cert: $PEM, key: $PEM}
  sasl: {mechanism: SCRAM-SHA-512, user: connect, password: {file: password}}
`, w.kafka.secure) + paymentsIn + "sinks:\n" + toPostgres + toTopic + toWebhookURL + server.URL + "\n    tls: {ca: $PEM}\n    token: {file: password}"

	w.configure(right)
	c := w.run()
	w.produce(payment("a", 1))
	w.wantRows(paid, "[[a 1]]")

	// Records wait for a new token, and none becomes a dead letter.
	must.Do(t, w.Keys.RevokeToken("first"))
	c.says("$NAME-in: asking Keelhaul")
	w.produce(payment("a", 2), payment("a", 4))
	c.says("waits for shipment/a")
	newToken("second")
	w.wantRows(paid, "[[a 7]]")
	eventually(t, "[[a 7]]", hook.rows)
	c.says("ready\n", `keelhaul_connect_dead_letters_total{name="$NAME-in"} 0`)

	w.configure(strings.Replace(right, "SCRAM-SHA-512", "plain", 1))
	w.command(0, "-in: ok", "check")
	for _, wrong := range [][3]string{
		{"connect, password: {file: password}", "connect, password: guess", "SASL_AUTHENTICATION_FAILED"},
		{"tls: {ca: $PEM, cert", "tls: {ca: ca.crt, cert", "unknown authority"},
		{"', password: {file: password}", "', password: guess", "password authentication failed"},
		{"{file: token}", "guess", "unauthenticated"},
		{"message: payment", "message: paymnet", "paymnet"},
		{"$NAME.dead", "$NAME.daed", ".daed: UNKNOWN_TOPIC"},
		{", gate]", ", booking]", "has no feed"},
	} {
		w.configure(strings.Replace(right, wrong[0], wrong[1], 1))
		if said := w.command(1, wrong[2], "check"); strings.Contains(said, "guess") {
			t.Errorf("the check shows a secret: %s", said)
		}
	}
}
