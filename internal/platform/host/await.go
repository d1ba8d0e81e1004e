package host

// Await runs f on a loop, after all that this thread has posted to it, and returns its result.
// It blocks, so neither the loop nor the simulator may call it.
func Await[T any](loop Loop, f func() T) T {
	result := make(chan T, 1)
	loop.After(0, func() { result <- f() })
	return <-result
}
