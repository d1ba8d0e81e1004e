package featurefile

import (
	"cmp"
	"slices"
	"sort"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"

	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/model/zones"
)

const maxFeatures = feature.MaxGroups * feature.GroupSize

var featureKeys = append([]string{
	"name", "events", "by", "place_by", "window", "bucket", "timezone", "where", "reply_to", "exclude_current", "reset_on", "revisions",
	"nth", "of_last", "description", "owner",
}, kindKeys()[feature.Count+1:]...)

// kindKeys returns each kind's key, by its number.
func kindKeys() (keys []string) {
	for kind := range feature.KindCount {
		keys = append(keys, kind.Key())
	}
	return keys
}

func readFeatures(list *yaml.Node, fields declared, idMemory int64) (*feature.Set, error) {
	if list.Kind != yaml.SequenceNode || len(list.Content) == 0 || len(list.Content) > maxFeatures {
		return nil, mistake(list, "features must be a list of 1 to %d features", maxFeatures)
	}
	var features []feature.Feature
	for _, node := range list.Content {
		f, err := readFeature(node, fields)
		if err != nil {
			return nil, err
		}
		if i := slices.IndexFunc(features, func(other feature.Feature) bool { return other.Name == f.Name }); i >= 0 {
			return nil, mistake(node, "duplicate feature name %s; the first is on line %d", f.Name, list.Content[i].Line)
		}
		features = append(features, placedLikeOtherLasts(f, features))
	}
	set, err := group(fields, features, idMemory)
	if err != nil {
		firstTooMany := sort.Search(len(features), func(i int) bool {
			_, err := group(fields, features[:i+1], idMemory)
			return err != nil
		})
		return nil, mistake(list.Content[firstTooMany], "%v", err)
	}
	return set, nil
}

// placedLikeOtherLasts puts all of a key's last values on one shard. Two shards see simultaneous events at different moments,
// so a reply could have one event's latitude and another's longitude.
func placedLikeOtherLasts(f feature.Feature, earlier []feature.Feature) feature.Feature {
	first := slices.IndexFunc(earlier, func(other feature.Feature) bool { return other.Kind == feature.Last && slices.Equal(other.By, f.By) })
	if f.Kind == feature.Last && first >= 0 {
		f.PlaceBy = earlier[first].PlaceBy
	}
	return f
}

// group builds a set from copies of the features, since feature.New keeps and changes what it is given.
func group(fields declared, features []feature.Feature, idMemory int64) (*feature.Set, error) {
	var copies []*feature.Feature
	for _, f := range features {
		copies = append(copies, &f)
	}
	return feature.New(fields, copies, idMemory)
}

func readFeature(node *yaml.Node, fields declared) (f feature.Feature, err error) {
	m, err := readMapping(node, "a feature", featureKeys...)
	if err != nil {
		return f, err
	}
	if err := m.require("name"); err != nil {
		return f, err
	}
	if f.Name, err = readName(m.get("name"), "feature name"); err != nil {
		return f, err
	}
	m.what = "feature " + f.Name
	if err := m.require("events", "by", "window"); err != nil {
		return f, err
	}
	if f.Events, err = readList(m.get("events"), "events", feature.MaxTypes, readName); err != nil {
		return f, err
	}
	if types := m.get("reply_to"); types != nil {
		if f.ReplyTo, err = readList(types, "reply_to", feature.MaxTypes, readName); err != nil {
			return f, err
		}
	}
	if f.By, err = readList(m.get("by"), "by", maxKeyFields, fields.useAsKey); err != nil {
		return f, err
	}
	if f.PlaceBy, err = readPlaceBy(m.get("place_by"), f.By); err != nil {
		return f, err
	}
	if period := feature.Period(m.get("window").Value); period.Valid() {
		err = readCalendar(&f, m, period)
	} else if period == feature.LifetimeWindow {
		err = readLifetime(&f, m)
	} else {
		f.Window, f.Bucket, err = readWindow(m)
	}
	if err != nil {
		return f, err
	}
	if f.Where, err = readFilters(m.get("where"), fields); err != nil {
		return f, err
	}
	if node := m.get("exclude_current"); node != nil && (isNull(node) || node.Decode(&f.ExcludeCurrent) != nil) {
		return f, mistake(node, "exclude_current must be true or false")
	}
	if f.Kind, f.Of, err = readKind(m, fields); err != nil {
		return f, err
	}
	if f.IsLifetime && !f.Kind.IsExtreme() {
		return f, mistake(m.get("window"), "window: lifetime goes only with first_seen, last_seen, max or min, since %s would need the whole log",
			cmp.Or(f.Kind.Key(), "a count"))
	}
	if f.Depth, err = readDepth(m, f.Kind); err != nil {
		return f, err
	}
	if f.Latest, err = readRevisions(m.get("revisions"), f.Kind, fields); err != nil {
		return f, err
	}
	if f.ResetOn, err = readReset(m.get("reset_on"), f.Kind, fields); err != nil {
		return f, err
	}
	if f.Description, err = readNote(m, "description"); err != nil {
		return f, err
	}
	f.Owner, err = readNote(m, "owner")
	return f, err
}

// readDepth returns how many of the newest events a last or a same rests on.
func readDepth(m *mapping, kind feature.Kind) (int, error) {
	for _, other := range []feature.Kind{feature.Last, feature.Same} {
		if node := m.get(other.DepthKey()); node != nil && other != kind {
			return 0, mistake(node, "%s goes only with %s", other.DepthKey(), other.Key())
		}
	}
	switch {
	case !kind.IsRecent():
		return 0, nil
	case kind == feature.Same && m.get(kind.DepthKey()) == nil:
		return 0, mistake(m.get(kind.Key()), "same needs of_last, which is how many of the newest events to compare, such as of_last: 20")
	}
	return readNumber(m, kind.DepthKey(), 1, feature.MaxDepth)
}

// readNote reads text for people, which may be left out.
func readNote(m *mapping, key string) (string, error) {
	node := m.get(key)
	if node == nil {
		return "", nil
	}
	text, err := readText(node, key)
	if err == nil && len(text) > maxNote {
		err = mistake(node, "%s can be at most %d bytes", key, maxNote)
	}
	return strings.TrimSpace(text), err
}

// readRevisions reports whether a feature takes each event's latest revision.
func readRevisions(node *yaml.Node, kind feature.Kind, fields declared) (latest bool, _ error) {
	switch {
	case node == nil:
		return false, nil
	case node.Value != "latest":
		return false, mistake(node, "revisions must be latest, or left out")
	case kind.IsExtreme():
		return false, mistake(node, "revisions: latest can't go with %s, which keeps too few events to take one back", kind.Key())
	case fields.revisionField() == nil:
		return false, mistake(node, "revisions: latest needs a field of type revision; declare one under fields, such as rev: revision")
	}
	return true, nil
}

// readPlaceBy returns "" for a key that is placed by all its fields.
func readPlaceBy(node *yaml.Node, by []string) (string, error) {
	if node == nil {
		return "", nil
	} else if node.Kind == yaml.SequenceNode && len(node.Content) == 1 { // written like by
		node = node.Content[0]
	}
	name, err := readText(node, "place_by")
	switch {
	case err != nil || !slices.Contains(by, name):
		return "", mistake(node, "place_by must be one of the fields in by: %s", strings.Join(by, " or "))
	case len(by) == 1:
		return "", nil
	}
	return name, nil
}

func readReset(node *yaml.Node, kind feature.Kind, fields declared) (*feature.Reset, error) {
	if node == nil {
		return nil, nil
	} else if !kind.CanBeReset() {
		return nil, mistake(node, "reset_on goes only with a count or a sum, and not with %s", kind.Key())
	}
	m, err := readMapping(node, "reset_on", "events", "where")
	if err != nil {
		return nil, err
	} else if err := m.require("events"); err != nil {
		return nil, err
	}
	var reset feature.Reset
	if reset.Events, err = readList(m.get("events"), "events", feature.MaxTypes, readName); err != nil {
		return nil, err
	}
	reset.Where, err = readFilters(m.get("where"), fields)
	return &reset, err
}

func readCalendar(f *feature.Feature, m *mapping, period feature.Period) error {
	if bucket := m.get("bucket"); bucket != nil {
		return mistake(bucket, "window: %s takes no bucket", period)
	}
	node := m.get("timezone")
	if node == nil {
		return f.UseCalendar(period, time.UTC)
	}
	zone, err := zones.Load(node.Value)
	if err != nil || node.Value == "" || zone == time.Local {
		return mistake(node, "timezone %q is not a zone's name, such as Europe/London or UTC", node.Value)
	} else if err := f.UseCalendar(period, zone); err != nil {
		return mistake(node, "timezone %s: %v", node.Value, err)
	}
	return nil
}

func readLifetime(f *feature.Feature, m *mapping) error {
	for _, key := range []string{"bucket", "timezone"} {
		if node := m.get(key); node != nil {
			return mistake(node, "window: lifetime takes no %s", key)
		}
	}
	f.UseLifetime()
	return nil
}

func readWindow(m *mapping) (window, bucket int64, err error) {
	if zone := m.get("timezone"); zone != nil {
		return 0, 0, mistake(zone, "timezone goes only with a window of day, week, month or year")
	}
	windowNode, bucketNode := m.get("window"), m.get("bucket")
	window, err = readDuration(windowNode, "window", maxWindow)
	if err != nil || bucketNode == nil {
		return window, feature.DefaultBucket(window), err
	}
	bucket, err = readDuration(bucketNode, "bucket", maxWindow)
	switch {
	case err != nil:
	case bucket > window:
		err = mistake(bucketNode, "bucket %s is longer than the window of %s", bucketNode.Value, windowNode.Value)
	case window/bucket > maxBuckets:
		err = mistake(bucketNode, "bucket %s cuts the window of %s into %d buckets, and the limit is %d; use a longer bucket",
			bucketNode.Value, windowNode.Value, window/bucket, maxBuckets)
	}
	return window, bucket, err
}

// readKind returns what the feature computes, and of which field.
func readKind(m *mapping, fields declared) (kind feature.Kind, of string, err error) {
	var chosen *entry
	keys := kindKeys()
	for _, e := range m.entries {
		if !slices.Contains(keys, e.key.Value) {
			continue
		}
		if chosen != nil {
			return 0, "", mistake(e.key, "%s has both %s and %s; give each a feature of its own",
				m.what, chosen.key.Value, e.key.Value)
		}
		chosen = &e
	}
	if chosen == nil {
		return feature.Count, "", nil
	}
	key := chosen.key.Value
	kind = feature.Kind(slices.Index(keys, key))
	switch kind.Input() {
	case feature.OfAmounts:
		of, err = fields.use(chosen.value, key, feature.Integer)
	case feature.OfMembers:
		of, err = fields.use(chosen.value, key, "")
	default:
		var on bool
		if chosen.value.Decode(&on) != nil || !on {
			err = mistake(chosen.value, "%s must be true, or left out", key)
		}
	}
	return kind, of, err
}
