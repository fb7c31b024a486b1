# The layers of bench, and the content of the archive

## The cycle in bench

`BenchCommand` used the scenarios, and they used `ClusterControl` in the same root package. Neither class can move, because
`tools/measure.py` runs the current bench jar under the command line of 0.1.0, which links to both by name.

| Option | Verdict |
|---|---|
| Give the scenarios an interface of their own, and adapt `ClusterControl` to it | It repeats ten methods and six types |
| Exempt the root package from the rule | The cycle stays |
| Make the root the lowest layer, and load each command's execution as a service | Chosen. The drivers are already services |

The same constraint leaves two polling helpers. `Deadline` is in the transport jar, whose 0.1.0 version lacks it, so bench has `Poller`.

## The client in the archive

The archive's instructions ran Maven without a project. It now has the sources of `protocol` and `client`, and the parent project without
the other modules, so one command works in a checkout and in the archive.

The first attempt broke the archive: its launcher took any directory with a `pom.xml` for a checkout, and tried to build it. The new tests
of the links and of the client do not run that launcher, and `LauncherTest`, which does, had not been run. The launcher now looks for the
build script.
