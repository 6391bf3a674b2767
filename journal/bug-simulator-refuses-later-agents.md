# The simulator refused agents of another release

**Found by.** An independent test of the operator's tools.

**How it showed.** After an upgrade from 0.3.0 that left the simulator running, every cell had no sensor, and no job ran.

**Cause.** The simulator serves through the servers' gateway, which refuses an agent of another protocol version, although hardware uses only the public API.

**Fix.** The gateway of a hardware node checks no version. The simulators of 0.3.0 and 0.4.0 still do, so the changelog has their upgrade as a step, and an agent's log names them as the cause. Agents could offer them their old protocol names, but that code would exist only so that old nodes run.

**Test.** `TestAgentOfAnotherProtocolVersionGetsItsReadings`.
