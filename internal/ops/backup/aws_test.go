package backup

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/keelhaul/keelhaul/test/must"
)

// role stands in for the machine's, so that no test asks the machine.
type role struct {
	credentials.Static
	err error
}

func (r *role) RetrieveWithCredContext(*credentials.CredContext) (credentials.Value, error) {
	return credentials.Value{AccessKeyID: "role"}, r.err
}

func TestRegionAndCredentialsAreFoundAsAmazonsToolsFindThem(t *testing.T) {
	const config = "[default]\nregion = home\n" +
		"[profile work]\nregion = office\naws_access_key_id = work\naws_secret_access_key = secret\ns3 =\n  max_queue_size = 10\n" +
		"[profile half]\naws_access_key_id = half\n"
	for _, c := range []struct {
		config, env string
		roleErr     error
		want        string // the region and the key's id, or words of the error
	}{
		{"", "AWS_ACCESS_KEY_ID=env AWS_SECRET_ACCESS_KEY=secret AWS_DEFAULT_REGION=second", nil, "second env"},
		{config, "AWS_REGION=first AWS_DEFAULT_REGION=second", nil, "first role"},
		{config, "", nil, "home role"},
		{config, "AWS_PROFILE=work", nil, "office work"},
		{config, "AWS_PROFILE=half", nil, `the profile "half" gives none`},
		{config, "AWS_PROFILE=absent", nil, `the profile "absent" gives none`},
		{"", "", errors.New("no answer"), "the machine's role gives none: no answer"},
	} {
		dir := t.TempDir()
		for _, setting := range os.Environ() {
			if name, _, _ := strings.Cut(setting, "="); strings.HasPrefix(name, "AWS_") {
				t.Setenv(name, "")
			}
		}
		t.Setenv("AWS_CONFIG_FILE", filepath.Join(dir, "config"))
		t.Setenv("AWS_SHARED_CREDENTIALS_FILE", filepath.Join(dir, "credentials"))
		if c.config != "" {
			must.Do(t, os.WriteFile(filepath.Join(dir, "config"), []byte(c.config), 0o600))
		}
		for _, setting := range strings.Fields(c.env) {
			name, value, _ := strings.Cut(setting, "=")
			t.Setenv(name, value)
		}
		got, creds, err := awsSettings(&role{err: c.roleErr})
		if err != nil {
			got = err.Error()
		} else {
			got += " " + must.Get(creds.GetWithContext(nil)).AccessKeyID
		}
		if !strings.Contains(got, c.want) {
			t.Errorf("with %q: got %q, want %q", c.env, got, c.want)
		}
	}
}
