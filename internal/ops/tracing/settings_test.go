package tracing

import (
	"encoding/pem"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/test/must"
)

// environment takes variables without their OTEL_, and with ~ for EXPORTER_OTLP_.
func environment(settings string) func(string) string {
	all := map[string]string{}
	for setting := range strings.FieldsSeq(settings) {
		name, value, _ := strings.Cut(setting, "=")
		all["OTEL_"+strings.Replace(name, "~", "EXPORTER_OTLP_", 1)] = value
	}
	return func(name string) string { return all[name] }
}

func TestOpenTelemetrysVariables(t *testing.T) {
	const base, whole = "~ENDPOINT=http://c:4318 ", "http://c:4318/v1/traces"
	for _, c := range []struct {
		flag, env, endpoint, problem string
		sample                       float64
	}{
		{env: "~HEADERS=unused"},
		{env: base + "~PROTOCOL=http/protobuf", endpoint: whole},
		{env: "~ENDPOINT=https://c/otlp/", endpoint: "https://c/otlp/v1/traces"},
		{env: base + "~TRACES_ENDPOINT=http://t/in", endpoint: "http://t/in"},
		{env: base + "SDK_DISABLED=TRUE"},
		{env: base + "TRACES_EXPORTER=none"},
		{flag: whole, env: "~TRACES_ENDPOINT=http://t:4317 ~PROTOCOL=grpc", endpoint: whole},
		{env: base + "TRACES_SAMPLER=parentbased_traceidratio TRACES_SAMPLER_ARG=0.25", endpoint: whole, sample: .25},
		{env: base + "TRACES_SAMPLER=always_on", endpoint: whole, sample: 1},
		{env: base + "TRACES_SAMPLER=traceidratio TRACES_SAMPLER_ARG=NaN", problem: "from 0 to 1"},
		{env: base + "TRACES_SAMPLER=xray", problem: "xray"},
		{env: base + "~PROTOCOL=grpc", problem: "4318"},
		{env: "~ENDPOINT=c:4318", problem: "must be a URL"},
		{env: base + "~HEADERS=Authorization:secret", problem: "HEADERS"},
		{env: base + "~TIMEOUT=5s", problem: "milliseconds"},
		{env: base + "~CLIENT_KEY=absent", problem: "CLIENT_CERTIFICATE"},
	} {
		s, err := ReadSettings(c.flag, 0, environment(c.env))
		if s.Endpoint != c.endpoint || s.Sample != c.sample || (err != nil) != (c.problem != "") ||
			err != nil && (!strings.Contains(err.Error(), c.problem) || strings.Contains(err.Error(), "secret")) {
			t.Errorf("%+v gives %+v, %v", c, s, err)
		}
	}
}

func TestSpansReachACollectorThatWantsTLSAndAKey(t *testing.T) {
	requests := make(chan string, 1)
	collector := httptest.NewTLSServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		requests <- r.URL.Path + " " + r.Header.Get("Authorization") + string(must.Get(io.ReadAll(r.Body)))
	}))
	defer collector.Close()
	ca := t.TempDir() + "/ca.crt"
	must.Do(t, os.WriteFile(ca, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: collector.Certificate().Raw}), 0o600))
	settings := must.Get(ReadSettings("", 0, environment("~ENDPOINT="+collector.URL+" ~CERTIFICATE="+ca+
		" ~HEADERS=Authorization=Basic%20a+b== SERVICE_NAME=parcelwise RESOURCE_ATTRIBUTES=service.name=other,team=sea%2Cair")))
	tracer := New(Config{Env: env.System(slog.New(slog.DiscardHandler)), Settings: settings, Node: "n1"})
	defer tracer.Close()
	must.Get(tracer.post(t.Context(), []*wireSpan{{Name: "send"}}))
	got := <-requests
	for _, want := range []string{"/v1/traces Basic a+b=={", `"service.name","value":{"stringValue":"parcelwise"}`, `"sea,air"`, `"n1"`} {
		if !strings.Contains(got, want) {
			t.Errorf("the request lacks %s: %s", want, got)
		}
	}
}
