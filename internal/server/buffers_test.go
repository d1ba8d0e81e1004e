package server

import (
	"bufio"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/tools/devcluster"
)

func TestBatchesAreChargedForTheirFeatures(t *testing.T) {
	t.Parallel()
	features, path := "fields: {card: key}\nfeatures:\n", filepath.Join(t.TempDir(), "features.yaml")
	for i := range 300 {
		features += fmt.Sprintf("  - {name: f%d, events: [auth], by: [card], window: %dm}\n", i, i+1)
	}
	must.Succeed(t, os.WriteFile(path, []byte(features), 0o600))
	c := devtest.Start(t, devcluster.Options{Nodes: 1, Memory: 256 << 20, Features: path})
	var uploads []*bufio.Reader
	for range 8 {
		uploads = append(uploads, bufio.NewReader(connect(t, c.Nodes[0].Addr,
			"POST /v1/events/batch HTTP/1.1\r\nHost: localhost\r\nExpect: 100-continue\r\nContent-Length: 60000\r\n\r\n")))
	}
	invited := 0
	for _, replies := range uploads {
		if readStatus(t, replies) == http.StatusContinue {
			invited++
		}
	}
	if invited == 0 || invited > 4 {
		t.Errorf("the node began to read %d batches that may take 48 MB each", invited)
	}
}
