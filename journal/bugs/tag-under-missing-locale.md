# `--tag` selected another player under an uninstalled locale

**Found by** an independent model tester of the operator's tools.

**Symptom.** With `LANG=en_US.UTF-8` on a host without that locale, `changes --tag Zoë` printed nothing, and `backup restore --tag Zoë` changed no key. Both exited with 0.

**Cause.** The launcher replaced only the locales `C` and `POSIX`, so Java decoded the tag as ASCII, with U+FFFD for the other bytes. Only `locate` checked for that.

**Fix.** The launcher also replaces each UTF-8 locale by `C.UTF-8`. Every command refuses an argument with U+FFFD, so a tag that really has that character cannot be given.

**Test.** `LauncherTest.decodesArgumentsInLocaleThatIsNotInstalled` and `refusesArgumentThatTheLocaleCannotDecode`.
