package deploy

import (
	"os"
	"strings"
	"testing"

	"example.com/velocity/internal/testing/must"
)

func TestTheImageTrustsThePublicAuthorities(t *testing.T) {
	const bundle = "/etc/ssl/certs/ca-certificates.crt" // where Go looks first
	if _, image, _ := strings.Cut(string(must.Get(os.ReadFile("Dockerfile"))), "FROM scratch"); !strings.Contains(image, "COPY --from=build "+bundle+" "+bundle) {
		t.Error("the image has no certificate authorities, so it can't reach S3")
	}
}
