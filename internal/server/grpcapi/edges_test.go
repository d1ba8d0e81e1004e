package grpcapi_test

import (
	"net/http"
	"testing"

	pb "example.com/velocity/api/velocity/v1"
	"example.com/velocity/internal/server/grpcapi"
	"example.com/velocity/internal/server/h2"
	"example.com/velocity/internal/testing/apitest"
	"example.com/velocity/internal/testing/must"
)

func TestOnlyGRPCsContentTypesMakeACall(t *testing.T) {
	for kind, want := range map[string]bool{"grpc": true, "grpc+proto": true, "grpc; charset=utf-8": true, "grpc-web": false, "grpc-web+proto": false} {
		if head := (h2.Head{Method: http.MethodPost, Fields: []h2.Field{{Name: "content-type", Value: "application/" + kind}}}); grpcapi.IsCall(&head) != want {
			t.Errorf("%s makes a call: %v", kind, !want)
		}
	}
}

func TestAnUnknownEncodingIsAnsweredWithTheKnownOne(t *testing.T) {
	transport := &http.Transport{Protocols: new(http.Protocols)}
	transport.Protocols.SetUnencryptedHTTP2(true)
	defer transport.CloseIdleConnections()
	url := "http://" + serve(t, new(apitest.Cluster), node{}) + pb.VelocityService_Record_FullMethodName
	request := must.Get(http.NewRequestWithContext(t.Context(), http.MethodPost, url, nil))
	request.Header = http.Header{"Content-Type": {"application/grpc"}, "Grpc-Encoding": {"snappy"}}
	response, err := transport.RoundTrip(request)
	must.Succeed(t, err)
	defer response.Body.Close()
	if response.Header.Get("Grpc-Accept-Encoding") != "gzip" {
		t.Errorf("got %v", response.Header)
	}
}
