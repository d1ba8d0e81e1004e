package source

import (
	"fmt"
	"strings"
)

const undeclaredAdvice = "pass --column NAME=FIELD for a field under another name, or else --ignore NAME"

// An UndeclaredError is for columns or JSON members that the feature file doesn't declare.
// Its message gives only their numbers, since a name may be an identifier.
type UndeclaredError struct {
	Names []string
	error
}

// strangers are undeclared names, and their places from 1.
type strangers struct {
	names   []string
	numbers []int
}

func (s *strangers) add(name string, number int) {
	s.names, s.numbers = append(s.names, name), append(s.numbers, number)
}

func (o Options) undeclared(what string, unknown strangers) error {
	return UndeclaredError{unknown.names, fmt.Errorf("%s numbered %v aren't declared in the feature file (it has %s); %s",
		what, unknown.numbers, strings.Join(o.Fields, ", "), undeclaredAdvice)}
}

// UndeclaredField returns the error for a member of a request body's fields. They are numbered from 1.
func (o Options) UndeclaredField(name string, number int) error {
	return o.undeclared("the line's fields", strangers{[]string{name}, []int{number}})
}
