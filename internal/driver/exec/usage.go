package exec

import "github.com/kobalt-orbital/umbra/internal/driver"

var _ driver.Metered = (*instance)(nil)

func (i *instance) SetCoreLimit(coreCount float64) { i.sandbox.SetCoreLimit(coreCount) }

func (i *instance) GetUsage() (usage driver.Usage, hasEnded bool) { return i.sandbox.GetUsage() }
