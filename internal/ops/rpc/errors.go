package rpc

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"

	"example.com/velocity/internal/control"
	"example.com/velocity/internal/ops/current"
	"example.com/velocity/internal/server/httpapi"
)

// A Class says what a caller should do about an error.
type Class int

const (
	// TryAgain is an outage of a node, a shard or the network. Every error has this class unless it says otherwise.
	TryAgain Class = iota
	// Refused means that the same request would fail again.
	Refused
	// Damaged means that stored data is missing or altered. Reading it again won't help, though another copy may.
	Damaged
)

// A verdictError has a class that the command has decided itself.
type verdictError struct {
	error
	class Class
}

func (v verdictError) Unwrap() error { return v.error }

// Refuse gives an error the class Refused. It returns nil for nil.
func Refuse(err error) error { return withClass(err, Refused) }

// Damage gives an error the class Damaged. It returns nil for nil.
func Damage(err error) error { return withClass(err, Damaged) }

func withClass(err error, class Class) error {
	if err == nil {
		return nil
	}
	return verdictError{err, class}
}

// ClassOf returns the class that Refuse or Damage gave an error, or else that of a node's answer.
func ClassOf(err error) Class {
	if verdict, ok := errors.AsType[verdictError](err); ok {
		return verdict.class
	}
	if status := AnswerIn(err).Status; status != 0 && status < http.StatusInternalServerError && status != http.StatusTooManyRequests {
		return Refused
	}
	return TryAgain
}

// BusyCode is the code of a node that has as much work as it takes. That work ends by itself, so waiting costs no patience.
const BusyCode = "busy"

// An Error is a node's answer that it didn't do what was asked.
type Error struct {
	Status  int    `json:"-"`
	Code    string `json:"code"`
	Message string `json:"message"`
}

func (e *Error) Error() string { return e.Message }

// Is makes a conflict match the errors of package control, as it did on the node.
func (e *Error) Is(target error) bool {
	return e.Status == http.StatusConflict && (target == control.ErrRefused || target == control.ErrOvertaken && e.Code == overtakenCode)
}

// DeniesAccess reports that the node turned the caller's credentials away.
func (e *Error) DeniesAccess() bool {
	return e.Status == http.StatusUnauthorized || e.Status == http.StatusForbidden
}

// AnswerIn returns the node's answer that err wraps, or a zero Error.
func AnswerIn(err error) *Error {
	if answer, ok := errors.AsType[*Error](err); ok {
		return answer
	}
	return new(Error)
}

const maxErrorBody = 64 << 10

// decodeError reads a response whose status isn't 200. It may come from a proxy, and then isn't JSON.
func decodeError(addr string, response *http.Response) *Error {
	text, _ := io.ReadAll(io.LimitReader(response.Body, maxErrorBody)) // the status will do without it
	answer := &Error{Status: response.StatusCode}
	if json.Unmarshal(text, &struct{ Error *Error }{answer}) != nil || answer.Message == "" {
		answer.Message = fmt.Sprintf("%s answered %s: %.4096s", addr, response.Status, strings.TrimSpace(string(text)))
	}
	return answer
}

const overtakenCode = "overtaken"

// WriteError answers a request that failed. For the caller, an error that wraps control.ErrRefused is Refused, and any other is TryAgain.
func WriteError(w http.ResponseWriter, err error) {
	switch {
	case errors.Is(err, control.ErrOvertaken):
		httpapi.WriteError(w, http.StatusConflict, overtakenCode, err.Error())
	case errors.Is(err, control.ErrRefused):
		httpapi.WriteError(w, http.StatusConflict, "refused", err.Error())
	default:
		current.WriteUnavailable(w, err)
	}
}
