# The logs of old instances were dropped without a notice

Found by reading the code. A task's record names at most 32 instances that ended without a checkpoint, and a further one displaces the oldest.
`umbra task logs` then omitted that instance's last lines silently. A read of a full list now begins with a notice of the loss
(`TestLogsBeginWithANoticeOfDroppedInstances`). The limit remains, and the notice is missing if an adopted version has since shortened the list.
