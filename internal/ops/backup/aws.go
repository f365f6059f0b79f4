package backup

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/minio/minio-go/v7/pkg/credentials"
	"gopkg.in/ini.v1"
)

// awsSettings finds the region and the credentials where Amazon's own tools do: in the
// environment, then in the profile, and last in the machine's role. The region may be empty.
//
// The library's own chain passes over every failure, and in the end sends requests unsigned. So a profile
// whose login had expired would go on as the machine, or as nobody, and fail for a reason that misleads.
func awsSettings(role credentials.Provider) (region string, _ *credentials.Credentials, _ error) {
	home, _ := os.UserHomeDir() // without one there are no such files
	config := cmp.Or(os.Getenv("AWS_CONFIG_FILE"), filepath.Join(home, ".aws", "config"))
	secrets := cmp.Or(os.Getenv("AWS_SHARED_CREDENTIALS_FILE"), filepath.Join(home, ".aws", "credentials"))
	files, err := ini.LoadSources(ini.LoadOptions{Loose: true, AllowNestedValues: true}, config, secrets)
	if err != nil {
		return "", nil, fmt.Errorf("cannot read %s and %s: %w", config, secrets, err)
	}
	named := os.Getenv("AWS_PROFILE")
	profile := cmp.Or(named, "default")
	region = cmp.Or(os.Getenv("AWS_REGION"), os.Getenv("AWS_DEFAULT_REGION"))
	hasProfile := named != ""
	for _, name := range []string{profile, "profile " + profile} {
		if section, err := files.GetSection(name); err == nil {
			region, hasProfile = cmp.Or(region, section.Key("region").String()), true
		}
	}

	sources := []credentials.Provider{new(credentials.EnvAWS), new(credentials.FileAWSCredentials), role}
	for i, where := range []string{"the environment", fmt.Sprintf("the profile %q", profile), "the machine's role"} {
		if i == 1 && !hasProfile {
			continue
		}
		creds := credentials.New(sources[i])
		if found, err := creds.GetWithContext(nil); err != nil {
			return "", nil, fmt.Errorf("%w; %s gives none: %w", errNoCredentials, where, err)
		} else if found.AccessKeyID != "" {
			return region, creds, nil
		}
	}
	return "", nil, errNoCredentials
}

var errNoCredentials = errors.New("S3 needs credentials, such as $AWS_ACCESS_KEY_ID and $AWS_SECRET_ACCESS_KEY")
