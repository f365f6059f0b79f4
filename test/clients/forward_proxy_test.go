package clients_test

import (
	"context"
	"encoding/base64"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/ops/chaos/cluster"
	"github.com/keelhaul/keelhaul/internal/transport/keys"
	"github.com/keelhaul/keelhaul/test/cluster/clustertest"
	"github.com/keelhaul/keelhaul/test/must"
)

// Each program checks, without calling them, which of these would go through the proxy. Then it sends through that.
const (
	noProxy = "Exact.test, .below.test,*.star.test,port.test:7700,,10.1.0.0/16,10.2.0.1:7700,fd00::/64,[fd01::1]:7700,10.3.0.0/99"
	direct  = "localhost:1 127.9.0.1:1 [::1]:1 exact.test:1 a.exact.test:1 a.below.test:1 a.star.test:1 port.test:7700 10.1.2.3:1 10.2.0.1:7700 [fd00::5]:1 [fd01::1]:7700"
	proxied = "inexact.test:1 below.test:1 star.test:1 port.test:1 10.2.0.1:1 10.3.0.1:1 [fd01::1]:1 dotted.test.:1"

	proxyInPython = `
import os, keelhaul
from urllib.parse import urlsplit
from keelhaul._proxy import proxy_for
env = os.environ
for kind in "DIRECT", "PROXIED":
    for to in (urlsplit("//" + host) for host in env[kind].split()):
        assert bool(proxy_for(to.hostname, to.port)) == (kind == "PROXIED"), to
client = keelhaul.Client("https://cluster.test:7700", token=env["TOKEN"], ca=env["CA"])
for _ in range(3):
    client.actor("shipment", "python").send("payment", {"cents": 1}, timeout=int(env["WAIT"]))`

	proxyInTypeScript = `
import { readFileSync } from "node:fs";
import { Client } from "keelhaul";
import { trusting } from "keelhaul/node";
import { proxyFor } from "./dist/proxy.js";
const { env } = process;
for (const kind of ["DIRECT", "PROXIED"]) {
  for (const host of env[kind].split(" ")) if (!proxyFor(new URL("https://" + host)) !== (kind === "DIRECT")) throw new Error(host);
}
for (const fetch of [trusting(readFileSync(env.CA, "utf8")), undefined]) {
  const box = new Client({ urls: ["https://cluster.test:7700"], token: env.TOKEN, fetch }).actor("shipment", "typescript");
  for (let i = 0; i < 3; i++) await box.send("payment", { cents: 1 }, { timeoutMs: 1000 * env.WAIT });
}`
)

// Go reads the variables once, so its program is this test in a process of its own.
func proxyInGo(t *testing.T) {
	for hosts, want := range map[string]bool{direct: false, proxied: true} {
		for host := range strings.FieldsSeq(hosts) {
			if got := must.Get(http.ProxyFromEnvironment(&http.Request{URL: &url.URL{Scheme: "https", Host: host}})); (got != nil) != want {
				t.Errorf("%s has the proxy %v", host, got)
			}
		}
	}
	sender := must.Get(client.New(client.Config{URLs: []string{"https://cluster.test:7700"}, Token: os.Getenv("TOKEN"), TLS: must.Get(client.Trusting(os.Getenv("CA")))}))
	defer sender.Close()
	ctx, cancel := context.WithTimeout(t.Context(), must.Get(time.ParseDuration(os.Getenv("WAIT")+"s")))
	defer cancel()
	for range 3 {
		_, err := sender.Send(ctx, client.Message{Type: "shipment", Key: "go", Name: "payment", Body: []byte(`{"cents": 1}`)})
		must.Do(t, err)
	}
}

// forwardProxy alone knows where cluster.test is. To the user "ignored" it never answers.
func forwardProxy(node string) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		user, _ := base64.StdEncoding.DecodeString(strings.TrimPrefix(r.Header.Get("Proxy-Authorization"), "Basic "))
		if string(user) == "ignored:" {
			<-r.Context().Done()
			return
		}
		if r.Method != http.MethodConnect || r.Host != "cluster.test:7700" || string(user) != "me:p@ss" {
			w.WriteHeader(http.StatusProxyAuthRequired)
			return
		}
		to := must.Get(net.Dial("tcp", node))
		defer to.Close()
		from, _, _ := http.NewResponseController(w).Hijack()
		defer from.Close()
		_, _ = io.WriteString(from, "HTTP/1.1 200 Connection established\r\n\r\n")
		go io.Copy(from, to)
		_, _ = io.Copy(to, from)
	}
}

func TestClientsGoThroughTheEnvironmentsProxy(t *testing.T) {
	if os.Getenv("PROXIED") == proxied {
		proxyInGo(t)
		return
	}
	t.Parallel()
	c := clustertest.Start(t, cluster.Config{Nodes: 1, Secure: true, Args: []string{"--api-hosts", "cluster.test"}})
	proxy := httptest.NewServer(forwardProxy(strings.TrimPrefix(c.Nodes[0].URL, "https://")))
	t.Cleanup(proxy.Close)
	check := func(t *testing.T, program func() *exec.Cmd) {
		t.Parallel()
		for start, complaint := range map[string]string{"http://me:p%40ss@": "", "me:hush@": "it answered 407", "socks5://me:hush@": "must be like http://", "ignored@": "silent|timed out|deadline"} {
			wait, ca := "60", c.Keys.Path(keys.CAFile)
			if complaint != "" {
				wait = "2"
			}
			cmd := program()
			cmd.Env = append(cmd.Environ(), "HTTPS_PROXY="+start+proxy.Listener.Addr().String(), "NO_PROXY="+noProxy,
				"DIRECT="+direct, "PROXIED="+proxied, "TOKEN="+c.Credentials.Token, "CA="+ca, "NODE_EXTRA_CA_CERTS="+ca, "WAIT="+wait)
			said, err := cmd.CombinedOutput()
			if (err != nil) != (complaint != "") || !regexp.MustCompile(complaint).Match(said) || strings.Contains(string(said), "hush") {
				t.Errorf("with a proxy at %s: %v\n%s", start, err, said)
			}
		}
	}
	t.Run("Go", func(t *testing.T) {
		check(t, func() *exec.Cmd {
			return exec.Command(os.Args[0], "-test.run=^TestClientsGoThroughTheEnvironmentsProxy$")
		})
	})
	t.Run("Python", func(t *testing.T) {
		python := pythonWorkspace(t)
		check(t, func() *exec.Cmd { return python("-c", proxyInPython) })
	})
	t.Run("TypeScript", func(t *testing.T) {
		in := typeScriptWorkspace(t)
		run(t, in("node_modules/.bin/tsc"))
		check(t, func() *exec.Cmd { return in("node", "--input-type=module", "-e", proxyInTypeScript) })
	})
}
