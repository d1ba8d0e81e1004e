//go:build !linux

package thread

func become(string, Class) {}
