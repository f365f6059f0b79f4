package objects

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/test/must"
)

// setAWS leaves only this configuration file and these variables, and keeps the test from asking the machine.
func setAWS(t *testing.T, config, variables string) {
	for _, setting := range os.Environ() {
		if name, _, _ := strings.Cut(setting, "="); strings.HasPrefix(name, "AWS_") {
			t.Setenv(name, "") // so that it is put back
			must.Do(t, os.Unsetenv(name))
		}
	}
	dir := t.TempDir()
	t.Setenv("AWS_EC2_METADATA_DISABLED", "true")
	t.Setenv("AWS_CONFIG_FILE", filepath.Join(dir, "config"))
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", filepath.Join(dir, "credentials"))
	must.Do(t, os.WriteFile(filepath.Join(dir, "config"), []byte(config), 0o600))
	for _, setting := range strings.Fields(variables) {
		name, value, _ := strings.Cut(setting, "=")
		t.Setenv(name, value)
	}
}

// identities stands in for a machine's role and for the service that lets one assume another.
func identities(w http.ResponseWriter, r *http.Request) {
	const until = "2099-01-01T00:00:00Z"
	switch {
	case r.FormValue("Action") == "AssumeRole":
		fmt.Fprintf(w, `<AssumeRoleResponse><AssumeRoleResult><Credentials><AccessKeyId>assumed</AccessKeyId>
			<SecretAccessKey>s</SecretAccessKey><SessionToken>t</SessionToken><Expiration>%s</Expiration>
			</Credentials></AssumeRoleResult></AssumeRoleResponse>`, until)
	case strings.HasSuffix(r.URL.Path, "/token"):
		w.Header().Set("X-Aws-Ec2-Metadata-Token-Ttl-Seconds", "300")
		fmt.Fprint(w, "token")
	case strings.HasSuffix(r.URL.Path, "/security-credentials/"):
		fmt.Fprint(w, "machine")
	default:
		fmt.Fprintf(w, `{"Code":"Success","AccessKeyId":"role","SecretAccessKey":"s","Token":"t","Expiration":%q}`, until)
	}
}

func TestSettingsAreFoundAsAmazonsToolsFindThem(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(identities))
	defer server.Close()
	const config = `[default]
region = home
[profile work]
region = office
aws_access_key_id = work
aws_secret_access_key = secret
s3 =
  max_queue_size = 10
[profile half]
aws_access_key_id = half
[profile private]
endpoint_url = https://store.example
[profile by-service]
endpoint_url = https://other.example
services = ours
[services ours]
s3 =
  endpoint_url = https://s3.example
[profile assuming]
role_arn = arn:aws:iam::123456789012:role/backups
source_profile = work
`
	const amazon = "https://s3.amazonaws.com"
	for _, c := range []struct {
		config, env string
		want        string // the endpoint, the region and the key's id, or words of the error
	}{
		{"", "AWS_ACCESS_KEY_ID=env AWS_SECRET_ACCESS_KEY=secret AWS_DEFAULT_REGION=second", amazon + " second env"},
		{config, "AWS_REGION=first AWS_DEFAULT_REGION=second", amazon + " first role"},
		{config, "", amazon + " home role"},
		{config, "AWS_PROFILE=work", amazon + " office work"},
		{config, "AWS_PROFILE=private", "https://store.example  role"},
		{config, "AWS_PROFILE=private AWS_ENDPOINT_URL=https://env.example", "https://env.example  role"},
		{config, "AWS_PROFILE=by-service", "https://s3.example  role"},
		{config, "AWS_PROFILE=by-service AWS_ENDPOINT_URL=https://env.example", "https://env.example  role"},
		{config, "AWS_PROFILE=by-service AWS_ENDPOINT_URL_S3=https://own.example", "https://own.example  role"},
		{"", "AWS_ENDPOINT_URL=https://env.example AWS_ENDPOINT_URL_S3=https://own.example", "https://own.example  role"},
		{config, "AWS_PROFILE=by-service AWS_IGNORE_CONFIGURED_ENDPOINT_URLS=true", amazon + "  role"},
		{config, "AWS_PROFILE=assuming", amazon + "  assumed"},
		{config, "AWS_PROFILE=half", "partial credentials found"},
		{config, "AWS_PROFILE=absent", "profile, absent"},
		{"", "AWS_EC2_METADATA_DISABLED=true", errNoCredentials.Error()},
		{"", "AWS_EC2_METADATA_DISABLED=true", "no EC2 IMDS role found"},
	} {
		setAWS(t, c.config, fmt.Sprintf(
			"AWS_EC2_METADATA_DISABLED=false AWS_EC2_METADATA_SERVICE_ENDPOINT=%s AWS_ENDPOINT_URL_STS=%[1]s %s",
			server.URL, c.env))
		settings, err := loadAWSSettings(t.Context())
		got := fmt.Sprint(err)
		if err == nil {
			got = settings.endpoint + " " + settings.region + " " + settings.key.AccessKeyID
		}
		if !strings.Contains(got, c.want) {
			t.Errorf("with %q: got %q, want %q", c.env, got, c.want)
		}
	}
}
