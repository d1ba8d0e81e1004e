package importer

import (
	"strings"
	"testing"

	"example.com/velocity/internal/testing/must"
)

func TestABooleanThatNoFilterNamesNeedsAnOption(t *testing.T) {
	t.Parallel()
	const features = "fields: {declined: label}\nfeatures: [{name: n, events: auth, by: declined, window: 1h}]"
	file, declined := fileWith(t, "id,type,time,declined\na,auth,NOW,TRUE\nb,auth,NOW,f\nc,auth,NOW,true"), []string{"declined"}
	if _, _, err := scanEvents(t.Context(), features, file, Reading{}); err == nil || !strings.Contains(err.Error(), "--as-boolean declined") {
		t.Errorf("without one, got %v", err)
	}
	for want, reading := range map[string]Reading{"true false true": {AsBoolean: declined}, "TRUE f true": {AsText: declined}} {
		events, _, err := scanEvents(t.Context(), features, file, reading)
		must.Succeed(t, err)
		var labels []string
		for _, e := range events {
			labels = append(labels, string(e.Label(0)))
		}
		if strings.Join(labels, " ") != want {
			t.Errorf("got %v, want %s", labels, want)
		}
	}
	lines := fileWith(t, `{"id":"a","type":"auth","time":"NOW","fields":{"declined":"TRUE"}}`)
	events, _, err := scanEvents(t.Context(), features, lines, Reading{AsBoolean: declined})
	if must.Succeed(t, err); string(events[0].Label(0)) != "true" {
		t.Errorf("a JSON line gave %s", events[0].Label(0))
	}
}

func TestALetterIsDoubtedOnlyInAColumnWithNoOtherValue(t *testing.T) {
	t.Parallel()
	const features = "fields: {code: label}\nfeatures: [{name: n, events: auth, by: code, window: 1h}]"
	for first, sound := range map[string]bool{"m": true, "t": false, "": false} {
		file := fileWith(t, "id,type,time,code\na,auth,NOW,"+first+strings.Repeat("\nb,auth,NOW,f", 20_000)) // several batches
		if _, _, err := scanEvents(t.Context(), features, file, Reading{}); (err == nil) != sound {
			t.Errorf("below %q, got %v", first, err)
		}
	}
}

func TestAKnownBooleanIsReadInEveryCommonSpelling(t *testing.T) {
	t.Parallel()
	const features = "fields: {declined: label}\nfeatures:\n- name: n\n  events: auth\n  by: declined\n  window: 1h\n"
	expect := func(want, features, text string, reading Reading) {
		events, _, err := scanEvents(t.Context(), features, fileWith(t, text), reading)
		if must.Succeed(t, err); string(events[0].Label(0)) != want {
			t.Errorf("%q gave %s", text, events[0].Label(0))
		}
	}
	const row = "id,type,time,declined\na,auth,NOW,"
	declined := []string{"declined"}
	for cell, want := range map[string]string{"1": "true", "0": "false", "T": "true", "N": "false", "Yes": "true"} {
		expect(want, features, row+cell, Reading{AsBoolean: declined})
		expect(want, features+"  where: {declined: true}", row+cell, Reading{})
		expect(cell, features, row+cell, Reading{})
	}
	expect("true", features, row+"1.0", Reading{AsBoolean: declined, AsNumber: declined})
	expect("true", features, `{"id":"a","type":"auth","time":"NOW","fields":{"declined":1}}`, Reading{AsBoolean: declined})
}

func TestAFilterWithAnotherSpellingShowsThatLiveEventsSendThose(t *testing.T) {
	t.Parallel()
	const features = "fields: {avs: label}\nfeatures: [{name: n, events: auth, by: avs, window: 1h, where: {avs: ['Y', true]}}]"
	events, _, err := scanEvents(t.Context(), features, fileWith(t, "id,type,time,avs\na,auth,NOW,N"), Reading{})
	if must.Succeed(t, err); string(events[0].Label(0)) != "N" {
		t.Errorf("N gave %s", events[0].Label(0))
	}
	if _, _, err := scanEvents(t.Context(), features, fileWith(t, "id,type,time,avs\na,auth,NOW,TRUE"), Reading{}); err == nil {
		t.Error("TRUE passed, though it may mean either")
	}
}
