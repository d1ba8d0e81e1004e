package admission

import "example.com/velocity/internal/platform/trial"

func trialG() bool { return trial.On('G') }
func trialH() bool { return trial.On('H') }
func trialJ() bool { return trial.On('J') }
