package deploy_test

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"go.yaml.in/yaml/v4"

	"github.com/keelhaul/keelhaul/test/must"
)

var update = flag.Bool("update", false, "write deploy/kubernetes.yaml from the chart")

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

// containerOf returns the container of a manifest's object of that kind.
func (m machine) containerOf(manifest, kind string) container {
	for document := range strings.SplitSeq(manifest, "---\n") {
		var object struct {
			Kind string
			Spec struct {
				Template struct {
					Spec struct{ Containers []container }
				}
			}
		}
		m.must(yaml.Unmarshal([]byte(document), &object))
		if object.Kind == kind {
			return object.Spec.Template.Spec.Containers[0]
		}
	}
	m.Fatalf("there is no %s in:\n%s", kind, manifest)
	return container{}
}

// kubernetes needs no helm. Its keys are for the Service's names alone, as those of running clusters are.
func kubernetes(m machine) launch {
	l := pod(m, m.read("kubernetes.yaml"))
	l.keyHosts = strings.Join(l.names, ",")
	return l
}

// chart takes its keys' hosts from deploy/README.md, and is founded by its Job.
func chart(m machine) launch {
	manifest, err := render(m.T, "")
	m.must(err)
	l := pod(m, manifest)
	l.keyHosts = m.after("README.md", "keelhaul keys new keys --hosts ")
	job := strings.Join(m.containerOf(manifest, "Job").Args, " ")
	name := regexp.MustCompile(`--url=https://(.*?):`).FindStringSubmatch(job)[1]
	l.names = append(l.names, name)
	l.init = strings.NewReplacer(name, m.ip, "/admin/", m.keys+"/").Replace(job)
	return l
}

func pod(m machine, manifest string) launch {
	c := m.containerOf(manifest, "StatefulSet")
	l := image(m)
	l.zone = fmt.Sprint("zone-", m.number)
	fields := map[string]string{
		"status.podIP":       m.ip,
		"spec.nodeName":      fmt.Sprint("machine-", m.number),
		"metadata.name":      fmt.Sprint("parcelwise-", m.number-1),
		"metadata.namespace": "default",
		"metadata.labels['topology.kubernetes.io/zone']": l.zone,
	}
	m.must(os.MkdirAll(m.dir+"/data/lost+found", 0o700)) // a new volume is not empty
	replacements := []string{"/keys", m.keys, "/data", m.dir + "/data", "0.0.0.0", m.ip, "--join=parcelwise-peers", "--join=" + m.subnet + "1"}
	for _, variable := range c.Env {
		value := fields[variable.From["fieldRef"]["fieldPath"]]
		l.env, replacements = append(l.env, variable.Name+"="+value), append(replacements, "$("+variable.Name+")", value)
	}
	l.args = strings.Fields(strings.NewReplacer(replacements...).Replace(strings.Join(c.Args, " ")))
	for _, p := range []probe{c.Liveness, c.Readiness} {
		l.probes = append(l.probes, strings.ToLower(p.HTTPGet.Scheme)+"://"+m.ip+":7700"+p.HTTPGet.Path)
	}
	l.names = []string{"parcelwise", "parcelwise.default", "parcelwise.default.svc", "parcelwise.default.svc.cluster.local"}
	return l
}

// render returns what "helm template" says with those flags.
func render(t *testing.T, flags string) (string, error) {
	if _, err := exec.LookPath("helm"); err != nil && os.Getenv("CI") != "true" {
		t.Skip("skipped: helm is not installed")
	}
	output, err := exec.Command("helm", strings.Fields("template parcelwise ../../deploy/helm/keelhaul --kube-version 1.35.0 "+flags)...).CombinedOutput()
	return strings.ReplaceAll(string(output), "\n\n", "\n"), err // helm's versions differ in blank lines
}

func TestTheManifestIsWhatTheChartRenders(t *testing.T) {
	const file, header = "../../deploy/kubernetes.yaml", "# Generated from helm/keelhaul by: go test ./test/deploy -run Manifest -update\n"
	manifest, err := render(t, "--set init.enabled=false") // it may be applied again, when the volumes are lost
	if err != nil {
		t.Fatal(err, manifest)
	}
	if *update {
		must.Do(t, os.WriteFile(file, []byte(header+manifest), 0o644))
	}
	if string(must.Get(os.ReadFile(file))) != header+manifest {
		t.Error("kubernetes.yaml differs from the chart; change the chart, and run this test with -update")
	}
}

func TestTheChartsValues(t *testing.T) {
	for _, c := range []struct {
		flags, has, lacks string
		refused           bool
	}{
		{flags: "--kube-version 1.35.2-eks-4f2a", has: "minDomains: 3"},
		{flags: "--kube-version 1.34.9", refused: true, has: "does not tell a pod its zone"},
		{flags: "--kube-version 1.34.9 --set spread=machines", has: "podAntiAffinity", lacks: "--zone"},
		{flags: "--set spread=none", lacks: "topologyKey"},
		{flags: "--set spread=zone", refused: true, has: "spread"},
		{flags: "--set replicaCount=5", refused: true, has: "replicaCount"},
		{flags: "--set image.tag=20270108", refused: true, has: "tag"}, // from a file it would become 2.0270108e+07
		{flags: "--set image.repository=example.com/app,image.tag=v2", has: `image: "example.com/app:v2"`},
		{flags: "--set podLabels.app=other,podLabels.team=freight", has: "team: freight", lacks: "app: other"},
		{flags: "--set apiHosts={*.example.com}", has: `"--api-hosts=*.example.com"`},
		{flags: "--namespace freight --set replicas=6", has: "--nodes=6\n            - --url=https://parcelwise-0.parcelwise-peers.freight.svc:"},
		{flags: "--set init.args={--retention=30d}", has: `"--retention=30d"`},
		{flags: "--set init.enabled=false", lacks: "Job"},
		{flags: "--is-upgrade", has: "StatefulSet", lacks: "kind: Job"},
		{flags: "--set env[0].name=A,env[0].value=b,args={--feed}", has: `- "--feed"`},
		{flags: "--set tolerations[0].key=stateful,serviceAccountName=app,storage.class=fast", has: "\n      serviceAccountName: app\n"},
		{flags: "--set networkPolicy=false", lacks: "NetworkPolicy"},
	} {
		output, err := render(t, c.flags)
		if (err != nil) != c.refused || !strings.Contains(output, c.has) || c.lacks != "" && strings.Contains(output, c.lacks) {
			t.Errorf("%+v: %v\n%s", c, err, output)
		}
	}
}
