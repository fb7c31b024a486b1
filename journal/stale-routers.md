# Stale routers

## Problem

A router that has missed moves and failovers must recover from the refusals alone, in one extra hop for each missed
change. The first version of `bench stale-routers` used planned changes of primary and a live coordinator, so it could
not show that. `--kill` adds rounds that send SIGKILL to the primary and to all three coordinators.

## What the rounds showed

The figures are in [runs-of-0.1.0.md](runs-of-0.1.0.md). The product needed no change. The scenario did:

- It counted hops as stale-route refusals. A resend for another reason would have been invisible, so it now counts every
  send after a request's first.
- "Every stale router is refused" does not hold for a dead primary, and need not. The router has seen the connection close, so it asks
  the other members before it sends the write: no refusal, and no extra send. Those questions are not counted as hops.
  The rounds with a killed primary therefore check the hop limit and the history only.
- A return to a former owner costs one hop, not two: that owner refuses the old generation and names the current one.
  Two moves onward cost two, because each former owner knows only its successor.
