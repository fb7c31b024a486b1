# Three defaults of the router had a note instead of a fix

**Found by** a review of the manual, which described each of them.

| Default | Invariant | Fix | Test |
|---|---|---|---|
| Unread replies and queued input moved to a temporary volume in clear text | Players' data reaches no volume but the data volume | AES in counter mode, with a random key for each file that exists only in memory. Counter mode allows the random access that a partly sent reply needs. | `SpillFilesTest` |
| A removed password kept its open connections, and an invalid users file kept removed passwords | Access ends when the file stops listing the password | A connection holds the object of its name and password, not of its name | `UserAccessTest`, `UsersFileTest` |
| systemd killed a draining router after 60 s, although a drain may take 10 minutes | The supervisor waits longer than the process's own bound | `TimeoutStopSec=11min` | None; no test runs systemd |

**A first attempt** removed every password that an invalid file lacked. A file that was cut off in the middle of a line then locked that user out, so a line that ends before its passwords removes none.

**Cost.** A rotation now closes the connections that still use the old password. The encryption was not timed; it runs only for clients that do not read their replies.
