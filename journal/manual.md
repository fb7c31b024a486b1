# The arrangement of the manual

**Problem.** The manual had grown to 55,000 words in 35 pages of one directory. A first user of 0.2.0 found no page on data modelling or on the missing Redis commands,
could not act on most thresholds, and could not tell an everyday bug from a triple disk failure. The Node and Python programs spent gold that they had never granted, and the
Node one did not say that it is an ES module.

| Option | Result |
|---|---|
| Only arrange the pages by reader | Done first, by script, because other work edited them. The length was unchanged, and the pages for game developers still mixed a trade's use with its protocol. |
| Delete the thresholds | Rejected: several describe a whole control loop, which no single class does. They moved to [one entry](tuning-constants.md). |
| Shorten the safety rules and the storage formats | Rejected: each line is a rule or a byte layout that a change must keep. |
| State a number only if a user can set it or must design for it | Chosen |

| Part, in words by `wc -w` | After the arrangement | After the rewrite, with the new pages on users and diagnosis |
|---|---|---|
| Guide | 5,100 | 3,500 |
| Operations | 16,000 | 10,000 |
| Reference | 15,600 | 10,100 |
| Internals | 12,900 | 11,700 |

The guide came out shorter than the planned 5,000 words, because the libraries' settings moved to the reference and two-phase commit to the internals. Its programs were extracted from
the pages and run on a local cluster. Only the tutorial has a permanent test; the examples that the guide links have their own.

**What failed.** The changelog merges by union. After its section was rewritten, each branch that had added a line brought the former text back, so every merge needed a check for duplicates.
