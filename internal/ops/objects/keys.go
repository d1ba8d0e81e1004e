package objects

import (
	"cmp"
	"errors"
	"fmt"
	"os"

	"github.com/minio/minio-go/v7/pkg/credentials"
)

// A keySource takes S3's keys from the variables, a profile or the machine's role.
// Unlike the library's chain, it reports failures, and never goes on past a source that was named.
type keySource struct {
	role credentials.Provider
	used credentials.Provider // or nil
}

func (s *keySource) IsExpired() bool { return s.used == nil || s.used.IsExpired() }

func (s *keySource) Retrieve() (credentials.Value, error) { return s.RetrieveWithCredContext(nil) }

func (s *keySource) RetrieveWithCredContext(cc *credentials.CredContext) (keys credentials.Value, err error) {
	s.used = nil
	try := func(source credentials.Provider) bool {
		if keys, err = source.RetrieveWithCredContext(cc); err == nil && keys.AccessKeyID != "" && keys.SecretAccessKey != "" {
			s.used = source
		}
		return s.used != nil
	}
	switch profile := os.Getenv("AWS_PROFILE"); {
	case try(new(credentials.EnvAWS)):
	case keys.AccessKeyID+keys.SecretAccessKey != "":
		err = errors.New("set both AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or neither")
	case try(new(credentials.FileAWSCredentials)):
	case profile != "":
		err = cmp.Or(err, errors.New("it has no keys, SSO or credential_process, and a role_arn isn't supported"))
		err = fmt.Errorf("reading the AWS profile %q: %w", profile, err)
	default:
		if profileErr := err; !try(s.role) {
			err = errors.Join(errors.New("found no keys for S3 in the AWS_ variables, the default profile or the machine's role"), profileErr, err)
		}
	}
	return keys, err
}
