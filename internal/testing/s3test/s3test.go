// Package s3test runs a real S3 server for tests.
package s3test

import (
	"os"
	"os/exec"
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/testing/needs"
	"example.com/velocity/internal/tools/ports"
)

// Start runs MinIO with the bucket "backups" until the test ends, and points the AWS variables at it.
func Start(t *testing.T) *os.Process {
	t.Helper()
	const user, password = "tester", "only-for-tests"
	var reserved ports.Reservation
	t.Cleanup(reserved.Release)
	addr, console := ports.Addr(must.Get(reserved.Take(0))), ports.Addr(must.Get(reserved.Take(0)))
	server := exec.CommandContext(t.Context(), needs.Program(t, "minio"), "server", "--address", addr, "--console-address", console, t.TempDir())
	server.Env = append(os.Environ(), "HOME="+t.TempDir(), "MINIO_ROOT_USER="+user, "MINIO_ROOT_PASSWORD="+password, "MINIO_UPDATE=off", "MINIO_BROWSER=off")
	server.Stdout, server.Stderr = t.Output(), t.Output()
	must.Succeed(t, server.Start())
	t.Cleanup(func() { _ = server.Wait() }) // the test's end has killed it
	t.Setenv("AWS_ENDPOINT_URL_S3", "http://"+addr)
	t.Setenv("AWS_ACCESS_KEY_ID", user)
	t.Setenv("AWS_SECRET_ACCESS_KEY", password)
	client := must.Get(minio.New(addr, &minio.Options{Creds: credentials.NewStaticV4(user, password, "")}))
	devtest.Eventually(t, func() error { return client.MakeBucket(t.Context(), "backups", minio.MakeBucketOptions{}) })
	return server.Process
}
