package config

import (
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/test/must"
)

var example = string(must.Get(os.ReadFile("../../example.yaml")))

func load(t *testing.T, text string) (*File, error) {
	path := filepath.Join(t.TempDir(), "c.yaml")
	must.Do(t, os.WriteFile(path, []byte(text), 0o600))
	return Load(path)
}

func TestMistakesAreRefusedWithTheirLineAndCause(t *testing.T) {
	const brokers, source, sink, url = "9092]\n", "fees.dead\n", "account]\n", "freight\n"
	for _, c := range []struct{ from, to, want string }{
		{"dead_letters", "dead_letter", `c.yaml:12: a source has no setting "dead_letter"; it has name, topic, type, message, dead_letters`},
		{"    topic: fees\n", "", "c.yaml:7: a source needs topic"},
		{"fees.dead", "fees", "would read its own dead letters"},
		{"sinks:", "sources:", "c.yaml:13: the file already has sources, on line 6"},
		{"warehouse", "fees", "uses the name fees twice"},
		{"warehouse", "../up", `c.yaml:14: name is "../up"`},
		{"      url", "    url", "c.yaml:16: postgres is empty"},
		{"  urls", "\turls", "plain spaces"},
		{"http://", "htp://", "htp://"},
		{"[shipment, account]", "shipment, account", "write a list"},
		{"[127.0.0.1:9092]", "one:9092,two:9092", "write a list"},
		{"kafka:\n  brokers: [127.0.0.1:9092]\n", "", "needs kafka"},
		{"customs_fee", "{header: kind}", "c.yaml:10: message needs names"},
		{brokers, brokers + "  tls:\n", "c.yaml:6: tls is empty"},
		{brokers, brokers + "  tls: ture\n", "tls must be true or false"},
		{brokers, brokers + "  tls: {ca: c.yaml}\n", "has no PEM certificate"},
		{brokers, brokers + "  sasl: {mechanism: plain, user: u, password: hunter2}\n", "in the clear"},
		{brokers, brokers + "  sasl: {mechanism: scram, user: u, password: hunter2}\n", `the mechanism "scram"`},
		{source, source + "    not_yet_for: 60\n", "c.yaml:13: not_yet_for must be a time with its unit"},
		{"ids: own", "ids: mine", "ids must be own or shared"},
		{"    ids: own\n", "", "c.yaml:7: a source needs ids: own, or shared if"},
		{source, source + "    key: box\n", "key must have settings"},
		{source, source + "    key: {field: data.box}\n", "no JSON Pointer"},
		{source, source + "    id: {}\n", "id must have either header or field"},
		{sink, sink + "    parts: 1.5\n", "parts must be a whole number"},
		{sink, sink + "    topic: changes\n", "exactly one of"},
		{url, url + "      password: ${SECRET}\n", "write {env: NAME}"},
		{url, url + "      password: $SECRET\n", "write {env: NAME}"},
		{url, url + "      password: {env: NOT_SET_HERE}\n", "$NOT_SET_HERE is not set"},
		{"127.0.0.1/freight", "u:hunter2@127.0.0.1/freight?sslmode=yes", "sslmode"},
		{"postgres://127.0.0.1/freight", "host=db password = hunter2 sslmode=yes", "sslmode"},
		{"127.0.0.1/freight", "u:hunter2/x@127.0.0.1/freight", "bad url"},
		{"127.0.0.1/freight", "u:12/hunter2@127.0.0.1/freight", "%2F"},
		{"http://", "http://u:hunter2@", "give a token"},
		{"[127.0.0.1:9092]", "['u:hunter2@127.0.0.1:9092']", "under sasl"},
		{url, url + "---\nhttp: :80\n", "document"},
		{url, url + "      password: !ENV hunter2\n", "password begins with a tag"},
		{brokers, brokers + "  tls: {ca: ~/ca.crt}\n", "ca has a ~"},
		{example, "# nothing\n", "c.yaml"},
	} {
		_, err := load(t, strings.Replace(example, c.from, c.to, 1))
		if err == nil || !strings.Contains(err.Error(), c.want) || strings.Contains(err.Error(), "hunter2") {
			t.Errorf("with %q the error is %v, want %q", c.to, err, c.want)
		}
	}
}

func TestOtherSpellingsMeanTheSame(t *testing.T) {
	want := must.Get(load(t, example))
	for _, text := range []string{
		"\ufeff" + example, "---\n" + example, strings.ReplaceAll(example, "\n", " \r\n"), strings.Replace(example, "[127.0.0.1:9092]", "127.0.0.1:9092", 1),
	} {
		if got, err := load(t, text); !reflect.DeepEqual(got, want) {
			t.Errorf("%q gives %+v, %v", text, got, err)
		}
	}
}

func TestValuesAndSecretsAreReadAsTyped(t *testing.T) {
	text := strings.NewReplacer("account]\n", "account]\n    parts: 010\n", "fees.dead\n", "fees.dead\n    not_yet_for: 2d\n").Replace(example)
	if f := must.Get(load(t, text)); f.Sinks[0].Parts != 10 || f.Sources[0].NotYetFor.Hours() != 48 {
		t.Errorf("got %d parts, and %v", f.Sinks[0].Parts, f.Sources[0].NotYetFor)
	}
	t.Setenv("PASSWORD", "p \n")
	secrets := []Secret{{Env: "PASSWORD"}}
	for _, saved := range []string{"\ufeffp \r\n", "\xff\xfep\x00 \x00\r\x00\n\x00"} {
		path := filepath.Join(t.TempDir(), "password")
		must.Do(t, os.WriteFile(path, []byte(saved), 0o600))
		secrets = append(secrets, Secret{File: Path(path)})
	}
	for _, s := range secrets {
		if got, err := s.Read(); got != "p " {
			t.Errorf("%+v gives %q, %v", s, got, err)
		}
	}
}
