package main

// listSyncMutations returns a mutation for each fsync of the chunk store and of the agent's exit log.
func listSyncMutations() []mutation {
	removeSync := func(name, path, old, replacement string) mutation {
		return mutation{name: "fsync-" + name, processTest: "TestPowerLoss", packages: []string{"./internal/checkpoint", "./internal/agent"}, edits: []edit{{path, old, replacement}}}
	}
	const skipped = "error(nil)"
	return []mutation{
		removeSync("pack", "checkpoint/pack.go", "p.store.syncAndEvict(p.file)", skipped),
		removeSync("version", "checkpoint/writer.go", "o.store.syncAndEvict(file)", skipped),
		removeSync("pack-names", "checkpoint/writer.go", "o.store.sync.SyncDirectory(o.directory)", skipped),
		removeSync("version-name", "checkpoint/writer.go", "return s.sync.SyncDirectory(o.directory)", "return nil"),
		removeSync("object-name", "checkpoint/writer.go", "s.sync.SyncDirectory(s.directory)", skipped),
		removeSync("store-ancestors", "checkpoint/writer.go", "s.sync.SyncDirectory(path)", skipped),
		removeSync("sweep", "checkpoint/release.go", "o.store.sync.SyncDirectory(o.directory); err != nil {", skipped+"; err != nil {"),
		removeSync("object-deletion", "checkpoint/release.go", "o.store.sync.SyncDirectory(o.directory); err != nil &&", skipped+"; err != nil &&"),
		removeSync("log", "checkpoint/logs.go", "s.sync(file)", skipped),
		removeSync("log-name", "checkpoint/logs.go", "s.sync.SyncDirectory(destination)", skipped),
		removeSync("log-directory-name", "checkpoint/logs.go", "s.sync.SyncDirectory(s.getObjectDirectory(id))", skipped),
		removeSync("exit-append", "agent/exitlog.go", "l.sync(file)", skipped),
		removeSync("exit-rewrite", "base/durable/durable.go", "sync(file.File)", skipped),
		removeSync("exit-rewrite-name", "base/durable/durable.go", "sync.SyncDirectory(filepath.Dir(path))", skipped),
	}
}
