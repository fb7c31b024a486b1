# Crash tests of the real disk code

## The problem

The simulator has a model of the disk. The log's own tests tore batches, but nothing checked a directory sync, the installation of a copy,
or what RocksDB and our code make of a failed system call.

## Options

| Option | Verdict |
|---|---|
| A Java `FileSystemProvider` | It does not see RocksDB |
| FUSE or `dm-log-writes` | They need privileges, and the latter shows only one file system's order |
| `LD_PRELOAD` with upcalls into Java | It attaches RocksDB's threads to the JVM, which risks the deadlock in `exit` of `file-verification.md`. Not built. |
| `LD_PRELOAD` that writes a trace, and a model in Java | Chosen. One run yields any number of crash states. |

The model must reproduce the real directory from the whole trace, so a modifying call that the library misses fails the test. A kill is
simulated by failing every call from some point on. The next start then sees unsynced changes, and a later power loss can still undo them.

## Results

- 16 further seeds of `PowerLossTest`, which are 3,360 crash states, passed. A seed takes 15 to 20 s on a busy machine, so the default is four.
- Removing any one of eight syncs fails a test (`tools/mutants/disk.toml`).
- A start with two stores, and reading them, makes about 380 intercepted calls, and each is failed once.
- The crash states found one fault: a torn flush was reported as a damaged manifest.
- Writing down the model's rules showed another. The deleter could empty a directory before its rename to the trash was durable.

## What went wrong

- The sweep over the calls of a quarantine never ended, because each quarantine added a directory entry and so a call.
- RocksDB sleeps for a second after each failed flush. The library shortens that sleep.
- We first required every operation without a fault to succeed. A failed compaction surfaces only in a later one.
- The receiver briefly verified `CURRENT` before the manifest had arrived. Only a loaded machine showed that, until a test made the files
  arrive one at a time.
