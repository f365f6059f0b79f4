package objects

import (
	"cmp"
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/config"
)

// awsSettings say where S3 is, and who we are to it.
type awsSettings struct {
	endpoint    string
	region      string // empty if the store is to be asked
	credentials aws.CredentialsProvider
	key         aws.Credentials // the first that they gave
	authorities *x509.CertPool  // nil for those of the system
}

const (
	anyRegion         = "aws-global" // lets a role be assumed although no region is set
	credentialTimeout = 20 * time.Second
)

var errNoCredentials = errors.New("S3 needs credentials, such as $AWS_ACCESS_KEY_ID and $AWS_SECRET_ACCESS_KEY")

// loadAWSSettings has Amazon's library read the environment, the profile and the machine's role.
// It fails if they give no credentials, since requests would otherwise go unsigned.
func loadAWSSettings(ctx context.Context) (awsSettings, error) {
	loaded, err := config.LoadDefaultConfig(ctx,
		config.WithDefaultRegion(anyRegion),
		config.WithHTTPClient(awshttp.NewBuildableClient().WithTimeout(credentialTimeout)))
	if err != nil {
		return awsSettings{}, fmt.Errorf("cannot read the settings of AWS: %w", err)
	}
	key, err := loaded.Credentials.Retrieve(ctx)
	if err != nil {
		return awsSettings{}, fmt.Errorf("%w: %w", errNoCredentials, err)
	}
	settings := awsSettings{
		endpoint:    cmp.Or(endpointForS3(ctx, loaded), aws.ToString(loaded.BaseEndpoint), "https://s3.amazonaws.com"),
		credentials: loaded.Credentials,
		key:         key,
	}
	// The library has put $AWS_CA_BUNDLE, or the profile's ca_bundle, into the client that it was given.
	settings.authorities = loaded.HTTPClient.(*awshttp.BuildableClient).GetTransport().TLSClientConfig.RootCAs
	if loaded.Region != anyRegion {
		settings.region = loaded.Region
	}
	return settings, nil
}

// endpointSource is the environment or a profile. Neither's methods can fail.
type endpointSource interface {
	GetIgnoreConfiguredEndpoints(context.Context) (ignore, found bool, err error)
	GetServiceBaseEndpoint(ctx context.Context, service string) (endpoint string, found bool, err error)
}

// endpointForS3 is the one that is set for S3 alone, if it outranks that for all services. Amazon's
// client for S3 would say the same, but linking it adds megabytes to every node's memory.
func endpointForS3(ctx context.Context, loaded aws.Config) string {
	if os.Getenv("AWS_ENDPOINT_URL") != "" && os.Getenv("AWS_ENDPOINT_URL_S3") == "" {
		return ""
	}
	var endpoint string
	var decided bool // the first source that says whether to ignore endpoints has the last word
	for _, source := range loaded.ConfigSources {
		if source, ok := source.(endpointSource); ok {
			ignore, found, _ := source.GetIgnoreConfiguredEndpoints(ctx)
			if ignore && !decided {
				return ""
			}
			own, _, _ := source.GetServiceBaseEndpoint(ctx, "S3")
			endpoint, decided = cmp.Or(endpoint, own), decided || found
		}
	}
	return endpoint
}
