// Package s3test runs a real S3 server for tests.
package s3test

import (
	"errors"
	"net"
	"os"
	"os/exec"
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"example.com/velocity/internal/testing/devcluster/devtest"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/testing/needs"
)

// Start runs MinIO with the bucket "backups" until the test ends, and points the AWS variables at it.
func Start(t *testing.T) *os.Process {
	t.Helper()
	const user, password = "tester", "only-for-tests"
	program, free := needs.Program(t, "minio"), must.Get(net.Listen("tcp", "127.0.0.1:0"))
	console := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	must.Succeed(t, errors.Join(free.Close(), console.Close()))
	server := exec.CommandContext(t.Context(), program, "server", "--address", free.Addr().String(), "--console-address", console.Addr().String(), t.TempDir())
	server.Env = append(os.Environ(), "HOME="+t.TempDir(), "MINIO_ROOT_USER="+user, "MINIO_ROOT_PASSWORD="+password, "MINIO_UPDATE=off", "MINIO_BROWSER=off")
	must.Succeed(t, server.Start())
	t.Cleanup(func() { _ = server.Wait() }) // the test's end has killed it
	t.Setenv("AWS_ENDPOINT_URL_S3", "http://"+free.Addr().String())
	t.Setenv("AWS_ACCESS_KEY_ID", user)
	t.Setenv("AWS_SECRET_ACCESS_KEY", password)
	client := must.Get(minio.New(free.Addr().String(), &minio.Options{Creds: credentials.NewStaticV4(user, password, "")}))
	devtest.Eventually(t, func() error { return client.MakeBucket(t.Context(), "backups", minio.MakeBucketOptions{}) })
	return server.Process
}
