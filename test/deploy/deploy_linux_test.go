// Package deploy_test starts clusters with the very command lines, variables and
// settings of the files in deploy/. Only paths and addresses are replaced.
package deploy_test

import (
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

	"go.yaml.in/yaml/v4"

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
type launch struct{ args, env, probes []string }

func systemd(m machine) launch {
	settings := strings.NewReplacer("n1", fmt.Sprint("n", m.number), "listen: 10.0.0.1", "listen: "+m.ip, "0.0.0.0", m.ip, "10.0.0.", m.subnet)
	m.must(os.WriteFile(m.dir+"/node.yaml", []byte(settings.Replace(m.read("node.yaml"))), 0o600))
	paths := strings.NewReplacer("/etc/parcelwise/keys", m.keys, "/etc/parcelwise", m.dir, "/var/lib/parcelwise", m.dir+"/data", "/run/parcelwise", m.runDir())
	return launch{args: strings.Fields(paths.Replace(m.after("parcelwise.service", "ExecStart=")))[1:], env: strings.Fields(m.after("parcelwise.service", "Environment="))}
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

func kubernetes(m machine) launch {
	type probe struct {
		HTTPGet struct{ Scheme, Path string } `yaml:"httpGet"`
	}
	type container struct {
		Args []string
		Env  []struct {
			Name string
			From map[string]map[string]string `yaml:"valueFrom"`
		}
		Liveness  probe `yaml:"livenessProbe"`
		Readiness probe `yaml:"readinessProbe"`
	}
	var set struct {
		Spec struct {
			Template struct {
				Spec struct{ Containers []container }
			}
		}
	}
	documents := strings.Split(m.read("kubernetes.yaml"), "---\n")
	m.must(yaml.Unmarshal([]byte(documents[len(documents)-1]), &set))
	c := set.Spec.Template.Spec.Containers[0]

	fields := map[string]string{
		"status.podIP": m.ip, "metadata.namespace": "default",
		"metadata.name": fmt.Sprint("parcelwise-", m.number-1), "spec.nodeName": fmt.Sprint("machine-", m.number),
	}
	l, replacements := image(m), []string{"/keys", m.keys, "parcelwise-peers", m.subnet + "1"}
	for _, variable := range c.Env {
		value := fields[variable.From["fieldRef"]["fieldPath"]]
		l.env, replacements = append(l.env, variable.Name+"="+value), append(replacements, "$("+variable.Name+")", value)
	}
	l.args = strings.Fields(strings.NewReplacer(replacements...).Replace(strings.Join(c.Args, " ")))
	for _, p := range []probe{c.Liveness, c.Readiness} {
		l.probes = append(l.probes, strings.ToLower(p.HTTPGet.Scheme)+"://"+m.ip+":7700"+p.HTTPGet.Path)
	}
	return l
}

func TestCommandLines(t *testing.T) {
	parcelwise, keelhaul := clustertest.Build(t, "examples/parcelwise"), clustertest.Build(t, "cmd/keelhaul")
	for name, platform := range map[string]func(machine) launch{"systemd": systemd, "docker": docker, "kubernetes": kubernetes} {
		t.Run(name, func(t *testing.T) {
			logs := t.TempDir()
			t.Cleanup(func() { clustertest.ShowLogs(t, logs) })
			m := machine{T: t, subnet: fmt.Sprintf("127.%d.%d.", 1+rand.IntN(254), rand.IntN(256)), keys: t.TempDir()}
			operate := func(line string) {
				cmd := exec.Command(keelhaul, strings.Fields(line)...)
				cmd.Env = []string{"KEELHAUL_URL=" + m.subnet + "1:7700"}
				if output, err := cmd.CombinedOutput(); err != nil {
					t.Fatalf("keelhaul %s: %v\n%s", line, err, output)
				}
			}
			operate("keys new " + m.keys + map[string]string{"kubernetes": " --hosts parcelwise,parcelwise.default,parcelwise.default.svc,parcelwise.default.svc.cluster.local"}[name])

			var first launch
			for m.number = 3; m.number >= 1; m.number-- {
				m.ip, m.dir = fmt.Sprint(m.subnet, m.number), t.TempDir()
				first = platform(m)
				m.start(parcelwise, first, fmt.Sprintf("%s/%d.log", logs, m.number))
			}
			admin := " --ca " + m.keys + "/ca.crt --token-file " + m.keys + "/admin.token"
			operate("init --nodes 3 --wait 90s" + admin)
			operate(`send shipment/box payment {"cents":1} --timeout 90s` + admin)

			trust, err := api.Trusting(m.keys + "/ca.crt")
			m.must(err)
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
