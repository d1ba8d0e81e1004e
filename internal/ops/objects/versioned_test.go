package objects

import (
	"testing"

	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/testing/s3test"
)

func TestABucketThatKeepsVersionsIsAStoreLikeAnyOther(t *testing.T) {
	s3test.Start(t)
	store := must.Get(Open("s3://backups"))
	b, _ := store.(*bucket)
	must.Succeed(t, b.client.Load().EnableVersioning(t.Context(), b.name))
	checkStore(t, store)
	must.Succeed(t, store.Delete(t.Context(), "m"))
	checkStore(t, store) // over the marker of that deletion
}
