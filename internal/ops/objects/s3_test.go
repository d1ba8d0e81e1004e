package objects

import (
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/minio/minio-go/v7/pkg/credentials"
	"golang.org/x/sys/unix"

	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/testing/s3test"
)

// mockS3 is an empty bucket that takes every write, unless answer returns a status and an error's code.
func mockS3(t *testing.T, answer func(http.Header, *http.Request) (int, string)) Store {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		status, code := answer(w.Header(), r)
		if status == 0 && r.Method == http.MethodGet {
			status, code = http.StatusNotFound, "NoSuchKey"
		}
		if status != 0 {
			w.WriteHeader(status)
			fmt.Fprintf(w, "<Error><Code>%s</Code></Error>", code)
		}
	}))
	t.Cleanup(server.Close)
	t.Setenv("AWS_ENDPOINT_URL_S3", server.URL)
	t.Setenv("AWS_ACCESS_KEY_ID", "tester")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "only-for-tests")
	t.Setenv("AWS_REGION", "eu-west-1")
	return must.Get(Open("s3://backups/london"))
}

func TestS3FollowsARedirectToTheBucketsRegion(t *testing.T) {
	store := mockS3(t, func(reply http.Header, r *http.Request) (int, string) {
		if strings.Contains(r.Header.Get("Authorization"), "/eu-west-2/") {
			return 0, ""
		}
		reply.Set("X-Amz-Bucket-Region", "eu-west-2")
		return http.StatusMovedPermanently, "PermanentRedirect"
	})
	must.Succeed(t, store.Put(t.Context(), "m", []byte("1")))
}

func TestS3ReachesAServerInAnotherRegion(t *testing.T) {
	t.Setenv("MINIO_SITE_REGION", "us-east-1")
	s3test.Start(t)
	t.Setenv("AWS_REGION", "eu-west-1")
	checkStore(t, must.Get(Open("s3://backups")))
}

func TestS3TakesAnOverlappingWriteForALostRace(t *testing.T) {
	store := mockS3(t, func(_ http.Header, r *http.Request) (int, string) {
		if r.Method == http.MethodPut {
			return http.StatusConflict, "ConditionalRequestConflict"
		}
		return 0, ""
	})
	if _, err := store.Swap(t.Context(), "m", "", []byte("1")); !errors.Is(err, ErrChanged) {
		t.Errorf("got %v", err)
	}
}

func TestAFolderTakesAnOverlappingWriteForALostRace(t *testing.T) {
	dir := t.TempDir()
	lock := must.Get(os.Create(filepath.Join(dir, "m.lock")))
	defer lock.Close()
	must.Succeed(t, unix.Flock(int(lock.Fd()), unix.LOCK_EX))
	if _, err := must.Get(Open(dir)).Swap(t.Context(), "m", "", []byte("1")); !errors.Is(err, ErrChanged) {
		t.Errorf("got %v", err)
	}
}

func TestS3WritesToABucketWithObjectLock(t *testing.T) {
	store := mockS3(t, func(_ http.Header, r *http.Request) (int, string) {
		if r.Header.Get("Content-Md5") == "" {
			return http.StatusBadRequest, "InvalidRequest"
		}
		return 0, ""
	})
	must.Succeed(t, store.Put(t.Context(), "m", []byte("1")))
}

func TestS3NamesThePermissionThatAMissingFileNeeds(t *testing.T) {
	store := mockS3(t, func(http.Header, *http.Request) (int, string) { return http.StatusForbidden, "AccessDenied" })
	if _, _, err := store.Get(t.Context(), "m"); !errors.Is(err, fs.ErrPermission) || !strings.Contains(err.Error(), "s3:ListBucket") {
		t.Errorf("got %v", err)
	}
}

func TestS3SwapsNoDeletedFileWhereTheServerWould(t *testing.T) {
	store := mockS3(t, func(http.Header, *http.Request) (int, string) { return 0, "" })
	if _, err := store.Swap(t.Context(), "m", "its tag", []byte("1")); !errors.Is(err, ErrChanged) {
		t.Errorf("got %v", err)
	}
}

func TestAFailingSourceOfKeysIsReported(t *testing.T) {
	for _, c := range []struct{ name, id, profile, config, want string }{
		{name: "nothing is set up", want: "the machine"},
		{name: "only a region", config: "[default]\nregion = eu-west-1", want: "the machine"},
		{name: "only another profile", config: "[profile other]\nregion = eu-west-1", want: "the machine"},
		{name: "a profile", profile: "p", config: "[profile p]\naws_access_key_id = its own\naws_secret_access_key = s", want: "its own"},
		{name: "half a pair", id: "tester", want: "set both"},
		{name: "a mistyped profile", profile: "q", config: "[profile p]\nregion = eu-west-1", want: "reading the AWS profile"},
		{name: "a role", profile: "p", config: "[profile p]\nrole_arn = r\nsource_profile = default", want: "role_arn"},
		{name: "no login", profile: "default", config: "[default]\nsso_role_name = r\nsso_account_id = 1\nsso_region = x\nsso_start_url = http://127.0.0.1", want: "reading the AWS profile"},
	} {
		t.Run(c.name, func(t *testing.T) {
			home := t.TempDir()
			config := filepath.Join(home, "config")
			for name, value := range map[string]string{
				"HOME": home, "AWS_CONFIG_FILE": config, "AWS_SHARED_CREDENTIALS_FILE": "", "AWS_PROFILE": c.profile,
				"AWS_ACCESS_KEY_ID": c.id, "AWS_ACCESS_KEY": "", "AWS_SECRET_ACCESS_KEY": "", "AWS_SECRET_KEY": "",
			} {
				t.Setenv(name, value)
			}
			if c.config != "" {
				must.Succeed(t, os.WriteFile(config, []byte(c.config), 0o600))
			}
			source := keySource{role: &credentials.Static{Value: credentials.Value{AccessKeyID: "the machine", SecretAccessKey: "s"}}}
			if keys, err := source.Retrieve(); !strings.Contains(fmt.Sprint(keys.AccessKeyID, err), c.want) {
				t.Errorf("got %q, %v", keys.AccessKeyID, err)
			}
		})
	}
}
