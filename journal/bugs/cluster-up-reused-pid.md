# `cluster up` waited three minutes for a killed node

**Symptom.** In one CI run at load 160, a new cluster ended with "nodeId=storage-0-0 sends no heartbeats to the elected coordinator". No log had an error.

| Hypothesis | Evidence |
|---|---|
| A connection stalls while the coordinators close their early connections | Every failed or unfinished handshake is logged within 5 s, and the storage event loops logged none. 17 starts at load 97 to 178 took 8 to 10 s each |
| The event loop hangs | The watchdog would have ended the process after 60 s, with a stack trace |
| The kernel's OOM killer | `oom_kill` was 0 |
| Another process sent SIGKILL | Killing `storage-0-0` just after it listens gives the same message and the same logs |

**Probable source.** `cluster.json` keeps the pid of an exited node, and the fixture's `killAllNodes` killed every listed pid that existed. `ArchiveRestoreCommandTest`, which was
running at that time, kills one node and calls `killAllNodes` much later. The host had `pid_max=32768` and allocated 800 IDs a second, so they wrapped every 40 s. A signal to a thread's
ID reaches its process. Nothing recorded the sender, so this is an inference.

**Fixes.** The fixture kills only processes whose command line names its directory. `cluster up` checks its processes while `group add` is pending, and names the one that has exited.
