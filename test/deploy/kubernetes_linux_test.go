package deploy_test

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"

	"go.yaml.in/yaml/v4"

	"github.com/keelhaul/keelhaul/test/must"
)

var update = flag.Bool("update", false, "write deploy/kubernetes.yaml from the chart")

// kubernetes goes by what the chart has rendered, so that it needs no helm.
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

	l, pod := image(m), fmt.Sprint("parcelwise-", m.number-1)
	l.zone = fmt.Sprint("zone-", m.number)
	fields := map[string]string{
		"status.podIP": m.ip, "metadata.namespace": "freight", "metadata.name": pod, "spec.nodeName": fmt.Sprint("machine-", m.number),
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
	for _, name := range []string{"parcelwise", "parcelwise-peers", pod + ".parcelwise-peers"} {
		l.names = append(l.names, name, name+".freight", name+".freight.svc", name+".freight.svc.cluster.local", name+".freight.svc.cluster.local.")
	}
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
	manifest, err := render(t, "")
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
		{flags: "--set tlsSecret=public", has: "--advertise-url=https://$(KEELHAUL_NAME).parcelwise-peers."},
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
