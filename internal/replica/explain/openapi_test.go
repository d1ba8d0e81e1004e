package explain_test

import (
	"reflect"
	"strings"
	"testing"

	"go.yaml.in/yaml/v3"

	"example.com/velocity/api"
	"example.com/velocity/internal/replica/explain"
	"example.com/velocity/internal/testing/must"
)

type schema struct {
	Properties map[string]schema
	Items      *schema
}

func TestOpenAPIDescribesEveryMemberOfAnExplanation(t *testing.T) {
	var file struct {
		Components struct{ Schemas map[string]schema }
	}
	must.Succeed(t, yaml.Unmarshal(api.OpenAPI, &file))
	report := file.Components.Schemas["Explanation"].Properties
	for of, described := range map[reflect.Type]map[string]schema{
		reflect.TypeFor[explain.Report](): report,
		reflect.TypeFor[explain.Event]():  report["events"].Items.Properties,
		reflect.TypeFor[explain.Bucket](): report["buckets"].Items.Properties,
	} {
		for field := range of.Fields() {
			name, _, _ := strings.Cut(field.Tag.Get("json"), ",")
			if _, ok := described[name]; !ok {
				t.Errorf("%v has %q, which the file lacks", of, name)
			}
		}
	}
}
