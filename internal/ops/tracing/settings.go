package tracing

import (
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
)

// Settings say which traces are recorded, and where they go. The zero value records none.
type Settings struct {
	// Endpoint is the whole URL of an OTLP/HTTP receiver of traces.
	Endpoint string
	// Sample is the share of sends without a traceparent that begin a trace.
	Sample            float64
	Headers, Resource map[string]string
	TLS               *tls.Config
	Timeout           time.Duration
}

// ReadSettings goes by the flags --otlp-url and --trace-sample and, where those are zero, by OpenTelemetry's variables.
// With an error it returns the zero value. No error repeats a header, which may be a secret.
func ReadSettings(collector string, sample float64, getenv func(string) string) (Settings, error) {
	v := variables(getenv)
	s := Settings{Endpoint: v.endpoint(collector), Sample: sample}
	if s.Endpoint == "" {
		return Settings{}, nil
	}
	if u, err := url.Parse(s.Endpoint); err != nil || u.Host == "" || u.Scheme != "http" && u.Scheme != "https" {
		return Settings{}, errors.New("$OTEL_EXPORTER_OTLP_ENDPOINT must be a URL such as http://localhost:4318")
	}
	// A receiver of http/protobuf takes JSON at the same address, as a rule.
	if collector == "" && strings.EqualFold(v.exporter("PROTOCOL"), "grpc") {
		return Settings{}, errors.New("$OTEL_EXPORTER_OTLP_PROTOCOL is grpc, and a node exports only by HTTP; give --otlp-url the collector's port for that, usually 4318")
	}
	var errs [5]error
	if sample == 0 {
		s.Sample, errs[0] = v.sample()
	}
	s.Headers, errs[1] = pairs("OTEL_EXPORTER_OTLP_HEADERS", v.exporter("HEADERS"))
	s.Resource, errs[2] = pairs("OTEL_RESOURCE_ATTRIBUTES", v.get("RESOURCE_ATTRIBUTES"))
	s.TLS, errs[3] = v.tls()
	s.Timeout, errs[4] = v.timeout()
	if err := errors.Join(errs[:]...); err != nil {
		return Settings{}, err
	}
	if name := v.get("SERVICE_NAME"); name != "" {
		s.Resource["service.name"] = name
	}
	return s, nil
}

type variables func(string) string

func (v variables) get(name string) string { return strings.TrimSpace(v("OTEL_" + name)) }

// exporter prefers the setting for traces to that for all signals.
func (v variables) exporter(name string) string {
	return cmp.Or(v.get("EXPORTER_OTLP_TRACES_"+name), v.get("EXPORTER_OTLP_"+name))
}

func (v variables) endpoint(base string) string {
	if base == "" {
		exporters := strings.ToLower(cmp.Or(v.get("TRACES_EXPORTER"), "otlp"))
		if strings.EqualFold(v.get("SDK_DISABLED"), "true") || !strings.Contains(exporters, "otlp") {
			return ""
		}
		base = v.get("EXPORTER_OTLP_ENDPOINT")
		if whole := v.get("EXPORTER_OTLP_TRACES_ENDPOINT"); whole != "" || base == "" {
			return whole
		}
	}
	const path = "/v1/traces"
	return strings.TrimSuffix(strings.TrimSuffix(base, "/"), path) + path
}

// sample is 0 by default, where the SDKs have 1: to trace every send is more than a collector takes.
func (v variables) sample() (float64, error) {
	switch sampler := v.get("TRACES_SAMPLER"); strings.TrimPrefix(strings.ToLower(sampler), "parentbased_") {
	case "", "always_off":
		return 0, nil
	case "always_on":
		return 1, nil
	case "traceidratio":
		if share, err := strconv.ParseFloat(cmp.Or(v.get("TRACES_SAMPLER_ARG"), "1"), 64); err == nil && share >= 0 && share <= 1 {
			return share, nil
		}
		return 0, errors.New("$OTEL_TRACES_SAMPLER_ARG must be from 0 to 1")
	default:
		return 0, fmt.Errorf("$OTEL_TRACES_SAMPLER is %q, which a node does not have; use parentbased_traceidratio", sampler)
	}
}

func (v variables) timeout() (time.Duration, error) {
	ms, err := strconv.ParseUint(cmp.Or(v.exporter("TIMEOUT"), "0"), 10, 31)
	if err != nil {
		return 0, errors.New("$OTEL_EXPORTER_OTLP_TIMEOUT must be a number of milliseconds")
	}
	return time.Duration(ms) * time.Millisecond, nil
}

func (v variables) tls() (config *tls.Config, err error) {
	if file := v.exporter("CERTIFICATE"); file != "" {
		if config, err = api.Trusting(file); err != nil {
			return nil, fmt.Errorf("$OTEL_EXPORTER_OTLP_CERTIFICATE: %w", err)
		}
	}
	if cert, key := v.exporter("CLIENT_CERTIFICATE"), v.exporter("CLIENT_KEY"); cert+key != "" {
		pair, err := tls.LoadX509KeyPair(cert, key)
		if err != nil {
			return nil, fmt.Errorf("$OTEL_EXPORTER_OTLP_CLIENT_CERTIFICATE and _CLIENT_KEY: %w", err)
		}
		config = cmp.Or(config, new(tls.Config))
		config.Certificates = []tls.Certificate{pair}
	}
	return config, nil
}

// pairs reads a list of KEY=VALUE, whose values are escaped as in a URL.
func pairs(variable, list string) (map[string]string, error) {
	found := map[string]string{}
	for pair := range strings.SplitSeq(list, ",") {
		if pair = strings.TrimSpace(pair); pair == "" {
			continue
		}
		key, escaped, ok := strings.Cut(pair, "=")
		value, err := url.PathUnescape(strings.TrimSpace(escaped))
		if !ok || key == "" || err != nil {
			return nil, fmt.Errorf("$%s must be like key=value,other=two%%20words", variable)
		}
		found[strings.TrimSpace(key)] = value
	}
	return found, nil
}
