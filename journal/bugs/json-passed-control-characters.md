# JSON output passed a player's control characters to the terminal

**Found by** an independent model tester of a secured deployment.

**Symptom.** `changes` and `backup restore --tag` printed U+009B and U+007F from a player's name, and tables printed U+202E.

**Cause.** JSON escapes only the characters below U+0020, and the tables knew no bidirectional controls.

**Fix.** `changes`, `export` and every `--json` print through `JsonText`, which escapes the same characters that a table replaces.

**Cost.** None: the parsed values are the same.

**Test.** `JsonTextTest`.
