package core

// GetFreeHeat returns the heat that the jobs leave for reception, once they have every increase that waits for heat to decay.
func (c *Cell) GetFreeHeat() int64 { return c.budget.freeHeat }
