// Package deploy_test starts clusters with the very command lines, variables and
// settings of the files in deploy/. Only paths and addresses are replaced.
package deploy_test

import (
	"crypto/tls"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/test/cluster/clustertest"
)

// machine stands in for a host or a pod.
type machine struct {
	*testing.T
	number     int
	subnet, ip string
	dir, keys  string
}

func (m machine) must(err error) {
	m.Helper()
	if err != nil {
		m.Fatal(err)
	}
}

func (m machine) read(file string) string {
	text, err := os.ReadFile(filepath.Join("../../deploy", file))
	m.must(err)
	return string(text)
}

// after returns the rest of a file's line that begins so.
func (m machine) after(file, start string) string {
	return regexp.MustCompile("(?m)^" + start + "(.*)").FindStringSubmatch(m.read(file))[1]
}

func (m machine) runDir() string {
	dir, err := os.MkdirTemp("/dev/shm", "keelhaul-test-")
	m.must(err)
	m.Cleanup(func() { os.RemoveAll(dir) })
	return dir
}

// launch is how a platform would start a node, and what it would ask of it.
type launch struct {
	args, env, probes []string
	names             []string // by which clients reach it
	zone              string
	keyHosts          string // for "keys new --hosts"
	init              string // the platform's own command, if it founds the cluster
}

func systemd(m machine) launch {
	settings := strings.NewReplacer("n1", fmt.Sprint("n", m.number), "listen: 10.0.0.1", "listen: "+m.ip, "0.0.0.0", m.ip, "10.0.0.", m.subnet)
	m.must(os.WriteFile(m.dir+"/node.yaml", []byte(settings.Replace(m.read("node.yaml"))), 0o600))
	paths := strings.NewReplacer("/etc/parcelwise/keys", m.keys, "/etc/parcelwise", m.dir, "/var/lib/parcelwise", m.dir+"/data", "/run/parcelwise", m.runDir())
	return launch{args: strings.Fields(paths.Replace(m.after("parcelwise.service", "ExecStart=")))[1:], env: strings.Fields(m.after("parcelwise.service", "Environment=")), zone: "a"}
}

func image(m machine) (l launch) {
	m.must(json.Unmarshal([]byte(m.after("Dockerfile", "CMD ")), &l.args))
	l.env = strings.Fields(strings.NewReplacer("/data", m.dir+"/data", "0.0.0.0", m.ip).Replace(m.after("Dockerfile", "ENV ")))
	return l
}

// docker adds the variables that deploy/README.md gives to "docker run".
func docker(m machine) launch {
	l := image(m)
	local := strings.NewReplacer("n1", fmt.Sprint("n", m.number), "LISTEN=10.0.0.1", "LISTEN="+m.ip, "10.0.0.", m.subnet, "/keys", m.keys)
	for _, match := range regexp.MustCompile(`-e (KEELHAUL_\S+)`).FindAllStringSubmatch(m.read("README.md"), -1) {
		l.env = append(l.env, local.Replace(match[1]))
	}
	return l
}

func TestCommandLines(t *testing.T) {
	parcelwise, keelhaul := clustertest.Build(t, "examples/parcelwise"), clustertest.Build(t, "cmd/keelhaul")
	for name, platform := range map[string]func(machine) launch{"systemd": systemd, "docker": docker, "kubernetes": kubernetes, "chart": chart} {
		t.Run(name, func(t *testing.T) {
			logs := t.TempDir()
			t.Cleanup(func() { clustertest.ShowLogs(t, logs) })
			m := machine{T: t, subnet: fmt.Sprintf("127.%d.%d.", 1+rand.IntN(254), rand.IntN(256)), keys: t.TempDir()}
			operate := func(line string) []byte {
				cmd := exec.Command(keelhaul, strings.Fields(line)...)
				cmd.Env = []string{"KEELHAUL_URL=" + m.subnet + "1:7700"}
				output, err := cmd.CombinedOutput()
				if err != nil {
					t.Fatalf("keelhaul %s: %v\n%s", line, err, output)
				}
				return output
			}
			var first launch
			for m.number = 3; m.number >= 1; m.number-- {
				m.ip, m.dir = fmt.Sprint(m.subnet, m.number), t.TempDir()
				first = platform(m)
				if m.number == 3 && first.keyHosts != "" {
					operate("keys new " + m.keys + " --hosts " + first.keyHosts)
				} else if m.number == 3 {
					operate("keys new " + m.keys)
				}
				m.start(parcelwise, first, fmt.Sprintf("%s/%d.log", logs, m.number))
			}
			admin := " --ca " + m.keys + "/ca.crt --token-file " + m.keys + "/admin.token"
			if first.init == "" {
				operate("init --nodes 3 --wait 90s" + admin)
			} else {
				operate(first.init)
				operate(first.init) // as at a second install on the same volumes
			}
			operate(`send shipment/box payment {"cents":1} --timeout 90s` + admin)

			var status api.Cluster
			m.must(json.Unmarshal(operate("status --json"+admin), &status))
			if got := status.Nodes[0].Zone; got != first.zone {
				t.Errorf("the first node is in zone %q, want %q", got, first.zone)
			}

			trust, err := api.Trusting(m.keys + "/ca.crt")
			m.must(err)
			for _, name := range first.names {
				conn, err := tls.Dial("tcp", m.ip+":7700", &tls.Config{RootCAs: trust.RootCAs, ServerName: name})
				m.must(err)
				conn.Close()
			}
			for _, url := range first.probes {
				response, err := api.Credentials{TLS: trust}.Client(&http.Transport{}).Get(url)
				m.must(err)
				if response.Body.Close(); response.StatusCode != http.StatusOK {
					t.Errorf("%s answered %s", url, response.Status)
				}
			}
		})
	}
}

func (m machine) start(program string, l launch, logFile string) {
	log, err := os.Create(logFile)
	m.must(err)
	defer log.Close()
	cmd := exec.Command(program, l.args...)
	cmd.Env, cmd.Stderr, cmd.SysProcAttr = l.env, log, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	m.must(cmd.Start())
	m.Cleanup(func() {
		m.must(cmd.Process.Signal(syscall.SIGTERM))
		m.must(cmd.Wait())
	})
}
