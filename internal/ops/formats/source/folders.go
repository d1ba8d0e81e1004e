package source

import (
	"fmt"
	"net/url"
	"path/filepath"
	"slices"
	"strings"
)

// noPartition is the value of the folder for rows that have none.
const noPartition = "__HIVE_DEFAULT_PARTITION__"

// calendar has the usual names of folders that only repeat a part of the time.
var calendar = []string{"year", "month", "day", "hour", "minute", "date", "dt", "ds"}

// A Folder is a column that a partitioned table keeps in the path, as in outcome=declined/part-0.parquet.
type Folder struct {
	Column
	Value string
}

// withValues returns the folders that give a file's rows a value. Of two with one role, the inner counts.
func withValues(all []Folder) (found []Folder) {
	for _, f := range all {
		if f.Value != noPartition && !hasFolder(found, f.Role) {
			found = append(found, f)
		}
	}
	return found
}

// NotePartitions takes the paths of all the command's files, so that an option which one folder needs passes for its neighbours too.
func (o *Options) NotePartitions(paths []string) {
	seen := map[Folder]bool{}
	for _, path := range paths {
		found, _ := o.allFolders(path) // opening the file reports that
		for _, f := range withValues(found) {
			if !seen[f] {
				seen[f], o.partitions = true, append(o.partitions, f)
			}
		}
	}
}

// tableOf returns the folders of the file being read, and the command's others of the same columns.
func (o Options) tableOf(own []Folder) []Folder {
	others := slices.DeleteFunc(slices.Clone(o.partitions), func(f Folder) bool { return !hasFolder(own, f.Role) })
	return append(others, own...)
}

// allFolders returns the columns in a path, from the inner to the outer.
func (o Options) allFolders(path string) (found []Folder, err error) {
	if path == Stdin {
		return nil, nil
	} else if path, err = filepath.Abs(path); err != nil {
		return nil, err
	}
	linked, written := folderNames(path)
	for i, folder := range slices.Backward(slices.Concat(linked, written)) {
		name, value, isColumn := strings.Cut(folder, "=")
		name, value = unescape(name), unescape(value)
		role, known := o.Role(name)
		switch {
		case !isColumn || !known && slices.Contains(calendar, fold(name)):
		case i < len(linked) && (!known || role == Type && o.Type != "" && !slices.Contains(o.Types, value)): // the user never wrote it
		case !known:
			return nil, fmt.Errorf("a folder of the path stands for the column %q, which the feature file doesn't declare; %s", name, undeclaredAdvice)
		case role != Ignored && role != Unnamed:
			found = append(found, Folder{Column{Name: name, Role: role}, value})
		}
	}
	return found, nil
}

// folderNames lists a path's folders, and any others that its links lead through, from the outer to the inner.
func folderNames(path string) (linked, written []string) {
	split := func(path string) []string { return strings.Split(filepath.Dir(path), string(filepath.Separator)) }
	written = split(path)
	target, err := filepath.EvalSymlinks(path)
	if err != nil { // it is a pipe, or opening it fails too
		return nil, written
	}
	return slices.DeleteFunc(split(target), func(name string) bool { return slices.Contains(written, name) }), written
}

// unescape undoes the %2F with which writers keep a value inside one folder's name. A lone % stands for itself.
func unescape(text string) string {
	if plain, err := url.PathUnescape(text); err == nil {
		return plain
	}
	return text
}

func hasFolder(folders []Folder, role Role) bool {
	return slices.ContainsFunc(folders, func(f Folder) bool { return f.Role == role })
}
